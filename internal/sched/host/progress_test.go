package host

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const (
	fan = 40
	// So many flows fill a sender's window even while each asks for one frame.
	fillers = 8
)

var sides = [...]coflow.Side{coflow.Egress, coflow.Ingress}

// between opens an endless flow between a peer and one side of host 0.
func (s *testNet) between(side coflow.Side, key coflow.FlowKey, peer coflow.Host) *Outbound {
	if side == coflow.Ingress {
		return s.flow(key, peer, 0, coflow.TB, coflow.TB)
	}
	return s.flow(key, 0, peer, coflow.TB, coflow.TB)
}

// fill has the oldest coflow of the lowest queue fill one side of host 0, with two hosts of its own. Later coflows start in
// that queue too, and so get only what the slice and probes give them.
func (s *testNet) fill(side coflow.Side) {
	peers := []coflow.Host{s.addHost(), s.addHost()}
	s.attained = 100 * coflow.TB
	for id := range coflow.FlowID(fillers) {
		s.between(side, coflow.FlowKey{Coflow: 1, Flow: id}, peers[id%2])
	}
}

// newSqueezed returns a network on which a tenant with next to no share fills one side of host 0.
func newSqueezed(t *testing.T, hosts int, side coflow.Side) *testNet {
	s := newTestNet(t, hosts)
	s.tenant = 99
	s.weight = 1e-6
	s.fill(side)
	s.run(10 * ms)
	s.tenant = 0
	s.weight = 1
	return s
}

// A fanOut is one coflow of many flows between host 0 and some peers, which move only when they are probed: a giant
// of their own tenant fills the port, and a far heavier tenant leaves them next to no share.
type fanOut struct {
	*testNet
	flows []*Outbound
	peers []*testHost
}

func newFanOut(t *testing.T, side coflow.Side, peers int) fanOut { return starve(t, side, peers, fan) }

func starve(t *testing.T, side coflow.Side, peers, flows int) fanOut {
	s := fanOut{testNet: newTestNet(t, 2+peers)}
	s.peers = s.hosts[2:]
	s.fill(side)
	s.run(10 * ms)
	for id := range flows {
		s.flows = append(s.flows, s.between(side, coflow.FlowKey{Coflow: 2, Flow: coflow.FlowID(id)}, coflow.Host(2+id%peers)))
	}
	s.tenant = 1
	s.weight = 999
	s.between(side, coflow.FlowKey{Coflow: 3}, 1)
	s.run(time.Second)
	return s
}

// messages is how many the fan's peers send in a while.
func (s fanOut) messages(span time.Duration, each func()) (n int) {
	for _, h := range s.peers {
		n -= h.sent
	}
	for end := s.now + span; s.now < end; s.run(time.Millisecond) {
		each()
	}
	for _, h := range s.peers {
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

func (s fanOut) pause(host int, span time.Duration) {
	s.hosts[host].paused = true
	s.run(span)
	s.hosts[host].paused = false
}

// runUntil runs the network until something is true, which must be within a few seconds.
func (s *testNet) runUntil(done func() bool) {
	s.t.Helper()
	for end := s.now + 3*time.Second; !done(); s.run(1) {
		if s.now > end {
			s.t.Fatal("it has not happened in 3 s")
		}
	}
}

// probeLeaves runs the network until a probe's credit is in flight.
func (s *testNet) probeLeaves() {
	s.t.Helper()
	s.runUntil(func() bool { return len(s.inFlight) > 0 && slices.ContainsFunc(s.inFlight, isProbe) })
}

func isProbe(l packet) bool { return l.message.Flags&wire.Probe != 0 }

func TestOneFlowIsProbedForAllOfItsCoflow(t *testing.T) {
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
				if s.stall(reading) > 650*ms {
					t.Fatalf("%v, %d peers: the one flow that is read has been still for %v", side, peers, s.stall(reading))
				}
			})
		}
	}
}

