package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// An agent that waits for a core finds every deadline passed when it runs again. If it then returned all credit and gave up all
// asks, more lanes would ask, and each would cost three more signals. So a lane's deadlines grow with its agent's own lag.
//
// See journal/decisions/parked-lanes.md.

const (
	// The lag is that of the last lagMemory, and at most mostLag.
	lagMemory = 200 * time.Millisecond
	mostLag   = 50 * time.Millisecond
	// Any machine's timers are late by up to leastLag.
	leastLag = time.Millisecond
	// An ask waits for one more lag, and credit is held for so many.
	heldLags = 3
)

// A lag is an average over time of how late steps are, so that long waits count for more.
type lag struct {
	average   time.Duration
	steppedAt coflow.Time
}

// stepped takes how much later than it was due a step has come. That is negative if something else has caused it.
func (l *lag) stepped(now coflow.Time, late time.Duration) {
	gap := now - l.steppedAt
	l.steppedAt = now
	late = min(late, gap)
	if late < leastLag || late >= lendFor { // After a pause, credit must go back before it can all be used at once.
		late = 0
	}
	l.average += time.Duration(float64(min(late, mostLag)-l.average) * min(float64(gap)/float64(lagMemory), 1))
}

// lagOf is 0 for a stream, whose bytes would wait in the late agent.
func (p *lanePort) lagOf(f *flow) time.Duration {
	if f.lane == nil {
		return 0
	}
	return p.book.lag.average
}
