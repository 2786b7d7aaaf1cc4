package paths

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const (
	// ownMargin makes up for the review that it takes a host to see that a share has grown.
	ownMargin = 1.2
	// sharesLast is for how long the leader's word holds. It spans the longest heartbeat.
	sharesLast = wire.MaxReportGap * 3 / 2
)

// An Uplink is that of the host's rack. A flow that crosses it is due no more than its share of the uplink's slice, which
// only the leader can work out (plan/uplinks.go). A host by itself knows only a looser bound, from its own flows.
type Uplink struct {
	rate coflow.Rate // or 0

	// A review counts flows into the first, and goes by the second. Both are by the least certainty.
	counting, counted [Certain + 1]census
	shares            []wire.UplinkShare
	sharesEnd         coflow.Time
}

// A Flow is one that is backlogged, and crosses the uplink.
type Flow struct {
	Tenant    coflow.Tenant
	Weight    float64 // its tenant's
	Side      coflow.Side
	Certainty Certainty
}

// A Certainty says how sure a host is that the promise counts a backlogged flow. As on a port, a flow shares the slice only with
// those that are at least as certain.
type Certainty uint8

const (
	Doubtful Certainty = iota // Its peer or its reader may be at fault.
	Likely                    // Its backlog is young, and may be over before the leader has heard of it.
	Certain
)

// A census counts a host's flows across its uplink.
type census struct {
	tenants []wire.Crossing
	weights [2]float64 // of the tenants that have flows, by side
}

func (c *census) find(tenant coflow.Tenant) int {
	return slices.IndexFunc(c.tenants, func(c wire.Crossing) bool { return c.Tenant == tenant })
}

// Hear takes the leader's shares from a lease.
func (u *Uplink) Hear(l *wire.Lease) {
	u.shares = append(u.shares[:0], l.Uplink...)
	u.sharesEnd = l.Answers + sharesLast
}

// Crossings is what the leader must know.
func (u *Uplink) Crossings() []wire.Crossing { return u.counting[Certain].tenants }

// BeginReview comes before a Count of each flow.
func (u *Uplink) BeginReview() {
	u.counted = u.counting
	clear(u.counting[:])
}

// Count adds a flow to this review's census.
func (u *Uplink) Count(f Flow) {
	for least := range Certain + 1 {
		c := &u.counting[least]
		i := c.find(f.Tenant)
		if i < 0 { // The leader answers for the tenants that are listed, even if none of their flows counts.
			i, c.tenants = len(c.tenants), append(c.tenants, wire.Crossing{Tenant: f.Tenant})
		}
		if flows := &c.tenants[i].Flows[f.Side]; f.Certainty >= least {
			if *flows == 0 {
				c.weights[f.Side] += f.Weight
			}
			*flows++
		}
	}
}

// Bound returns the most that a flow is due of a slice of some width, or 0 if the uplink sets no bound.
func (u *Uplink) Bound(now coflow.Time, f Flow, slice float64) coflow.Rate {
	if u.rate == 0 {
		return 0
	}
	census, crossing := &u.counted[f.Certainty], wire.Crossing{}
	if i := census.find(f.Tenant); i >= 0 {
		crossing = census.tenants[i]
	}
	bound := crossing.Shares(u.rate*coflow.Rate(ownMargin*slice), f.Weight, census.weights)[f.Side]
	for _, s := range u.shares {
		if s.Tenant == f.Tenant && now < u.sharesEnd {
			bound = min(bound, s.PerFlow[f.Side])
		}
	}
	return bound
}
