package coordinator

import (
	"testing"
	"time"
)

func TestReportGapFollowsTheLoad(t *testing.T) {
	var e effort
	for i, step := range []struct {
		load  float64
		gapMS time.Duration
	}{{0.8, 0}, {1, 40}, {0.8, 40}, {0.95, 60}, {1, 80}, {1, 80}, {0.7, 60}, {0.8, 60}, {0.1, 40}, {0.1, 0}, {0, 0}} {
		e.busy = time.Duration(step.load * float64(choresPeriod))
		if gap := e.review(e.since + choresPeriod); gap != step.gapMS*time.Millisecond {
			t.Fatalf("step %d, load %g: the gap is %v, want %d ms", i, step.load, gap, step.gapMS)
		}
	}
}
