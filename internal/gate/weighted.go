package gate

import (
	"math/bits"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
)

// arrears is how many frames of weighted service a level that was away may make up. With none, the Aalo baseline was
// slower for small coflows than its ideal model.
const arrears = 20

// weighted shares a port between levels by weighted fair queueing.
type weighted struct {
	served [policy.Levels]float64 // over the level's weight
	newest float64
}

func (w *weighted) of(l policy.Level, frame coflow.Bytes) float64 {
	return max(w.served[l], w.newest-arrears*float64(frame))
}

func (w *weighted) pick(waiting uint16, frame coflow.Bytes) policy.Level {
	best := policy.Level(bits.TrailingZeros16(waiting))
	for rest := waiting & (waiting - 1); rest != 0; rest &= rest - 1 {
		if l := policy.Level(bits.TrailingZeros16(rest)); w.of(l, frame) < w.of(best, frame) {
			best = l
		}
	}
	return best
}

func (w *weighted) serve(l policy.Level, n, frame coflow.Bytes) {
	before := w.of(l, frame)
	w.newest, w.served[l] = max(w.newest, before), before+float64(n)/l.Weight()
}
