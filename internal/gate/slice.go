package gate

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
)

// The slice is kept as a debt and not as a standing reservation. Each end of a flow accrues what its own port owes the
// flow, and everything that the flow moves pays that off. Only when both ends have owed it for a while is it served
// from the slice, so the slice costs nothing where the queues already give a tenant its share.

const (
	// ReviewPeriod is how often Review must be called while a gate has lanes.
	ReviewPeriod = 100 * time.Millisecond
	// slack is how much more than the promised slice accrues.
	slack = 1.2
	// maxSlice bounds the two together, to what a port at the floor can pay.
	maxSlice = 0.44
	// maxGrace is the most reviews for which a debt stands unclaimed.
	maxGrace = 4
	// A debt that is older than one to two times this many reviews was the other end's to refuse, and lapses.
	memory = 7
	// patience is how much of the port the top queues may take while the slice waits.
	patience = 50 * time.Millisecond
)

// grace is how many reviews a debt may stand before it is claimed. A larger slice takes longer to pay off and has less
// slack, and all delays together must fit in the 1 s that the promise forgives.
func (g *Gate) grace() uint8 { return maxGrace - uint8(5*g.terms.Rules.Slice) }

// credit is how far a flow may get ahead of its share. Paying ahead makes for few grants, and large ones.
func (g *Gate) credit() time.Duration { return time.Duration(g.grace()) * ReviewPeriod / 2 }

// Starvation is how long a flow may send nothing before it gets a few bytes ahead of all else: 600 ms at the usual slice.
// One flow for each coflow would not do, since its reader may have stopped with room left in a buffer.
func (g *Gate) Starvation() time.Duration { return 3 * g.credit() }

// A Presence says whether a lane has a part of the slice.
type Presence uint8

const (
	// Absent is a lane that has no bytes ready, no reader for them, or no other end to speak of.
	Absent Presence = iota
	// A Guest's path or other end is probably faulty, and then the others are owed the whole slice. It may only be
	// overloaded, and then the guest is owed its part. A gate pays both, and the guest last.
	Guest
	// A Suspect's is probably healthy. It is paid like a guest, but before those, and they do not count against it.
	// On a port that has no room to pay both, it is Present.
	Suspect
	Present
)

// A port's slice is divided once for each Presence, among the lanes that have that or a better one.
// A lane is in as many of these crowds as its Presence, and is paid by the last.
const crowds = int(Present)

// A crowd counts the bytes that one unit of weight has been due of the whole port.
type crowd struct {
	capacity  coflow.Rate
	tenants   int
	weights   float64 // theirs
	perWeight float64
	at        coflow.Time
}

func (c *crowd) advance(now coflow.Time) {
	if c.tenants > 0 {
		c.perWeight += float64(c.capacity) * (now - c.at).Seconds() / c.weights
	}
	c.at = now
}

// A part is a tenant in a crowd.
type part struct {
	lanes   int
	mark    float64 // the crowd's perWeight, when it was last settled
	perLane float64 // the bytes that each of its lanes has been due of the whole port
}

// count adds a lane (1) or takes one away (-1).
func (c *crowd) count(p *part, weight float64, change int) {
	if p.lanes += change; p.lanes == max(change, 0) { // the tenant's first has come, or its last has gone
		c.tenants, c.weights = c.tenants+change, c.weights+float64(change)*weight
		if c.tenants == 0 {
			c.weights = 0 // rounding must not add up
		}
	}
}

// An entitlement is what a port owes a lane.
type entitlement struct {
	presence Presence
	mark     float64      // its part's perLane, when it last accrued
	balance  float64      // accrued less passed
	recent   [2]float64   // accrued in this stretch of memory and the last
	reviews  uint8        // in this stretch
	owedTo   coflow.Bytes // it is served from the slice until this much has passed
	paid     coflow.Bytes // from the slice, in its present turn
	behind   uint8        // reviews in a row with a debt
}

// cramped reports whether the port could not pay the slice twice over. That takes the floor, and a slice of over 22%.
func (g *Gate) cramped() bool {
	return g.terms.Capacity*coflow.Rate(g.Slice()+g.terms.Rules.Slice) > g.bucket.rate
}

// Wanted reports whether any lane has a part of the slice.
func (g *Gate) Wanted() bool { return g.crowds[0].tenants > 0 }

// Backlog sets a lane's presence.
func (g *Gate) Backlog(now coflow.Time, l *Lane, presence Presence) {
	if presence == Suspect && g.cramped() {
		presence = Present
	}
	if l.presence == presence {
		return
	}
	g.accrue(now, l)
	a := l.member.account
	for i := l.presence; i < presence; i++ {
		g.crowds[i].count(&a.parts[i], a.weight, 1)
	}
	for i := presence; i < l.presence; i++ {
		g.crowds[i].count(&a.parts[i], a.weight, -1)
	}
	l.member.backlogged += int(min(presence, 1)) - int(min(l.presence, 1))
	if l.presence = presence; presence != Absent {
		l.mark = a.parts[presence-1].perLane
	}
	l.standing.Doubt = uint8(Present - presence)
	if l.standing.Owed {
		g.refresh(l)
	}
}

