package host

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestAFloodOfOpensAndAbortsKeepsToItsShareAndDelaysNoOtherTenant(t *testing.T) {
	const capacity, span = 10 * coflow.Mbps, 2 * time.Second
	s := newTestNet(t, 2)
	a := s.hosts[0]
	a.lease(func(l *wire.Lease) { l.Capacity, l.Settings.Lease = capacity, time.Minute })
	flooder := coflow.Ticket{Coflow: 8, Tenant: 2, Weight: 1}
	reason := strings.Repeat("x", 2000)
	var flows coflow.FlowID
	var sent coflow.Bytes
	refused := false
	for end := s.now + span; s.now < end; s.run(1) {
		for range 3 {
			flows++
			out, err := a.Open(s.now, flooder, coflow.FlowKey{Coflow: 8, Flow: flows}, 1, 0, "")
			if err != nil {
				refused = errors.Is(err, ErrTooManyFlows)
				continue
			}
			a.Step(s.now)
			a.AbortSend(s.now, out, reason)
		}
		for _, p := range s.inFlight {
			if p.from == 0 {
				sent += coflow.Bytes(p.message.Size())
			}
		}
	}
	if most := (capacity * meteredShare).Over(span + meteredBurst); sent > most*11/10 || !refused {
		t.Errorf("%d bytes were sent, where %d are allowed; the flood was refused in the end: %v", sent, most, refused)
	}
	s.flow(first, 0, 1, 0, coflow.MB)
	s.run(10 * ms)
	if len(s.hosts[1].finished) != 1 {
		t.Error("another tenant's flow waits behind the flood")
	}
}

func TestAnAbortIsRepeatedAfterEachLostLinkUntilItsCoflowEnds(t *testing.T) {
	s := newTestNet(t, 2)
	a := s.hosts[0]
	a.AbortSend(s.now, s.flow(first, 0, 1, 10, coflow.MB), "the task failed")
	for range 2 {
		s.breakLink(0, 1)
		s.hosts[1].start()
		if _, err := s.hosts[1].Attach(s.now, ticket, first, 0, coflow.MB); err != nil {
			t.Fatal(err)
		}
		s.run(2 * inquiryPeriod)
		s.wantEnd(1, first, ErrAborted)
	}
	a.lease(func(l *wire.Lease) { l.Ended = []wire.Ended{{Coflow: first.Coflow, State: coflow.Cancelled}} })
	s.run(2 * inquiryPeriod)
	if len(a.abortsOf) > 0 {
		t.Error("the abort outlives its coflow")
	}
}

func TestAFlowThatWasLongMissedGoesOnIfItsOtherEndIsBack(t *testing.T) {
	s := newTestNet(t, 2)
	for _, a := range s.hosts {
		a.config.PeerTimeout = lastChance + time.Second
	}
	out := s.flow(first, 0, 1, 10, coflow.MB)
	in := s.hosts[1].inbound.byKey[first]
	for range 2 { // before the two have heard of each other, and after
		s.hosts[0].MissedBefore(s.now, out, time.Hour)
		s.hosts[1].MissedBefore(s.now, in, time.Hour)
		s.run(lastChance + time.Second)
	}
	s.hosts[1].Confirm(s.now, in)
	s.run(ms)
	s.wantEnd(0, first, nil)
}
