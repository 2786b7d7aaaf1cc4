package client

import (
	"testing"
	"time"
)

func TestABacklogOfRegistrationsIsSpreadOut(t *testing.T) {
	const perSecond = 100
	for outage, mostPerSecond := range map[time.Duration]int{130 * time.Second: 16 * perSecond, time.Hour: 250 * perSecond} {
		released := map[time.Duration]int{}
		for waited := time.Duration(0); waited < outage; waited += time.Second / perSecond {
			released[releaseDelay(waited).Truncate(time.Second)]++
		}
		for second, count := range released {
			if count > mostPerSecond || second >= 15*time.Second {
				t.Errorf("after an outage of %v, %d registrations go at %v", outage, count, second)
			}
		}
	}
	if delay := releaseDelay(2 * time.Second); delay != 0 {
		t.Errorf("a failover costs a registration %v more", delay)
	}
}
