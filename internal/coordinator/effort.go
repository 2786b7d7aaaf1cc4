package coordinator

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/plan"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	// The planner is overloaded when it is busy for more than one part of the time, and at ease below the other. They are
	// close because much of its work does not depend on the gap, and a gap that outstays its need only adds staleness.
	overloaded = 0.9
	atEase     = 0.75
	crowded    = 0.1 // see term.crowded

	reviewPeriod = 100 * time.Millisecond
	// The gap goes by steps of a half. From 100 ms on it slows heartbeats too.
	firstGap = 32 * time.Millisecond
	lastGap  = 243 * time.Millisecond

	firstReport = 25 * time.Microsecond // about what a host's first report costs

	keptPlans = 1024
)

// An effort is how hard a term's planner works. It is under the planner's lock.
type effort struct {
	busy  time.Duration // since the last review
	since coflow.Time
	gap   time.Duration // that agents are asked to leave between reports

	plans  uint64
	recent [keptPlans]uint32 // microseconds, as a ring
}

// begin returns the first gap. Every host is about to send a full report, and in a large cluster those who have had
// their first lease must leave room for those who have not.
func (e *effort) begin(now coflow.Time, hosts int) time.Duration {
	e.since = now
	for gap := firstGap; gap <= min(time.Duration(hosts)*firstReport, lastGap); gap = gap * 3 / 2 {
		e.gap = gap
	}
	return e.gap
}

func (e *effort) planned(took time.Duration) {
	e.recent[e.plans%keptPlans] = uint32(took.Microseconds())
	e.plans++
}

func (e *effort) load(now coflow.Time) float64 { return float64(e.busy) / float64(now-e.since) }

// review returns the gap to ask for. A planner that falls behind is better served by fewer reports that each say more
// than by a backlog of old ones.
func (e *effort) review(now coflow.Time) time.Duration {
	switch load := e.load(now); {
	case load > overloaded:
		e.gap = min(max(e.gap*3/2, firstGap), lastGap)
	case load < atEase && e.gap > firstGap:
		e.gap = e.gap * 2 / 3
	case load < atEase:
		e.gap = 0
	}
	e.busy, e.since = 0, now
	return e.gap
}

// paceReports runs until the term ends.
func (t *term) paceReports() {
	var warned time.Time
	for clock.Pause(t.ctx, reviewPeriod) {
		t.post(func(p *plan.Planner, now coflow.Time) {
			load := t.effort.load(now)
			t.counts.plannerBusy.Add(int64(t.effort.busy))
			gap := t.effort.review(now)
			t.crowded.Store(load > crowded)
			p.SetReportGap(gap)
			t.backlogLock.Lock()
			p.Renew(&t.backlog)
			t.backlogLock.Unlock()
			if gap > firstGap && time.Since(warned) > time.Minute {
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
	t.withPlanner(func(*plan.Planner, coflow.Time) {
		e, oldest := &t.effort, t.effort.plans%keptPlans
		recent := slices.Concat(e.recent[oldest:], e.recent[:oldest])
		shown = &apiv1.Effort{
			Reports: link.Reports, Leases: link.Leases, ReportGap: durationpb.New(e.gap),
			Plans: e.plans, RecentPlanMicros: recent[keptPlans-min(e.plans, keptPlans):],
		}
	})
	return shown
}
