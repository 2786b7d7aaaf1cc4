package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/health"
)

// A flow that leaves its host's rack is due no more than its share of the uplink's slice, which only the leader can work
// out (plan/uplinks.go). Without a recent word from the leader, the flow gets its share of the hosts' ports.

const (
	// countsAfter is how long a flow must have been backlogged to lessen other flows' shares of an uplink.
	countsAfter = 500 * time.Millisecond
	// uplinkSharesLast is for how long the leader's word holds. It spans the longest heartbeat.
	uplinkSharesLast = wire.MaxReportGap * 3 / 2
)

// A rack is what a host knows of its own.
type rack struct {
	hosts     []coflow.Host   // sorted, and empty if the operator has declared none
	crossings []wire.Crossing // as of the last review
	crossed   [2]coflow.Bytes // payload, by side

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
	r.sharesEnd = l.Answers + uplinkSharesLast
}

// reviewCrossing counts a flow for the leader, and bounds its share of the slice.
func (h *Host) reviewCrossing(now coflow.Time, f *flow) {
	r := &h.rack
	f.gated.BoundShare(0)
	if !f.crossesUplink() || !f.backlogged {
		return
	}
	tenant := f.Tenant()
	if i := slices.IndexFunc(r.shares, func(s wire.UplinkShare) bool { return s.Tenant == tenant }); i >= 0 && now < r.sharesEnd {
		f.gated.BoundShare(r.shares[i].PerFlow[f.side])
	}
	i := slices.IndexFunc(r.crossings, func(c wire.Crossing) bool { return c.Tenant == tenant })
	if i < 0 {
		i = len(r.crossings)
		r.crossings = append(r.crossings, wire.Crossing{Tenant: tenant})
	}
	if now-f.backloggedAt >= countsAfter && f.readerState == reading && !f.napping && f.peer.IsWell(now) {
		r.crossings[i].Flows[f.side]++
	}
}
