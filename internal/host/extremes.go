package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// extremeSpan is how long an extreme is kept at least, and half of how long at most. It outlasts a scrape's interval.
const extremeSpan = 30 * time.Second

// Extremes say how near a host has come to breaking a promise. They are taken at reviews, and so cost nothing per grant.
type Extremes struct {
	Grants  [2]float64    // by side, the most granted between two reviews, as a part of the capacity
	Braking float64       // the largest part of its ports that the host gave up, because it could not keep up with them
	Stall   time.Duration // the longest that a coflow has gone unread, of those that one rescue did not move
}

type extremes struct {
	latest, earlier Extremes
	latestFrom      coflow.Time

	granted   [2]coflow.Bytes // at the last review
	capacity  coflow.Rate     // likewise
	grantedAt coflow.Time
}

func (h *Host) reviewGrants(now coflow.Time) {
	h.age(now)
	if possible := max(h.capacity, h.served.Capacity).Over(now - h.grantedAt); possible > 0 {
		for side, g := range h.gates {
			h.latest.Grants[side] = max(h.latest.Grants[side], float64(g.Granted-h.granted[side])/float64(possible))
			h.granted[side] = g.Granted
		}
	}
	h.capacity, h.grantedAt = h.served.Capacity, now
}

func (e *extremes) age(now coflow.Time) {
	switch spans := (now - e.latestFrom) / extremeSpan; {
	case spans == 1:
		e.latest, e.earlier, e.latestFrom = Extremes{}, e.latest, e.latestFrom+extremeSpan
	case spans > 1:
		e.latest, e.earlier, e.latestFrom = Extremes{}, Extremes{}, now
	}
}

func (e *extremes) worst(now coflow.Time) Extremes {
	e.age(now)
	a, b := e.latest, e.earlier
	return Extremes{[2]float64{max(a.Grants[0], b.Grants[0]), max(a.Grants[1], b.Grants[1])}, max(a.Braking, b.Braking), max(a.Stall, b.Stall)}
}
