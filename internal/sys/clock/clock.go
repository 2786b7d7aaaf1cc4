// Package clock tells the time, sleeps and wakes goroutines for the daemons. The cores never use it: they are given the
// time as an argument, which lets the simulator run them.
package clock

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

var start, origin = anchor()

// Now reads the machine's monotonic clock. All processes on a machine agree on it, so their records can be merged.
func Now() coflow.Time { return origin + time.Since(start) }

// Pause waits for d, and reports whether ctx is still live.
func Pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// LetOthersRun returns once the goroutines that are ready have run, and those that they wake, several times over, or when
// done reports true. In a process that keeps up, that takes microseconds. Call it before taking a time-out for a peer's
// silence: the answer may have come, and be waiting for a processor.
func LetOthersRun(done func() bool) {
	const rounds = 12 // The two ends of a handshake wake about as often.
	for round := 0; round < rounds && !done(); round++ {
		runtime.Gosched()
	}
}

// Wake ends the present or the next wait on a channel of capacity 1. It never blocks.
func Wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// anchor ties Go's cheap monotonic clock to the kernel's, keeping the reading that was least disturbed.
func anchor() (start time.Time, origin coflow.Time) {
	best := coflow.Never
	for range 5 {
		var ts unix.Timespec
		before := time.Now()
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts) // it fails only for an unknown clock
		if took := time.Since(before); took < best {
			best = took
			start = before
			origin = coflow.Time(ts.Nano())
		}
	}
	return start, origin
}
