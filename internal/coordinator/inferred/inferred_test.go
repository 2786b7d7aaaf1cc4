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

// ZO27
func TestABurstThatOutlastsItsHostsSilenceCountsOnce(t *testing.T) {
	b := NewBook(0)
	var ended []Coflow
	for i := range coflow.Time(3) {
		now := (1 + 10*i) * time.Second
		tell(b, now, 1, 100*ms, now, coflow.Bytes(100*i+50), false)
		tell(b, now+ms, 1, 100*ms, now+ms, coflow.Bytes(100*i+100), i == 2)
		ended = append(ended, b.Review(now+2*silence)...)
	}
	if len(ended) != 3 {
		t.Fatalf("these have ended: %+v", ended)
	}
	from := 100 * ms
	for _, c := range ended {
		if c.Delivered() != 100 || c.BeganAt != from || c.NetworkTime().Busy != c.MovedAt-from {
			t.Errorf("the 100 bytes after %v are in %+v", from, c)
		}
		from = c.MovedAt
	}
}

func TestTheBookForgetsASilencedBurstWithItsCoflow(t *testing.T) {
	b := NewBook(0)
	tell(b, time.Second, 0, ms, time.Second, 1, false)
	b.Review(2 * silence)
	b.kept += maxKept
	b.Review(3 * silence)
	if len(b.ended)+len(b.silenced) > 0 {
		t.Errorf("it has %+v and %+v", b.ended, b.silenced)
	}
}

// ZO8. A leader reviews only up to the last time at which it is known to have led.
func TestAPausedLeaderAndItsSuccessorCountABurstOnce(t *testing.T) {
	paused, next := NewBook(0), NewBook(3*time.Second)
	tell(paused, time.Second, 0, 100*ms, time.Second, 50, false)
	paused.Review(time.Second)
	tell(next, 4*time.Second, 0, 100*ms, 4*time.Second, 100, true)
	var recorded coflow.Bytes
	for _, c := range append(paused.Review(time.Second), next.Review(7*time.Second)...) {
		recorded += c.Delivered()
	}
	if recorded != 100 {
		t.Errorf("the two leaders record %d bytes, of 100", recorded)
	}
}

// ZW14
func TestAnUploadToAnExternalServerHasItsSize(t *testing.T) {
	b := NewBook(0)
	burst := wire.Burst{Source: dask, BeganAt: 100 * ms, MovedAt: time.Second, Over: true}
	burst.Source.Ports = coflow.ExternalPorts
	burst.Ports[coflow.Egress].Bytes = 60 * coflow.MB // The server has no agent to report the other side.
	b.Add(time.Second, &wire.Report{SentAt: time.Second, Bursts: []wire.Burst{burst}})
	if got := b.Review(time.Minute)[0].Delivered(); got != 60*coflow.MB {
		t.Errorf("the upload has %d bytes", got)
	}
}
