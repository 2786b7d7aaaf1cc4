package host

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// TCP sends through a window of exactly one unit, or of a segment or more. Anything between would stop the lane.
func TestACrowdedReceiversProbeIsOneThatTCPCanUse(t *testing.T) {
	const unit = 128
	for rest, want := range map[coflow.Bytes]coflow.Bytes{0: unit, unit / 2: unit, 2 * unit: segment} {
		s := newLaneNet(t, 2)
		l := s.connect(large(1), 1, 0, 0)
		l.Unit = unit
		s.carry(5*ms, 0)
		l.Ready, l.Limits[lane.Credit], l.in.peer.crowdedUntil = coflow.GB, rest, coflow.Never
		sched := s.hosts[0].Receiver.sched
		sched.lookIn(s.now, l.in)
		sched.probe(s.now, l.in)
		sched.giveCredit(s.now)
		if got := l.Limits[lane.Credit]; got != want {
			t.Errorf("a lane that had %d bytes of credit left has %d after a probe, and needs %d", rest, got, want)
		}
	}
}
