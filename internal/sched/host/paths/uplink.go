package paths

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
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

	moved      []movedBytes // since the last review
	reviewedAt coflow.Time
}

type movedBytes struct {
	tenant coflow.Tenant
	bytes  [2]coflow.Bytes // by side
}

// A Flow is one that is backlogged, and crosses the uplink.
type Flow struct {
	Tenant    coflow.Tenant
	Weight    float64            // its tenant's
	Terms     policy.TenantTerms // likewise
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

// Rate is 0 unless the operator has declared it.
func (u *Uplink) Rate() coflow.Rate { return u.rate }

// BeginReview comes before a Count of each flow.
func (u *Uplink) BeginReview(now coflow.Time) {
	u.counted = u.counting
	clear(u.counting[:])
	seconds := max(now-u.reviewedAt, 1).Seconds()
	for _, m := range u.moved {
		c := wire.Crossing{Tenant: m.tenant}
		for side, n := range m.bytes {
			c.Moved[side] = coflow.Rate(float64(n) / seconds)
		}
		u.counting[Certain].tenants = append(u.counting[Certain].tenants, c)
	}
	u.moved, u.reviewedAt = u.moved[:0], now
}

// Moved counts bytes of a tenant that have crossed.
func (u *Uplink) Moved(tenant coflow.Tenant, side coflow.Side, n coflow.Bytes) {
	if u.rate == 0 {
		return
	}
	i := slices.IndexFunc(u.moved, func(m movedBytes) bool { return m.tenant == tenant })
	if i < 0 {
		i, u.moved = len(u.moved), append(u.moved, movedBytes{tenant: tenant})
	}
	u.moved[i].bytes[side] += n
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

// A Share is what a flow's tenant has of the uplink. The zero value is for an uplink that sets no bounds.
type Share struct {
	PerFlow coflow.Rate // the most that the flow is due of the slice, or of its tenant's minimum
	Cap     coflow.Rate // for all its tenant's flows here together, or 0
	Behind  bool        // The tenant is well behind its weighted share.
}

// Share returns that of a flow, for a slice of some width.
func (u *Uplink) Share(now coflow.Time, f Flow, slice float64) (share Share) {
	if u.rate == 0 {
		return share
	}
	census, crossing := &u.counted[f.Certainty], wire.Crossing{}
	if i := census.find(f.Tenant); i >= 0 {
		crossing = census.tenants[i]
	}
	team, department := f.Terms.Team, f.Terms.Department.Bounds
	minimum := max(team.Min.Of(u.rate), department.Min.Of(u.rate)) / coflow.Rate(max(crossing.Flows[f.Side], 1))
	share.PerFlow = crossing.Shares(u.rate*coflow.Rate(ownMargin*slice), f.Weight, census.weights)[f.Side]
	share.Cap = policy.LowerCap(team.Cap.Of(u.rate), department.Cap.Of(u.rate))
	for _, s := range u.shares {
		if s.Tenant == f.Tenant && now < u.sharesEnd { // Only the leader can tell what a minimum leaves of the others' slice.
			share.PerFlow = min(max(share.PerFlow, ownMargin*minimum), s.PerFlow[f.Side])
			share.Cap, share.Behind = policy.LowerCap(share.Cap, s.Cap[f.Side]), s.Behind[f.Side]
		}
	}
	return share
}
