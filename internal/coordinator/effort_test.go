package coordinator

import (
	"testing"
	"time"
)

func TestReportGapFollowsTheLoad(t *testing.T) {
	var e effort
	for i, step := range []struct {
		load float64
		gap  time.Duration
	}{
		{0.8, 0}, {1, 32}, {0.8, 32}, {0.95, 48}, {1, 72}, {1, 108}, {1, 162}, {1, 243}, {1, 243},
		{0.7, 162}, {0.8, 162}, {0, 108}, {0, 72}, {0, 48}, {0, 32}, {0, 0}, {0, 0},
	} {
		e.busy = time.Duration(step.load * float64(reviewPeriod))
		if gap := e.review(e.since+reviewPeriod, 2000); gap != step.gap*time.Millisecond {
			t.Fatalf("step %d, load %g: the gap is %v, want %d ms", i, step.load, gap, step.gap)
		}
	}
}

func TestOnlyALargeClusterBeginsWithAGap(t *testing.T) {
	for hosts, want := range map[int]time.Duration{100: 0, 2000: 48 * time.Millisecond, 50_000: lastGap} {
		if gap := new(effort).begin(0, hosts); gap != want {
			t.Errorf("%d hosts begin with %v, want %v", hosts, gap, want)
		}
	}
}
