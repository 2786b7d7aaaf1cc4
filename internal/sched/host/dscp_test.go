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

// A kernel may send a whole burst between two looks, with whatever mark the first has left.
func TestALaneThatIsWrittenInBurstsKeepsItsMark(t *testing.T) {
	s := newLaneNet(t, 2)
	for _, h := range s.hosts {
		h.config.DSCP = coflow.UsualDSCP
	}
	l := s.connect(large(1), 0, 1, 100*segment)
	for burst := range 5 {
		s.carry(20*ms, 1)
		if l.Moved != l.Ready {
			t.Fatalf("%v of %v have moved", l.Moved, l.Ready)
		}
		l.Ready += 100 * segment
		for range 2 { // The first look finds the backlog.
			s.hosts[0].Sender.LookOut(s.now, l.out)
		}
		if l.out.lane.terms.DSCP == 0 {
			t.Fatalf("burst %d would leave unmarked", burst+2)
		}
	}
}
