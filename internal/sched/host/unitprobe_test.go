package host

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// TCP sends through a window of exactly one unit, or of a segment or more. Anything between would stop the lane.
func TestAKernelGrantsNothingWhileAUnitProbeWaits(t *testing.T) {
	const unit, rest = 128, 229
	s := newLaneNet(t, 2)
	l := s.connect(large(1), 1, 0, 0)
	l.Unit = unit
	s.carry(5*ms, 0)
	l.Ready, l.Limits = coflow.GB, [lane.Stages]coflow.Bytes{rest, rest, rest}
	sched := s.hosts[1].Sender.sched
	sched.lookOut(s.now, l.out)
	sched.sendUnit(s.now, l.out)
	l.Limits[lane.Credit] = rest // The receiver has missed the return, and repeats its credit.
	sched.lookOut(s.now, l.out)
	if window := l.out.lane.terms.Window; l.Limits[lane.Send] != unit || window != 0 {
		t.Errorf("TCP may send %d bytes, and the kernel may grant %d", l.Limits[lane.Send], window)
	}
	l.Moved = unit
	sched.lookOut(s.now, l.out)
	if l.out.lane.terms.Window == 0 {
		t.Error("the unit has moved, and the kernel may still grant nothing")
	}
}

// A crowded sender asks for a coflow's probe on any one of its lanes. The receiver heeds that only for a lane that is crowded.
func TestALaneWithAFewBytesLeftIsStillCrowded(t *testing.T) {
	s := newLaneNet(t, 2)
	l := s.connect(large(1), 1, 0, 0)
	l.Unit = 128
	s.carry(5*ms, 0)
	l.Ready, l.in.peer.crowdedUntil = 292, coflow.Never
	sched := s.hosts[0].Receiver.sched
	sched.lookIn(s.now, l.in)
	if crowded, unit := sched.lanes.isCrowded(s.now, &l.in.flow), l.in.canUseUnit(); !crowded || unit {
		t.Errorf("it is crowded: %v; it can use a unit: %v", crowded, unit)
	}
}

// A sender may see only the first segment of a long write, and take that for a short message. Its receiver knows nothing of that.
func TestASenderUsesAUnitThoughItsBacklogBeganAsAShortMessage(t *testing.T) {
	const unit = 128
	s := newLaneNet(t, 2)
	l := s.connect(large(1), 1, 0, 0)
	l.Unit = unit
	s.carry(5*ms, 0)
	sched := s.hosts[1].Sender.sched
	l.Limits = [lane.Stages]coflow.Bytes{}
	for _, l.Ready = range []coflow.Bytes{l.out.lane.Segment, coflow.GB} {
		sched.lookOut(s.now, l.out)
	}
	l.Limits[lane.Credit] = unit
	sched.lookOut(s.now, l.out)
	sched.sendFrames(s.now)
	if short := l.out.lane.short; short == 0 || l.Limits[lane.Send] != unit {
		t.Errorf("with %d bytes of a short message left, TCP may send %d", short, l.Limits[lane.Send])
	}
}

func TestACrowdsFirstUnitGoesToAReaderThatIsKnownToRead(t *testing.T) {
	s := newLaneNet(t, 2)
	known, unknown := s.connect(large(1), 1, 0, 0), s.connect(large(1), 1, 0, 0)
	known.Unit, unknown.Unit = 128, 128
	s.carry(5*ms, 0)
	known.in.readerState, known.in.movedAt, known.in.peer.crowdedUntil = reading, s.now, coflow.Never
	pr := &s.hosts[0].Receiver.prober
	if !pr.probesBefore(s.now, known.in, unknown.in) || pr.probesBefore(s.now, unknown.in, known.in) {
		t.Error("it goes to the one that has waited longer, whose reader may rest")
	}
}
