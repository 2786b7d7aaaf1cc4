package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A CoflowView is the planner's picture of an active coflow.
type CoflowView struct {
	ID      coflow.ID
	Tenant  coflow.Tenant
	Service coflow.Bytes // the delivered bytes that have been reported. A checkpoint has them within half a second.
	Queue   uint8
	Factor  float64 // the score that a byte through one port counts for, which grows with the coflow's width
	Score   float64
	Shape   policy.Shape
	Open    int    // ends of flows, and hosts that take tunnels
	Acked   uint64 // flows
}

// A HostCoflowView is the planner's picture of a coflow on one host. Arrays are by side.
type HostCoflowView struct {
	Coflow coflow.ID
	Tenant coflow.Tenant
	Queue  uint8
	Host   coflow.Host
	Ports  [2]wire.PortCoflow
	Rates  [2]coflow.Rate
	Older  time.Duration // how much older than At the Ports are. Reports leave out counts that can wait, or have not moved.

	// These describe the host, as of its last report.
	At       coflow.Time
	Floor    bool
	Capacity coflow.Rate
	Totals   [2]wire.PortTotals
}

// A HostView is the planner's picture of a host. Arrays are by side.
type HostView struct {
	Host        coflow.Host
	Contact     bool          // The host has reported to this leader, and has not been given up as silent.
	HeardAt     coflow.Time   // when its last report came
	Silent      time.Duration // since then
	Incarnation uint64        // The host's counters start again from 0 when this changes.
	Floor       bool
	Capacity    coflow.Rate
	Coflows     int
	Busy        int  // how many coflows have a flow open on it, standing ones too
	Draining    bool // Its agent has heard that it is drained.
	Totals      [2]wire.PortTotals
	Delays      []wire.PathDelay // on the paths into it. The caller must not change them.

	InPlaceFault bool // as in its last report
}

// delaysLast outlasts the time between two reports that have Delays.
const delaysLast = 2 * time.Second

// MaxSilence is how long a host may be silent and still count as live. It spans several heartbeats.
const MaxSilence = time.Second

// Live reports whether the host has been heard within MaxSilence.
func (h HostView) Live() bool { return h.Contact && h.Silent < MaxSilence }

// Coflow returns the picture of one coflow, if it is active.
func (p *Planner) Coflow(id coflow.ID) (CoflowView, bool) {
	if c := p.activeCoflow(id); c != nil {
		return p.view(c), true
	}
	return CoflowView{}, false
}

// Coflows returns the pictures of up to n active coflows, after skipping some. A caller that pages through all coflows
// sees none twice, and may miss one for each coflow that ends meanwhile.
func (p *Planner) Coflows(skip, n int) []CoflowView {
	piece := p.active[min(skip, len(p.active)):min(skip+n, len(p.active))]
	views := make([]CoflowView, len(piece))
	for i, c := range piece {
		views[i] = p.view(c)
	}
	return views
}

func (p *Planner) view(c *activeCoflow) CoflowView {
	shape := c.shape(coflow.Never)
	return CoflowView{
		ID: c.ticket.Coflow, Tenant: c.ticket.Tenant, Service: c.moved(), Queue: c.queue, Factor: float64(c.factor),
		Score: p.rules.Score(shape), Shape: shape, Open: c.open, Acked: c.acked,
	}
}

// HostsOf returns the picture of a coflow on each of its hosts.
func (p *Planner) HostsOf(id coflow.ID) (views []HostCoflowView) {
	if c := p.activeCoflow(id); c != nil {
		for hc := range c.hosts.all {
			views = append(views, c.viewOn(hc))
		}
	}
	return views
}

// CoflowsOn returns the picture of each coflow on a host, oldest first. It has to look at every coflow.
func (p *Planner) CoflowsOn(id coflow.Host) (views []HostCoflowView) {
	for _, c := range p.active {
		if hc := c.hosts.find(id); hc != nil && hc.session != 0 {
			views = append(views, c.viewOn(hc))
		}
	}
	slices.SortFunc(views, func(a, b HostCoflowView) int { return cmp.Compare(a.Coflow, b.Coflow) })
	return views
}

func (c *activeCoflow) viewOn(hc *hostCoflow) HostCoflowView {
	h := hc.host
	return HostCoflowView{
		Coflow: c.ticket.Coflow, Tenant: c.ticket.Tenant, Queue: c.queue, Host: h.id, Ports: hc.ports, Rates: hc.rates,
		Older: h.heardAt - hc.heardAt, At: h.heardAt, Floor: h.floor, Capacity: h.portRate(), Totals: h.totals,
	}
}

// Host returns the picture of one host, or an empty one if it is not known.
func (p *Planner) Host(now coflow.Time, id coflow.Host) HostView {
	h := p.hosts[id]
	if h == nil {
		return HostView{Host: id}
	}
	view := HostView{
		Host: h.id, Contact: h.inContact, HeardAt: h.heardAt, Silent: now - h.heardAt, Incarnation: h.incarnation, Floor: h.floor,
		InPlaceFault: h.isLeaky,
		Capacity:     h.portRate(), Coflows: int(h.coflows), Totals: h.totals,
		Busy: int(h.busy), Draining: h.draining,
	}
	if now-h.delaysAt < delaysLast {
		view.Delays = h.delays
	}
	return view
}

// Hosts returns the pictures of all known hosts, by number.
func (p *Planner) Hosts(now coflow.Time) []HostView {
	views := make([]HostView, len(p.sortedHosts))
	for i, h := range p.sortedHosts {
		views[i] = p.Host(now, h.id)
	}
	return views
}
