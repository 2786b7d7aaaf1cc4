package host

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// besideAGiant starves a coflow between hosts 0 and 1. Neither calls on the other or owes its tenant anything, thanks to a
// giant that flows both ways between them and to host 2.
func besideAGiant(t *testing.T, side coflow.Side, flows coflow.FlowID) fanOut {
	s := fanOut{stage: newStage(t, 3)}
	for id := range flows {
		s.flows = append(s.flows, s.between(side, coflow.FlowKey{Coflow: 2, Flow: id}, 1))
	}
	for id, ends := range [][2]coflow.Host{{0, 1}, {1, 0}, {0, 2}, {1, 2}} {
		s.flow(coflow.FlowKey{Coflow: 1, Flow: coflow.FlowID(id)}, ends[0], ends[1], coflow.TB, coflow.TB)
	}
	s.run(ms)
	for _, h := range s.hosts {
		h.lease(func(l *wire.Lease) {
			l.Settings.Lease, l.Settings.Variant = time.Minute, coflow.CentralOnly
			l.Coflows = []wire.CoflowTerms{{Coflow: 1, Factor: 1, Rates: [2]coflow.Rate{port / 2, port / 2}}}
		})
	}
	s.run(time.Second)
	return s
}

func (s fanOut) pause(host int, span time.Duration) {
	s.hosts[host].paused = true
	s.run(span)
	s.hosts[host].paused = false
}

// intercept takes the next message about a flow out of the mail.
func (s *stage) intercept(key coflow.FlowKey) *wire.Message {
	i := slices.IndexFunc(s.mail, func(l letter) bool { return l.message.Key == key })
	m := s.mail[i].message
	s.mail = slices.Delete(s.mail, i, i+1)
	return &m
}

func TestAReceiverThatStopsBeforeItsPleaHasLeftStillMakesIt(t *testing.T) {
	s := besideAGiant(t, coflow.Ingress, 1)
	h := s.hosts[0]
	h.rescue(s.now, &h.inbound.all[0].flow)
	s.pause(0, silence+ms)
	if s.run(5 * ms); s.stall(s.flows...) > 5*ms {
		t.Errorf("the coflow has been still for %v", s.stall(s.flows...))
	}
}

func TestASenderWhosePleaCrossesCreditAwaitsNoOtherAnswer(t *testing.T) {
	for _, stop := range []time.Duration{2 * hold, silence + ms} {
		s := besideAGiant(t, coflow.Egress, 2)
		h, out, in := s.hosts[0], s.flows[0], s.hosts[1].inbound.all[0]
		s.hosts[1].Taken(s.now, in, in.offset, in.offset+1) // so the plea cannot earn more credit
		s.hosts[1].rescue(s.now, &in.flow)
		s.hosts[1].Step(s.now)
		credit := s.intercept(out.Key)
		credit.Flags &^= wire.Starving // ordinary credit
		h.Receive(s.now, 1, credit)
		h.rescue(s.now, &out.flow)
		s.pause(0, stop)
		if s.run(ms); out.awaitedAt != 0 || !out.backlogged {
			t.Errorf("after a stop of %v it has pleaded since %v, and is backlogged: %t", stop, out.awaitedAt, out.backlogged)
		}
	}
}

func TestAFlowThatWaitsForItsReaderOutlastsABrokenLink(t *testing.T) {
	s := newStage(t, 2)
	sender := s.hosts[0]
	out, _ := sender.Open(s.now, ticket, first, 1, 0, "")
	sender.Supply(s.now, out, coflow.MB, true)
	s.run(time.Second)
	s.breakLink(0, 1)
	if s.run(2 * sender.config.PeerTimeout); out.ended || len(sender.doubts) > 0 {
		t.Errorf("it ended with %v, and %d peers are in doubt", sender.ends[first], len(sender.doubts))
	}
}

// The slice is owed to their tenant, so only rescues move all but the first few.
func TestNoCoflowFreezesAtTheFloor(t *testing.T) {
	s := fanOut{stage: newStage(t, 2)}
	for _, h := range s.hosts {
		h.lapse()
	}
	for id := range coflow.ID(9) {
		s.flows = append(s.flows, s.between(coflow.Egress, coflow.FlowKey{Coflow: 1 + id}, 1))
	}
	s.messages(2*time.Second, func() {
		for _, out := range s.flows {
			if s.stall(out) > 450*ms {
				t.Fatalf("%v has been still for %v", out.Key, s.stall(out))
			}
		}
	})
}

func TestRescuesTakeTurns(t *testing.T) {
	for _, side := range sides {
		s := besideAGiant(t, side, 5)
		s.run(2 * time.Second)
		for _, out := range s.flows {
			if s.stall(out) > 2100*ms {
				t.Errorf("%v: %v has been still for %v", side, out.Key, s.stall(out))
			}
		}
	}
}

