package gate

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/knob"
	"github.com/shufflefair/shufflefair/internal/policy"
)

// allowance is how much of the port a tenant's top queues may take beyond its weighted share.
var allowance = knob.D("allowance", 250000)

// An Account is a tenant at a gate.
type Account struct {
	tenant  coflow.Tenant
	weight  float64
	members int

	backlogged int     // lanes
	mark       float64 // the slice clock, when it was last settled
	perLane    float64 // the bytes that a lane of it has been due of the whole port

	spent    coflow.Bytes // of its allowance
	earned   float64      // its weighted share of the port since the last review
	pressing bool         // during a review: it has a backlog in the top queues
	level    policy.Level // of its top queues
}

func (g *Gate) account(t coflow.Ticket) *Account {
	for _, a := range g.accounts {
		if a.tenant == t.Tenant {
			return a
		}
	}
	a := &Account{tenant: t.Tenant, weight: t.Weight, mark: g.slice.perWeight, level: policy.Express}
	g.accounts = append(g.accounts, a)
	return a
}

func (g *Gate) settle(now coflow.Time, a *Account) {
	g.slice.advance(now)
	if a.backlogged > 0 {
		share := (g.slice.perWeight - a.mark) * a.weight
		a.earned += share
		a.perLane += share / float64(a.backlogged)
	}
	a.mark = g.slice.perWeight
}

// Weigh takes the leader's word for a tenant's weight, which is newer than any ticket's.
func (g *Gate) Weigh(now coflow.Time, tenant coflow.Tenant, weight float64) {
	for _, a := range g.accounts {
		if a.tenant == tenant && a.weight != weight {
			g.settle(now, a)
			if a.backlogged > 0 {
				g.slice.weights += weight - a.weight
			}
			a.weight = weight
		}
	}
}

var sticky = knob.F("sticky", 1) > 0
var restShare = knob.F("rest", 0.1)

// Review refills the allowances, and reports whether the gate needs another review. A tenant earns its weighted share
// of the port, so only the ratios of weights matter, and one that stays within its share never runs out.
func (g *Gate) Review(now coflow.Time) bool {
	rest := (g.terms.Capacity * coflow.Rate(restShare)).Over(ReviewPeriod)
	for _, m := range g.members {
		m.account.pressing = m.account.pressing || m.queue < policy.TopQueues && m.backlogged > 0
	}
	g.accounts = slices.DeleteFunc(g.accounts, func(a *Account) bool {
		g.settle(now, a)
		earned := coflow.Bytes(a.earned)
		if a.backlogged == 0 {
			earned += rest
		}
		if a.pressing && a.level != policy.Express && sticky { // it is not light again until it has let up
			earned = min(earned, a.spent-g.terms.Capacity.Over(allowance)/2)
		}
		a.earned, a.pressing = 0, false
		g.spend(a, -earned)
		return a.members == 0 && a.spent == 0
	})
	return len(g.accounts) > 0
}

// spend draws on a tenant's allowance. Past half of it, the tenant yields to others' small coflows, which therefore never
// queue behind a flood; past all of it, to everyone.
func (g *Gate) spend(a *Account, n coflow.Bytes) {
	a.spent = max(a.spent+n, 0)
	level := policy.Express
	if whole := g.terms.Capacity.Over(allowance); a.spent >= whole {
		level = policy.Spent
	} else if a.spent >= whole/2 {
		level = policy.Heavy
	}
	if level != a.level {
		a.level = level
		for _, m := range g.members {
			if m.account == a && m.queue < policy.TopQueues {
				g.rerank(m)
			}
		}
	}
}
