package gate

import (
	"math"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

type deafFollower struct{}

func (deafFollower) Ranked(lane.Rank, bool, lane.Favour) {}

func TestOverheadBeyondTheHeadroomSlowsLanes(t *testing.T) {
	const capacity = 100 * coflow.Mbps
	for _, c := range []struct{ overhead, payload float64 }{
		{0.005, 1},
		{0.03, 1 + freeOverhead - 0.03*framing},
	} {
		b := newBench(capacity, false)
		b.Follow(b.add(1, 1, coflow.GB), deafFollower{})
		for b.now < 2*time.Second {
			b.Overhead(b.now, coflow.Bytes(c.overhead*float64(capacity.Over(time.Millisecond))))
			b.Taken(b.now, [2]time.Duration{})
			b.TimerLate(0)
			b.run(time.Millisecond, func(*Flow, coflow.Bytes) {})
		}
		if got := float64(b.Granted) / float64(capacity.Over(b.now)); math.Abs(got-c.payload) > 0.005 {
			t.Errorf("beside an overhead of %v, payload took %.3f of the port, and not %.3f", c.overhead, got, c.payload)
		}
	}
}

func TestLargeLanesHaveLongFramesOnlyWhileNoSmallCoflowComes(t *testing.T) {
	const capacity = 1000 * coflow.Mbps
	b := newBench(capacity, false)
	large := b.add(1, 1, 100*coflow.GB)
	b.Follow(large, deafFollower{})
	expect := func(after time.Duration, frame coflow.Bytes) {
		t.Helper()
		b.run(after, func(*Flow, coflow.Bytes) {})
		if got := b.Frame(large); got < frame-1 || got > frame {
			t.Errorf("at %v the large coflow has frames of %d bytes, and not of %d", b.now, got, frame)
		}
	}
	expect(fineFor+time.Second, efficientLaneFrame)
	b.Follow(b.add(2, 2, 0), deafFollower{})
	expect(10*time.Millisecond, capacity.Over(minFrameTime))
	expect(fineFor+5*time.Second, efficientLaneFrame)
}
