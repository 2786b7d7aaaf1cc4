package coordinator

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/compat"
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
