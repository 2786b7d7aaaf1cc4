package gate

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
)

// The allowance makes splitting pointless. For each queue, a gate counts what a tenant has had in that queue and those
// above it, beyond its weighted share of the port. The tenant's coflows in the queue rank no higher than one coflow that
// had moved all of that excess. Its coflows in higher queues are judged by their own count, so a tenant's giant does not
// cost it its small shuffles.

const (
	// allowance is the excess, in time of the port, that costs nothing. With maxExcess a tenant goes last.
	allowance = 125 * time.Millisecond
	maxExcess = 4 * time.Second
	// excessFactor stands in for the width flag of the coflow that the excess is taken for.
	excessFactor = 2
	// While others are present, a tenant of any weight runs up an excess above busyShare of the port. That lets their
	// mid-sized coflows pass its flood; only its true share decides whether it goes last.
	busyShare = 0.5
	// restShare is the least part of the port at which the excess of a tenant that has let up is forgiven.
	restShare = 0.25
	// A tenant whose top queues have been backlogged at so many reviews in a row yields to other tenants' top queues.
	// It may have no excess here, being held up elsewhere, but its backlog would stand in front of every newcomer.
	standing = 4
	// presence is how long a tenant that has left a port still counts when the port's shares are worked out.
	presence = 30 * time.Second
)

// An Account is a tenant at a gate.
type Account struct {
	tenant coflow.Tenant
	weight float64
	seenAt coflow.Time

	parts   [crowds]part
	debt    float64     // of the slice
	estate  float64     // of that, what no lane has to its name
	redress float64     // unread bytes that it has lately been owed again
	peak    coflow.Rate // of what its lanes together have been entitled to
	lanes   []*Lane     // during Collect

	highest uint8 // during a review: the highest queue in which it has a backlog
	pressed int   // reviews in a row with a backlog in the top queues
	metered bool  // it has use or excess

	ranksAs [policy.MaxQueues]uint8        // by queue, the highest queue in which its coflows are served
	used    [policy.MaxQueues]coflow.Bytes // by queue, since the last review
	excess  [policy.MaxQueues]coflow.Bytes
}

func (g *Gate) account(t coflow.Ticket) *Account {
	for _, a := range g.accounts {
		if a.tenant == t.Tenant {
			return a
		}
	}
	a := &Account{tenant: t.Tenant, weight: t.Weight, highest: policy.MaxQueues}
	g.accounts = append(g.accounts, a)
	return a
}

func (g *Gate) settle(now coflow.Time, a *Account) {
	for i := range g.crowds {
		c, p := &g.crowds[i], &a.parts[i]
		if c.advance(now); p.lanes > 0 {
			p.perLane += (c.perWeight - p.mark) * a.weight / float64(p.lanes)
		}
		p.mark = c.perWeight
	}
}

// Weigh takes the leader's word for a tenant's weight, which is newer than any ticket's.
func (g *Gate) Weigh(now coflow.Time, tenant coflow.Tenant, weight float64) {
	for _, a := range g.accounts {
		if a.tenant == tenant && a.weight != weight {
			g.settle(now, a)
			for i, p := range a.parts {
				if p.lanes > 0 {
					g.crowds[i].weights += weight - a.weight
				}
			}
			a.weight = weight
		}
	}
}

// Review brings the allowances up to date, and reports whether the gate needs another review.
// Only the ratios of weights matter, and a tenant that stays within its share never has an excess.
func (g *Gate) Review(now coflow.Time) bool {
	for _, m := range g.members {
		if m.account.seenAt = now; m.backlogged > 0 {
			m.account.highest = min(m.account.highest, m.queue)
		}
	}
	weights := 0.0
	g.accounts = slices.DeleteFunc(g.accounts, func(a *Account) bool {
		if a.metered {
			a.seenAt = now
		}
		if now-a.seenAt >= presence {
			return true
		}
		weights += a.weight
		return false
	})
	for _, a := range g.accounts {
		if was := a.ranksAs; g.meter(a, a.weight/weights) != was {
			for _, m := range g.members {
				if m.account == a {
					g.rerank(m)
				}
			}
		}
	}
	return len(g.accounts) > 0
}

func (a *Account) use(queue uint8, n coflow.Bytes) {
	a.used[queue] += n
	a.metered = true
}

// meter moves a tenant's use into its excess, and returns where its queues now rank.
func (g *Gate) meter(a *Account, share float64) [policy.MaxQueues]uint8 {
	rules, period := g.terms.Rules, g.terms.Capacity.Over(ReviewPeriod)
	highest := a.highest
	a.highest = policy.MaxQueues
	if a.pressed++; highest >= policy.TopQueues || !rules.Promises() {
		a.pressed = 0
	}
	if !a.metered && a.pressed == 0 && a.ranksAs[0] == 0 {
		return a.ranksAs
	}
	a.metered = false
	var used coflow.Bytes
	for q := range rules.Lowest() {
		// One coflow alone moves up to a threshold's worth in a queue and those above, and must not count as many.
		free := max(g.terms.Capacity.Over(allowance), coflow.Bytes(2*rules.Threshold(q)))
		most := max(g.terms.Capacity.Over(maxExcess), 4*free)
		earned := share
		if q < highest {
			earned = max(share, restShare)
		} else if share < 1 && a.excess[q] < most {
			earned = min(share, busyShare)
		}
		used, a.used[q] = used+a.used[q], 0
		a.excess[q] = min(max(a.excess[q]+used-coflow.Bytes(earned*float64(period)), 0), most+4*period)
		a.metered = a.metered || a.excess[q] > 0
		switch {
		case a.excess[q] > most+period:
			a.ranksAs[q] = rules.Lowest() + 1
		case a.excess[q] > free:
			a.ranksAs[q] = max(rules.Queue(excessFactor*float64(a.excess[q])), policy.TopQueues)
		case a.pressed >= standing:
			a.ranksAs[q] = policy.TopQueues
		default:
			a.ranksAs[q] = 0
		}
	}
	return a.ranksAs
}