func TestAPausedPeerIsProbedOnceAndLeavesTheSliceWithinASecond(t *testing.T) {
	for _, side := range sides {
		s := newFanOut(t, side, 1)
		const alone = 0.1 * port / 1000
		h := s.hosts[0]
		due := func() (sum coflow.Rate) {
			for _, f := range h.Coflows.byID[1].ports[side].gated.Flows() {
				sum += h.due(f.Owner.(end).common())
			}
			return sum
		}
		s.hosts[2].paused = true
		// A sender has no cause to test its peer until the tenant is behind, which the next two tests have.
		s.run(850 * ms)
		if side == coflow.Ingress && due() < 0.99*alone {
			t.Errorf("%v: the healthy flows are due %g of the port", side, due()/port)
		}
		s.run(20 * time.Second)
		probes := 0
		for _, l := range s.inFlight {
			if l.to == 2 && isProbe(l) {
				probes++
			}
		}
		if probes > fan || side == coflow.Ingress && probes == 0 {
			t.Errorf("%v: %d flows were probed %d times", side, fan, probes)
		}
		s.hosts[2].paused = false
		s.run(2 * time.Second)
		if s.stall(s.flows...) > 450*ms || h.Host.net.peer(2).Health(s.now) != gate.Healthy || side == coflow.Ingress && due() > fillers*alone/fan {
			t.Errorf("%v: once the peer is back its coflow is still for %v, and the giant's flows are due %g", side, s.stall(s.flows...), due()/port)
		}
	}
}

// Until the fault is noticed, the tenant's share is spread over flows that cannot take it.
func TestATenantsShareMovesFromAPausedPeerToItsHealthyFlow(t *testing.T) {
	testenv.Long(t)
	for _, side := range sides {
		for phase := 0 * ms; phase < 700*ms; phase += 110 * ms {
			s := newSqueezed(t, 3, side)
			healthy := s.between(side, first, 1)
			for id := range coflow.FlowID(fan) {
				s.between(side, coflow.FlowKey{Coflow: 2, Flow: id}, 2)
			}
			s.run(2*time.Second + phase)
			s.hosts[2].paused = true
			s.wantWholeSlice(side, healthy)
		}
	}
}

// wantWholeSlice checks that a flow has the slice to itself from now on, give or take less than the promise forgives.
func (s *testNet) wantWholeSlice(side coflow.Side, out *Outbound) {
	s.t.Helper()
	for from, before := s.now, out.offset; s.now < from+3*time.Second; s.run(ms) {
		if short := s.now - from - (0.1 * port).Time(out.offset-before); short > 900*ms {
			s.t.Fatalf("%v: %v after the fault at %v it is %v of its share short", side, s.now-from, from, short)
		}
	}
}

// The promise owes the healthy tenant the whole slice from the moment of the fault, which its host learns of much later.
func TestATenantIsPaidForTheTimeThatAFaultWentUnnoticed(t *testing.T) {
	testenv.Long(t)
	const others = 19
	for _, side := range sides {
		for phase := 0 * ms; phase < 700*ms; phase += 110 * ms {
			s := newSqueezed(t, 3, side)
			healthy := s.between(side, first, 1)
			for s.tenant = 1; s.tenant <= others; s.tenant++ {
				s.between(side, coflow.FlowKey{Coflow: 100 + coflow.ID(s.tenant)}, 2)
			}
			s.run(2*time.Second + phase)
			s.hosts[2].paused = true
			s.wantWholeSlice(side, healthy)
		}
	}
}

func TestNoFlowGoesWithoutAByteForLong(t *testing.T) { wantAByteWithin(t, longestIdle+200*ms) }

func TestEachFlowGetsAByteInEveryTenSeconds(t *testing.T) {
	if !testenv.ExpectedToFail(t, testenv.Bug{ID: "RG6", Symptom: "has been still for"}) {
		wantAByteWithin(t, 10*time.Second)
	}
}

