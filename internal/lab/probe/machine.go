// Package probe sees the stalls that the promises excuse: those of a machine, and of the path between two. It knows
// nothing of the scheduler, and where it is unsure it sees less.
package probe

import (
	"context"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// Machine tells of the stalls of this machine, which carries hosts, until ctx ends. It only sleeps and reads the clock.
// A stall counts from when it should have woken, so a longer nap costs less and excuses less.
func Machine(ctx context.Context, now func() coflow.Time, saw func(record.Stall), hosts ...coflow.Host) {
	const nap = 20 * time.Millisecond
	for before := now(); ctx.Err() == nil; {
		time.Sleep(nap)
		after := now()
		if due := before + nap; after-due > record.StallThreshold {
			saw(record.Stall{Start: due, End: after, Hosts: hosts})
		}
		before = after
	}
}
