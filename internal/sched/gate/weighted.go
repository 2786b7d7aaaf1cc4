package gate

import (
	"math/bits"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// maxLagFrames is how many frames of weighted service a level that was idle may make up. With none, the Aalo baseline
// was slower for small coflows than its ideal model.
const maxLagFrames = 20

// weighted shares a port between levels by weighted fair queueing, for the Aalo baseline.
type weighted struct {
	served [policy.Levels]float64 // each level's bytes, divided by its weight
	newest float64                // the highest virtual time at which a level has been served
}

func (w *weighted) virtualTime(l policy.Level, frame coflow.Bytes) float64 {
	return max(w.served[l], w.newest-maxLagFrames*float64(frame))
}

// pick returns the level with the lowest virtual time among those whose bits are set.
func (w *weighted) pick(waiting uint16, frame coflow.Bytes) policy.Level {
	best := policy.Level(bits.TrailingZeros16(waiting))
	for rest := waiting & (waiting - 1); rest != 0; rest &= rest - 1 {
		if l := policy.Level(bits.TrailingZeros16(rest)); w.virtualTime(l, frame) < w.virtualTime(best, frame) {
			best = l
		}
	}
	return best
}

func (w *weighted) serve(l policy.Level, n, frame coflow.Bytes) {
	before := w.virtualTime(l, frame)
	w.newest = max(w.newest, before)
	w.served[l] = before + float64(n)/l.Weight()
}