func wantAByteWithin(t *testing.T, limit time.Duration) {
	s := newFanOut(t, coflow.Egress, 1)
	s.messages(2*longestIdle, func() {
		for _, out := range s.flows {
			if s.stall(out) > limit {
				t.Fatalf("%v has been still for %v", out.Key, s.stall(out))
			}
		}
	})
}

func TestALoneFlowOnASlowPathIsStillProbedInTime(t *testing.T) {
	for phase := 0 * ms; phase < 800*ms; phase += 100 * ms {
		s := newFanOut(t, coflow.Ingress, 1)
		out := s.flows[0]
		receiver := s.hosts[0]
		for _, other := range s.flows[1:] {
			receiver.Receiver.Abort(s.now, receiver.Receiver.flows.byKey[other.Key], "to leave one")
		}
		s.hosts[2].delay = 150 * ms
		s.run(3*time.Second + phase)
		s.messages(2*time.Second, func() {
			if s.stall(out) > 800*ms {
				t.Fatalf("phase %v: it has been still for %v", phase, s.stall(out))
			}
		})
	}
}

func TestATenantOfTinyFlowsIsPaidThroughAsManyAsItTakes(t *testing.T) {
	const flows, size = 6000, 4 * coflow.KB
	s := newSqueezed(t, 2, coflow.Egress)
	for id := range coflow.FlowID(flows) {
		s.flow(coflow.FlowKey{Coflow: 2, Flow: id}, 0, 1, size, size)
	}
	for share := 0.1 * port; share.Over(s.now) < flows*size; s.run(10 * ms) {
		if short := s.now - share.Time(s.hosts[1].got); short > 600*ms {
			t.Fatalf("at %v it is %v of its share short", s.now, short)
		}
	}
}

func TestAReceiverThatStopsJustBeforeAProbeStillMakesIt(t *testing.T) {
	s := starve(t, coflow.Ingress, 1, 1)
	h := s.hosts[0]
	h.Receiver.sched.probe(s.now, h.Receiver.flows.byKey[s.flows[0].Key])
	s.pause(0, 251*ms)
	s.run(5 * ms)
	if s.stall(s.flows...) > 5*ms {
		t.Errorf("the coflow has been still for %v", s.stall(s.flows...))
	}
}

func TestAProbeOutlastsAStopOfItsSender(t *testing.T) {
	for _, side := range sides {
		for _, stop := range []time.Duration{2 * creditHold, 2 * creditTTL, 251 * ms} {
			s := starve(t, side, 1, 1)
			sender := s.hosts[0]
			receiver := s.hosts[2]
			if side == coflow.Ingress {
				sender, receiver = receiver, sender
			}
			receiver.Receiver.sched.probe(s.now, receiver.Receiver.flows.byKey[s.flows[0].Key])
			s.probeLeaves()
			sender.Receive(s.now, receiver.id, s.intercept(isProbe))
			s.pause(int(sender.id), stop)
			s.run(5 * ms)
			if s.stall(s.flows...) > 5*ms || !s.flows[0].backlogged() {
				t.Errorf("%v: after a stop of %v the coflow has been still for %v", side, stop, s.stall(s.flows...))
			}
		}
	}
}

// intercept takes a message off the network.
func (s *testNet) intercept(chosen func(packet) bool) *wire.Message {
	i := slices.IndexFunc(s.inFlight, chosen)
	m := s.inFlight[i].message
	s.inFlight = slices.Delete(s.inFlight, i, i+1)
	return &m
}

