package lane

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A kernel can fill a port for most of a window before the core looks again. Were those bytes booked at that look, they would
// stay in the window for too long, and the port would stand still for as long as it had gained. So the kernel logs its
// grants, and counts what passes by the tick, and the core books both at their dates.

const (
	// Tick is the unit in which a kernel dates bytes. Tick number n begins at n times this.
	Tick time.Duration = 1 << 19
	// Ticks is how many a kernel remembers. They outlast a FloorWindow.
	Ticks = 256
)

// A Tally counts the bytes of one port by the tick. The kernel adds to it, and the core takes out what it books.
type Tally interface {
	// Newest is the last tick that has had bytes.
	Newest() int64
	// Take takes up to n bytes out of a tick, and returns how many.
	Take(tick int64, n coflow.Bytes) coflow.Bytes
}

// Dated is so many Bytes that were granted, or that passed, no later than At.
type Dated struct {
	At    coflow.Time
	Bytes coflow.Bytes
}

// Date appends the dates of n bytes that a kernel has counted since some time, the newest first.
//
// It does not know which of the tally's bytes those are, and so takes the newest. No window then loses a byte too early. Bytes
// that the kernel has not counted get the present time, and those that it has forgotten the oldest that it remembers.
// A date lies after now only if the caller was held up since it read the clock, and never lies in the true future.
func Date(dates []Dated, t Tally, n coflow.Bytes, since, now coflow.Time) []Dated {
	newest := t.Newest()
	tick := newest
	for ; n > 0 && tick >= int64(since/Tick) && tick > newest-Ticks; tick-- {
		begins := coflow.Time(tick) * Tick
		at := begins + Tick - 1
		if tick == newest {
			at = min(at, max(now, begins))
		}
		if taken := t.Take(tick, n); taken > 0 {
			dates, n = append(dates, Dated{at, taken}), n-taken
		}
	}
	switch {
	case n == 0:
		return dates
	case tick == newest-Ticks:
		return append(dates, Dated{coflow.Time(tick+1) * Tick, n})
	}
	return append(dates, Dated{now, n})
}
