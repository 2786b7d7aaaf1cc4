package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A yardstick is a lone greedy flow in a cluster of its own. It shows how much of a port a late machine carries.
type yardstick struct{ flow *bulkFlow }

func newYardstick(t *testing.T) yardstick {
	return yardstick{newSite(t).startBulkFlow(t, "ann", 0, 1)}
}

// during returns what a full port should carry while something runs. That is its capacity, unless probes that share no code
// with the scheduler find the machine late.
func (y yardstick) during(work func()) coflow.Rate {
	const lateNap, stolenPart = 300 * time.Microsecond, 0.05
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	overslept := make(chan time.Duration, 1)
	go func() { overslept <- meanOversleep(ctx) }()
	start, before, stolen := time.Now(), y.flow.received.Load(), stolenSeconds()
	work()
	stop()
	seconds := time.Since(start).Seconds()
	if <-overslept < lateNap && stolenSeconds()-stolen < stolenPart*seconds {
		return capacity
	}
	return min(max(coflow.Rate(float64(y.flow.received.Load()-before)/seconds), capacity/3), capacity)
}

func meanOversleep(ctx context.Context) time.Duration {
	const nap = 2 * time.Millisecond
	start := time.Now()
	for naps := time.Duration(1); ; naps++ {
		unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(nap.Nanoseconds()))) // Go's timers round to a millisecond.
		if ctx.Err() != nil {
			return time.Since(start)/naps - nap
		}
	}
}

// stolenSeconds is the mean over all cores, or 0 where the system does not tell.
func stolenSeconds() float64 {
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	return stat.CPUTotal.Steal / float64(max(len(stat.CPU), 1))
}
