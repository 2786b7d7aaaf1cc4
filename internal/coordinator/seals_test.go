package coordinator_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

var onH0 = []string{"h0"}

// No agent runs, and the answer to a seal that does not wait is that of its commit.
func TestASealWithTheWordEndsItsCoflowInItsOwnCommit(t *testing.T) {
	t.Parallel()
	job, ctx := connect(t, coordinatortest.New(t, 3), "ads"), patient(t)
	for _, c := range []struct {
		entrances []string
		seal      client.Seal
	}{
		{onH0, client.Seal{Tunnels: true, Received: true, AcceptBroken: true}},
		{onH0, client.Seal{Tunnels: true, Received: true}},
		{onH0, client.Seal{Received: true}},
		{nil, client.Seal{Received: true}},
	} {
		cf := must(job.Register(ctx, client.Registration{Entrances: c.entrances}))(t)
		for range 2 {
			if got := must(job.Seal(ctx, cf.ID, c.seal))(t); got.State != client.Complete {
				t.Errorf("the seal %+v has left its coflow %v", c.seal, got.State)
			}
		}
	}
}

func TestASealWithNoWordEndsUnverifiedAndNamesTheRemedy(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	job, ctx := connect(t, c, "ads"), patient(t)
	startAgents(t, c)
	for _, seal := range []client.Seal{{}, {Tunnels: true}, {Tunnels: true, AcceptBroken: true}} {
		cf := must(job.Register(ctx, client.Registration{Entrances: onH0}))(t)
		got, err := job.SealAndWait(ctx, cf.ID, seal)
		if got.State != client.Unverified || !strings.Contains(got.Reason, verdict.NoWord+": seal with `received`") || (err == nil) != seal.AcceptBroken {
			t.Errorf("the seal %+v gives %+v, %v", seal, got, err)
		}
		seal.Received = true
		if again := must(job.Seal(ctx, cf.ID, seal))(t); again.State != client.Unverified {
			t.Errorf("a late word has made it %v", again.State)
		}
	}
}

func TestCallersThatShareANameEachGiveTheWordThroughAFailover(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	job, ctx := connect(t, c, "ads"), patient(t)
	register := func(caller uint64) (client.Coflow, error) {
		return job.Register(ctx, client.Registration{Name: "shared", Entrances: onH0, Caller: caller})
	}
	cf := must(register(1))(t)
	must(register(2))(t)
	seal := func(caller uint64, want client.State) {
		t.Helper()
		if got := must(job.Seal(ctx, cf.ID, client.Seal{Tunnels: true, Received: true, AcceptBroken: true, Caller: caller}))(t); got.State != want {
			t.Fatalf("after the word of caller %d the coflow is %v, want %v", caller, got.State, want)
		}
	}
	seal(1, client.Active)
	if err := c.Stop(c.Leader(t)); err != nil {
		t.Fatal(err)
	}
	if _, err := register(3); !errors.Is(err, client.ErrConflict) {
		t.Errorf("a new caller gets %v", err)
	}
	must(register(2))(t)
	for _, caller := range []uint64{1, 0, 3} {
		seal(caller, client.Active)
	}
	seal(2, client.Complete)
}

func TestTheBytesOfACoflowThatItsSealEndsReachItsCountAndUsage(t *testing.T) {
	t.Parallel()
	const size, coflows = 100_000, 5
	c := coordinatortest.New(t, 1)
	job, ctx := connect(t, c, "ads"), patient(t)
	startAgents(t, c)
	way := newPath(t, c, job)
	seal := client.FirstFlows(1)
	seal.Received = true
	var all []client.Coflow
	for range coflows {
		cf := must(job.Register(ctx, client.Registration{}))(t)
		if err := way.carry(ctx, cf.Ticket, 0, make([]byte, size)); err != nil {
			t.Fatal(err)
		}
		ended := must(job.SealAndWait(ctx, cf.ID, seal))(t)
		if ended.State != client.Complete || ended.Service > size || ended.Service < size && !ended.ServiceIsLowerBound {
			t.Fatalf("the seal gives %+v", ended)
		}
		all = append(all, cf)
	}
	for _, cf := range all {
		eventually(t, "an exact count", func() bool { cf = must(job.Get(ctx, cf.ID))(t); return !cf.ServiceIsLowerBound })
		if cf.Service != size {
			t.Errorf("the count is %d, want %d", cf.Service, size)
		}
	}
	var used int64
	for _, row := range must(job.Insight().GetUsage(ctx, new(apiv1.GetUsageRequest)))(t).Rows {
		used += row.Bytes
	}
	if used != coflows*size {
		t.Errorf("usage has %d bytes, want %d", used, coflows*size)
	}
}

// K205. The coflow is older than its agents, so the leader must reckon with lost acknowledgements.
func TestTheWordDoesNotStandInForAStreamThatHasFailed(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	job, ctx := connect(t, c, "ads"), patient(t)
	cf := must(job.Register(ctx, client.Registration{}))(t)
	startAgents(t, c)
	way := newPath(t, c, job)
	r := must(way.to.Receive(ctx, cf.Ticket, client.Flow{}))(t)
	w := must(way.from.Send(ctx, cf.Ticket, client.Flow{}, "h1"))(t)
	must(w.Write(make([]byte, 1000)))(t)
	sent := make(chan error, 1)
	go func() { sent <- w.Close() }()
	must(r.Read(make([]byte, 1)))(t)
	r.Abort("its disk is full")
	if <-sent == nil {
		t.Fatal("the writer has succeeded")
	}
	seal := client.FirstFlows(1)
	seal.Received = true
	brief, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if got, _ := job.SealAndWait(brief, cf.ID, seal); got.State == client.Complete {
		t.Error("the coflow is complete")
	}
}
