package coordinator

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestTheBackoffFollowsTheBacklog(t *testing.T) {
	var e plannerLoad
	for i, step := range []struct {
		leftOver int // of three batches
		backoff  time.Duration
	}{
		{3, 0}, {3, 0}, {2, 0}, {3, 0}, {3, 0}, {3, 32}, {3, 48}, {3, 72}, {3, 108}, {3, 162}, {3, 243}, {3, 243},
		{1, 162}, {2, 162}, {0, 108}, {0, 72}, {0, 48}, {0, 32}, {0, 0}, {0, 0},
	} {
		for batch := range 3 {
			e.countBatch(nil, batch < step.leftOver)
		}
		if backoff := e.nextBackoff(); backoff != step.backoff*time.Millisecond {
			t.Fatalf("step %d: the gap is %v, want %d ms", i, backoff, step.backoff)
		}
	}
}

func TestAnIdlePlannerIsNotBehind(t *testing.T) {
	e := plannerLoad{backoff: minBackoff}
	for i := range 5 {
		if backoff := e.nextBackoff(); backoff != 0 {
			t.Fatalf("review %d asks for %v", i, backoff)
		}
	}
}

func TestOnlyALargeClusterBeginsWithABackoff(t *testing.T) {
	for hosts, want := range map[int]time.Duration{100: 0, 2000: 48 * time.Millisecond, 50_000: maxBackoff} {
		if backoff := new(plannerLoad).begin(hosts); backoff != want {
			t.Errorf("%d hosts begin with %v, want %v", hosts, backoff, want)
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
