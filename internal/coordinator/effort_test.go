package coordinator

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestReportGapFollowsTheBacklog(t *testing.T) {
	var e effort
	for i, step := range []struct {
		left int // of three helpings
		gap  time.Duration
	}{
		{3, 0}, {3, 0}, {2, 0}, {3, 0}, {3, 0}, {3, 32}, {3, 48}, {3, 72}, {3, 108}, {3, 162}, {3, 243}, {3, 243},
		{1, 162}, {2, 162}, {0, 108}, {0, 72}, {0, 48}, {0, 32}, {0, 0}, {0, 0},
	} {
		for helping := range 3 {
			e.took(nil, helping < step.left)
		}
		if gap := e.review(); gap != step.gap*time.Millisecond {
			t.Fatalf("step %d: the gap is %v, want %d ms", i, gap, step.gap)
		}
	}
}

func TestAnIdlePlannerIsNotBehind(t *testing.T) {
	e := effort{gap: firstGap}
	for i := range 5 {
		if gap := e.review(); gap != 0 {
			t.Fatalf("review %d asks for %v", i, gap)
		}
	}
}

func TestOnlyALargeClusterBeginsWithAGap(t *testing.T) {
	for hosts, want := range map[int]time.Duration{100: 0, 2000: 48 * time.Millisecond, 50_000: lastGap} {
		if gap := new(effort).begin(hosts); gap != want {
			t.Errorf("%d hosts begin with %v, want %v", hosts, gap, want)
		}
	}
}

func TestSpreadDoesEveryPartOnce(t *testing.T) {
	for threads := 1; threads < 12; threads++ {
		var done atomic.Int64
		spread(threads, 8, func(part int) { done.Add(1 << (4 * part)) })
		if done.Load() != 0x11111111 {
			t.Errorf("%d threads did %08x", threads, done.Load())
		}
	}
}
