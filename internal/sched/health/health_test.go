package health

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
)

const ms = time.Millisecond

func TestTheBaseRTTLeavesOutQueuesAndFollowsAPathThatHasChanged(t *testing.T) {
	var r RTT
	now := time.Second
	samples := func(rtt, span time.Duration) {
		for end := now + span; now < end; now += ms {
			r.update(now, rtt, false)
		}
	}
	samples(2*ms, ms)
	samples(20*ms, baseRTTSpan/2)
	if r.Base() != 2*ms || r.Smoothed < 19*ms {
		t.Errorf("behind a queue the base is %v and the Smoothed RTT %v", r.Base(), r.Smoothed)
	}
	samples(20*ms, 2*baseRTTSpan)
	if r.Base() != 20*ms {
		t.Errorf("long after the path has grown, the base is %v", r.Base())
	}
	samples(ms, ms)
	if r.Base() != ms {
		t.Errorf("just after it has shrunk, the base is %v", r.Base())
	}
}

func TestOneVeryLateAnswerDoesNotSwampTheSmoothedRTT(t *testing.T) {
	var r RTT
	r.update(time.Second, ms, false)
	r.update(time.Minute, 50*time.Second, false)
	if r.Smoothed > 200*ms {
		t.Errorf("it is %v", r.Smoothed)
	}
}

func TestAFewSlowRoundTripsAreNotTheHostsOwnQueue(t *testing.T) {
	for slowInTen, own := range map[int]bool{3: false, 7: true} {
		var q QueueDelay
		for i := range 1000 {
			if i%10 < slowInTen {
				q.update(0, 100*ms)
			} else {
				q.update(0, 0)
			}
		}
		if q.Median > 3*ms != own {
			t.Errorf("with %d in 10 slow, the queue is taken for %v", slowInTen, q.Median)
		}
	}
}

func TestALongPathIsToldFromAQueueThatComesAndGoes(t *testing.T) {
	for name, c := range map[string]struct {
		trips  []time.Duration // 200 ms apart
		health gate.Health
	}{
		"a very slow path":            {[]time.Duration{40 * ms, 40 * ms, 40 * ms}, gate.Faulty},
		"a little slow, not for long": {[]time.Duration{12 * ms, 12 * ms}, gate.Healthy},
		"slow, prompt and slow again": {[]time.Duration{40 * ms, ms, 40 * ms}, gate.Healthy},
	} {
		var p Peer
		now := time.Second
		for _, trip := range c.trips {
			now += 200 * ms
			p.Hear(now, &wire.Message{Echo: wire.StampAt(now - trip)}, &QueueDelay{})
		}
		if got := p.Health(now); got != c.health {
			t.Errorf("%s has health %d, want %d", name, got, c.health)
		}
	}
}

func TestAPortsOwnQueueMakesNoPeerFaulty(t *testing.T) {
	for delay, want := range map[time.Duration]gate.Health{3 * ms: gate.Suspect, 30 * ms: gate.Faulty} {
		var p Peer
		var queue QueueDelay
		now := time.Second
		p.Hear(now, &wire.Message{Echo: wire.StampAt(now - PromisedRTT)}, &queue)
		for range 1000 {
			now += ms
			p.Hear(now, &wire.Message{Echo: wire.StampAt(now - PromisedRTT - delay)}, &queue)
		}
		if got := p.Health(now); got != want {
			t.Errorf("behind a queue of %v the peer has health %d, want %d", delay, got, want)
		}
	}
}

func TestRoutineDelaysAreNoPauses(t *testing.T) {
	var s Pauses
	for now := time.Duration(0); now < 10*time.Second; now += MaxSleep + routineDelay {
		s.Ran(now, routineDelay)
		if admits := s.Flags(now); admits != 0 {
			t.Fatalf("at %v it admits %b", now, admits)
		}
	}
}
