package host

import (
	"testing"
	"time"
)

func TestAnExtremeOutlastsAScrapeAndThenGoes(t *testing.T) {
	for _, idle := range []bool{false, true} {
		var e extremes
		e.rotate(29 * time.Second)
		e.latest.Stall = time.Second
		if !idle && e.worstExtremes(59*time.Second).Stall == 0 {
			t.Error("it was gone after half a minute")
		}
		if e.worstExtremes(60*time.Second).Stall != 0 {
			t.Errorf("it was kept for good, on a host that is idle: %t", idle)
		}
	}
}
