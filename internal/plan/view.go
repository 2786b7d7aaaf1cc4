package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A CoflowView is the planner's picture of an active coflow.
type CoflowView struct {
	ID      coflow.ID
	Tenant  coflow.Tenant
	Service coflow.Bytes // delivered, as reported; a checkpoint has it within half a second
	Queue   uint8
	Factor  float64 // the width flag
	Score   float64
	Shape   policy.Shape
	Open    int    // ends of flows, and holds
	Acked   uint64 // flows
}

// A UseView is a coflow on a host. Arrays are by side.
type UseView struct {
	Coflow coflow.ID
	Tenant coflow.Tenant
	Queue  uint8
	Host   coflow.Host
	Ports  [2]wire.PortUse
	Rates  [2]coflow.Rate
	Older  time.Duration // than At, since reports leave out counts that can wait, or that have not moved

	// Of the host, as of its last report.
	At       coflow.Time
	Floor    bool
	Capacity coflow.Rate
	Totals   [2]wire.PortTotals
}

// A HostView is the planner's picture of a host. Arrays are by side.
type HostView struct {
	Host        coflow.Host
	Contact     bool          // it has reported to this leader, and is not lost
	HeardAt     coflow.Time   // when its last report came
	Silent      time.Duration // since then
	Incarnation uint64        // its counters start again when this changes
	Floor       bool
	Capacity    coflow.Rate
	Coflows     int
	Totals      [2]wire.PortTotals
	Shares      []wire.Share
}

// MaxSilence is several heartbeats.
const MaxSilence = time.Second

// Live reports whether the host has been heard within MaxSilence.
func (h HostView) Live() bool { return h.Contact && h.Silent < MaxSilence }

// Coflow returns the picture of one coflow, if it is active.
func (p *Planner) Coflow(id coflow.ID) (CoflowView, bool) {
	if e := p.entry(id); e != nil {
		return p.view(e), true
	}
	return CoflowView{}, false
}

// Coflows returns the pictures of up to n active coflows, after skipping some. Calls that walk them all in pieces see
// none twice, and may miss one for each that ends meanwhile.
func (p *Planner) Coflows(skip, n int) []CoflowView {
	piece := p.active[min(skip, len(p.active)):min(skip+n, len(p.active))]
	views := make([]CoflowView, len(piece))
	for i, e := range piece {
		views[i] = p.view(e)
	}
	return views
}

func (p *Planner) view(e *entry) CoflowView {
	shape := e.shape(coflow.Never)
	return CoflowView{
		ID: e.ticket.Coflow, Tenant: e.ticket.Tenant, Service: e.service, Queue: e.queue, Factor: float64(e.factor),
		Score: p.rules.Score(shape), Shape: shape, Open: e.open, Acked: e.acked,
	}
}

// UsesOf returns a coflow on each of its hosts.
func (p *Planner) UsesOf(id coflow.ID) (views []UseView) {
	if e := p.entry(id); e != nil {
		for u := range e.uses.all {
			views = append(views, e.viewUse(u))
		}
	}
	return views
}

// UsesOn returns each of the coflows on a host, oldest first. It has to look at every coflow.
func (p *Planner) UsesOn(id coflow.Host) (views []UseView) {
	for _, e := range p.active {
		if u := e.uses.find(id); u != nil && u.life != 0 {
			views = append(views, e.viewUse(u))
		}
	}
	slices.SortFunc(views, func(a, b UseView) int { return cmp.Compare(a.Coflow, b.Coflow) })
	return views
}

// Unfinished counts, for each host, the coflows that have a flow open on it.
func (p *Planner) Unfinished() map[coflow.Host]int {
	counts := map[coflow.Host]int{}
	for _, e := range p.active {
		for u := range e.uses.all {
			if u.ports[coflow.Egress].Open+u.ports[coflow.Ingress].Open > 0 {
				counts[u.counted.Host]++
			}
		}
	}
	return counts
}

func (e *entry) viewUse(u *use) UseView {
	h := u.host
	return UseView{
		Coflow: e.ticket.Coflow, Tenant: e.ticket.Tenant, Queue: e.queue, Host: h.id, Ports: u.ports, Rates: u.rates,
		Older: h.heardAt - u.heardAt, At: h.heardAt, Floor: h.floor, Capacity: h.portRate(), Totals: h.totals,
	}
}

// Host returns the picture of one host, or an empty one if it is not known.
func (p *Planner) Host(now coflow.Time, id coflow.Host) HostView {
	h := p.hosts[id]
	if h == nil {
		return HostView{Host: id}
	}
	return HostView{
		Host: h.id, Contact: h.contact, HeardAt: h.heardAt, Silent: now - h.heardAt, Incarnation: h.incarnation, Floor: h.floor,
		Capacity: h.portRate(), Coflows: int(h.coflows), Totals: h.totals, Shares: slices.Clone(h.shares),
	}
}

// Hosts returns the pictures of all known hosts, by number.
func (p *Planner) Hosts(now coflow.Time) []HostView {
	views := make([]HostView, len(p.roll))
	for i, h := range p.roll {
		views[i] = p.Host(now, h.id)
	}
	return views
}
