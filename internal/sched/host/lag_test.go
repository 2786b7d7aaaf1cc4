package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

func TestALaneKeepsItsGrantsForAsMuchLongerAsItsAgentLags(t *testing.T) {
	s := newLaneNet(t, 2)
	l := s.connect(large(1), 0, 1, coflow.GB)
	keepsGrants := func() bool {
		l.cut = true
		s.carry(3*creditHold, 1)
		l.cut = false
		return l.Limits[lane.Send]-l.Moved > segment
	}
	for range 10 {
		s.hosts[0].paused = true
		s.run(30 * ms)
		s.hosts[0].paused = false
		s.carry(5*ms, 1)
	}
	whileLate := keepsGrants()
	s.carry(time.Second, 1)
	if afterwards := keepsGrants(); !whileLate || afterwards {
		t.Errorf("it keeps them while its agent lags: %v, and afterwards: %v", whileLate, afterwards)
	}
}
