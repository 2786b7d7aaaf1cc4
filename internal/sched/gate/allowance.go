package gate

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// The allowance makes splitting a shuffle pointless. For each queue, a gate counts what a tenant has had in that queue
// and those above it, beyond its share of the port. The tenant's coflows in the queue rank no higher than one coflow that
// had moved all of that excess. Its coflows in higher queues are judged by their own count, so a tenant's giant does not
// cost it its small shuffles.

// A tenant is what a gate knows of one tenant.
type tenant struct {
	id     coflow.Tenant
	weight float64
	seenAt coflow.Time // when it was last active, or Never until its first review

	// These fields are for the slice. Amounts are in bytes.
	shares      [Healthy + 1]share
	deficit     float64 // what its flows have been due on both of their ports, less all that they have moved
	carriedOver float64 // the deficits of flows that were given up, which go to its other flows
	matchBudget float64 // how much of the other ports' reservations this one may still match
	backlog     []*Flow // during a review
	uplink      uplinkAccount

	dueThere coflow.Rate // the sum of what its flows' other ports had advertised at the last review

	largeProbes pifo   // one flow of each coflow that waits for the grant of one
	probeTurn   uint64 // when it last had its turn at those

	// These fields are for the allowance. The arrays are by queue.
	ranksAs [policy.MaxQueues]uint8        // the highest queue in which its coflows are served
	used    [policy.MaxQueues]coflow.Bytes // since the last review
	excess  [policy.MaxQueues]coflow.Bytes // used in that queue and those above, beyond the tenant's share
	waiting int                            // during a review, its backlogged coflows in the top queues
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
	return t
}

// meterAllowances brings the allowances up to date, and forgets the tenants that have been gone for long.
func (g *Gate) meterAllowances(now coflow.Time) {
	for _, c := range g.coflows {
		c.tenant.seenAt = now
		if c.queue < policy.TopQueues && slices.ContainsFunc(c.flows, func(f *Flow) bool { return f.health != Absent }) {
			c.tenant.waiting++
		}
	}
	weights := 0.0
	for _, t := range g.tenants {
		var none [policy.MaxQueues]coflow.Bytes
		if t.seenAt > now || t.used != none || t.excess != none {
			t.seenAt = now
		}
		weights += t.weight
	}
	for _, t := range g.tenants {
		was := t.ranksAs
		if g.terms.Rules.Promises() && (t.seenAt == now || was[0] > 0) {
			g.meter(t, t.weight/weights)
		} else {
			clear(t.ranksAs[:])
			clear(t.excess[:])
		}
		clear(t.used[:])
		t.waiting = 0
		if t.ranksAs != was {
			g.rerankTenant(t)
		}
	}
	g.tenants = slices.DeleteFunc(g.tenants, func(t *tenant) bool { return now-t.seenAt >= tenantMemory })
}

func (g *Gate) rerankTenant(t *tenant) {
	for _, c := range g.coflows {
		if c.tenant == t {
			g.rerank(c)
		}
	}
}

// meter moves what a tenant has used into its excess, and works out where its queues now rank.
func (g *Gate) meter(t *tenant, share float64) {
	rules := g.terms.Rules
	period := g.terms.Capacity.Over(ReviewPeriod)
	flooding := t.waiting >= floodCoflows
	leastAllowed := minAllowedShare
	if flooding {
		leastAllowed = 0
	}
	var used coflow.Bytes
	for q := range rules.Lowest() {
		// One coflow alone moves up to a threshold's worth in a queue and those above, and must not count as many.
		free := max(g.terms.Capacity.Over(allowance), coflow.Bytes(2*rules.Threshold(q)))
		most := max(g.terms.Capacity.Over(maxExcess), 4*free)
		used += t.used[q]
		// The excess grows by what the tenant uses beyond the part of the port that it is allowed. While others are present
		// that part is its share, within bounds. Only its true share decides whether it goes last.
		allowed := share
		if share < 1 && (t.excess[q] < most || used == 0) {
			allowed = min(max(share, leastAllowed), 2*minAllowedShare)
		}
		t.excess[q] = min(max(t.excess[q]+used-coflow.Bytes(allowed*float64(period)), 0), most+4*period)
		switch {
		case t.excess[q] > most+period:
			t.ranksAs[q] = rules.Lowest() + 1 // It goes after every other tenant's coflows.
		case t.excess[q] > free:
			t.ranksAs[q] = max(rules.Queue(2*float64(t.excess[q])), policy.TopQueues) // That is the score of a coflow on 8 ports.
		case flooding:
			t.ranksAs[q] = policy.TopQueues
		default:
			t.ranksAs[q] = 0
		}
	}
}
