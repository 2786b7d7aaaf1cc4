// Package survey turns the counters that agents report into what people want to see: rates, each tenant's share of the
// last minute, and slowdowns. The dashboard, the metrics and explanations all read one Picture, so that no number of
// readers adds to the planner's work.
package survey

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/plan"
	"github.com/shufflefair/shufflefair/internal/registry"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	// Period is how often a round is due.
	Period = time.Second

	// Both shrink with Settings.Scale. No coflow is expected to take less time than unit does.
	small = coflow.GB
	unit  = 10 * coflow.MB
)

// A Picture is the outcome of one round. It never changes.
type Picture struct {
	At       coflow.Time
	Window   time.Duration // how far back Shares and Completions reach
	Hosts    map[coflow.Host]Host
	Capacity coflow.Rate // the median of the live hosts'
	Shares   Shares      // on all ingress ports together
	Totals   Shares      // likewise, since the first round

	completions [][]Completion // by round
}

// A Host is one host's ports since the round before. Arrays are by side.
type Host struct {
	Live, Floor    bool
	Capacity       coflow.Rate
	Granted, Moved [2]coflow.Rate
}

// A Completion is a coflow that has completed.
type Completion struct {
	ID       coflow.ID
	Tenant   coflow.Tenant
	At       coflow.Time // of the round that saw it, less how long before that it ended
	Bytes    coflow.Bytes
	Small    bool
	Slowdown float64
}

// A Survey remembers what it takes to tell one round from the last.
type Survey struct {
	began    coflow.Time
	readings map[coflow.Host]reading
	window   Window
	last     *Picture
}

type reading struct {
	plan.HostView
	host   Host
	shares []wire.Share
	based  bool // shares is a true starting point
}

// New starts a survey.
func New(now coflow.Time) *Survey { return &Survey{began: now, last: &Picture{}} }

// A Round is what has been gathered for one picture.
type Round struct {
	Now, Wall coflow.Time // the planner's clock and the registry's
	Scale     float64
	Hosts     []plan.HostView
	Completed []registry.Coflow
}

// Draw returns the round's picture, and the completions that are new in it.
func (s *Survey) Draw(r Round) (*Picture, []Completion) {
	p := &Picture{At: r.Now, Window: min(r.Now-s.began, Span), Hosts: make(map[coflow.Host]Host, len(r.Hosts)), Totals: Shares{}}
	readings, gained := make(map[coflow.Host]reading, len(r.Hosts)), Shares{}
	var capacities []coflow.Rate
	for _, view := range r.Hosts {
		next := s.readings[view.Host].next(view, gained)
		if readings[view.Host], p.Hosts[view.Host] = next, next.host; view.Live() {
			capacities = append(capacities, view.Capacity)
		}
	}
	if slices.Sort(capacities); len(capacities) > 0 {
		p.Capacity = capacities[len(capacities)/2]
	}
	p.Shares = s.window.Add(r.Now, gained)
	for _, shares := range []Shares{s.last.Totals, gained} {
		for t, share := range shares {
			p.Totals.add(t, share.Entitled, share.Received)
		}
	}

	var fresh []Completion
	for _, c := range r.Completed {
		if slowdown := p.Slowdown(c, r.Scale); slowdown > 0 {
			fresh = append(fresh, Completion{c.ID, c.Tenant, r.Now - (r.Wall - c.EndedAt), c.Service, float64(c.Service)*r.Scale <= float64(small), slowdown})
		}
	}
	p.completions = slices.DeleteFunc(append(slices.Clone(s.last.completions), fresh), func(round []Completion) bool {
		return len(round) == 0 || r.Now-round[len(round)-1].At >= Span
	})
	s.readings, s.last = readings, p
	return p, fresh
}

func (was reading) next(view plan.HostView, gained Shares) reading {
	now := reading{HostView: view, host: Host{Live: view.Live(), Floor: view.Live() && view.Floor, Capacity: view.Capacity}}
	if same := was.Contact && was.Incarnation == view.Incarnation; same {
		now.shares, now.based = was.shares, was.based
		// Counters are as old as the report that brought them, so a rate is taken between two reports.
		if elapsed := (view.HeardAt - was.HeardAt).Seconds(); elapsed > 0 && now.host.Live {
			for side, totals := range view.Totals {
				now.host.Granted[side] = coflow.Rate(float64(totals.Granted-was.Totals[side].Granted) / elapsed)
				now.host.Moved[side] = coflow.Rate(float64(totals.Moved-was.Totals[side].Moved) / elapsed)
			}
		}
	}
	// Not every report has the shares, and the first that does may hold days of them.
	if len(view.Shares) > 0 || view.Totals[coflow.Ingress].Moved == 0 {
		if now.based {
			gained.Count(now.shares, view.Shares)
		}
		now.shares, now.based = view.Shares, true
	}
	return now
}

// Slowdown is a complete coflow's time over what its busiest port would take on a typical host, or 0 if no host is live.
func (p *Picture) Slowdown(c registry.Coflow, scale float64) float64 {
	if p.Capacity == 0 {
		return 0
	}
	ideal := max(float64(c.Busiest), float64(unit)/scale) / float64(p.Capacity)
	return max(c.EndedAt-c.RegisteredAt, 1).Seconds() / ideal
}

// Completions returns those that a caller may see, oldest first.
func (p *Picture) Completions(by registry.Caller) (seen []Completion) {
	for _, round := range p.completions {
		for _, c := range round {
			if by.Owns(c.Tenant) {
				seen = append(seen, c)
			}
		}
	}
	return seen
}
