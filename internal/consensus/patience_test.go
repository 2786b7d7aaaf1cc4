package consensus

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A leader stalls now and then, for less than the ElectionTimeout.
func TestRegularStallsCauseOnlyAFewElections(t *testing.T) {
	for period, most := range map[time.Duration]int{5 * time.Second: 0, 11 * time.Second: 1, 2 * time.Minute: 2, time.Hour: 3} {
		var p patience
		elections := 0
		for now, stall := coflow.Time(0), period; now < 48*time.Hour; now += heartbeatPeriod {
			wait := p.hear(now)
			if now >= stall {
				now, stall = now+200*time.Millisecond, now+period
				if wait < ElectionTimeout {
					elections++
				}
			}
		}
		if elections != most {
			t.Errorf("a stall every %v caused %d elections in two days, want %d", period, elections, most)
		}
	}
}

func TestOneLateHeartbeatRestoresTheWholeTimeout(t *testing.T) {
	var p patience
	now := coflow.Time(0)
	for ; p.hear(now) != shortTimeout; now += heartbeatPeriod {
	}
	if wait := p.hear(now + lateGap + 1); now != leastCalm || wait != ElectionTimeout {
		t.Errorf("the wait was short after %v, and then %v", now, wait)
	}
}
