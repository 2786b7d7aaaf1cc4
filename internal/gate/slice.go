package gate

import (
	"cmp"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
)

const (
	// ReviewPeriod is how often Review must be called while a gate has lanes.
	ReviewPeriod = 100 * time.Millisecond
	// slack is how much more than the promised slice accrues.
	slack = 1.2
	// maxSlice bounds the two together, to what a port at the floor can pay.
	maxSlice = 0.44
	// patience is how much of the port the top queues may take while the slice waits.
	patience = 50 * time.Millisecond
)

// A Presence says whether a lane has a part of the slice.
type Presence uint8

const (
	// Absent is a lane that has no bytes ready, no reader for them, or no other end to speak of.
	Absent Presence = iota
	// A Guest's path or other end is probably faulty, and then the others are owed the whole slice. It may only be
	// overloaded, and then the guest is owed its part. A gate pays both, and the guest last.
	Guest
	// A Suspect's is probably healthy. Both readings of it are paid too, and alike, and guests do not count against it.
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
	l.standing.Doubted = presence < Suspect
	if l.standing.Owed {
		g.refresh(l)
	}
}

// Due is a lane's part of the slice on this port, as things stand. For an absent lane it is what it would be.
func (g *Gate) Due(l *Lane) coflow.Rate {
	a, i := l.member.account, cmp.Or(l.presence, Present)-1
	weights, lanes := g.crowds[i].weights, a.parts[i].lanes
	if l.presence == Absent {
		if lanes++; lanes == 1 {
			weights += a.weight
		}
	}
	return g.terms.Capacity * coflow.Rate(g.terms.Rules.Slice*a.weight/weights/float64(lanes))
}

// share is the least that a tenant's part of the slice may be.
func (g *Gate) share(a *Account) coflow.Rate {
	return g.terms.Capacity * coflow.Rate(g.terms.Rules.Slice*a.weight/max(g.crowds[0].weights, a.weight))
}

// Behind reports whether a lane is being served from the slice.
func (l *Lane) Behind() bool { return l.standing.Owed }

// Express reports whether a lane is in the top queues.
func (l *Lane) Express() bool { return l.standing.RanksAs < policy.TopQueues }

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
