package plan

import (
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
	ports   [2]rackPort
	weights [2]float64 // of the tenants that have flows
}

func (p *Planner) configureRacks(now coflow.Time, racks []Rack) {
	for _, h := range p.sortedHosts {
		h.rack = nil
	}
	p.racks = make([]rack, len(racks))
	for i, r := range racks {
		p.racks[i].Rack = r
		for side := range p.racks[i].ports {
			p.racks[i].ports[side] = rackPort{tenants: map[coflow.Tenant]*rackTenant{}, departments: map[coflow.Tenant]*rackDepartment{}}
		}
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
		for side := range r.ports {
			port := &r.ports[side]
			port.present, r.weights[side] = port.present[:0], 0
			for _, id := range r.Hosts {
				if h := p.hosts[id]; h.inContact && now-h.heardAt <= wire.MaxReportGap+uplinksPeriod {
					for _, c := range h.crossings {
						if port.count(now, p, c.Tenant, c.Flows[side], c.Moved[side]) {
							r.weights[side] += p.weights[c.Tenant]
						}
					}
				}
			}
			port.divideBounds(r.Uplink, p.rules.RoomForMinimums())
			port.findBehind(now, r.Uplink, p.rules.Lag())
			port.forget(now)
		}
	}
}

// appendUplinkShares covers the tenants that a host has reported.
func (p *Planner) appendUplinkShares(shares []wire.UplinkShare, h *host) []wire.UplinkShare {
	for _, own := range h.crossings {
		weight := p.weights[own.Tenant]
		if h.rack == nil || weight == 0 {
			continue
		}
		share, whole := wire.UplinkShare{Tenant: own.Tenant}, wire.Crossing{}
		var minimums [2]coflow.Rate
		for side := range h.rack.ports {
			if t := h.rack.ports[side].lastCounted(own.Tenant); t != nil {
				whole.Flows[side], share.Behind[side] = t.flows, t.behind
				minimums[side] = uplinkMinimumMargin * t.minimum / coflow.Rate(max(t.flows, 1))
				share.Cap[side] = t.cap * min(coflow.Rate(max(own.Flows[side], 1))/coflow.Rate(t.takers), 1)
			}
		}
		slice := h.rack.Uplink * coflow.Rate(min(uplinkMargin*p.rules.Slice, mostOfUplink))
		for side, perFlow := range whole.Shares(slice, weight, h.rack.weights) {
			share.PerFlow[side] = max(perFlow, minimums[side])
		}
		shares = append(shares, share)
	}
	return shares
}