func (g *Gate) accrue(now coflow.Time, l *Lane) {
	a := l.member.account
	if g.settle(now, a); l.presence != Absent {
		perLane := a.parts[l.presence-1].perLane
		due := (perLane - l.mark) * g.Slice()
		l.balance, l.recent[0], l.mark = l.balance+due, l.recent[0]+due, perLane
	}
}

// Due is a lane's part of the slice on this port, as things stand.
func (g *Gate) Due(l *Lane) coflow.Rate {
	if l.presence == Absent {
		return 0
	}
	a, i := l.member.account, l.presence-1
	return g.terms.Capacity * coflow.Rate(g.terms.Rules.Slice*a.weight/g.crowds[i].weights/float64(a.parts[i].lanes))
}

// Claim reviews a lane, and returns its debt if that has stood for too long.
func (g *Gate) Claim(now coflow.Time, l *Lane) coflow.Bytes {
	debt := g.debt(now, l)
	if l.reviews++; l.reviews == memory {
		l.reviews, l.recent = 0, [2]float64{0, l.recent[0]}
	}
	if debt == 0 {
		l.behind = 0
		return 0
	}
	claimAfter := g.grace()
	if l.behind = min(l.behind+1, claimAfter); l.behind < claimAfter || l.presence == Absent {
		return 0
	}
	l.behind = 1 // the claim is repeated sooner than it is first made, as the other end may not have agreed yet
	return debt
}

func (g *Gate) debt(now coflow.Time, l *Lane) coflow.Bytes {
	if !g.terms.Rules.Promises() {
		return 0
	}
	g.accrue(now, l)
	l.balance = min(max(l.balance, -float64(g.Due(l).Over(g.credit()))), l.recent[0]+l.recent[1])
	return coflow.Bytes(max(l.balance, 0))
}

// Content reports whether a lane's tenant has just had enough of this port, through whichever flows, to last until the
// next claim. The promise is to tenants, so a flow whose tenant is content at both ends needs nothing from the slice.
func (g *Gate) Content(l *Lane) bool { return l.member.account.content }

// Agree answers the other end's claim: the lane is served from the slice for as much as both ends owe it.
func (g *Gate) Agree(now coflow.Time, l *Lane, claim coflow.Bytes, theirDue coflow.Rate) {
	if owed := min(claim, g.debt(now, l)); owed > 0 {
		g.Owe(now, l, l.standing.Passed+owed+min(g.frame, min(g.Due(l), theirDue).Over(g.credit())))
	}
}

// Owe serves a lane from the slice up to an offset.
func (g *Gate) Owe(now coflow.Time, l *Lane, upTo coflow.Bytes) {
	if upTo > max(l.owedTo, l.standing.Passed) {
		if !l.standing.Owed {
			l.standing.OwedSince, l.paid = now, 0
		}
		if l.owedTo = upTo; l.presence < Present { // its host may be slow, and is spared a claim in four
			l.behind = 0
		}
		g.refresh(l)
	}
}

// Behind reports whether a lane is being served from the slice.
func (l *Lane) Behind() bool { return l.standing.Owed }

// Owed returns the offset up to which a lane is served from the slice.
func (l *Lane) Owed() coflow.Bytes { return l.owedTo }

// Rescue puts a lane before all others for one small grant, because it is close to a stall.
func (g *Gate) Rescue(l *Lane) {
	l.standing.Starving = true
	g.refresh(l)
}

// Starving reports whether a lane waits for that grant.
func (l *Lane) Starving() bool { return l.standing.Starving }

// overdue reports whether the slice has waited for the top queues for long enough.
func (g *Gate) overdue() bool { return g.passed >= g.bucket.rate.Over(patience) }

// paceSlice lets the top queues pass the slice for a while, and from then on interleaves the two so that the slice has
// up to twice its rate, and can catch up.
func (g *Gate) paceSlice(now coflow.Time, level policy.Level, n coflow.Bytes) {
	gap := min(now-g.grantedAt, patience/10)
	g.grantedAt = now
	switch {
	case level == policy.Express && g.owed > 0:
		// On a long path the cap on credit keeps the port from being full, and the slice must not shrink with it.
		g.passed = min(g.passed+max(n, g.bucket.rate.Over(gap)), g.bucket.rate.Over(2*patience))
	case level == policy.Owed:
		part := min(2*g.terms.Rules.Slice*float64(g.terms.Capacity/g.bucket.rate), 0.98)
		g.passed = max(g.passed-coflow.Bytes(float64(n)*(1-part)/part), 0)
	case level > policy.Owed && g.owed == 0:
		g.passed = max(g.passed-n, 0)
	}
}
