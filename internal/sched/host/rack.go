package host

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/health"
)

// A flow that leaves its host's rack is due no more than its share of the uplink's slice, which only the leader can work
// out (plan/uplinks.go). A host by itself knows only a looser bound, from its own flows.

const (
	// countsAfter is how long a flow must have been backlogged to lessen other flows' shares of an uplink.
	countsAfter = 500 * time.Millisecond
	// ownMargin makes up for the review that it takes a host to see that a share has grown.
	ownMargin = 1.2
	// uplinkSharesLast is for how long the leader's word holds. It spans the longest heartbeat.
	uplinkSharesLast = wire.MaxReportGap * 3 / 2
)

// A certainty says how sure a host is that the promise counts a backlogged flow. As on a port, a flow shares the slice only with
// those that are at least as certain.
type certainty uint8

const (
	doubtful certainty = iota // Its peer or its reader may be at fault.
	likely                    // Its backlog is young, and may be over before the leader has heard of it.
	certain
)

// A rack is what a host knows of its own, and of the others.
type rack struct {
	locations map[coflow.Host]location // of the hosts that have a rack, if this one has
	uplink    coflow.Rate              // or 0
	crossed   [2]coflow.Bytes          // payload, by side

	// A review counts flows into the first, and goes by the second. Both are by the least certainty.
	counting, counted [certain + 1]census
	shares            []wire.UplinkShare
	sharesEnd         coflow.Time
}

type location struct {
	path   gate.Path // Clear within this host's rack
	uplink coflow.Rate
}

// A census counts a host's flows across its uplink.
type census struct {
	tenants []wire.Crossing
	weights [2]float64 // of the tenants that have flows, by side
}

func (c *census) find(tenant coflow.Tenant) int {
	return slices.IndexFunc(c.tenants, func(c wire.Crossing) bool { return c.Tenant == tenant })
}

// LearnRacks takes the cluster's hosts, of which it needs only the numbers, the racks and the uplinks.
func (h *Host) LearnRacks(hosts []wire.HostEntry) {
	r := &h.rack
	r.locations, r.uplink = nil, 0
	if self := slices.IndexFunc(hosts, func(e wire.HostEntry) bool { return e.Host == h.config.Host && e.Rack != "" }); self >= 0 {
		r.locations, r.uplink = make(map[coflow.Host]location, len(hosts)), hosts[self].Uplink
		paths := map[string]gate.Path{hosts[self].Rack: gate.Clear}
		for _, e := range hosts {
			if _, known := paths[e.Rack]; !known {
				paths[e.Rack] = gate.Path(1 + (len(paths)-1)%int(gate.Paths-1))
			}
			r.locations[e.Host] = location{paths[e.Rack], e.Uplink}
		}
	}
	for id, p := range h.peers {
		r.locate(id, p)
	}
}

// locate tells a peer's record where that host is.
func (r *rack) locate(id coflow.Host, p *peer) {
	p.path, p.bottleneck = gate.Paths-1, 0
	switch there, known := r.locations[id]; {
	case r.locations == nil:
		p.SetPlace(health.Anywhere)
	case known && there.path == gate.Clear:
		p.SetPlace(health.InRack)
	default:
		p.SetPlace(health.OutsideRack)
		p.path, p.bottleneck = cmp.Or(there.path, p.path), min(cmp.Or(r.uplink, there.uplink), cmp.Or(there.uplink, r.uplink))
	}
}

func (f *flow) crossesUplink() bool { return f.peer != nil && f.peer.Place() == health.OutsideRack }

func (f *flow) certainty(now coflow.Time) certainty {
	switch {
	case f.readerState != reading || f.napping || !f.peer.IsWell(now):
		return doubtful
	case now-f.backloggedAt < countsAfter:
		return likely
	}
	return certain
}

func (r *rack) hear(l *wire.Lease) {
	r.shares = append(r.shares[:0], l.Uplink...)
	r.sharesEnd = l.Answers + uplinkSharesLast
}

// crossings is what the leader must know.
func (r *rack) crossings() []wire.Crossing { return r.counting[certain].tenants }

// boundCrossings begins a review, which goes by the counts of the last one.
func (h *Host) boundCrossings() {
	r := &h.rack
	r.counted = r.counting
	clear(r.counting[:])
}

// boundShare bounds a backlogged flow's share of the slice.
func (h *Host) boundShare(now coflow.Time, f *flow) {
	r := &h.rack
	if r.uplink == 0 || !f.crossesUplink() {
		f.gated.BoundShare(0)
		return
	}
	census, crossing := &r.counted[f.certainty(now)], wire.Crossing{}
	if i := census.find(f.Tenant()); i >= 0 {
		crossing = census.tenants[i]
	}
	bound := crossing.Shares(r.uplink*coflow.Rate(ownMargin*h.terms.Rules.Slice), h.weightOf(f), census.weights)[f.side]
	for _, s := range r.shares {
		if s.Tenant == f.Tenant() && now < r.sharesEnd {
			bound = min(bound, s.PerFlow[f.side])
		}
	}
	f.gated.BoundShare(bound)
}

func (h *Host) weightOf(f *flow) float64 {
	return cmp.Or(h.weights[f.Tenant()].value, f.coflow.ticket.Weight, 1)
}

// reviewCrossing bounds a flow's share of the slice, and counts the flow.
func (h *Host) reviewCrossing(now coflow.Time, f *flow) {
	if !f.backlogged {
		return
	}
	h.boundShare(now, f)
	if !f.crossesUplink() {
		return
	}
	for least := range certain + 1 {
		c := &h.rack.counting[least]
		i := c.find(f.Tenant())
		if i < 0 { // The leader answers for the tenants that are listed, even if none of their flows counts.
			i, c.tenants = len(c.tenants), append(c.tenants, wire.Crossing{Tenant: f.Tenant()})
		}
		if flows := &c.tenants[i].Flows[f.side]; f.certainty(now) >= least {
			if *flows == 0 {
				c.weights[f.side] += h.weightOf(f)
			}
			*flows++
		}
	}
}
