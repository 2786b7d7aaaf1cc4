package gate

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// A braked lane may be invited this early, since its bytes take a round trip to come.
	invitationLead = 3 * time.Millisecond
	// maxBrakeDebt is the longest that a lane waits for what others have already taken.
	maxBrakeDebt = 40 * time.Millisecond
	// A host that is short of processor runs in fits. Its bucket may be this deep, or it could not use the credit that it has.
	brakedDepth = 10 * time.Millisecond
	// Small coflows may go at this many times the pace. So they wait only on a host that they would swamp by themselves.
	smallPace = 2
)

// A brake holds a port to the part of its capacity that the host can carry. Every grant counts against it, and those
// that keep a promise do not wait for it.
type brake struct{ large, small pacer }

// A pacer says when a part of the port will have carried all that has been granted.
type pacer struct {
	pace float64
	free coflow.Time
}

func (p *pacer) take(now coflow.Time, n coflow.Bytes, capacity coflow.Rate) {
	if p.pace < 1 {
		p.free = min(max(p.free, now-maxDepth)+(capacity*coflow.Rate(p.pace)).Time(n), now+maxBrakeDebt)
	}
}

// Brake says what part of the port the host can carry, or 1 for all.
func (g *Gate) Brake(pace float64) { g.brake.large.pace, g.brake.small.pace = pace, smallPace*pace }

// Invites returns when the brake lets a lane ask for credit or be given any. Credit that is out is used regardless,
// because giving it back would cost a slow host nearly as much.
func (g *Gate) Invites(l *Lane) coflow.Time {
	if p, _ := g.holding(l); p.pace < 1 {
		return p.free - invitationLead
	}
	return 0
}

// Braking is how long a lane's frame takes of a braked port, or 0 if the brake does not hold the lane.
func (g *Gate) Braking(l *Lane) time.Duration {
	if p, frame := g.holding(l); p.pace < 1 {
		return (g.terms.Capacity * coflow.Rate(p.pace)).Time(frame)
	}
	return 0
}

// holding returns the pacer that a lane waits for, and the size of its frames.
func (g *Gate) holding(l *Lane) (_ pacer, frame coflow.Bytes) {
	switch {
	case g.brake.large.pace == 1 || l.Behind() || l.Starving():
		return pacer{pace: 1}, 0
	case g.Urgent(l):
		return g.brake.small, g.frame
	}
	return g.brake.large, g.bulkFrame
}
