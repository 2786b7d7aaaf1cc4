package coordinator

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/plan"
	"github.com/shufflefair/shufflefair/internal/registry"
	"github.com/shufflefair/shufflefair/internal/survey"
)

// piece is how many hosts or coflows an onlooker copies under one hold of a lock, which then lasts some tens of microseconds.
const piece = 64

// A lookout is what a term keeps for those who watch it.
type lookout struct {
	picture   atomic.Pointer[survey.Picture]
	history   atomic.Pointer[[]survey.Sample]
	completed []coflow.ID // since the last round; under the planner's lock

	counting  sync.Mutex
	active    []plan.CoflowView
	countedAt coflow.Time
}

// peek lends the planner as it is. Unlike withPlanner it leaves the inbox to the planner's own thread.
func (t *term) peek(look news) {
	t.planning.Lock()
	defer t.planning.Unlock()
	if now := clock.Now(); t.planner != nil {
		look(t.planner, now)
		t.effort.busy += clock.Now() - now
	}
}

// survey draws a picture every second until the term ends. It runs with nobody watching, as shares cannot be had afterwards.
func (t *term) survey() {
	s := survey.New(clock.Now())
	var history survey.History
	for clock.Pause(t.ctx, survey.Period) {
		setup := t.Setup()
		round := survey.Round{Scale: setup.Settings.Scale, Hosts: make([]plan.HostView, 0, len(setup.Hosts))}
		for hosts := range slices.Chunk(setup.Hosts, piece) {
			t.peek(func(p *plan.Planner, now coflow.Time) {
				for _, h := range hosts {
					if view := p.Host(now, h.ID); view.Live() || !h.Expired() {
						round.Hosts = append(round.Hosts, view)
					}
				}
			})
		}
		var completed []coflow.ID
		t.peek(func(*plan.Planner, coflow.Time) { completed, t.lookout.completed = t.lookout.completed, nil })
		round.Completed = t.coflowsByID(registry.Caller{Admin: true}, completed)
		round.Now, round.Wall = clock.Now(), wallTime()
		picture, fresh := s.Draw(round)
		t.lookout.picture.Store(picture)
		active := make(map[coflow.Tenant]int, len(setup.Tenants))
		t.machine.read(func(r *registry.Registry) {
			for _, tenant := range setup.Tenants {
				active[tenant.ID] = r.CountsOf(tenant.ID).Active
			}
		})
		t.lookout.history.Store(new(history.Add(picture, fresh, active)))
		for _, c := range fresh {
			t.options.Completed(c)
		}
		t.reviewTraffic()
	}
}

// census lists the active coflows only when asked, and at most once a period.
func (t *term) census() []plan.CoflowView {
	l := &t.lookout
	l.counting.Lock()
	defer l.counting.Unlock()
	if l.countedAt == 0 || clock.Now()-l.countedAt >= survey.Period {
		l.active = nil
		for more := true; more; {
			var views []plan.CoflowView
			t.peek(func(p *plan.Planner, _ coflow.Time) { views = p.Coflows(len(l.active), piece) })
			l.active, more = append(l.active, views...), len(views) == piece
		}
		l.countedAt = clock.Now()
	}
	return l.active
}

// coflowsByID leaves out the coflows that are no longer kept, or that the caller may not see.
func (c *Coordinator) coflowsByID(by registry.Caller, all []coflow.ID) []registry.Coflow {
	found := make([]registry.Coflow, 0, len(all))
	for ids := range slices.Chunk(all, piece) {
		c.machine.read(func(r *registry.Registry) {
			for _, id := range ids {
				if cf, err := r.Get(by, id); err == nil {
					found = append(found, cf)
				}
			}
		})
	}
	return found
}
