package coordinator

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/plan"
	"github.com/shufflefair/shufflefair/internal/wire"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	// crowdedRows of reports a second would keep one thread half busy. See term.crowded.
	crowdedRows = 1_000_000

	reviewPeriod = 100 * time.Millisecond
	// The gap grows by half at each step.
	firstGap = 32 * time.Millisecond
	lastGap  = 243 * time.Millisecond

	firstReport = 25 * time.Microsecond // about what a host's first report costs

	keptPlans = 1024
)

// An effort is how hard a term's planner works. It is under the planner's lock.
type effort struct {
	busy           time.Duration // since the last review
	rows           int           // of reports, likewise
	helpings, left int           // likewise, all of them and those that left reports waiting
	behind         int           // reviews in a row at which that was all of them
	gap            time.Duration // that overload calls for between reports

	plans  uint64
	recent [keptPlans]uint32 // microseconds, as a ring
}

// begin returns the first gap. Every host is about to send a full report, and in a large cluster those who have had
// their first lease must leave room for those who have not.
func (e *effort) begin(hosts int) time.Duration {
	for gap := firstGap; gap <= min(time.Duration(hosts)*firstReport, lastGap); gap = gap * 3 / 2 {
		e.gap = gap
	}
	return e.gap
}

func (e *effort) planned(took time.Duration) {
	e.recent[e.plans%keptPlans] = uint32(took.Microseconds())
	e.plans++
}

func (e *effort) took(reports []*wire.Report, more bool) {
	for _, r := range reports {
		e.rows += plan.Rows(r)
	}
	if e.helpings++; more {
		e.left++
	}
}

// overloaded means that the planner has not caught up once in several reviews. Being busy all the time does not, since
// the longer reports wait, the more threads share them. Nor does one pause, which a longer gap would only draw out.
func (e *effort) overloaded() bool { return e.behind >= 3 }

// review returns the gap to ask for. A planner that falls behind is better served by fewer reports that each say more
// than by a backlog of old ones.
func (e *effort) review() time.Duration {
	if e.behind++; e.left < max(e.helpings, 1) {
		e.behind = 0
	}
	switch {
	case e.overloaded():
		e.gap = min(max(e.gap*3/2, firstGap), lastGap)
	case 2*e.left > e.helpings:
	case e.gap > firstGap:
		e.gap = e.gap * 2 / 3
	default:
		e.gap = 0
	}
	e.busy, e.rows, e.helpings, e.left = 0, 0, 0, 0
	return e.gap
}

// spread is the planner's way to threads. Its caller works too, and does not wait for one that is slow to start.
func spread(threads, parts int, do func(part int)) {
	var (
		next atomic.Int32
		left sync.WaitGroup
	)
	left.Add(parts)
	work := func() {
		for part := int(next.Add(1)) - 1; part < parts; part = int(next.Add(1)) - 1 {
			do(part)
			left.Done()
		}
	}
	for range min(threads, runtime.GOMAXPROCS(0)) - 1 {
		go work()
	}
	work()
	left.Wait()
}

// paceReports runs until the term ends.
func (t *term) paceReports() {
	var warned time.Time
	for clock.Pause(t.ctx, reviewPeriod) {
		t.post(func(p *plan.Planner, now coflow.Time) {
			t.crowded.Store(t.effort.left > 0 || float64(t.effort.rows) > crowdedRows*reviewPeriod.Seconds())
			t.counts.plannerBusy.Add(int64(t.effort.busy))
			gap := t.effort.review()
			p.SetBackoff(gap)
			t.backlogLock.Lock()
			p.Renew(now, &t.backlog)
			t.backlogLock.Unlock()
			if t.effort.overloaded() && gap > firstGap && time.Since(warned) > time.Minute {
				t.log.Warn("the planner is overloaded, and asks agents to report less often", "gap", gap)
				warned = time.Now()
			}
		})
	}
}

// showEffort returns nil unless this member leads.
func (c *Coordinator) showEffort() (shown *apiv1.Effort) {
	t, link := c.leading(), c.uplink.Stats()
	if t == nil {
		return nil
	}
	t.withPlanner(func(p *plan.Planner, _ coflow.Time) {
		e, oldest := &t.effort, t.effort.plans%keptPlans
		recent := slices.Concat(e.recent[oldest:], e.recent[:oldest])
		shown = &apiv1.Effort{
			Reports: link.Reports, Leases: link.Leases, ReportGap: durationpb.New(p.ReportGap()),
			Plans: e.plans, RecentPlanMicros: recent[keptPlans-min(e.plans, keptPlans):],
		}
		shown.ToMembers, shown.FromMembers = c.replica.Messages()
	})
	return shown
}
