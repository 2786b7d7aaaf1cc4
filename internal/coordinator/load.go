package coordinator

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	// deferAboveRows is the rate of reports' rows a second that keeps one thread half busy. See term.deferReports.
	deferAboveRows = 1_000_000

	loadPeriod = 100 * time.Millisecond
	// The backoff grows by half at each step, from minBackoff to maxBackoff.
	minBackoff = 32 * time.Millisecond
	maxBackoff = 243 * time.Millisecond

	// Reports that queue for longer than lateReports on their way show an overload too, which may be the network's.
	lateReports = 100 * time.Millisecond

	// throttlePeriods is how many periods a change of the tenants' rates takes to reach the hosts, and to show in their reports.
	throttlePeriods = 10

	firstReportCost = 25 * time.Microsecond // about what a host's first report costs

	keptPlanTimes = 1024
)

// plannerLoad measures how hard a term's planner works, and derives the backoff: the least time that agents must leave
// between any two reports. The planner's lock guards it.
type plannerLoad struct {
	busy              time.Duration // in this loadPeriod
	rows              int           // of the reports in this loadPeriod
	batches, leftOver int           // the batches of this loadPeriod, and those of them that left reports waiting
	delay             time.Duration // See plan.Planner.ReportDelay.
	behind            int           // periods in a row in which every batch left reports waiting, or they came late
	backoff           time.Duration // 0 unless the planner is overloaded
	throttle          int           // See plan.Planner.SetThrottle.
	strain            int           // periods in a row that the longest backoff has not helped; below 0, those without a backoff

	plans  uint64
	recent [keptPlanTimes]uint32 // how long the latest plans took in microseconds, as a ring
}

// begin returns a new term's first backoff. Every host is about to send a full report, and in a large cluster the hosts
// that have had their first lease must leave room for the rest.
func (e *plannerLoad) begin(hosts int) time.Duration {
	for backoff := minBackoff; backoff <= min(time.Duration(hosts)*firstReportCost, maxBackoff); backoff = backoff * 3 / 2 {
		e.backoff = backoff
	}
	return e.backoff
}

func (e *plannerLoad) planned(took time.Duration) {
	e.recent[e.plans%keptPlanTimes] = uint32(took.Microseconds())
	e.plans++
}

func (e *plannerLoad) countBatch(reports []*plan.Bundle, more bool) {
	for _, b := range reports {
		e.rows += b.Rows()
	}
	e.batches++
	if more {
		e.leftOver++
	}
}

// overloaded reports whether the planner has not caught up once in several periods. Being busy all the time is no
// overload, since more threads share the reports the longer they wait. A single pause is none either, and a backoff
// would only prolong it.
func (e *plannerLoad) overloaded() bool { return e.behind >= 3 }

// nextBackoff ends a loadPeriod, and returns the backoff to ask for. A planner that falls behind is better served by
// fewer reports that each say more than by a backlog of old ones.
func (e *plannerLoad) nextBackoff() time.Duration {
	e.behind++
	if e.leftOver < max(e.batches, 1) && e.delay < lateReports {
		e.behind = 0
	}
	switch {
	case e.overloaded():
		e.backoff = min(max(e.backoff*3/2, minBackoff), maxBackoff)
	case 2*e.leftOver > e.batches:
	case e.backoff > minBackoff:
		e.backoff = e.backoff * 2 / 3
	default:
		e.backoff = 0
	}
	e.busy = 0
	e.rows = 0
	e.batches = 0
	e.leftOver = 0
	return e.backoff
}

// nextThrottle follows nextBackoff. Fewer reports still carry every coflow's counts, so a planner that stays behind must ask for fewer counts.
func (e *plannerLoad) nextThrottle() int {
	switch {
	case e.backoff == maxBackoff && e.overloaded():
		e.strain = max(e.strain, 0) + 1
	case e.backoff == 0:
		e.strain = min(e.strain, 0) - 1
	default:
		e.strain = 0
	}
	e.throttle = min(max(e.throttle+e.strain/throttlePeriods, 0), plan.MaxThrottle)
	e.strain %= throttlePeriods
	return e.throttle
}

// spread calls do for each part, on up to so many threads. The caller works too, and does not wait for a thread that is
// slow to start.
func spread(threads, parts int, do func(part int)) {
	var (
		next    atomic.Int32
		pending sync.WaitGroup
	)
	pending.Add(parts)
	work := func() {
		for part := int(next.Add(1)) - 1; part < parts; part = int(next.Add(1)) - 1 {
			do(part)
			pending.Done()
		}
	}
	for range min(threads, runtime.GOMAXPROCS(0)) - 1 {
		go work()
	}
	work()
	pending.Wait()
}

// adjustBackoff sets the backoff until the term ends.
func (t *term) adjustBackoff() {
	var warned time.Time
	for clock.Pause(t.ctx, loadPeriod) {
		t.inbox.post(func(p *plan.Planner, now coflow.Time) {
			t.load.delay = p.ReportDelay(now)
			t.intake.delay.Store(int64(t.load.delay))
			t.deferReports.Store(t.load.leftOver > 0 || float64(t.load.rows) > deferAboveRows*loadPeriod.Seconds())
			t.counts.plannerBusy.Add(int64(t.load.busy))
			backoff := t.load.nextBackoff()
			p.SetThrottle(t.load.nextThrottle())
			t.backlogLock.Lock()
			if backoff == maxBackoff && t.load.overloaded() && t.backlog.FarBehind() {
				backoff = wire.SheddingBackoff
			}
			p.SetBackoff(backoff)
			t.backlogLock.Unlock()
			if t.load.overloaded() && backoff > minBackoff && time.Since(warned) > time.Minute {
				t.log.Warn("the planner is overloaded, and asks agents to report less often", "gap", backoff, "reports_queue_for", t.load.delay)
				warned = time.Now()
			}
		})
	}
}

// showEffort returns the leader's counters for the API, or nil unless this member leads.
func (c *Coordinator) showEffort() (shown *apiv1.Effort) {
	t := c.leading()
	agents := c.agentServer.Stats()
	if t == nil {
		return nil
	}
	t.withPlanner(func(p *plan.Planner, _ coflow.Time) {
		e := &t.load
		oldest := t.load.plans % keptPlanTimes
		recent := slices.Concat(e.recent[oldest:], e.recent[:oldest])
		shown = &apiv1.Effort{
			Reports: agents.Reports, Leases: agents.Leases, ReportGap: durationpb.New(p.ReportGap()),
			Planning: durationpb.New(time.Duration(c.counts.plannerBusy.Load()) + e.busy), Applying: durationpb.New(time.Duration(c.state.busy.Load())),
			Plans: e.plans, RecentPlanMicros: recent[keptPlanTimes-min(e.plans, keptPlanTimes):],
		}
		shown.ToMembers, shown.FromMembers = c.replica.Messages()
	})
	return shown
}
