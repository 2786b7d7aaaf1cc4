package gate

// Least attained service knows no tenants: a long job would wait for all shorter ones of others, whatever its weight. So each
// review divides the bytes that the port has moved among the tenants that waited, by weight and within their bounds, departments
// first. A tenant's deficit is its share of those less what it had, in any queue. Once that is more than the setting ShareLag, its
// large coflows go before other tenants', the furthest behind first. Small coflows still go before all of those.
//
// Invariant: no deficit is beyond twice the lag, either way. What would take one further goes to the other tenants, so a
// tenant that is held up elsewhere lessens nobody's share.
//
// The reasons are in journal/decisions/weights-that-divide.md.

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A fairAccount is a tenant's or a department's. Amounts are in bytes.
type fairAccount struct {
	deficit float64

	// These are since the last review. Only a tenant's are counted as they happen.
	moved     coflow.Bytes
	waited    time.Duration
	waitsFrom coflow.Time // while it is backlogged

	// A review sets the first three, and divide then sets due.
	weight, least, most, due float64
	settled                  bool
}

// divide gives each account the same for each unit of weight, but keeps it between its least and its most.
func divide(whole float64, accounts []*fairAccount) {
	for _, a := range accounts {
		a.least, a.due, a.settled = min(a.least, a.most), 0, a.most <= 0
	}
	for {
		left, weights := whole, 0.0
		for _, a := range accounts {
			if a.settled {
				left -= a.due
			} else {
				weights += a.weight
			}
		}
		if weights == 0 {
			return
		}
		over := 0.0 // If the bounds add to the sum, the level must fall, and those at their least stay there. Likewise the other way.
		for _, a := range accounts {
			if !a.settled {
				even := left * a.weight / weights
				a.due = min(max(even, a.least), a.most)
				over += a.due - even
			}
		}
		for _, a := range accounts {
			a.settled = a.settled || over == 0 || over > 0 && a.due == a.least || over < 0 && a.due == a.most
		}
	}
}

// reviewShares brings the deficits up to date, and with them the order of the tenants that are behind.
func (g *Gate) reviewShares(now coflow.Time) {
	span := now - g.dividedAt
	g.dividedAt = now
	lag := float64(g.bucket.rate.Over(g.terms.Rules.Lag()))
	bound := lag + max(lag, float64(g.bucket.rate.Over(2*ReviewPeriod)))
	moved, hasRoom := 0.0, false
	for _, t := range g.tenants {
		if t.isBacklogged() {
			t.fair.waited += now - t.fair.waitsFrom
			t.fair.waitsFrom = now
		}
		moved += float64(t.fair.moved)
		hasRoom = hasRoom || t.fair.waited > 0 && t.fair.deficit < bound
	}
	if moved > 0 && span > 0 && len(g.tenants) > 1 {
		for _, t := range g.tenants { // It could have had no more than what passed while it waited.
			a := &t.fair
			a.most = max(float64(a.moved), moved*float64(a.waited)/float64(span))
			if hasRoom {
				a.most = min(a.most, float64(a.moved)+bound-a.deficit)
			}
		}
		g.divideAmongDepartments(moved, span, bound)
	}
	for _, t := range g.tenants {
		t.fair.moved, t.fair.waited = 0, 0
	}
	g.orderTenants(lag)
}

// divideAmongDepartments needs each tenant's most. It adds to all deficits.
func (g *Gate) divideAmongDepartments(moved float64, span time.Duration, bound float64) {
	within := func(a *fairAccount, least coflow.Rate, most *capBucket) {
		a.least = float64(least.Over(span))
		if most.rate > 0 {
			a.most = min(a.most, float64(most.rate.Over(span)))
		}
	}
	accounts := g.accounts[:0]
	for _, d := range g.departments {
		a := &d.fair
		a.weight, a.most, a.moved = d.weight, 0, 0
		var least coflow.Rate
		for _, t := range d.teams {
			t.fair.weight = t.teamWeight()
			within(&t.fair, min(t.minimum, t.bounds.Min.Of(g.terms.Capacity)), &t.cap)
			a.most, a.moved = a.most+t.fair.most, a.moved+t.fair.moved
			if t.fair.waited > 0 {
				least += t.minimum
			}
		}
		within(a, least, &d.cap)
		accounts = append(accounts, a)
	}
	divide(moved, accounts)
	for _, d := range g.departments {
		accounts = accounts[:0]
		for _, t := range d.teams {
			accounts = append(accounts, &t.fair)
		}
		divide(d.fair.due, accounts)
		for _, a := range append(accounts, &d.fair) {
			a.deficit = max(a.deficit+a.due-float64(a.moved), -bound)
			if a.deficit > bound-1 { // Rounding must not order those that are at the bound.
				a.deficit = bound
			}
		}
	}
	g.accounts = accounts
}

// orderTenants numbers the tenants that are more than lag behind. Only those with large coflows here take up a number.
func (g *Gate) orderTenants(lag float64) {
	excess := func(t *tenant) float64 {
		return max(t.fair.deficit-lag, 0) + max(t.department.fair.deficit-lag, 0)
	}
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
