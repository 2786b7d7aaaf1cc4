package gate

// The large coflows of a tenant that is behind its weighted share of the port go before other tenants', the furthest behind first.
// Small coflows still go before all of those. policy.Ledger says who is behind, and the order changes only in a review.

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A fairAccount is a tenant's.
type fairAccount struct {
	policy.Account
	waited    time.Duration // since the last review
	waitsFrom coflow.Time   // while it is backlogged
}

// reviewShares brings the deficits up to date, and with them the order of the tenants that are behind.
func (g *Gate) reviewShares(now coflow.Time) {
	span := max(now-g.settledAt, 1)
	g.settledAt = now
	g.accounts = g.accounts[:0]
	for _, d := range g.departments {
		d.fair.Weight, d.fair.Least, d.fair.Cap, d.fair.Teams = d.weight, 0, d.cap.rate.Over(span), d.fair.Teams[:0]
		for _, t := range d.teams {
			a := &t.fair
			if t.isBacklogged() {
				a.waited, a.waitsFrom = a.waited+now-a.waitsFrom, now
			}
			a.Weight, a.Waited = t.teamWeight(), float64(a.waited)/float64(span)
			a.Least, a.Cap = min(t.minimum, t.bounds.Min.Of(g.terms.Capacity)).Over(span), t.cap.rate.Over(span)
			if a.waited > 0 {
				d.fair.Least += t.minimum.Over(span)
			}
			d.fair.Teams = append(d.fair.Teams, &a.Account)
		}
		g.accounts = append(g.accounts, &d.fair)
	}
	g.ledger.Settle(g.accounts, g.bucket.rate.Over(g.terms.Rules.Lag()))
	for _, t := range g.tenants {
		t.fair.Moved, t.fair.waited = 0, 0
	}
	g.orderTenants()
}

// orderTenants numbers the tenants that are behind. Only those with large coflows here take up a number.
func (g *Gate) orderTenants() {
	excess := func(t *tenant) float64 { return g.ledger.Behind(&t.department.fair, &t.fair.Account) }
	var furthest []float64
	for _, c := range g.coflows {
		if by := excess(c.tenant); by > 0 && c.ranksAs() >= policy.TopQueues && !slices.Contains(furthest, by) {
			furthest = append(furthest, by)
		}
	}
	slices.SortFunc(furthest, func(a, b float64) int { return cmp.Compare(b, a) })
	for _, t := range g.tenants {
		behind, by := uint8(0), excess(t)
		if by > 0 {
			turn, _ := slices.BinarySearchFunc(furthest, by, func(a, b float64) int { return cmp.Compare(b, a) })
			behind = 1 + uint8(min(turn, policy.BehindLevels-1))
		}
		if behind != t.behind {
			t.behind = behind
			g.rerankTenant(t)
		}
	}
}

func (t *tenant) isBacklogged() bool { return t.shares[Silent].flows > 0 }

// followBacklog comes after any change of the health of one of the tenant's flows.
func (t *tenant) followBacklog(now coflow.Time, was bool) {
	if was && !t.isBacklogged() {
		t.fair.waited += now - t.fair.waitsFrom
	} else if !was {
		t.fair.waitsFrom = now
	}
}

// SetBehindOnUplink says whether a flow's tenant is behind on a rack's port that the flow crosses.
func (g *Gate) SetBehindOnUplink(f *Flow, behind bool) {
	if behind != f.behindOnUplink && f.Joined() {
		f.behindOnUplink = behind
		g.refresh(f)
	}
}
