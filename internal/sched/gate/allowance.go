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

// An allowanceAccount is a department's, since its teams could otherwise split a shuffle among them. The arrays are by queue.
type allowanceAccount struct {
	ranksAs [policy.MaxQueues]uint8        // the highest queue in which its coflows are served
	used    [policy.MaxQueues]coflow.Bytes // since the last review
	excess  [policy.MaxQueues]coflow.Bytes // used in that queue and those above, beyond its share
	waiting [policy.TopQueues]int          // during a review, its backlogged coflows
}

// ranksAs is the coflow's queue, or a lower one if its tenant is over its allowance. The coflow must have a flow here.
func (c *Coflow) ranksAs() uint8 { return max(c.queue, c.tenant.department.ranksAs[c.queue]) }

func (c *Coflow) isBacklogged() bool {
	return slices.ContainsFunc(c.flows, func(f *Flow) bool { return f.health != Absent })
}

// meterAllowances brings the allowances up to date.
func (g *Gate) meterAllowances(now coflow.Time) {
	for _, c := range g.coflows {
		c.tenant.seenAt = now
		if c.queue < policy.TopQueues && c.isBacklogged() {
			c.tenant.department.waiting[c.queue]++
		}
	}
	weights := 0.0
	for _, d := range g.departments {
		weights += d.weight
	}
	for _, d := range g.departments {
		var none [policy.MaxQueues]coflow.Bytes
		was, present := d.ranksAs, false
		for _, t := range d.teams {
			if t.seenAt > now || d.used != none || d.excess != none {
				t.seenAt = now
			}
			present = present || t.seenAt == now
		}
		if g.terms.Rules.Promises() && (present || was[0] > 0) {
			g.meter(&d.allowanceAccount, d.weight/weights)
		} else {
			clear(d.ranksAs[:])
			clear(d.excess[:])
		}
		clear(d.used[:])
		clear(d.waiting[:])
		if d.ranksAs != was {
			for _, t := range d.teams {
				g.rerankTenant(t)
			}
		}
	}
}

// flood returns the first of the top queues that has too many waiting coflows, with those above it.
func (t *allowanceAccount) flood() (queue uint8, found bool) {
	waiting := 0
	for q, n := range t.waiting {
		waiting += n
		if waiting >= floodCoflows {
			return uint8(q), true
		}
	}
	return 0, false
}

// meter moves what a tenant has used into its excess, and works out where its queues now rank.
func (g *Gate) meter(t *allowanceAccount, share float64) {
	rules := g.terms.Rules
	period := g.terms.Capacity.Over(ReviewPeriod)
	floodsFrom, flooding := t.flood()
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
		case flooding && q < floodsFrom: // These are no part of the backlog, but may be its new coflows on their way down.
			t.ranksAs[q] = policy.TopQueues - 1
		case flooding:
			t.ranksAs[q] = policy.TopQueues
		default:
			t.ranksAs[q] = 0
		}
	}
}
