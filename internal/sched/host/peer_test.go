package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/health"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// An impairment is what is wrong with a host.
type impairment struct {
	roundTrip, pause, every time.Duration
}

var impairments = map[string]struct {
	impairment
	health gate.Health
}{
	"a path of 10 ms":         {impairment{roundTrip: 10 * ms}, gate.Healthy},
	"a path of 10.4 ms":       {impairment{roundTrip: 10400 * time.Microsecond}, gate.Suspect},
	"a path of 12 ms":         {impairment{roundTrip: 12 * ms}, gate.Faulty},
	"pauses of 3 ms in 5":     {impairment{pause: 3 * ms, every: 5 * ms}, gate.Healthy},
	"pauses of 5 ms in 20":    {impairment{pause: 5 * ms, every: 20 * ms}, gate.Healthy},
	"pauses of 8 ms in 10":    {impairment{pause: 8 * ms, every: 10 * ms}, gate.Faulty},
	"pauses of 10 ms in 931":  {impairment{pause: 10 * ms, every: 931 * ms}, gate.Suspect},
	"pauses of 20 ms in 200":  {impairment{pause: 20 * ms, every: 200 * ms}, gate.Suspect},
	"pauses of 25 ms in 100":  {impairment{pause: 25 * ms, every: 100 * ms}, gate.Faulty},
	"pauses of 90 ms in 700":  {impairment{pause: 90 * ms, every: 700 * ms}, gate.Suspect},
	"pauses of 200 ms in 550": {impairment{pause: 200 * ms, every: 550 * ms}, gate.Faulty},
	"pauses of 30 ms in 800":  {impairment{pause: 30 * ms, every: 800 * ms}, gate.Suspect},
	"pauses of 1 ms in 900":   {impairment{pause: 1 * ms, every: 900 * ms}, gate.Healthy},
}

// runImpaired runs the network while host 2 is impaired, and looks on each millisecond.
func (s *testNet) runImpaired(a impairment, span time.Duration, look func()) {
	h := s.hosts[2]
	h.delay = a.roundTrip / 2
	for end := s.now + span; s.now < end; look() {
		h.paused = a.every > 0 && s.now%a.every < a.pause
		s.run(ms)
	}
	h.delay = 0
	h.paused = false
}

// giants has so many senders each send a giant to host 0.
func giants(t *testing.T, senders int) *testNet {
	s := newTestNet(t, 1+senders)
	for from := coflow.Host(1); int(from) <= senders; from++ {
		s.flow(coflow.FlowKey{Coflow: coflow.ID(from)}, from, 0, 100*coflow.GB, 100*coflow.GB)
	}
	s.run(time.Second)
	return s
}

// The impaired host's one flow is starved, so that it has few timers and few messages.
func TestAnImpairedPeerIsGradedAndRecovers(t *testing.T) {
	for name, c := range impairments {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := giants(t, 2)
			h := s.hosts[0]
			want := func(health gate.Health, healthy coflow.Rate) {
				due := func(from coflow.ID) coflow.Rate {
					return h.due(&h.Receiver.flows.byKey[coflow.FlowKey{Coflow: from}].flow) / port
				}
				got := h.Host.net.peer(2).Health(s.now)
				if got == gate.Silent && c.pause > gate.ReviewPeriod { // It is, towards the end of each pause.
					got = gate.Faulty
				}
				if got != health || due(1) != healthy || due(2) != 0.05 {
					t.Fatalf("%s, at %v: the health is %d and the flows are due %g and %g, want %d, %g and 0.05",
						name, s.now, got, due(1), due(2), health, healthy)
				}
			}
			healthy := coflow.Rate(0.1)
			if c.health == gate.Healthy {
				healthy = 0.05
			}
			s.runImpaired(c.impairment, 2*time.Second, func() {})
			s.runImpaired(c.impairment, time.Second, func() { want(c.health, healthy) })
			s.run(health.FaultMemory + 500*ms)
			want(gate.Healthy, 0.05)
		})
	}
}

