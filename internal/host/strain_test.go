package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// giants has so many senders each send a giant to host 0.
func giants(t *testing.T, senders int) *stage {
	s := newStage(t, 1+senders)
	for from := coflow.Host(1); int(from) <= senders; from++ {
		s.flow(coflow.FlowKey{Coflow: coflow.ID(from)}, from, 0, 100*coflow.GB, 100*coflow.GB)
	}
	s.run(time.Second)
	return s
}

func TestAHostBrakesOnlyWhileItsOwnMessagesAreLate(t *testing.T) {
	const late = 15 * time.Millisecond
	for name, c := range map[string]struct {
		host         int
		away, length time.Duration
		least, most  float64 // pace
	}{
		"it is slow":                  {0, late, time.Second, 0.1, 0.25},
		"it is very slow":             {0, 6 * late, 3 * time.Second, leastPace, leastPace},
		"one of its peers is":         {2, late, time.Second, 1, 1},
		"its paths have grown longer": {0, longestPath / 2, 3 * time.Second, 1, 1},
	} {
		s := giants(t, 4)
		s.hosts[c.host].away = c.away
		if s.run(c.length); s.hosts[0].strain.pace < c.least || s.hosts[0].strain.pace > c.most {
			t.Errorf("when %s, its pace is %g, want %g to %g", name, s.hosts[0].strain.pace, c.least, c.most)
		}
		if c.host != 0 && s.hosts[0].Stats(s.now).Braking > 0 {
			t.Errorf("when %s, it brakes for a while", name)
		}
		s.hosts[c.host].away = 0
		if s.run(time.Second); s.hosts[0].strain.braking() {
			t.Errorf("a second after %s, it still brakes", name)
		}
	}
}

func TestAHiccupBrakesNothing(t *testing.T) {
	s := giants(t, 4)
	s.hosts[0].paused = true
	s.run(50 * time.Millisecond)
	s.hosts[0].paused = false
	if s.run(time.Second); s.hosts[0].Stats(s.now).Braking != 0 {
		t.Errorf("it gave up %g of its ports", s.hosts[0].Stats(s.now).Braking)
	}
}

func TestABrakeOnEitherSideHoldsGiantsAndNotSmallCoflows(t *testing.T) {
	for side, braked := range [...]int{coflow.Egress: 1, coflow.Ingress: 0} {
		s := giants(t, 1)
		s.run(10 * time.Second) // by when the giant has left the top queues
		h, before := s.hosts[braked], s.hosts[0].got
		hold := func(span time.Duration) {
			for end := s.now + span; s.now < end; s.run(time.Microsecond) {
				h.gates[side].Brake(0.3)
			}
		}
		hold(time.Second)
		if part := float64(s.hosts[0].got-before) / float64(port); part < 0.2 || part > 0.33 {
			t.Errorf("braked to 0.3, the %v port carries %.2f", coflow.Side(side), part)
		}
		const size = 500 * coflow.KB
		small := coflow.FlowKey{Coflow: 9}
		s.flow(small, 1, 0, size, size)
		if hold(2 * port.Time(size)); len(s.hosts[0].finished) == 0 {
			t.Errorf("the %v brake held up a small coflow", coflow.Side(side))
		}
	}
}

func TestAHardBrakeHoldsSmallCoflowsTooButNotTheSlice(t *testing.T) {
	s := giants(t, 1)
	s.run(10 * time.Second)
	giant, h := s.hosts[1].outbound.all[0], s.hosts[0]
	s.tenant = 1
	before, small := giant.offset, s.flow(coflow.FlowKey{Coflow: 9}, 1, 0, coflow.GB, coflow.GB)
	hold := func(span time.Duration) {
		for end := s.now + span; s.now < end; s.run(time.Microsecond) {
			h.gates[coflow.Ingress].Brake(leastPace)
		}
	}
	if hold(200 * time.Millisecond); small.offset < port.Over(10*time.Millisecond) || small.offset > port.Over(25*time.Millisecond) {
		t.Errorf("a small coflow moved %d bytes in 200 ms, want about a twelfth of the port", small.offset)
	}
	if hold(10 * time.Second); giant.offset-before < (0.05 * port).Over(10*time.Second) {
		t.Errorf("the giant's tenant got %d bytes in 10 s, which is less than its share", giant.offset-before)
	}
}

