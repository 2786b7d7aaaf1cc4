package e2e

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A yardstick is a lone greedy flow in a cluster of its own. It fills its port where processes wake on time, and
// elsewhere shows how much of a port the machine carries.
type yardstick struct{ flow *bulkFlow }

func newYardstick(t *testing.T) yardstick {
	return yardstick{newSite(t).startBulkFlow(t, "ann", 0, 1)}
}

// during returns its rate while something runs.
func (y yardstick) during(work func()) coflow.Rate {
	start, before := time.Now(), y.flow.received.Load()
	work()
	return min(coflow.Rate(float64(y.flow.received.Load()-before)/time.Since(start).Seconds()), capacity)
}
