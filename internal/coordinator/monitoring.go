package coordinator

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/coordinator/survey"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// viewsPerLock is how many hosts or coflows are copied under one hold of a lock, which then lasts some tens of microseconds.
const viewsPerLock = 64

// monitoring is what a term keeps for the dashboard, the metrics and explanations.
type monitoring struct {
	summary atomic.Pointer[survey.Summary]
	history atomic.Pointer[[]survey.Sample]

	spent networkTimes

	counting  sync.Mutex
	active    []plan.CoflowView
	countedAt coflow.Time
}

// inspectPlanner calls look under the planner's lock. Unlike withPlanner, it leaves waiting tasks and reports to the
// planner's own goroutine.
func (t *term) inspectPlanner(look plannerTask) {
	t.planning.Lock()
	defer t.planning.Unlock()
	if now := clock.Now(); t.planner != nil {
		look(t.planner, now)
		t.load.busy += clock.Now() - now
	}
}

// survey summarizes the cluster every second until the term ends. It runs even if nobody watches, because tenants'
// shares cannot be worked out afterwards.
func (t *term) survey() {
	s := survey.New(clock.Now())
	var history survey.History
	t.workers.Go(t.recoverEnded)
	t.workers.Go(t.amendRecords)
	defer t.recordEnded(true)
	for clock.Pause(t.ctx, survey.Period) {
		setup := t.Setup()
		round := survey.Round{Scale: setup.Settings.Scale, Racks: setup.Racks(), Hosts: make([]plan.HostView, 0, len(setup.Hosts))}
		for hosts := range slices.Chunk(setup.Hosts, viewsPerLock) {
			t.inspectPlanner(func(p *plan.Planner, now coflow.Time) {
				for _, h := range hosts {
					if view := p.Host(now, h.ID); view.Live() || !h.Expired() {
						round.Hosts = append(round.Hosts, view)
					}
				}
			})
		}
		t.inspectPlanner(func(p *plan.Planner, _ coflow.Time) { round.Shares = p.TakeShares() })
		round.Ended = t.recordEnded(false)
		round.Now = clock.Now()
		round.Wall = wallTime()
		summary, fresh := s.Summarize(round)
		t.monitoring.summary.Store(summary)
		active := make(map[coflow.Tenant]int, len(setup.Tenants))
		t.state.read(func(r *registry.Registry) {
			for _, tenant := range setup.Tenants {
				active[tenant.ID] = r.CountsOf(tenant.ID).Active
			}
		})
		t.monitoring.history.Store(new(history.Add(summary, fresh, active)))
		for _, c := range fresh {
			t.options.Completed(c)
		}
		t.updateTraffic()
	}
}

// activeCoflows lists the active coflows. The list is made only on request, and is reused for one survey.Period.
func (t *term) activeCoflows() []plan.CoflowView {
	l := &t.monitoring
	l.counting.Lock()
	defer l.counting.Unlock()
	if l.countedAt == 0 || clock.Now()-l.countedAt >= survey.Period {
		l.active = nil
		for more := true; more; {
			var views []plan.CoflowView
			t.inspectPlanner(func(p *plan.Planner, _ coflow.Time) { views = p.Coflows(len(l.active), viewsPerLock) })
			l.active = append(l.active, views...)
			more = len(views) == viewsPerLock
		}
		for _, cf := range t.inferrer.active(registry.Caller{Admin: true}) {
			l.active = append(l.active, asPlanned(cf))
		}
		l.countedAt = clock.Now()
	}
	return l.active
}

// coflowsByID looks coflows up. It leaves out those that are no longer kept, or that the caller may not see.
func (c *Coordinator) coflowsByID(by registry.Caller, all []coflow.ID) []registry.Coflow {
	found := make([]registry.Coflow, 0, len(all))
	for ids := range slices.Chunk(all, viewsPerLock) {
		c.state.read(func(r *registry.Registry) {
			for _, id := range ids {
				if cf, err := r.Get(by, id); err == nil {
					found = append(found, cf)
				}
			}
		})
	}
	return found
}
