package inferred

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const ms = time.Millisecond

var dask = coflow.Source{Tenant: 1, Application: "user dask", Ports: "9000"}

// tell reports one burst of a host whose clock is so many hours ahead.
func tell(b *Book, now coflow.Time, host coflow.Host, began, moved coflow.Time, received coflow.Bytes, over bool) {
	ahead := time.Duration(host) * time.Hour
	burst := wire.Burst{Source: dask, BeganAt: began + ahead, MovedAt: moved + ahead, Over: over}
	burst.Ports[coflow.Ingress] = wire.PortCoflow{Bytes: received, Busy: moved - began}
	b.Add(now, &wire.Report{Host: host, SentAt: now + ahead, Capacity: 1000, Bursts: []wire.Burst{burst}})
}

func TestBurstsThatOverlapAreOneCoflow(t *testing.T) {
	b := NewBook(0)
	tell(b, 300*ms, 0, 100*ms, 300*ms, 10, false)
	tell(b, 600*ms, 0, 100*ms, 400*ms, 30, true)
	tell(b, 900*ms, 0, 700*ms, 800*ms, 5, true)
	tell(b, 950*ms, 1, 350*ms, 450*ms, 20, true) // This comes after the next coflow has begun.
	if ended := b.Review(time.Second); len(ended) > 0 {
		t.Fatalf("%+v has ended before all hosts could report", ended)
	}
	ended := b.Review(2 * time.Second)
	if len(ended) != 2 || !ended[0].ID.Inferred() {
		t.Fatalf("these have ended: %+v", ended)
	}
	if c := ended[0]; c.Delivered() != 50 || c.BeganAt != 100*ms || c.MovedAt != 450*ms || c.NetworkTime().Waited() != 270*ms {
		t.Errorf("the first is %+v", c)
	}
	if found := b.Find(1, func(*Coflow) bool { return true }); found[0].Delivered() != 5 {
		t.Errorf("the newest is %+v", found)
	}
}

func TestACoflowEndsAlthoughItsHostHasDied(t *testing.T) {
	b := NewBook(0)
	tell(b, 300*ms, 0, 100*ms, 300*ms, 10, false)
	if early, late := b.Review(silence), b.Review(2*silence); len(early) != 0 || len(late) != 1 {
		t.Errorf("%+v ended at first, and then %+v", early, late)
	}
}

func TestTheBookIsBounded(t *testing.T) {
	b := NewBook(0)
	for i := range coflow.Time(maxKept + 10) {
		now := (i + 1) * time.Second
		tell(b, now, 0, now, now, 1, true)
		b.Review(now + settleAfter)
	}
	for tenant := range coflow.Tenant(maxActive + 10) {
		b.Add(0, &wire.Report{Bursts: []wire.Burst{{Source: coflow.Source{Tenant: tenant}}}})
	}
	if len(b.ended) != maxKept || len(b.active) != maxActive {
		t.Errorf("it has %d ended coflows and %d active ones", len(b.ended), len(b.active))
	}
}

// GA11
func TestAnInferredCoflowsIDFitsANumberInJSON(t *testing.T) {
	b := NewBook(coflow.Time(time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()))
	tell(b, 300*ms, 0, 100*ms, 300*ms, 10, false)
	if id := b.Find(1, func(*Coflow) bool { return true })[0].ID; id >= 1<<53 || !id.Inferred() {
		t.Errorf("the ID %d is not an inferred one below 2^53", id)
	}
}