func TestAFlowThatReturnedCreditIsRescuedAllTheSame(t *testing.T) {
	s := besideAGiant(t, coflow.Ingress, 1)
	h := s.hosts[0]
	h.rescue(s.now, &h.inbound.all[0].flow)
	h.Step(s.now)
	credit := s.intercept(s.flows[0].Key)
	credit.Flags &^= wire.Starving // or its sender would ask again
	s.hosts[1].Receive(s.now, 0, credit)
	s.pause(1, 2*hold) // after which the credit goes back
	if s.run(2 * gate.ReviewPeriod); s.stall(s.flows...) > 2*gate.ReviewPeriod || len(h.doubts) > 0 {
		t.Errorf("the coflow has been still for %v, and %d peers are in doubt", s.stall(s.flows...), len(h.doubts))
	}
}

func TestOnlyTheReceiverCallsOnAQuietPeer(t *testing.T) {
	s := newFanOut(t, coflow.Ingress, fan)
	for end := s.now + 2*time.Second; s.now < end; s.run(1) {
		for _, l := range s.mail {
			if l.message.Kind == wire.Ask && l.message.Flags&wire.Starving != 0 && l.from > 1 {
				t.Fatalf("at %v, sender %d called", s.now, l.from)
			}
		}
	}
}

func TestAStrainedHostStillFindsAPeerGone(t *testing.T) {
	s := newFanOut(t, coflow.Ingress, fan)
	h := s.hosts[0]
	h.strain.severeUntil = coflow.Never
	gone := slices.MaxFunc(s.flows, func(a, b *Outbound) int { return cmp.Compare(a.movedAt, b.movedAt) }).Key // its rescue comes last
	in := h.inbound.byKey[gone]
	s.hosts[in.Peer].paused = true
	if s.run(strainedQuiet + time.Second); h.doubts.presence(in.Peer) != gate.Absent || in.backlogged {
		t.Errorf("its presence is %d, and its flow is backlogged: %t", h.doubts.presence(in.Peer), in.backlogged)
	}
}

func TestAStrainedHostIsCalledSeldomButNotNever(t *testing.T) {
	s := besideAGiant(t, coflow.Ingress, 1)
	h := s.hosts[0]
	f := &h.inbound.all[0].flow
	f.strained = true
	if h.isDueACall(s.now+strainedQuiet/2, f) || !h.isDueACall(s.now+strainedQuiet, f) {
		t.Errorf("the call does not come after about %v", strainedQuiet)
	}
}

func TestAStrainedHostAllowsForItsOwnQueue(t *testing.T) {
	const trip = 500 * ms
	s := newFanOut(t, coflow.Egress, 2)
	h := s.hosts[0]
	s.hosts[2].paused, s.hosts[3].paused = true, true
	pleas := 0
	s.messages(2*trip, func() { h.strain.severeUntil, h.strain.usualQueue = coflow.Never, trip })
	for _, out := range s.flows {
		if out.awaitedAt != 0 {
			pleas++
		}
	}
	if pleas != 1 || len(h.doubts) > 0 {
		t.Errorf("within two of its round trips %d flows have pleaded, and %d peers are in doubt", pleas, len(h.doubts))
	}
}

func TestCreditFromTheSliceMustBeAnswered(t *testing.T) {
	s := besideAGiant(t, coflow.Ingress, 1)
	h := s.hosts[0]
	in := h.inbound.all[0]
	h.gates[coflow.Ingress].Hear(s.now, &in.gated, gate.Word{Due: port, OwedTo: in.offset + coflow.KB})
	if h.Step(s.now); in.credit == 0 || in.awaitedAt == 0 {
		t.Errorf("it has credit for %d bytes, and an answer has been due since %v", in.credit, in.awaitedAt)
	}
}

func TestCreditForTheSliceThatIsOutDoesNotStandInForARescue(t *testing.T) {
	s := newFanOut(t, coflow.Ingress, 1)
	s.messages(2*time.Second, func() {
		for _, in := range s.hosts[0].inbound.all {
			in.awaitedAt = s.now // as if its sender kept giving such credit back
		}
		if s.stall(s.flows...) > 450*ms {
			t.Fatalf("the coflow has been still for %v", s.stall(s.flows...))
		}
	})
}

func TestARescuesCreditIsKeptLongerAndAskedForAgain(t *testing.T) {
	for _, stop := range []time.Duration{2 * hold, 2 * expiry} {
		s := besideAGiant(t, coflow.Ingress, 1)
		h := s.hosts[0]
		h.rescue(s.now, &h.inbound.all[0].flow)
		h.Step(s.now)
		s.hosts[1].Receive(s.now, 0, s.intercept(s.flows[0].Key))
		s.pause(1, stop)
		s.run(1)
		if m := s.intercept(s.flows[0].Key); stop < expiry && m.Kind != wire.Data {
			t.Errorf("after %v the credit went back", stop)
		} else if stop > expiry && s.intercept(m.Key).Flags&wire.Starving == 0 {
			t.Error("it asked again as any flow would")
		}
	}
}
