package clock

import (
	"testing"
	"time"
)

func TestAPacerAllowsABurstAndThenOneRoundForEachGap(t *testing.T) {
	p := Pacer{Gap: time.Millisecond, Burst: 4}
	for _, start := range []time.Duration{0, time.Second} {
		now := start
		for range 104 {
			now += p.Take(now)
		}
		if took := now - start; took != 100*time.Millisecond {
			t.Errorf("104 rounds from %v took %v, want 100ms", start, took)
		}
	}
}
