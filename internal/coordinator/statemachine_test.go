package coordinator

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

func apply(m *stateMachine, entry []byte) outcome {
	return m.Apply(replica.Entry{Data: entry})[0].(outcome)
}

func seededMachine(halt func(error)) *stateMachine {
	m := newStateMachine(func() {}, halt)
	apply(m, registry.Encode(compat.Newest, 0, registry.Configure{Tenants: []registry.Tenant{{Name: "ads", Weight: 1}}}))
	return m
}

func register(m *stateMachine, name string) outcome {
	return apply(m, registry.Encode(compat.Newest, 0, registry.Register{Name: name}))
}

func TestASnapshotBringsAMemberUpToDate(t *testing.T) {
	m := seededMachine(nil)
	register(m, "saved")
	var backup bytes.Buffer
	if err := m.Snapshot()(&backup); err != nil {
		t.Fatal(err)
	}

	reconfigured := false
	restored := newStateMachine(func() { reconfigured = true }, nil)
	if err := restored.Restore(&backup); err != nil || !reconfigured || len(restored.setup.Load().Tenants) != 1 {
		t.Fatalf("restoring gave %v, and announced the setup: %v", err, reconfigured)
	}
	if saved, next := register(restored, "saved"), register(restored, "next"); saved.coflow.ID != 1 || next.coflow.ID != 2 {
		t.Errorf("got %+v and %+v", saved, next)
	}
}

func TestAnEntryFromANewerVersionHaltsTheMemberBeforeItCanDiverge(t *testing.T) {
	var halted error
	m := seededMachine(func(err error) { halted = err })
	newer := registry.Encode(compat.Newest, 0, registry.Register{Name: "first"})
	newer[0]++
	apply(m, newer)
	if halted == nil || !strings.Contains(halted.Error(), "upgrade") {
		t.Errorf("it halted with %v", halted)
	}
	if register(m, "second").err == nil || m.Snapshot()(io.Discard) == nil {
		t.Error("it went on without the entry")
	}
}

// With the race detector, this also shows that a merge touches nothing that calls read.
func TestCheckpointsGiveOneStateHoweverTheyAreBatched(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	var entries []replica.Entry
	for i := range 3000 {
		id := coflow.ID(max(i/10-dice.IntN(4), 0) + 1)
		var command registry.Command = registry.Checkpoint{
			{Coflow: id, WithSums: coflow.Bytes(dice.IntN(i + 1)), Busiest: coflow.Bytes(i), Width: dice.Uint32N(50), Exact: dice.IntN(9) == 0},
		}
		if i%10 == 0 {
			command = registry.Register{Name: fmt.Sprint("app", i, "/run"), Continues: fmt.Sprint("app", i-10, "/run"), Arrival: 1}
		} else if dice.IntN(10) == 0 {
			command = registry.End{{Coflow: id, State: coflow.Failed}}
		}
		entries = append(entries, replica.Entry{Data: registry.Encode(compat.Newest, time.Duration(i)*time.Minute, command)})
	}
	single, batched := seededMachine(nil), seededMachine(nil)
	for len(entries) > 0 {
		batch := entries[:min(1+dice.IntN(12), len(entries))]
		entries = entries[len(batch):]
		for _, e := range batch {
			single.Apply(e)
		}
		var call sync.WaitGroup
		call.Go(func() {
			batched.read(func(r *registry.Registry) {
				_, _ = r.Get(registry.Caller{}, r.LastID())
				_ = r.RoomForHosts(registry.Register{})
			})
		})
		batched.Apply(batch...)
		call.Wait()
	}
	var want, got bytes.Buffer
	if err := errors.Join(single.Snapshot()(&want), batched.Snapshot()(&got)); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
		t.Errorf("the members differ: %v", err)
	}
}

func TestCheckpointsThatThreadsMergeLeaveTheStateThatOneWould(t *testing.T) {
	const coflows = 600
	dice := rand.New(rand.NewPCG(3, 4))
	var entries []replica.Entry
	for range 30 {
		var saved registry.Checkpoint
		for range 200 { // Some come twice.
			sum := coflow.Bytes(dice.IntN(1e6))
			sinks := []plan.SinkBytes{{Sink: wire.HostSink(coflow.Host(dice.IntN(5))), Sum: sum}}
			saved = append(saved, plan.Progress{Coflow: coflow.ID(1 + dice.IntN(coflows)), Sinks: sinks, WithSums: sum, Width: dice.Uint32N(9)})
		}
		command := registry.Command(saved)
		if dice.IntN(4) == 0 {
			command = registry.Cancel{Coflow: saved[0].Coflow}
		}
		entries = append(entries, replica.Entry{Data: registry.Encode(compat.Newest, 0, command)})
	}
	var snapshots [2]bytes.Buffer
	for i := range snapshots {
		m := seededMachine(nil)
		for n := range coflows {
			register(m, fmt.Sprint(n))
		}
		if i == 0 {
			for _, e := range entries {
				m.Apply(e)
			}
		} else {
			m.observer = onlyLeading{}
			m.Apply(entries...)
		}
		if err := m.Snapshot()(&snapshots[i]); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(snapshots[0].Bytes(), snapshots[1].Bytes()) {
		t.Error("a leader's state differs from a follower's")
	}
}

// onlyLeading makes a state machine act as a leader's, and is told of no change.
type onlyLeading struct{ registry.Observer }

func (onlyLeading) Applied() {}

func (onlyLeading) Chronicle(_, _ registry.Coflow, _ bool) {}
