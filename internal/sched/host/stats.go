package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/host/usage"
)

// extremeSpan is how long an extreme is kept at least, and half of how long at most. It outlasts a scrape's interval.
const extremeSpan = 30 * time.Second

// Extremes say how near a host has come to breaking a promise. They are taken at reviews, and so cost nothing per grant.
type Extremes struct {
	Grants  [2]float64    // by side, the most granted between two reviews, as a part of the capacity
	Braking float64       // the largest part of its window that the host gave up, because it could not keep up with its port
	Stall   time.Duration // the longest that a coflow has gone unread, of those that one probe did not move
}

// extremes keeps the Extremes of the present span and the one before.
type extremes struct {
	latest, earlier Extremes
	latestFrom      coflow.Time

	granted   [2]coflow.Bytes // at the last review
	capacity  coflow.Rate     // likewise
	grantedAt coflow.Time
}

// review takes the figures of the period since the last review.
func (e *extremes) review(now coflow.Time, gates [2]*gate.Gate, capacity coflow.Rate, braking float64) {
	e.rotate(now)
	e.latest.Braking = max(e.latest.Braking, braking)
	if possible := max(e.capacity, capacity).Over(now - e.grantedAt); possible > 0 {
		for side, g := range gates {
			e.latest.Grants[side] = max(e.latest.Grants[side], float64(g.Granted-e.granted[side])/float64(possible))
			e.granted[side] = g.Granted
		}
	}
	e.capacity = capacity
	e.grantedAt = now
}

func (e *extremes) noteStall(length time.Duration) { e.latest.Stall = max(e.latest.Stall, length) }

func (e *extremes) rotate(now coflow.Time) {
	switch spans := (now - e.latestFrom) / extremeSpan; {
	case spans == 1:
		e.earlier = e.latest
		e.latest = Extremes{}
		e.latestFrom += extremeSpan
	case spans > 1:
		e.latest = Extremes{}
		e.earlier = Extremes{}
		e.latestFrom = now
	}
}

func (e *extremes) worstExtremes(now coflow.Time) Extremes {
	e.rotate(now)
	a := e.latest
	b := e.earlier
	return Extremes{
		Grants:  [2]float64{max(a.Grants[0], b.Grants[0]), max(a.Grants[1], b.Grants[1])},
		Braking: max(a.Braking, b.Braking),
		Stall:   max(a.Stall, b.Stall),
	}
}

// Stats are a host's counters. Arrays are by side.
type Stats struct {
	Capacity       coflow.Rate
	Slice          float64
	Floor          bool
	Observing      bool
	LeasesExpired  uint64
	Flows          [2]int
	Congested      [2]int // flows whose paths are
	Granted, Moved [2]coflow.Bytes
	Shares         []wire.Share // of the ingress port
	Extremes                    // of the last half minute or more
}

// Stats returns the host's counters.
func (h *Host) Stats(now coflow.Time) Stats {
	return Stats{
		Capacity:      h.terms.Capacity(),
		Slice:         h.terms.Rules().Slice,
		Floor:         h.terms.AtFloor(),
		Observing:     h.terms.Observing(),
		LeasesExpired: h.terms.Expiries(),
		Flows:         [2]int{len(h.Sender.flows.all), len(h.Receiver.flows.all)},
		Congested:     [2]int{h.gates[coflow.Egress].CongestedFlows(), h.gates[coflow.Ingress].CongestedFlows()},
		Granted:       [2]coflow.Bytes{h.gates[coflow.Egress].Granted, h.gates[coflow.Ingress].Granted},
		Moved:         h.movedBySide(),
		Shares:        h.usage.Shares(),
		Extremes:      h.extremes.worstExtremes(now),
	}
}

// Book is Usage as it stands. The shell adds the connections in place that are unclaimed or standing, since they also move while no agent runs.
func (h *Host) Book() *usage.Book { return &h.usage }

// Usage returns the book of unregistered traffic, with all bytes so far, for the shell to save and restore.
func (h *Host) Usage() *usage.Book {
	for _, c := range h.Coflows.all {
		if c.id.Standing() {
			h.Coflows.noteUsage(0, c) // Only a review finds that a stream rests.
		}
	}
	return &h.usage
}
