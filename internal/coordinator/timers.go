package coordinator

import (
	"runtime"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/priority"
)

// Each sync of the log has Go's monitor thread poll every 20 µs, so in a large cluster it never stops. That cluster's own
// timers are all coarse. See journal/decisions/where-a-registration-waits.md.
const (
	timerSlack = time.Millisecond
	// With fewer than minRelaxedThreads, all might be in system calls, and wait for the monitor to replace them.
	minRelaxedThreads = 4
)

// relaxTimers waits until the cluster is large.
func (c *Coordinator) relaxTimers() {
	for clock.Pause(c.ctx, time.Second) {
		if len(c.Setup().Hosts) >= largeCluster && runtime.GOMAXPROCS(0) >= minRelaxedThreads {
			priority.RelaxTimers(timerSlack)
			return
		}
	}
}
