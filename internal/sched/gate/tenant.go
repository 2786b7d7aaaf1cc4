package gate

// A gate knows the tenants that have lately had flows on its port, and their departments. A tenant that is no team is a
// department of one, so that every rule is written once, for two levels. The slice alone ignores departments, as its promise does.
//
// Invariant: each of g.tenants is in the teams of its department, and each of g.departments has a team.

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A tenant is what a gate knows of one tenant.
type tenant struct {
	id         coflow.Tenant
	weight     float64
	seenAt     coflow.Time // when it was last active, or Never until its first review
	department *department
	bounds     coflow.Bounds // within that department

	fair   fairAccount
	behind uint8 // see policy.FlowState.Behind
	// yieldsTo is, by a coflow's coflow.Urgency.Place, the lowest queue in which a more urgent one waits here, or 0.
	yieldsTo [coflow.Urgencies]uint8

	cap      capBucket
	leastCap coflow.Rate // the lower of its own cap and its department's, or 0
	// uplinkCap is this host's part of the tenant's cap on the rack's port. Only the flows that cross that pay it.
	uplinkCap capBucket
	heldAt    coflow.Time // when a grant last left it held, or 0
	hold      hold

	// These fields are for the slice. Amounts are in bytes.
	minimum     coflow.Rate // its share is at least this; see minimum.go
	shares      [Healthy + 1]share
	advancedAt  coflow.Time // those are up to date until then
	deficit     float64     // what its flows have been due on both of their ports, less all that they have moved
	carriedOver float64     // the deficits of flows that were given up, which go to its other flows
	matchBudget float64     // how much of the other ports' reservations this one may still match
	backlog     []*Flow     // during a review
	uplink      uplinkAccount

	dueThere      coflow.Rate // the sum of what its flows' other ports had advertised at the last review
	reservesUntil coflow.Time // See UsesSlice.

	largeProbes pifo   // one flow of each coflow that waits for the grant of one
	probeTurn   uint64 // when it last had its turn at those
}

// A department is the tenants that share one weight, one allowance, and perhaps a minimum and a cap.
type department struct {
	id     coflow.Tenant
	weight float64
	bounds coflow.Bounds
	teams  []*tenant

	fair      policy.Department
	cap       capBucket
	flooredAt coflow.Time // when a cap of one of its teams last paid for the floor, or 0
	allowanceAccount
}

// teamWeight is a tenant's within its department. A department's own coflows count as a team of weight 1.
func (t *tenant) teamWeight() float64 {
	if t.id == t.department.id {
		return 1
	}
	return t.weight
}

// tenant finds or adds a ticket's tenant.
func (g *Gate) tenant(ticket coflow.Ticket) *tenant {
	for _, t := range g.tenants {
		if t.id == ticket.Tenant {
			return t
		}
	}
	t := &tenant{id: ticket.Tenant, weight: ticket.Weight, seenAt: coflow.Never}
	g.tenants = append(g.tenants, t)
	g.applyTerms(t)
	return t
}

// applyTerms puts a tenant into its department, and gives both the operator's latest terms. Its flows must then be refreshed.
func (g *Gate) applyTerms(t *tenant) {
	terms := g.terms.Tenants.Of(t.id)
	id := terms.Department.Tenant
	if t.department == nil || t.department.id != id {
		g.leaveDepartment(t)
		i := slices.IndexFunc(g.departments, func(d *department) bool { return d.id == id })
		if i < 0 {
			i, g.departments = len(g.departments), append(g.departments, &department{id: id})
		}
		t.department = g.departments[i]
		t.department.teams = append(t.department.teams, t)
	}
	d := t.department
	d.weight, d.bounds, t.bounds = terms.Department.Weight, terms.Department.Bounds, terms.Team
	if t.id == id { // A lease may have brought a newer one.
		d.weight = t.weight
	}
	if !g.terms.Rules.Promises() { // Such a policy has none of this, and may have fewer queues.
		d.bounds, t.bounds, t.behind = coflow.Bounds{}, coflow.Bounds{}, 0
		clear(d.ranksAs[:])
		clear(t.yieldsTo[:])
	}
	d.cap.setRate(d.bounds.Cap.Of(g.terms.Capacity))
	t.cap.setRate(t.bounds.Cap.Of(g.terms.Capacity))
	t.leastCap = policy.LowerCap(t.cap.rate, d.cap.rate)
	t.hold = max(t.cap.hold, d.cap.hold)
	if t.leastCap == 0 {
		t.uplinkCap = capBucket{}
	}
}

func (g *Gate) leaveDepartment(t *tenant) {
	if d := t.department; d != nil {
		d.teams = without(d.teams, t)
		if len(d.teams) == 0 {
			g.departments = without(g.departments, d)
		}
	}
}

// forgetTenants ends a review. It drops those that have been gone for long.
func (g *Gate) forgetTenants(now coflow.Time) {
	g.tenants = slices.DeleteFunc(g.tenants, func(t *tenant) bool {
		gone := now-t.seenAt >= tenantMemory
		if gone {
			g.leaveDepartment(t)
		}
		return gone
	})
}

func (g *Gate) rerankTenant(t *tenant) {
	for _, c := range g.coflows {
		if c.tenant == t {
			g.rerank(c)
		}
	}
}
