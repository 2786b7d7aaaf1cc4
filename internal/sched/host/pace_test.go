package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestAHostShedsCountsButNoHeartbeatForALeaderThatIsFarBehind(t *testing.T) {
	for backoff, want := range map[time.Duration]int{wire.SheddingBackoff - 1: 30, wire.SheddingBackoff: 10} {
		var p Pace
		p.Hear(&wire.Lease{ReportGap: wire.MaxReportGap, Backoff: backoff})
		now, counted := coflow.Time(time.Second), 0
		for range 30 {
			counts, next := p.Report(now, 0.5)
			if counts {
				counted++
			}
			if next <= now || next > now+wire.MaxReportGap {
				t.Fatalf("the report at %v is followed at %v", now, next)
			}
			now = next
		}
		if counted != want {
			t.Errorf("with a backoff of %v, %d of 30 heartbeats have counts; want %d", backoff, counted, want)
		}
	}
}
