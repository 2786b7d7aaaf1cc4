package plan

import (
	"maps"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// The slices of a rack's hosts add up to far more than that of its uplink, and may overfill it. So the leader counts each
// tenant's flows on a rack's two ports, and tells the hosts the most that one of those flows can be due. The counts
// leave out every flow that may not be backlogged for long, so they err towards a larger share.
//
// The reasons are in journal/decisions/racks.md.

const (
	uplinksPeriod = 100 * time.Millisecond
	// uplinkMargin makes up for the time that it takes hosts to hear that a share has grown.
	uplinkMargin = 2
	// mostOfUplink bounds the slice with that margin, which leaves room for the flows that are not counted.
	mostOfUplink = 0.55
)

// A Rack is some hosts behind an uplink of known capacity.
type Rack struct {
	Uplink coflow.Rate // each way
	Hosts  []coflow.Host
}

// A rack is a Rack with what its hosts have reported. Arrays are by side.
type rack struct {
	Rack
	flows   map[coflow.Tenant][2]uint32
	weights [2]float64 // of the tenants that have flows
}

func (p *Planner) configureRacks(now coflow.Time, racks []Rack) {
	for _, h := range p.sortedHosts {
		h.rack = nil
	}
	p.racks = make([]rack, len(racks))
	for i, r := range racks {
		p.racks[i] = rack{Rack: r, flows: map[coflow.Tenant][2]uint32{}}
		for _, id := range r.Hosts {
			p.hosts[id].rack = &p.racks[i]
		}
	}
	p.countCrossings(now)
}

func (p *Planner) countCrossings(now coflow.Time) {
	p.nextUplinks = now + uplinksPeriod
	for i := range p.racks {
		r := &p.racks[i]
		clear(r.flows)
		for _, id := range r.Hosts {
			if h := p.hosts[id]; h.inContact && now-h.heardAt <= wire.MaxReportGap+uplinksPeriod {
				r.add(h.crossings)
			}
		}
		r.weights = [2]float64{}
		for _, tenant := range slices.Sorted(maps.Keys(r.flows)) { // A sum in the map's order would differ between runs.
			for side, n := range r.flows[tenant] {
				r.weights[side] += float64(min(n, 1)) * p.weights[tenant]
			}
		}
	}
}

func (r *rack) add(crossings []wire.Crossing) {
	for _, c := range crossings {
		sum := r.flows[c.Tenant]
		for side, n := range c.Flows {
			sum[side] += n
		}
		r.flows[c.Tenant] = sum
	}
}

// appendUplinkShares covers the tenants that a host has reported.
func (p *Planner) appendUplinkShares(shares []wire.UplinkShare, h *host) []wire.UplinkShare {
	for _, c := range h.crossings {
		weight := p.weights[c.Tenant]
		if h.rack == nil || weight == 0 {
			continue
		}
		c.Flows = h.rack.flows[c.Tenant]
		slice := h.rack.Uplink * coflow.Rate(min(uplinkMargin*p.rules.Slice, mostOfUplink))
		shares = append(shares, wire.UplinkShare{Tenant: c.Tenant, PerFlow: c.Shares(slice, weight, h.rack.weights)})
	}
	return shares
}