func TestAFlowThatReturnedCreditIsProbedAllTheSame(t *testing.T) {
	s := starve(t, coflow.Ingress, 1, 1)
	s.probeLeaves()
	credit := s.intercept(isProbe)
	credit.Flags &^= wire.Probe // as if it were ordinary credit
	s.hosts[2].Receive(s.now, 0, credit)
	s.pause(2, 2*creditHold) // after which the credit goes back
	s.run(2 * gate.ReviewPeriod)
	if health := s.hosts[0].Host.net.peer(2).Health(s.now); s.stall(s.flows...) > 2*gate.ReviewPeriod || health <= gate.Faulty {
		t.Errorf("the coflow has been still for %v, and its sender's health is %d", s.stall(s.flows...), health)
	}
}

func TestAFlowThatWaitsForItsReaderOutlastsABrokenLink(t *testing.T) {
	s := newTestNet(t, 2)
	sender := s.hosts[0]
	out, _ := sender.Sender.Open(s.now, ticket, first, 1, 0, "")
	sender.Sender.Supply(s.now, out, coflow.MB, true)
	s.run(time.Second)
	s.breakLink(0, 1)
	s.run(2 * sender.config.PeerTimeout)
	if out.ended || sender.Host.net.peer(1).Health(s.now) != gate.Healthy {
		t.Errorf("it ended with %v, and its peer's health is %d", sender.ends[first], sender.Host.net.peer(1).Health(s.now))
	}
}

// The slice is owed to their tenant, so only probes move all but the first few.
func TestNoCoflowFreezesAtTheFloor(t *testing.T) {
	s := fanOut{testNet: newTestNet(t, 2)}
	for _, h := range s.hosts {
		h.expireLease()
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

func TestProbesTakeTurns(t *testing.T) {
	for _, side := range sides {
		s := starve(t, side, 1, 5)
		s.run(2 * time.Second)
		for _, out := range s.flows {
			if s.stall(out) > 2100*ms {
				t.Errorf("%v: %v has been still for %v", side, out.Key, s.stall(out))
			}
		}
	}
}

func TestAProbeLeavesAFlowsAskStanding(t *testing.T) {
	s := newTestNet(t, 2)
	sender := s.hosts[0]
	waiting := s.flow(coflow.FlowKey{Coflow: 2}, 0, 1, 10*coflow.MB, coflow.GB)
	sender.Step(s.now)
	asked := waiting.want
	s.flow(coflow.FlowKey{Coflow: 1}, 0, 1, 10*coflow.MB, coflow.GB) // which now comes first
	sender.Sender.sched.takeCredit(s.now, waiting, &wire.Message{Bytes: 1, Flags: wire.Probe})
	sender.Sender.sched.sendFrame(s.now, waiting, 1)
	if asked == 0 || waiting.want != asked {
		t.Errorf("it had asked for %d bytes, and now does for %d", asked, waiting.want)
	}
}

// Its coflow may have been still for long at another receiver, which has just died.
func TestAFlowThatIsStarvedFromItsStartIsProbedAtTheFirstReview(t *testing.T) {
	s := starve(t, coflow.Ingress, 1, 1)
	s.tenant = 0
	s.weight = 1
	late := s.between(coflow.Ingress, coflow.FlowKey{Coflow: 4}, 2)
	s.run(gate.ReviewPeriod + 5*ms)
	if late.offset == 0 {
		t.Error("it has had no byte")
	}
}

// Its coflow may have been still for long at another receiver, which has just died.
func TestAStarvedFlowIsProbedAtTheFirstReviewAfterItsReadersRest(t *testing.T) {
	s := starve(t, coflow.Ingress, 1, 1)
	out := s.flows[0]
	receiver := s.hosts[0]
	in := receiver.Receiver.flows.byKey[out.Key]
	receiver.resting = map[coflow.FlowKey]bool{out.Key: true}
	s.runUntil(func() bool { return in.readerState == resting })
	s.run(time.Second)
	receiver.resting = nil
	receiver.Receiver.Answered(s.now, in, in.offset)
	before := out.offset
	s.run(gate.ReviewPeriod + 5*ms)
	if out.offset == before {
		t.Error("it has had no byte")
	}
}
