package host

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func (s *laneNet) dozingEnds() (n int) {
	for _, l := range s.lanes {
		if s.hosts[0].Sender.sched.lanes.dozes(s.now, &l.out.flow) {
			n++
		}
		if s.hosts[1].Receiver.sched.lanes.dozes(s.now, &l.in.flow) {
			n++
		}
	}
	return n
}

func TestReviewsPassOverIdleLanesUntilThoseHaveBytes(t *testing.T) {
	const lanes = 50
	s := newLaneNet(t, 2)
	for range lanes {
		s.connect(large(1), 0, 1, 0)
	}
	s.carry(dozeAfter+500*ms, 1)
	if n, want := s.dozingEnds(), 2*(lanes-lanes/dozeReviews); n != want {
		t.Errorf("a review passes over %d ends of idle lanes, and not %d", n, want)
	}
	for _, l := range s.lanes {
		l.Ready = coflow.GB
	}
	s.carry(10*ms, 1)
	if n := s.dozingEnds(); n != 0 {
		t.Errorf("a review passes over %d ends of lanes that have bytes", n)
	}
	s.expectFullPort(1, 0.9)
}