// If an impairment is a fault, the healthy tenant is owed the whole slice. If it is none, each is owed half.
func TestASuspectPeerAndAHealthyOneBothGetTheirShareIfThePortHasRoom(t *testing.T) {
	testenv.Long(t)
	for name, c := range impairments {
		for _, terms := range []terms{{0.1, false}, {0.1, true}, {0.22, true}, {0.4, false}, {0.4, true}} {
			t.Run(fmt.Sprintf("%s, %+v", name, terms), func(t *testing.T) {
				t.Parallel()
				cramped := terms.floor && terms.slice == 0.4
				if c.health == gate.Faulty || c.health == gate.Suspect && !cramped {
					contest(t, c.impairment, terms, 1, terms.slice)
				} else {
					contest(t, c.impairment, terms, 1, terms.slice/2)
				}
				if c.health != gate.Faulty {
					contest(t, c.impairment, terms, 2, terms.slice/2)
				}
			})
		}
	}
}

type terms struct {
	slice float64
	floor bool
}

// contest has two tenants share both ports of host 0, one with the healthy host 1 and the other with the impaired host 2.
// The queues serve the underdog's coflows last, and it must be due, and get, a part of each port.
func contest(t *testing.T, a impairment, terms terms, underdog coflow.Host, part float64) {
	const warmUp, length = 2 * time.Second, 2 * time.Second
	s := newTestNet(t, 3)
	for _, h := range s.hosts {
		h.lease(func(l *wire.Lease) {
			l.Settings.Slice = terms.slice
			l.Settings.Lease = time.Minute
		})
		if terms.floor {
			h.expireLease()
		}
	}
	var key coflow.FlowKey
	for _, peer := range []coflow.Host{3 - underdog, underdog} {
		key.Coflow++
		s.tenant = coflow.Tenant(peer)
		s.flow(key, 0, peer, 100*coflow.GB, 100*coflow.GB)
		s.flow(coflow.FlowKey{Coflow: key.Coflow, Flow: 1}, peer, 0, 100*coflow.GB, 100*coflow.GB)
	}
	s.runImpaired(a, warmUp, func() {})
	h := s.hosts[0]
	if h.terms.AtFloor() != terms.floor {
		t.Fatalf("it is at the floor: %t", h.terms.AtFloor())
	}
	flows := [...]*flow{coflow.Egress: &h.Sender.flows.byKey[key].flow, coflow.Ingress: &h.Receiver.flows.byKey[coflow.FlowKey{Coflow: key.Coflow, Flow: 1}].flow}
	before := [...]coflow.Bytes{flows[0].offset, flows[1].offset}
	due := [2]coflow.Bytes{}
	s.runImpaired(a, length, func() {
		for side, f := range flows {
			due[side] += h.due(f).Over(ms)
		}
	})
	for side, f := range flows {
		whole := float64(port.Over(length))
		if due, got := float64(due[side])/whole, float64(f.offset-before[side])/whole; min(due, got) < 0.99*part {
			t.Errorf("host %d's tenant was due %.3f of the %v port and got %.3f, want %g", underdog, due, coflow.Side(side), got, part)
		}
	}
}

func TestAHostShrinksItsWindowOnlyWhileItsOwnMessagesAreLate(t *testing.T) {
	const late = 15 * ms
	for name, c := range map[string]struct {
		host         int
		away, length time.Duration
		window       time.Duration
	}{
		"it is slow":          {0, late, time.Second, 0},
		"it is very slow":     {0, 6 * late, time.Second, 0},
		"one of its peers is": {2, late, time.Second, creditWindow},
	} {
		s := giants(t, 4)
		window := func() time.Duration { return s.hosts[0].Receiver.sched.window.allowed(gate.BulkClass, creditWindow) }
		s.hosts[c.host].delay = c.away
		s.run(c.length)
		if braking := s.hosts[0].Stats(s.now).Braking; window() != c.window || braking > 0 != (c.window < creditWindow) {
			t.Errorf("when %s, its window is %v, and has shrunk by up to %g", name, window(), braking)
		}
		s.hosts[c.host].delay = 0
		s.run(time.Second)
		if window() < creditWindow {
			t.Errorf("a second after %s, its window is still small", name)
		}
	}
}

func TestAHostWhosePathsHaveGrownLongerKeepsItsPort(t *testing.T) {
	s := giants(t, 4)
	s.hosts[0].delay = 5 * ms
	s.run(3 * time.Second)
	before := s.hosts[0].got
	s.run(time.Second)
	if s.hosts[0].got-before < port.Over(900*ms) {
		t.Errorf("it carries %.2f of its port", float64(s.hosts[0].got-before)/float64(port))
	}
}

