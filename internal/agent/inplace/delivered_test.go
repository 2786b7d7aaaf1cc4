package inplace_test

import (
	"io"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

func TestACoflowWaitsUntilItsClaimsHaveBeenRead(t *testing.T) {
	movesLittle(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	admit := func() client.Coflow {
		return must(b.job.Register(b.ctx, client.Registration{Entrances: []string{"h0"}, AnyEntrance: true, Provisional: true}))
	}
	for !admit().Provisional { // until its home has a quota
	}
	p := b.connect(1, 0)
	for round := range 20 {
		revive := func() error { return nil }
		if round%5 == 0 {
			revive = must(b.Inject(b.ctx, fault.KillCoordinators, 0))
		}
		cf := admit()
		b.claim(p, cf)
		must(p.client.Write(make([]byte, 100)))
		over := make(chan client.Coflow, 1)
		go func() {
			ended, _ := b.job.SealAndWait(b.ctx, cf.ID, client.Seal{Tunnels: true})
			over <- ended
		}()
		b.check(b.caller(1).Release(b.ctx, p.claimFor(cf)))
		must(io.ReadFull(p.server, make([]byte, 99)))
		b.check(revive())
		b.check(b.job.SealAndWaitDelivered(b.ctx, admit().ID, client.Seal{Tunnels: true, Received: true})) // It takes a round trip.
		if len(over) > 0 {
			t.Fatalf("with a byte unread, the answer was %+v", <-over)
		}
		must(io.ReadFull(p.server, make([]byte, 1)))
		if ended := <-over; cluster.Judged(ended) != allRead {
			t.Fatalf("the coflow is %v: %s", ended.State, ended.Reason)
		}
	}
}
