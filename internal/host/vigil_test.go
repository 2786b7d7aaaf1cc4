package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const fan = 40

// A fanOut is one coflow of many flows between host 0 and some peers, which move only when they are rescued:
// nothing is lent, a giant with a planned rate pays the tenant's debt on host 0, and a far heavier tenant leaves it next to no due.
type fanOut struct {
	*stage
	flows []*Outbound
}

// between opens an endless flow between a peer and one side of host 0.
func (s *stage) between(side coflow.Side, key coflow.FlowKey, peer coflow.Host) *Outbound {
	if side == coflow.Ingress {
		return s.flow(key, peer, 0, coflow.TB, coflow.TB)
	}
	return s.flow(key, 0, peer, coflow.TB, coflow.TB)
}

func newFanOut(t *testing.T, side coflow.Side, peers int) fanOut {
	s := fanOut{stage: newStage(t, 2+peers)}
	s.between(side, coflow.FlowKey{Coflow: 1}, 1)
	for id := range fan {
		s.flows = append(s.flows, s.between(side, coflow.FlowKey{Coflow: 2, Flow: coflow.FlowID(id)}, coflow.Host(2+id%peers)))
	}
	s.tenant = 1
	s.between(side, coflow.FlowKey{Coflow: 3}, 1)
	s.run(ms)
	for _, h := range s.hosts {
		h.lease(func(l *wire.Lease) {
			l.Settings.Lease, l.Settings.Variant = time.Minute, coflow.CentralOnly
			l.Coflows = []wire.CoflowTerms{{Coflow: 1, Factor: 1, Rates: [2]coflow.Rate{port / 4, port / 4}}, {Coflow: 3, Factor: 1}}
			l.Tenants = []wire.TenantTerms{{Tenant: 1, Weight: 999}}
		})
	}
	s.run(time.Second)
	return s
}

// messages is how many the fan's peers send in a while.
func (s fanOut) messages(span time.Duration, each func()) (n int) {
	for _, h := range s.hosts[2:] {
		n -= h.sent
	}
	for end := s.now + span; s.now < end; s.run(time.Millisecond) {
		each()
	}
	for _, h := range s.hosts[2:] {
		n += h.sent
	}
	return n
}

// stall is for how long none of the flows has moved.
func (s fanOut) stall(flows ...*Outbound) time.Duration {
	var last coflow.Time
	for _, out := range flows {
		last = max(last, out.movedAt)
	}
	return s.now - last
}

var sides = [...]coflow.Side{coflow.Egress, coflow.Ingress}

func TestOneFlowIsRescuedForAllOfItsCoflow(t *testing.T) {
	for _, side := range sides {
		s := newFanOut(t, side, 1)
		n := s.messages(5*time.Second, func() {
			if s.stall(s.flows...) > 450*ms {
				t.Fatalf("%v: the coflow has been still for %v", side, s.stall(s.flows...))
			}
		})
		if n > 40 {
			t.Errorf("%v: its %d flows cost their peer %d messages in 5 s", side, fan, n)
		}
	}
}

func TestReadersThatRestWithRoomCannotHideAStall(t *testing.T) {
	for _, side := range sides {
		for _, peers := range []int{1, fan} {
			s := newFanOut(t, side, peers)
			resting := map[coflow.FlowKey]bool{}
			for _, h := range s.hosts {
				h.resting = resting
			}
			reading := s.flows[0]
			for _, out := range s.flows {
				if out.movedAt > reading.movedAt { // so that its turn would come last
					reading = out
				}
			}
			for _, out := range s.flows {
				resting[out.Key] = out != reading
			}
			s.messages(5*time.Second, func() {
				if s.hosts[0].strain.severeUntil = coflow.Never; s.stall(reading) > 650*ms { // which stops the calls on peers
					t.Fatalf("%v, %d peers: the one flow that is read has been still for %v", side, peers, s.stall(reading))
				}
			})
		}
	}
}

func TestAStrainedHostIsSparedCallsAndSuspected(t *testing.T) {
	for _, side := range sides {
		s := newFanOut(t, side, fan)
		strain := func() { s.hosts[0].strain.severeUntil = s.now + ms }
		usual := s.messages(6*time.Second, func() {})
		s.messages(time.Second, strain)
		spared := s.messages(6*time.Second, func() {
			if strain(); s.stall(s.flows...) > 450*ms {
				t.Fatalf("%v: the coflow has been still for %v", side, s.stall(s.flows...))
			}
		})
		if usual < 10*fan || spared > usual/4 {
			t.Errorf("%v: its peers sent %d messages in 6 s while it was well, and %d when it was strained", side, usual, spared)
		}
		if len(s.hosts[2].doubts) == 0 {
			t.Errorf("%v: a peer that no longer hears from it has no doubt", side)
		}
	}
}

