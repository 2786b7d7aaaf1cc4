package priority

import (
	"testing"
	"time"
)

func TestOnlyAProcessWithNoUseForThreadsGivesThemUpAndOnlyOnCrowdedCores(t *testing.T) {
	c, now := crew{most: 7}, time.Now()
	for i, step := range []struct {
		after           time.Duration
		crowded, wanted bool
		threads         int
	}{{0, false, false, 7}, {period, true, false, 1}, {period, true, true, 7}, {threadsLinger - period, true, false, 7}, {period, true, false, 1}, {period, false, false, 7}} {
		now = now.Add(step.after)
		if got := c.size(now, step.crowded, step.wanted); got != step.threads {
			t.Errorf("step %d has %d threads, want %d", i, got, step.threads)
		}
	}
}
