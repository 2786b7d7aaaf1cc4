package host

import (
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
)

func TestOneWaitingLaneOfACoflowIsEligibleForTheMinimumAndEveryIdleOne(t *testing.T) {
	s := newLaneNet(t, 2)
	s.connect(large(1), 0, 1, coflow.GB)
	idle := s.connect(large(2), 0, 1, 0)
	var waiting []*testLane
	for range 5 {
		waiting = append(waiting, s.connect(large(2), 0, 1, coflow.GB))
	}
	isEligible := func(l *testLane) bool { return l.out.lane.terms.Minimum }
	s.carry(2*ms, 1)
	for len(waiting) > 0 {
		chosen := slices.IndexFunc(waiting, isEligible)
		if chosen < 0 || slices.ContainsFunc(waiting[chosen+1:], isEligible) || !isEligible(idle) {
			t.Fatalf("at %v, the first eligible lane of %d is number %d, and it must be the only one but for the idle lane", s.now, len(waiting), chosen)
		}
		waiting[chosen].Ready = waiting[chosen].Moved
		waiting = slices.Delete(waiting, chosen, chosen+1)
		s.carry(gate.ReviewPeriod+2*ms, 1)
	}
}
