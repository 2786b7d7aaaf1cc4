// Package survey turns the counters that agents report into what people want to see: rates, each tenant's share of the
// last minute, and slowdowns. It makes one Summary a second, in a round. The dashboard, the metrics and explanations
// all read that Summary, so more readers add nothing to the planner's work.
package survey

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

const (
	// Period is how often a round is due.
	Period = time.Second

	// FullPart is the part of a port's capacity from which the port counts as a bottleneck. Flows that wait for their other
	// ends leave gaps in even the busiest port.
	FullPart = 0.8

	// A coflow is small up to the size small, and is never expected to take less time than the size unit does. Both
	// sizes shrink with Settings.Scale.
	small = coflow.GB
	unit  = 10 * coflow.MB
)

// A Summary is the outcome of one round. It never changes.
type Summary struct {
	At       coflow.Time
	Window   time.Duration // how far back Shares and Completions reach
	Hosts    map[coflow.Host]Host
	Capacity coflow.Rate // the median of the live hosts'
	Shares   Shares      // on all ingress ports together
	Totals   Shares      // the same, since the first round

	CongestedPorts []RackPort        // Bytes queue at these, although they are not full.
	ObscuredPorts  map[RackPort]bool // Most paths through these are slow, whatever the cause.
	CongestedPaths []Path            // Bytes queue on these, and no port explains that. The slowest comes first.

	completions [][]Completion // by round
}

// A Host is one host's ports since the round before. Arrays are by side.
type Host struct {
	Live, Floor    bool
	Capacity       coflow.Rate
	Granted, Moved [2]coflow.Rate
	Crossed        [2]coflow.Rate // the part of Moved that has also passed its rack's uplink
}

// A Completion is a coflow that has completed.
type Completion struct {
	ID       coflow.ID
	Tenant   coflow.Tenant
	At       coflow.Time // when the coflow ended, on the planner's clock
	Bytes    coflow.Bytes
	Small    bool
	Slowdown float64
}

// A Survey remembers the last round's counters, from which the next round's rates are worked out.
type Survey struct {
	began    coflow.Time
	readings map[coflow.Host]reading
	window   Window
	last     *Summary
}

type reading struct {
	plan.HostView
	host Host
}

// New starts a survey.
func New(now coflow.Time) *Survey { return &Survey{began: now, last: &Summary{}} }

// A Round is what has been gathered for one summary.
type Round struct {
	Now, Wall coflow.Time // the planner's clock and the registry's
	Scale     float64
	Hosts     []plan.HostView
	Racks     []registry.Rack
	Shares    []wire.Share // gained since the last round
	Ended     []Ended
}

// An Ended is a coflow that has ended, and for how long it waited for the network.
type Ended struct {
	registry.Coflow
	Spent plan.NetworkTime
}

// Summarize returns the round's summary, and the completions that are new in it.
func (s *Survey) Summarize(r Round) (*Summary, []Completion) {
	p := &Summary{At: r.Now, Window: min(r.Now-s.began, Span), Hosts: make(map[coflow.Host]Host, len(r.Hosts)), Totals: Shares{}}
	readings := make(map[coflow.Host]reading, len(r.Hosts))
	gained := Shares{}
	gained.Count(nil, r.Shares)
	var capacities []coflow.Rate
	for _, view := range r.Hosts {
		next := s.readings[view.Host].next(view)
		readings[view.Host] = next
		p.Hosts[view.Host] = next.host
		if view.Live() {
			capacities = append(capacities, view.Capacity)
		}
	}
	p.locateCongestion(r.Hosts, r.Racks)
	slices.Sort(capacities)
	if len(capacities) > 0 {
		p.Capacity = capacities[len(capacities)/2]
	}
	for _, c := range r.Ended {
		took := max(c.EndedAt-c.RegisteredAt, 0)
		gained.add(c.Tenant, Share{Took: took, Waited: min(c.Spent.Waited(), took)})
	}
	p.Shares = s.window.Add(r.Now, gained)
	for _, shares := range []Shares{s.last.Totals, gained} {
		for t, share := range shares {
			p.Totals.add(t, share)
		}
	}

	var fresh []Completion
	for _, c := range r.Ended {
		if slowdown := p.Slowdown(c, r.Scale); slowdown > 0 && c.State == coflow.Complete {
			fresh = append(fresh, Completion{c.ID, c.Tenant, r.Now - (r.Wall - c.EndedAt), c.Service, float64(c.Service)*r.Scale <= float64(small), slowdown})
		}
	}
	p.completions = slices.DeleteFunc(append(slices.Clone(s.last.completions), fresh), func(round []Completion) bool {
		return len(round) == 0 || r.Now-round[len(round)-1].At >= Span
	})
	s.readings = readings
	s.last = p
	return p, fresh
}

func (was reading) next(view plan.HostView) reading {
	now := reading{HostView: view, host: Host{Live: view.Live(), Floor: view.Live() && view.Floor, Capacity: view.Capacity}}
	if same := was.Contact && was.Incarnation == view.Incarnation; same {
		// Counters are as old as the report that brought them, so a rate is taken between two reports.
		if elapsed := (view.HeardAt - was.HeardAt).Seconds(); elapsed > 0 && now.host.Live {
			for side, totals := range view.Totals {
				now.host.Granted[side] = coflow.Rate(float64(totals.Granted-was.Totals[side].Granted) / elapsed)
				now.host.Moved[side] = coflow.Rate(float64(totals.Moved-was.Totals[side].Moved) / elapsed)
				now.host.Crossed[side] = coflow.Rate(float64(totals.Crossed-was.Totals[side].Crossed) / elapsed)
			}
		}
	}
	return now
}

// Slowdown is by what factor waiting for admission and for the network has stretched the time that a coflow's busiest port
// takes alone. The job's own time is left out: an engine's stage mostly computes. It is 0 if no host has reported the coflow.
func (p *Summary) Slowdown(c Ended, scale float64) float64 {
	if p.Capacity == 0 || c.Spent.Alone == 0 {
		return 0
	}
	ideal := max(c.Spent.Alone.Seconds(), float64(unit)/scale/float64(p.Capacity))
	waited := min(max(c.AdmittedAt-c.RegisteredAt, 0)+c.Spent.Waited(), max(c.EndedAt-c.RegisteredAt, 0))
	return 1 + waited.Seconds()/ideal
}

// Completions returns the completions that a caller may see, oldest first.
func (p *Summary) Completions(by registry.Caller) (seen []Completion) {
	for _, round := range p.completions {
		for _, c := range round {
			if by.Owns(c.Tenant) {
				seen = append(seen, c)
			}
		}
	}
	return seen
}
