package sim

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestAnOutsiderKeepsTheQueueBetweenItsDecreaseAndFull(t *testing.T) {
	o := newOutsideStream()
	var free coflow.Time
	shortest := time.Hour
	longest := time.Duration(0)
	for now := time.Millisecond; now < 20*time.Second; now += time.Millisecond {
		free = o.advance(now, free, DefaultRoundTrip)
		shortest = min(shortest, free-now)
		longest = max(longest, free-now)
	}
	if shortest < 13*time.Millisecond || shortest > 15*time.Millisecond || longest < 19*time.Millisecond || longest > 21*time.Millisecond {
		t.Errorf("the queue went from %v to %v, want about 14 to 20 ms", shortest, longest)
	}
}

func TestAnOutsiderSlowsOnlyWhatSharesItsLink(t *testing.T) {
	t.Parallel()
	beside := func(hosts ...coflow.Host) float64 {
		c := scenario(t, "lone", 4, 200*time.Millisecond, 1, "")
		c.Workload.ScaleDown(125)
		c.Outside = hosts
		return play(t, c).Sizes["all"].CCT.Mean
	}
	if alone, apart, sharing := beside(), beside(2), beside(1); apart != alone || sharing < 1.1*alone {
		t.Errorf("a flow took %g ms alone, %g with an outsider elsewhere, and %g with one on its link", alone, apart, sharing)
	}
}

// A port has more standing grants then, which it must take back in time when its lease ends.
func TestLanesBesideOutsidersKeepThePromises(t *testing.T) {
	t.Parallel()
	c := scenario(t, "peak", 4, 5*time.Second, 1, "kill-coordinators@2s+2s")
	c.Workload.ScaleDown(80)
	c.Transports, c.Outside = InPlace, []coflow.Host{0, 1, 2, 3}
	play(t, c)
}