func TestAPausedPeerIsCalledOnceAndLeavesTheSliceWithinASecond(t *testing.T) {
	for _, side := range sides {
		s := newFanOut(t, side, 1)
		const alone = 0.1 * port / 1000
		h, giant := s.hosts[0], coflow.FlowKey{Coflow: 1}
		due := func() coflow.Rate {
			if side == coflow.Egress {
				return h.gates[side].Due(&h.outbound.byKey[giant].gated)
			}
			return h.gates[side].Due(&h.inbound.byKey[giant].gated)
		}
		s.hosts[2].paused = true
		if s.run(850 * ms); due() < 0.99*alone {
			t.Errorf("%v: the healthy flow is due %g of the port", side, due()/port)
		}
		s.run(20 * time.Second)
		pleas := 0
		for _, l := range s.mail {
			if l.to == 2 && l.message.Flags&wire.Starving != 0 {
				pleas++
			}
		}
		if pleas == 0 || pleas > fan {
			t.Errorf("%v: %d flows pleaded %d times", side, fan, pleas)
		}
		s.hosts[2].paused = false
		if s.run(2 * time.Second); s.stall(s.flows...) > 450*ms || due() > alone/fan {
			t.Errorf("%v: once the peer is back its coflow is still for %v, and the giant is due %g", side, s.stall(s.flows...), due()/port)
		}
	}
}

// The promise owes the healthy tenant the whole slice from the moment of the fault, which its host learns of much later.
func TestATenantIsPaidForTheTimeThatAFaultWentUnnoticed(t *testing.T) {
	const others = 19
	for _, side := range sides {
		for phase := 0 * ms; phase < 700*ms; phase += 110 * ms {
			s := newStage(t, 3)
			healthy := s.between(side, first, 1)
			for s.tenant = 1; s.tenant <= others; s.tenant++ {
				s.between(side, coflow.FlowKey{Coflow: 100 + coflow.ID(s.tenant)}, 2)
			}
			for _, h := range s.hosts {
				h.lease(func(l *wire.Lease) { l.Settings.Lease, l.Settings.Variant = time.Minute, coflow.CentralOnly })
			}
			s.run(2*time.Second + phase)
			s.hosts[2].paused = true
			for from, before := s.now, healthy.offset; s.now < from+3*time.Second; s.run(ms) {
				if short := s.now - from - (0.1 * port).Time(healthy.offset-before); short > 900*ms {
					t.Fatalf("%v, phase %v: %v after the fault it is %v of its share short", side, phase, s.now-from, short)
				}
			}
		}
	}
}

func TestNoFlowGoesWithoutAByteForLong(t *testing.T) {
	s := newFanOut(t, coflow.Egress, 1)
	s.messages(2*longestIdle, func() {
		for _, out := range s.flows {
			if s.stall(out) > longestIdle+200*ms {
				t.Fatalf("%v has been still for %v", out.Key, s.stall(out))
			}
		}
	})
}

func TestAFlowThatChangesHandsOnASlowPathIsStillRescuedInTime(t *testing.T) {
	for phase := 0 * ms; phase < 800*ms; phase += 100 * ms {
		s := newFanOut(t, coflow.Ingress, 1)
		out, receiver := s.flows[0], s.hosts[0]
		in := receiver.inbound.byKey[out.Key]
		for _, other := range s.flows[1:] {
			receiver.AbortReceive(s.now, receiver.inbound.byKey[other.Key], "to leave one")
		}
		s.hosts[2].away, receiver.strain.severeUntil = 150*ms, coflow.Never // so that no call on the peer stands in
		s.run(3*time.Second + phase)
		receiver.gates[coflow.Ingress].Backlog(s.now, &in.gated, gate.Absent)
		receiver.reply(s.now, in, wire.Ack) // which says that it has fewer flows than the sender now
		receiver.placeInbound(s.now, in)
		s.messages(2*time.Second, func() {
			if s.stall(out) > 800*ms {
				t.Fatalf("phase %v: it has been still for %v", phase, s.stall(out))
			}
		})
	}
}

func TestATenantOfTinyFlowsIsPaidThroughAsManyAsItTakes(t *testing.T) {
	const flows, size = 6000, 4 * coflow.KB
	s := newStage(t, 2)
	for _, h := range s.hosts {
		h.lease(func(l *wire.Lease) { l.Settings.Lease, l.Settings.Variant = time.Minute, coflow.CentralOnly })
	}
	for id := range coflow.FlowID(flows) {
		s.flow(coflow.FlowKey{Coflow: 1, Flow: id}, 0, 1, size, size)
	}
	for share := 0.1 * port; share.Over(s.now) < flows*size; s.run(10 * ms) {
		if short := s.now - share.Time(s.hosts[1].got); short > 600*ms {
			t.Fatalf("at %v it is %v of its share short", s.now, short)
		}
	}
}
