package plan

import (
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
	Floor  bool
	Ports  [2]wire.PortUse
	Rates  [2]coflow.Rate
}

// A HostView is the planner's picture of a host. Arrays are by side.
type HostView struct {
	Host        coflow.Host
	Contact     bool          // it has reported to this leader, and is not lost
	Silent      time.Duration // since its last report
	Incarnation uint64        // its counters start again when this changes
	Floor       bool
	Capacity    coflow.Rate
	Coflows     int
	Totals      [2]wire.PortTotals
	Shares      []wire.Share
}

// Coflow returns the picture of one coflow, if it is active.
func (p *Planner) Coflow(id coflow.ID) (CoflowView, bool) {
	if e := p.entries[id]; e != nil {
		return p.view(e), true
	}
	return CoflowView{}, false
}

// Coflows returns the pictures of all active coflows, in no order.
func (p *Planner) Coflows() []CoflowView {
	views := make([]CoflowView, len(p.active))
	for i, e := range p.active {
		views[i] = p.view(e)
	}
	return views
}

func (p *Planner) view(e *entry) CoflowView {
	shape := e.shape(coflow.Never)
	return CoflowView{
		ID: e.ticket.Coflow, Tenant: e.ticket.Tenant, Service: e.service, Queue: e.queue, Factor: float64(e.factor),
		Score: p.rules.Score(shape), Shape: shape, Open: e.open, Acked: e.past.Acked.Len(),
	}
}

// UsesOf returns a coflow on each of its hosts.
func (p *Planner) UsesOf(id coflow.ID) []UseView {
	if e := p.entries[id]; e != nil {
		return viewUses(e.uses)
	}
	return nil
}

// UsesOn returns each of the coflows on a host.
func (p *Planner) UsesOn(id coflow.Host) []UseView {
	var uses []*use
	if h := p.hosts[id]; h != nil {
		for _, at := range h.places {
			uses = append(uses, at.use)
		}
	}
	return viewUses(uses)
}

func viewUses(uses []*use) []UseView {
	views := make([]UseView, len(uses))
	for i, u := range uses {
		e := u.entry
		views[i] = UseView{e.ticket.Coflow, e.ticket.Tenant, e.queue, u.host.id, u.host.floor, u.ports, u.rates}
	}
	return views
}

// Hosts returns the pictures of all known hosts, by number.
func (p *Planner) Hosts(now coflow.Time) []HostView {
	views := make([]HostView, len(p.roll))
	for i, h := range p.roll {
		views[i] = HostView{
			Host: h.id, Contact: h.contact, Silent: now - h.heardAt, Incarnation: h.incarnation, Floor: h.floor,
			Capacity: h.portRate(), Coflows: len(h.places), Totals: h.totals, Shares: slices.Clone(h.shares),
		}
	}
	return views
}
