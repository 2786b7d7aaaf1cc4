package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
)

func TestTheBaseRTTLeavesOutQueuesAndFollowsAPathThatHasChanged(t *testing.T) {
	var r rttStats
	now := time.Second
	samples := func(rtt, span time.Duration) {
		for end := now + span; now < end; now += ms {
			r.update(now, rtt)
		}
	}
	samples(2*ms, ms)
	samples(20*ms, baseRTTSpan/2)
	if r.base() != 2*ms || r.smoothed < 19*ms {
		t.Errorf("behind a queue the base is %v and the smoothed RTT %v", r.base(), r.smoothed)
	}
	samples(20*ms, 2*baseRTTSpan)
	if r.base() != 20*ms {
		t.Errorf("long after the path has grown, the base is %v", r.base())
	}
	samples(ms, ms)
	if r.base() != ms {
		t.Errorf("just after it has shrunk, the base is %v", r.base())
	}
}

func TestOneVeryLateAnswerDoesNotSwampTheSmoothedRTT(t *testing.T) {
	var r rttStats
	r.update(time.Second, ms)
	r.update(time.Minute, 50*time.Second)
	if r.smoothed > 200*ms {
		t.Errorf("it is %v", r.smoothed)
	}
}

func TestAFewSlowRoundTripsAreNotTheHostsOwnQueue(t *testing.T) {
	for slowInTen, own := range map[int]bool{3: false, 7: true} {
		var q queueDelay
		for i := range 1000 {
			if i%10 < slowInTen {
				q.update(100 * ms)
			} else {
				q.update(0)
			}
		}
		if q.median > bulkQueue != own {
			t.Errorf("with %d in 10 slow, the queue is taken for %v", slowInTen, q.median)
		}
	}
}

func TestAPeerIsFaultyWhileItOwesAnAnswer(t *testing.T) {
	s := newStage(t, 2)
	out := s.giant(first, 1, 0)
	s.run(time.Second)
	p := s.hosts[0].peer(1)
	for _, c := range []struct {
		paused bool
		span   time.Duration
		health gate.Health
	}{{true, answerWithin - 10*ms, gate.Healthy}, {true, 20 * ms, gate.Faulty}, {false, excused + 10*ms, gate.Healthy}} {
		s.hosts[1].paused = c.paused
		s.run(c.span)
		if got := p.health(s.now); got != c.health {
			t.Fatalf("at %v its health is %d, want %d", s.now, got, c.health)
		}
	}
	s.hosts[1].Supply(s.now, out, out.offset+coflow.MB, false)
	s.run(5 * time.Second)
	if got := p.health(s.now); got != gate.Healthy {
		t.Errorf("with nothing to send, its health is %d", got)
	}
}

func TestAPeerIsFaultyForASecondAfterItsLinkBreaks(t *testing.T) {
	s := newStage(t, 2)
	s.run(time.Second)
	s.breakLink(0, 1)
	if p := s.hosts[0].peer(1); p.health(s.now+excused-ms) != gate.Faulty || p.health(s.now+excused) != gate.Healthy {
		t.Error("it is not")
	}
}
