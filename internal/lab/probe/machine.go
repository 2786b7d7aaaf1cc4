// Package probe sees the stalls that the promises excuse: those of a machine, and of the path between two. It knows
// nothing of the scheduler, and where it is unsure it sees less.
//
// The reasons are in journal/decisions/whose-stall-was-it.md.
package probe

import (
	"context"
	"runtime"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// A stall counts from when the probe should have woken, so a longer nap costs less and excuses less.
const nap = 20 * time.Millisecond

// Machine tells when this process, on which some hosts depend, could not run, until ctx ends. It only sleeps and reads
// the clock, and Go runs a sleeper ahead of whatever else the process has to do.
func Machine(ctx context.Context, now func() coflow.Time, saw func(record.Stall), hosts ...coflow.Host) {
	watch(ctx, now, saw, hosts, func() {})
}

// SharedProcess is Machine for a process that many hosts share, whose threads are then their machine. After each nap it waits its
// turn behind all that is ready to run, as each agent must. One that idles or is deadlocked is not in that line.
func SharedProcess(ctx context.Context, now func() coflow.Time, saw func(record.Stall), hosts ...coflow.Host) {
	watch(ctx, now, saw, hosts, runtime.Gosched)
}

func watch(ctx context.Context, now func() coflow.Time, saw func(record.Stall), hosts []coflow.Host, queue func()) {
	for before := now(); ctx.Err() == nil; {
		time.Sleep(nap)
		queue()
		after := now()
		if due := before + nap; after-due > record.StallThreshold {
			saw(record.Stall{Start: due, End: after, Hosts: hosts})
		}
		before = after
	}
}
