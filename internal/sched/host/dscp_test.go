package host

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

func (*testHost) MarkLink(coflow.Host, uint8) {}

// A kernel uses a probe's credit at once, with whatever mark the lane had while it waited.
func TestALaneIsMarkedOnlyOnceItsBacklogHasMoved(t *testing.T) {
	s := newLaneNet(t, 3)
	for _, h := range s.hosts {
		h.config.DSCP = coflow.UsualDSCP
	}
	moving := s.connect(large(1), 2, 1, coflow.GB)
	s.carry(5*ms, 1)
	if moving.out.lane.terms.DSCP == 0 {
		t.Errorf("a large coflow's lane has moved %v, and has no mark", moving.Moved)
	}
	starved, since := s.connect(large(2), 0, 1, coflow.GB), s.now
	for ; starved.Limits[lane.Credit] == 0; s.carry(ms/10, 1) {
		if mark := starved.out.lane.terms.DSCP; mark != 0 {
			t.Fatalf("after %v a lane waits for its first probe with the mark %d", s.now-since, mark)
		}
		if s.now-since >= probeAllAfter {
			t.Fatal("a new backlog has had no early probe")
		}
	}
}