func TestASlowHostStillServesSmallCoflowsAndTheSlice(t *testing.T) {
	s := giants(t, 1)
	s.run(10 * time.Second)
	giant := s.hosts[1].Sender.flows.all[0]
	s.hosts[0].delay = 5 * ms
	s.run(time.Second)
	s.tenant = 1
	before := giant.offset
	small := s.flow(coflow.FlowKey{Coflow: 9}, 1, 0, 10*coflow.MB, coflow.GB)
	s.run(200 * ms)
	if small.offset < port.Over(10*ms) {
		t.Errorf("a small coflow moved %d bytes in 200 ms", small.offset)
	}
	s.run(10 * time.Second)
	if giant.offset-before < (0.05 * port).Over(10*time.Second) {
		t.Errorf("the giant's tenant got %d bytes in 10 s, which is less than its share", giant.offset-before)
	}
}

func TestRoundTripsAreTimedAcrossTheWrapOfAStamp(t *testing.T) {
	const wrap, kept, trip = 1 << 32 * time.Microsecond, 7 * time.Millisecond, 3 * time.Millisecond
	s := newTestNet(t, 2)
	ours := s.hosts[0]
	theirs := s.hosts[1]
	var there, back wire.Message
	ours.Host.net.transmit(wrap-ms, 1, ours.Host.net.peer(1), &there, nil)
	theirs.Host.net.peer(0).Hear(time.Hour, &there, &health.QueueDelay{})
	theirs.Host.net.transmit(time.Hour+kept, 0, theirs.Host.net.peer(0), &back, nil)
	ours.Host.net.peer(1).Hear(wrap-ms+kept+trip, &back, &health.QueueDelay{})
	if got := ours.Host.net.peer(1).RTT.Smoothed; got != trip {
		t.Errorf("timed %v, want %v", got, trip)
	}
}

func TestABriefPauseShrinksNoWindow(t *testing.T) {
	s := giants(t, 4)
	s.hosts[0].paused = true
	s.run(50 * time.Millisecond)
	s.hosts[0].paused = false
	s.run(time.Second)
	if s.hosts[0].Stats(s.now).Braking != 0 {
		t.Errorf("it gave up %g of its ports", s.hosts[0].Stats(s.now).Braking)
	}
}

func TestAFlowOnASlowPathKeepsItsShare(t *testing.T) {
	s := giants(t, 2)
	far := &s.hosts[0].Receiver.flows.byKey[coflow.FlowKey{Coflow: 2}].gated
	for _, roundTrip := range []time.Duration{40 * ms, 200 * ms, 0} {
		s.hosts[2].delay = roundTrip / 2
		s.run(3 * time.Second)
		if s.hosts[0].gates[coflow.Ingress].Entitled(far) != 0.05*port {
			t.Errorf("over %v it is due %g of the port, want 0.05", roundTrip, s.hosts[0].gates[coflow.Ingress].Entitled(far)/port)
		}
	}
}

func TestAPeerThatKeepsPausingLeavesTheSliceToTheOthers(t *testing.T) {
	s := giants(t, 2)
	healthy := &s.hosts[0].Receiver.flows.byKey[coflow.FlowKey{Coflow: 1}].flow
	for fit := range 60 {
		s.hosts[2].paused = true
		s.run(45 * time.Millisecond)
		s.hosts[2].paused = false
		s.run(5 * time.Millisecond)
		if fit >= 10 && s.hosts[0].due(healthy) != 0.1*port {
			t.Fatalf("after %d fits the other flow is due %g of the port", fit, s.hosts[0].due(healthy)/port)
		}
	}
	s.run(2 * time.Second)
	if s.hosts[0].Host.net.peer(2).Health(s.now) != gate.Healthy {
		t.Error("it is still in doubt, long after")
	}
}

func TestAReviewThatOutlastsItsPeriodIsFollowedByOtherWork(t *testing.T) {
	s := newTestNet(t, 2)
	s.flow(first, 0, 1, coflow.GB, coflow.GB)
	s.run(time.Second)
	h := s.hosts[1]
	reviews := 0
	for range 1000 {
		due := h.Coflows.nextReview
		h.Step(s.now)
		s.now += time.Millisecond
		if h.Coflows.nextReview != due {
			reviews++
			s.now += 3 * gate.ReviewPeriod
		}
		h.Stepped(s.now)
	}
	if reviews < 10 || reviews > 25 {
		t.Errorf("%d of 1000 steps were reviews, want about one in 50", reviews)
	}
}
