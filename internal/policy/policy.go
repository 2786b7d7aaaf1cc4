// Package policy decides who goes first. It holds the score, the queues and the one comparator, for our policy and for
// the baselines. The planner and every gate use the same rules, so that both ends of a flow agree.
package policy

import (
	"math"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// MaxQueues is the number of queues. Their thresholds double from firstThreshold.
	MaxQueues      = 15
	firstThreshold = 20 * coflow.MB
	// TopQueues are for small coflows, up to a score of 320 MB. They are served at once, and before the slice.
	TopQueues = 5
	// deepQueue starts the queues whose coflows, of a score over 10 GB, last long enough to follow planned rates.
	deepQueue = 10
	// A tunnel's first bytes go before its coflow's other flows. They may be requests, or a control connection's, that the rest waits for.
	preamble = 64 * coflow.KB
	// leastUnfinished bounds what finished flows can do for a coflow, or a long chain of flows would never fall.
	leastUnfinished = 1.0 / 16

	// Aalo's queues, as published.
	aaloQueues  = 10
	aaloFirst   = 10 * coflow.MB
	aaloSpacing = 10
)

// Rules are a policy, made ready for one set of settings.
type Rules struct {
	coflow.Settings
	thresholds []float64 // the score at which a coflow leaves each queue but the last
}

// New prepares the rules for valid settings.
func New(s coflow.Settings) *Rules {
	r := &Rules{Settings: s}
	count, spacing, first := 1, 2.0, firstThreshold
	switch s.Policy {
	case coflow.Default:
		count = MaxQueues
	case coflow.Aalo, coflow.AaloStrict:
		count, spacing, first = aaloQueues, aaloSpacing, aaloFirst
	}
	for t := float64(first) / s.Scale; len(r.thresholds) < count-1; t *= spacing {
		r.thresholds = append(r.thresholds, t)
	}
	return r
}

// Promises reports whether the policy keeps a slice and an allowance. The baselines do not.
func (r *Rules) Promises() bool { return r.Policy == coflow.Default }

// IsCentral reports whether gates depend on the leader to rank even a small coflow.
func (r *Rules) IsCentral() bool {
	return r.Policy != coflow.Default && r.Policy != coflow.Fair
}

// PlannedFrom is the first queue whose coflows get planned rates.
func (r *Rules) PlannedFrom() uint8 {
	if r.Policy != coflow.Default {
		return MaxQueues
	}
	return deepQueue
}

// Lowest is the last queue.
func (r *Rules) Lowest() uint8 { return uint8(len(r.thresholds)) }

// Queue is where a score belongs.
func (r *Rules) Queue(score float64) (queue uint8) {
	for queue < r.Lowest() && score >= r.thresholds[queue] {
		queue++
	}
	return queue
}

// Threshold is the score at which a coflow leaves the queue.
func (r *Rules) Threshold(queue uint8) float64 {
	if queue >= r.Lowest() {
		return math.Inf(1)
	}
	return r.thresholds[queue]
}

// A Shape is all that is known of a coflow. None of it is a size: it is what has happened so far.
type Shape struct {
	Ports    int          // those on which it has bytes to move
	Moving   int          // flows with bytes to move
	Finished int          // flows
	Total    coflow.Bytes // attained by all flows
	Busiest  coflow.Bytes // by the busiest port
	Largest  coflow.Bytes // by the largest flow
}

// Factor is the score that a byte through one port counts for. It is the width flag: a coflow that holds many ports
// falls sooner, and one that is down to its stragglers rises again.
func (r *Rules) Factor(s Shape) float64 {
	if r.Policy != coflow.Default {
		return 1
	}
	unfinished := 1.0
	if s.Moving > 0 && s.Largest > 0 {
		// Finished flows count only as far as the bytes bear them out, or padding with tiny flows would buy a promotion.
		finished := min(float64(s.Finished), float64(s.Total)/float64(s.Largest))
		unfinished = max(leastUnfinished, float64(s.Moving)/(float64(s.Moving)+finished))
	}
	return math.Sqrt(float64(max(s.Ports, 2)) / 2 * unfinished)
}

// Score is the attained service that picks a coflow's queue.
func (r *Rules) Score(s Shape) float64 {
	if r.Policy.IsAalo() {
		return float64(s.Total)
	}
	return float64(s.Busiest) * r.Factor(s)
}