func TestAFlowOnASlowPathKeepsItsDue(t *testing.T) {
	s := giants(t, 2)
	far := &s.hosts[0].inbound.byKey[coflow.FlowKey{Coflow: 2}].gated
	for _, roundTrip := range []time.Duration{40 * time.Millisecond, silence - 50*time.Millisecond, 0} {
		s.hosts[2].away = roundTrip / 2
		if s.run(3 * time.Second); s.hosts[0].gates[coflow.Ingress].Entitled(far) != 0.05*port {
			t.Errorf("over %v it is due %g of the port, want 0.05", roundTrip, s.hosts[0].gates[coflow.Ingress].Entitled(far)/port)
		}
	}
}

func TestOnePeersLateTripsSayNothingOfThisHost(t *testing.T) {
	for peers, brakes := range map[int]bool{1: false, 2: true} {
		s := strain{pace: 1}
		for i := range 100 {
			s.count(time.Duration(i)*ms, coflow.Host(i%peers), true)
		}
		if s.braking() != brakes {
			t.Errorf("with %d peers late, its pace is %g", peers, s.pace)
		}
	}
}

func TestRoundTripsAreTimedAcrossTheWrapOfAStamp(t *testing.T) {
	const wrap, kept, trip = 1 << 32 * time.Microsecond, 7 * time.Millisecond, 3 * time.Millisecond
	var ours, theirs flow
	var there, back wire.Message
	ours.stamp(wrap-time.Millisecond, &there)
	theirs.timing(time.Hour, &there)
	theirs.stamp(time.Hour+kept, &back)
	if got, ok := ours.timing(wrap-time.Millisecond+kept+trip, &back); !ok || got != trip {
		t.Errorf("timed %v, %v; want %v", got, ok, trip)
	}
}

func TestAPeerThatRunsInFitsLeavesTheSliceToTheOthers(t *testing.T) {
	s := giants(t, 2)
	healthy := &s.hosts[0].inbound.byKey[coflow.FlowKey{Coflow: 1}].gated
	for fit := range 60 {
		s.hosts[2].paused = true
		s.run(45 * time.Millisecond)
		s.hosts[2].paused = false
		if s.run(5 * time.Millisecond); fit >= 10 && s.hosts[0].gates[coflow.Ingress].Due(healthy) != 0.1*port {
			t.Fatalf("after %d fits the other flow is due %g of the port", fit, s.hosts[0].gates[coflow.Ingress].Due(healthy)/port)
		}
	}
	if s.run(2 * time.Second); s.hosts[0].doubts.presence(2) != gate.Present {
		t.Error("it is still in doubt, long after")
	}
}

func TestAReviewThatOutlastsItsPeriodIsFollowedByOtherWork(t *testing.T) {
	s := newStage(t, 2)
	s.flow(first, 0, 1, coflow.GB, coflow.GB)
	s.run(time.Second)
	h, reviews := s.hosts[1], 0
	for range 1000 {
		due := h.nextReview
		h.Step(s.now)
		if s.now += time.Millisecond; h.nextReview != due {
			reviews++
			s.now += 3 * gate.ReviewPeriod
		}
		h.Stepped(s.now)
	}
	if reviews < 10 || reviews > 25 {
		t.Errorf("%d of 1000 steps were reviews, want about one in 50", reviews)
	}
}

func TestThePaceLeapsOnlyAfterAnIdleRound(t *testing.T) {
	for round, want := range map[time.Duration]float64{roundTime: 0.05, 5 * roundTime: 0.1, idleRound: 0.5} {
		if got := regained(round); got != want {
			t.Errorf("a round of %v regains %g, want %g", round, got, want)
		}
	}
}
