package gate

import (
	"cmp"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// This file works out what each flow is due of the slice, as an ideal fluid server would divide it. Flows come and go at
// any time, so the sums are kept in virtual time, as in fair queueing, and a change costs the same for any number of flows.

// Health says how far a flow's other end can be trusted to be working. The promise leaves the flows of faulty hosts
// out when the slice is divided, and a gate cannot be sure which those are. So it divides the slice once for each
// health, among the flows that have at least that. No flow loses its share, and none dilutes a healthier one's.
type Health uint8

const (
	// Absent is for a flow that is not backlogged.
	Absent Health = iota
	// Silent is for a peer whose answer is overdue.
	Silent
	// Faulty is for a peer that answers, but keeps stalling or is far away.
	Faulty
	// Suspect is for a peer that shows what a noisy machine would. It counts as Healthy on a port that cannot carry the slice twice.
	Suspect
	// Healthy is for all other peers.
	Healthy
)

// An activeSet is the tenants that have a backlogged flow of at least some health.
type activeSet struct {
	tenants int
	weights float64
	// virtualTime is how many seconds of the whole slice one unit of weight has been due, up to the time at.
	virtualTime float64
	at          coflow.Time
}

// A share is one tenant's part in one activeSet.
type share struct {
	flows       int
	virtualTime float64 // the set's, when perFlow was last brought up to date
	perFlow     float64 // how many seconds of the whole slice each of its flows has been due
}

// Backlogged reports whether any flow is backlogged.
func (g *Gate) Backlogged() bool { return g.active[Silent].tenants > 0 }

// SetBacklog says whether a flow is backlogged, and if so in what health.
func (g *Gate) SetBacklog(now coflow.Time, f *Flow, health Health) {
	if health == Suspect && !g.fitsTwice() {
		health = Healthy
	}
	if f.health == health {
		return
	}
	t := f.coflow.tenant
	g.accrue(now, f)
	waited := t.isBacklogged()
	for h := f.health + 1; h <= health; h++ {
		g.countActive(t, h, 1)
	}
	for h := health + 1; h <= f.health; h++ {
		g.countActive(t, h, -1)
	}
	t.followBacklog(now, waited)
	if f.health == Absent {
		g.countBacklogged(now, f.coflow, 1)
	} else if health == Absent {
		g.countBacklogged(now, f.coflow, -1)
	}
	f.health = health
	f.perFlow = t.shares[health].perFlow
	if f.state.Reserved {
		g.refresh(f)
	}
	g.listIfNew(now, f)
}

// Harmless is the best health in which a flow lessens no Healthy flow's share.
func (g *Gate) Harmless() Health {
	if g.fitsTwice() {
		return Suspect
	}
	return Silent
}

// countActive adds one of a tenant's flows to an active set, or with -1 takes one away.
func (g *Gate) countActive(t *tenant, h Health, change int) {
	set := &g.active[h]
	s := &t.shares[h]
	s.flows += change
	if s.flows == max(change, 0) { // Its first flow has come, or its last has gone.
		set.tenants += change
		set.weights += float64(change) * t.weight
	}
	if set.tenants == 0 {
		set.weights = 0 // Rounding errors must not add up.
	}
}

// SetWeight changes the weight of a tenant that the gate knows. One that it does not know gets its ticket's.
func (g *Gate) SetWeight(now coflow.Time, id coflow.Tenant, weight float64) {
	for _, t := range g.tenants {
		if t.id != id || t.weight == weight {
			continue
		}
		g.advance(now, t)
		for h := Silent; h <= Healthy && t.shares[h].flows > 0; h++ {
			g.active[h].weights += weight - t.weight
		}
		t.weight = weight
		g.applyTerms(t)
	}
}

// advance brings virtual time, and one tenant's shares, up to date.
func (g *Gate) advance(now coflow.Time, t *tenant) {
	var minimum float64 // what each flow of a working peer has been due of that, in seconds of the whole slice
	worst := Suspect
	if t.shares[worst].flows == 0 { // A peer that lacks cores passes for Faulty. The port has room for the minimum once.
		worst = Faulty
	}
	if working := t.shares[worst].flows; t.minimum > 0 && working > 0 {
		minimum = (now - t.advancedAt).Seconds() * float64(minimumMargin*t.minimum/g.sliceRate()) / float64(working)
	}
	t.advancedAt = now
	for h := Silent; h <= Healthy; h++ {
		set := &g.active[h]
		s := &t.shares[h]
		if set.tenants > 0 {
			set.virtualTime += (now - set.at).Seconds() / set.weights
		}
		set.at = now
		if s.flows > 0 {
			due := (set.virtualTime - s.virtualTime) * t.weight / float64(s.flows)
			if h >= worst {
				due = max(due, minimum)
			}
			s.perFlow += due
		}
		s.virtualTime = set.virtualTime
	}
}

// accrue brings a flow's deficit up to date, and adds what its other port would allow of that to its tenant's.
// A surplus from the ordinary queues is forgotten, since the promise also holds for a window that begins after it.
// A lane keeps up to a segment of it, which is its smallest turn. Otherwise each probe would be followed by a turn as well.
func (g *Gate) accrue(now coflow.Time, f *Flow) {
	t := f.coflow.tenant
	elapsed := now - f.accruedAt
	g.advance(now, t)
	due := (t.shares[f.health].perFlow - f.perFlow) * float64(g.sliceRate())
	if f.bound > 0 {
		due = min(due, float64(f.bound)*elapsed.Seconds())
	}
	f.pay(-min(due, float64(f.advertisedThere)*elapsed.Seconds()))
	if f.accruedAt >= f.paidUntil {
		f.deficit = max(f.deficit, 0)
	}
	f.deficit += due
	paid := min(float64(f.unreserved), max(f.deficit+float64(f.segment), 0))
	f.deficit -= paid
	if paid > 0 && f.deficit < 0 {
		f.paidUntil = now + g.share(f).Time(coflow.Bytes(-f.deficit))
	}
	f.unreserved = 0
	decay := 1 - min(elapsed.Seconds()/sliceMemory.Seconds(), 1)
	dueRate := due / max(elapsed, ReviewPeriod).Seconds()
	f.peak = max(f.peak*coflow.Rate(decay), coflow.Rate(dueRate))
	f.perFlow = t.shares[f.health].perFlow
	f.accruedAt = now
}

// sliceRate is the slice with its margin.
func (g *Gate) sliceRate() coflow.Rate {
	return g.terms.Capacity * coflow.Rate(min(g.terms.Rules.Slice*sliceMargin, maxSlice))
}

// fitsTwice reports whether the port can carry the slice twice, as it may have to if nobody knows whether a Suspect peer is
// at fault. Only at the floor, and with a slice of over 25%, can it not.
func (g *Gate) fitsTwice() bool {
	return 2*g.terms.Capacity*coflow.Rate(g.terms.Rules.Slice) <= g.bucket.rate
}

// tight reports whether the port could not carry the slice twice with a margin. That takes the floor, and a slice of over 22%.
func (g *Gate) tight() bool {
	return g.sliceRate()+g.terms.Capacity*coflow.Rate(g.terms.Rules.Slice) > g.bucket.rate
}

// tenantShare is a tenant's part of the slice among the flows of some health, as things stand, or its minimum if that is more.
func (g *Gate) tenantShare(t *tenant, h Health) coflow.Rate {
	return max(g.terms.Capacity*coflow.Rate(g.terms.Rules.Slice*t.weight/max(g.active[h].weights, t.weight)), t.minimum)
}

// share is a flow's equal part of its tenant's share.
func (g *Gate) share(f *Flow) coflow.Rate {
	t := f.coflow.tenant
	h := max(f.health, Silent)
	share := g.tenantShare(t, h) / coflow.Rate(max(t.shares[h].flows, 1))
	return min(share, cmp.Or(f.bound, share))
}

// recentShare is a flow's share, or what that has lately been if it was more. Other flows come and go between two
// reviews, and what a flow has earned meanwhile must not be written off because they happen to be there at a review.
func (g *Gate) recentShare(f *Flow) coflow.Rate { return max(g.share(f), f.peak/sliceMargin) }

// recentTenantShare is the same for a tenant's healthiest flows together. Its backlog must be sorted by health.
func (g *Gate) recentTenantShare(t *tenant) coflow.Rate {
	health := t.backlog[0].health
	var recent coflow.Rate
	for _, f := range t.backlog {
		if f.health == health {
			recent += f.peak / sliceMargin
		}
	}
	return max(g.tenantShare(t, health), min(recent, g.terms.Capacity*coflow.Rate(g.terms.Rules.Slice)))
}

// Entitled is the rate that a flow is promised, as far as this port knows.
func (g *Gate) Entitled(f *Flow) coflow.Rate {
	if f.health == Absent {
		return 0
	}
	share := g.share(f)
	if t := f.coflow.tenant; t.leastCap > 0 {
		share = min(share, t.leastCap/coflow.Rate(t.shares[f.health].flows))
	}
	return min(share, f.advertisedThere/headroom)
}
