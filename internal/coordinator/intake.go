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
	// Once nothing lags, the pace doubles in each period, so many times. At its most it would hardly gain on a burst.
	maxDoublings = 2
)

// An intake holds back proposals, in order. The bounds on each caller's writes limit it.
type intake struct {
	savedUpTo atomic.Int64 // A checkpoint is durable that followed all reports which had come by this time.
	delay     atomic.Int64 // See plan.Planner.ReportDelay.

	doublings int // belongs to release

	mu      sync.Mutex
	pacing  bool
	waiting []heldProposal
}

type heldProposal struct {
	submit func()
	cost   int // in registrations
}

// pass calls submit, now or later. It never blocks.
func (in *intake) pass(submit func()) { in.enter(heldProposal{submit, 1}) }

// follow is like pass, for what brings no reports, and only must not overtake a registration.
func (in *intake) follow(submit func()) { in.enter(heldProposal{submit, 0}) }

func (in *intake) enter(p heldProposal) {
	in.mu.Lock()
	held := in.pacing
	if held {
		in.waiting = append(in.waiting, p)
	}
	in.mu.Unlock()
	if !held {
		p.submit()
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
	if lags {
		in.doublings = 0
		return in.submit(most, true)
	}
	most <<= in.doublings
	in.doublings = min(in.doublings+1, maxDoublings)
	return in.submit(most, false)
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
		n := 0
		for ; n < len(in.waiting) && in.waiting[n].cost <= most; n++ {
			most -= in.waiting[n].cost
		}
		due := in.waiting[:n]
		in.pacing, in.waiting = pacing, in.waiting[len(due):]
		in.mu.Unlock()
		if len(due) == 0 {
			return pacing
		}
		for _, p := range due {
			p.submit()
		}
		clear(due)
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
