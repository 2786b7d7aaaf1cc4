package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
)

// Programs keep thousands of connections open and silent. A review holds up both ports, and has nothing to do for those. So a
// lane that has long had no bytes dozes: only one review in dozeReviews looks at it, and each review takes another part of them.
//
// Invariant: a flow dozes only while a review would change nothing but its timers, which are long beside dozeReviews. Every change
// to a flow is followed by a refresh, which wakes it. The rest of what a review depends on is in dozes.
//
// See journal/decisions/idle-connections-doze.md.

const (
	dozeAfter   = time.Second
	dozeReviews = 10
)

// A doze is a flow's state between reviews.
type doze uint8

const (
	awake doze = iota
	dozing
	dozingWithStanding // It must give up its standing grant if others need that.
)

// dozes reports whether a review may pass over a flow.
func (p *lanePort) dozes(now coflow.Time, f *flow) bool {
	isItsTurn := (f.index+int(now/gate.ReviewPeriod))%dozeReviews == 0
	return f.doze != awake && !isItsTurn && f.lostAt == coflow.Never && !f.unwatched() && (f.doze == dozing || !p.standing.isShort(now))
}

// dozeIfIdle ends a flow's review. Its caller has checked what only one side knows.
func (p *lanePort) dozeIfIdle(now coflow.Time, f *flow) {
	l := f.lane
	switch {
	case !f.usesLane() || !l.InBand || f.activity != inactive || f.ready > f.offset || f.stalled || f.missing || now-f.movedAt < dozeAfter:
	case f.side == coflow.Egress && l.Own != l.announced || l.unit.at != 0 || l.kept > l.allowed:
	case l.tier == noStanding:
		f.doze = dozing
	default:
		f.doze = dozingWithStanding
	}
}
