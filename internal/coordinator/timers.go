package coordinator

import (
	"runtime"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/priority"
)

// Each sync of the log has Go's monitor thread poll every 20 µs. No call waits for a timer unless the log is busy, so that
// thread and all others may sleep longer. See journal/decisions/where-a-registration-waits.md.
const (
	timerSlack = time.Millisecond
	// With fewer than minRelaxedThreads, all might be in system calls, and wait for the monitor to replace them.
	minRelaxedThreads = 4
)

func relaxTimers() {
	if runtime.GOMAXPROCS(0) >= minRelaxedThreads {
		priority.RelaxTimers(timerSlack)
	}
}
