package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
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

// A rack is what a host knows of its own.
type rack struct {
	hosts     []coflow.Host   // sorted, and empty if the operator has declared none
	crossings []wire.Crossing // as of the last review
	crossed   [2]coflow.Bytes // payload, by side

	uplink    coflow.Rate                      // or 0
	bounds    map[coflow.Tenant][2]coflow.Rate // on one flow's share, by side, until the next review
	shares    []wire.UplinkShare
	sharesEnd coflow.Time
}

// LearnRack takes the sorted list of the hosts in this host's rack, which is empty if it has none.
func (h *Host) LearnRack(hosts []coflow.Host) {
	h.rack.hosts = hosts
	for id, p := range h.peers {
		p.SetPlace(h.rack.placeOf(id))
	}
}

func (r *rack) placeOf(peer coflow.Host) health.Place {
	switch _, found := slices.BinarySearch(r.hosts, peer); {
	case found:
		return health.InRack
	case len(r.hosts) > 0:
		return health.OutsideRack
	}
	return health.Anywhere
}

func (f *flow) crossesUplink() bool { return f.peer != nil && f.peer.Place() == health.OutsideRack }

func (r *rack) hear(l *wire.Lease) {
	r.shares = append(r.shares[:0], l.Uplink...)
	r.uplink = l.UplinkCapacity
	r.sharesEnd = l.Answers + uplinkSharesLast
}

// boundCrossings begins a review. It turns the counts of the last one into bounds.
func (h *Host) boundCrossings(now coflow.Time) {
	r := &h.rack
	counted := r.crossings
	r.crossings, r.bounds = nil, nil
	if r.uplink == 0 || len(counted) == 0 {
		return
	}
	var weights [2]float64
	for _, c := range counted {
		for side, flows := range c.Flows {
			weights[side] += float64(min(flows, 1)) * h.weights[c.Tenant].value
		}
	}
	r.bounds = map[coflow.Tenant][2]coflow.Rate{}
	for _, c := range counted {
		if weight := h.weights[c.Tenant].value; weight > 0 {
			r.bounds[c.Tenant] = c.Shares(r.uplink*coflow.Rate(ownMargin*h.terms.Rules.Slice), weight, weights)
		}
	}
	for _, s := range r.shares {
		if own, known := r.bounds[s.Tenant]; known && now < r.sharesEnd {
			r.bounds[s.Tenant] = [2]coflow.Rate{min(own[0], s.PerFlow[0]), min(own[1], s.PerFlow[1])}
		}
	}
}

// reviewCrossing counts a flow for the leader, and bounds its share of the slice.
func (h *Host) reviewCrossing(now coflow.Time, f *flow) {
	r := &h.rack
	if !f.crossesUplink() {
		f.gated.BoundShare(0)
		return
	} else if !f.backlogged {
		return
	}
	tenant := f.Tenant()
	f.gated.BoundShare(r.bounds[tenant][f.side])
	i := slices.IndexFunc(r.crossings, func(c wire.Crossing) bool { return c.Tenant == tenant })
	if i < 0 {
		i = len(r.crossings)
		r.crossings = append(r.crossings, wire.Crossing{Tenant: tenant})
	}
	if now-f.backloggedAt >= countsAfter && f.readerState == reading && !f.napping && f.peer.IsWell(now) {
		r.crossings[i].Flows[f.side]++
	}
}
