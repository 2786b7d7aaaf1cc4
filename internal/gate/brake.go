package gate

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// A braked lane may be invited this early, since its bytes take a round trip to come.
	invitationLead = 3 * time.Millisecond
	// maxBrakeDebt is the longest that large coflows wait for what others have already taken.
	maxBrakeDebt = 40 * time.Millisecond
	// A host that is short of processor runs in fits. Its bucket may be this deep, or it could not use the credit that it has.
	brakedDepth = 10 * time.Millisecond
)

// A brake holds a port to the part of its capacity that the host can carry. Every grant counts against it, and only large
// coflows wait for it.
type brake struct {
	pace float64
	free coflow.Time
}

func (b *brake) take(now coflow.Time, n coflow.Bytes, capacity coflow.Rate) {
	if b.pace < 1 {
		b.free = min(max(b.free, now-maxDepth)+(capacity*coflow.Rate(b.pace)).Time(n), now+maxBrakeDebt)
	}
}

// Brake says what part of the port the host can carry, or 1 for all.
func (g *Gate) Brake(pace float64) { g.brake.pace = pace }

// Invites returns when the brake lets a lane ask for credit or be given any. Credit that is out is used regardless,
// because giving it back would cost a slow host nearly as much.
func (g *Gate) Invites(l *Lane) coflow.Time {
	if !g.holds(l) {
		return 0
	}
	return g.brake.free - invitationLead
}

// Braking is how long a lane's frame takes of a braked port, or 0 if the brake does not hold the lane.
func (g *Gate) Braking(l *Lane) time.Duration {
	if !g.holds(l) {
		return 0
	}
	return (g.terms.Capacity * coflow.Rate(g.brake.pace)).Time(g.bulkFrame)
}

func (g *Gate) holds(l *Lane) bool { return g.brake.pace < 1 && !g.Urgent(l) && !l.Behind() }
