package coordinator

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// Every coflow that is registered brings reports, and reports that wait make the saved counts old. A registration may be
// late, but a count may not. So registrations are paced while the log lags behind the reports, and as soon as reports queue on their
// way to the planner, which comes first and may be all that a full network shows.
// See journal/decisions/an-overloaded-leader.md.

const (
	intakePeriod = 10 * time.Millisecond
	// The lag is the time from a report's arrival until a checkpoint that was made after it is durable. The pace falls from
	// its most at usualLag to its least at longestLag, which is what the promised second leaves.
	usualLag, longestLag = 200 * time.Millisecond, 400 * time.Millisecond
	// The same for the time that reports queue. The lag is still short of usualLag when that begins to tell.
	usualDelay, longestDelay = 50 * time.Millisecond, 300 * time.Millisecond
	// These are registrations a second. The burst of peak has 1.7 for each host.
	mostIntakePerHost, leastIntakePerHost = 2, 0.1
	// leastIntakeHosts keeps a small cluster with slow disks from being paced to a trickle.
	leastIntakeHosts = 10_000
)

// An intake holds back proposals, in order. The bounds on each caller's writes limit it.
type intake struct {
	savedUpTo atomic.Int64 // A checkpoint is durable that followed all reports which had come by this time.
	delay     atomic.Int64 // See plan.Planner.ReportDelay.

	mu      sync.Mutex
	pacing  bool
	waiting []func()
}

// pass calls submit, now or later. It never blocks.
func (in *intake) pass(submit func()) {
	in.mu.Lock()
	held := in.pacing
	if held {
		in.waiting = append(in.waiting, submit)
	}
	in.mu.Unlock()
	if !held {
		submit()
	}
}

func (in *intake) noteSaved(upTo coflow.Time) {
	in.savedUpTo.Store(max(in.savedUpTo.Load(), int64(upTo))) // The next checkpoint makes up for a lost race.
}

// release lets one intakePeriod's proposals go. Calls must not overlap.
func (in *intake) release(now coflow.Time, hosts int) (pacing bool) {
	most, lags := intakeAt(now-coflow.Time(in.savedUpTo.Load()), usualLag, longestLag, max(hosts, leastIntakeHosts))
	if byDelay, queues := intakeAt(time.Duration(in.delay.Load()), usualDelay, longestDelay, hosts); queues {
		most, lags = min(most, byDelay), true
	}
	return in.submit(most, lags)
}

// intakeAt returns how many proposals may go in one intakePeriod, and whether that limit holds.
func intakeAt(lag, usual, longest time.Duration, hosts int) (most int, holds bool) {
	late := float64(lag-usual) / float64(longest-usual)
	perHost := max(mostIntakePerHost*min(1-late, 1), leastIntakePerHost)
	return max(int(perHost*float64(hosts)*intakePeriod.Seconds()), 1), late > 0
}

// submit ends the pacing only when no proposal waits or is on its way, so that no later one overtakes it.
func (in *intake) submit(most int, lags bool) (pacing bool) {
	for {
		in.mu.Lock()
		pacing = lags || len(in.waiting) > 0
		due := in.waiting[:min(most, len(in.waiting))]
		in.pacing, in.waiting = pacing, in.waiting[len(due):]
		in.mu.Unlock()
		if len(due) == 0 {
			return pacing
		}
		for _, submit := range due {
			submit()
		}
		clear(due)
		most -= len(due)
	}
}

// paceIntake leaves no proposal waiting when the term ends.
func (t *term) paceIntake() {
	for pause := time.Duration(0); clock.Pause(t.ctx, pause); {
		pause = loadPeriod / 2
		if t.intake.release(clock.Now(), len(t.Setup().Hosts)) {
			pause = intakePeriod
		}
	}
	t.intake.submit(math.MaxInt, false)
}
