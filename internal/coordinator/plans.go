package coordinator

import (
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// Waking up costs a small cluster's leader more than its plans do. So it plans only when something is due, and if it can on
// the thread that has brought the news. See journal/decisions/what-the-control-plane-costs.md.

const (
	planPeriodPerHost = 4 * time.Microsecond
	maxPlanPause      = 50 * time.Millisecond
	maxPlanPeriod     = 8 * time.Millisecond
	// The largest clusters' turns are spread over many threads, and each wait for all of those costs about a millisecond.
	spreadPeriodPerHost, maxSpreadPeriod = time.Microsecond, 16 * time.Millisecond
)

// A planTimer rings for the next plan. Its lock is taken inside any other.
type planTimer struct {
	mu        sync.Mutex
	timer     *time.Timer
	at        coflow.Time // when it rings, or Never
	notBefore coflow.Time // the end of the rest that follows each plan
}

func newPlanTimer() *planTimer { return &planTimer{timer: time.NewTimer(0)} }

// ringBy never puts the ring off.
func (p *planTimer) ringBy(due coflow.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	due = max(due, p.notBefore)
	if due < p.at {
		p.at = due
		p.timer.Reset(due - clock.Now())
	}
}

// stop comes before the turn that leads to a plan, so that whatever misses that turn has it ring again.
func (p *planTimer) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.at = coflow.Never
	p.timer.Stop()
}

// rest puts off the next plan.
func (p *planTimer) rest(until coflow.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.notBefore = until
	if p.at < until {
		p.at = until
		p.timer.Reset(until - clock.Now())
	}
}

func (p *planTimer) hasRested(now coflow.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return now >= p.notBefore
}

// plan sends leases until the term ends.
func (t *term) plan() {
	for {
		select {
		case <-t.planTimer.timer.C:
			t.planning.Lock()
			t.takeTurnAndPlan()
			t.planning.Unlock()
		case <-t.wakePlanner:
			t.planning.Lock()
			t.takeTurnAtOnce()
			t.planning.Unlock()
		case <-t.ctx.Done():
			return
		}
	}
}

// takeTurnAtOnce is for news that should not wait for the timer. A large cluster's plans are too long for a reader of reports.
// The caller holds the planner's lock.
func (t *term) takeTurnAtOnce() {
	if t.planPeriod() == plan.Period && t.planTimer.hasRested(clock.Now()) {
		t.takeTurnAndPlan()
	} else {
		t.takeTurn(false)
	}
}

// takeTurnAndPlan is called with the planner's lock held.
func (t *term) takeTurnAndPlan() {
	t.planTimer.stop()
	t.takeTurn(true)
	t.usePlanner(func(p *plan.Planner, now coflow.Time) {
		p.Plan(now, t.leaseSender(now))
		took := clock.Now() - now
		t.planTimer.rest(now + max(t.planPeriod(), took+min(2*took, maxPlanPause))) // Slow plans must leave time for reports.
		t.load.planned(took)
		t.options.Timed(Planning, took)
	})
}

// planPeriod is the least time from one plan to the next, and grows with the cluster. A large cluster's leases wait far longer
// for the report gap anyway, and each plan wakes the planner's threads and the writers.
func (t *term) planPeriod() time.Duration {
	hosts := time.Duration(len(t.Setup().Hosts))
	return max(plan.Period, min(hosts*planPeriodPerHost, maxPlanPeriod), min(hosts*spreadPeriodPerHost, maxSpreadPeriod))
}
