package gate

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
)

// The allowance makes splitting a shuffle pointless. For each queue, a gate counts what a tenant has had in that queue
// and those above it, beyond its share of the port. The tenant's coflows in the queue rank no higher than one coflow that
// had moved all of that excess. Its coflows in higher queues are judged by their own count, so a tenant's giant does not
// cost it its small shuffles.

// A tenant is what a gate knows of one tenant.
type tenant struct {
	id     coflow.Tenant
	weight float64
	seenAt coflow.Time

	// These are for the slice, in bytes.
	shares  [Healthy + 1]share
	deficit float64 // what its flows have been due on both of their ports, less all that they have moved
	unpaid  float64 // the deficits of flows that were given up, which go to its other flows
	budget  float64 // how much of the other ports' reservations this one may still match
	backlog []turn  // during a review

	// These are for the allowance, by queue.
	ranksAs [policy.MaxQueues]uint8        // the highest queue in which its coflows are served
	used    [policy.MaxQueues]coflow.Bytes // since the last review
	excess  [policy.MaxQueues]coflow.Bytes
	waiting int // during a review, its backlogged coflows in the top queues
}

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
		if t.seenAt > now || t.used != [policy.MaxQueues]coflow.Bytes{} || t.excess != [policy.MaxQueues]coflow.Bytes{} {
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
		for i := 0; t.ranksAs != was && i < len(g.coflows); i++ {
			if g.coflows[i].tenant == t {
				g.rerank(g.coflows[i])
			}
		}
	}
	g.tenants = slices.DeleteFunc(g.tenants, func(t *tenant) bool { return now-t.seenAt >= tenantMemory })
}

// meter moves what a tenant has used into its excess, and works out where its queues now rank.
func (g *Gate) meter(t *tenant, share float64) {
	rules, period := g.terms.Rules, g.terms.Capacity.Over(ReviewPeriod)
	var used coflow.Bytes
	for q := range rules.Lowest() {
		// One coflow alone moves up to a threshold's worth in a queue and those above, and must not count as many.
		free := max(g.terms.Capacity.Over(allowance), coflow.Bytes(2*rules.Threshold(q)))
		most := max(g.terms.Capacity.Over(maxExcess), 4*free)
		used += t.used[q]
		allowed := share // Only a tenant's true share decides whether it goes last.
		if share < 1 && (t.excess[q] < most || used == 0) {
			allowed = min(max(share, leastAllowed), 2*leastAllowed)
		}
		t.excess[q] = min(max(t.excess[q]+used-coflow.Bytes(allowed*float64(period)), 0), most+4*period)
		switch {
		case t.excess[q] > most+period:
			t.ranksAs[q] = rules.Lowest() + 1
		case t.excess[q] > free:
			t.ranksAs[q] = max(rules.Queue(2*float64(t.excess[q])), policy.TopQueues) // as for a coflow on 8 ports
		case t.waiting >= floodCoflows:
			t.ranksAs[q] = policy.TopQueues
		default:
			t.ranksAs[q] = 0
		}
	}
}
