// Package policy decides who goes first. It holds the score, the queues and the one comparator, for our policy and for
// the baselines. The planner and every gate use the same rules, so that both ends of a flow agree.
package policy

import (
	"math"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/knob"
)

const (
	// MaxQueues is the most queues that any policy has.
	MaxQueues  = 15
	aaloQueues = 10
	// hardWidth is the number of ports that sends a coflow to the lowest queue under coflow.HardWidth.
	hardWidth = 64
)

var (
	firstThreshold = coflow.Bytes(knob.F("first", 20e6))
	queues         = int(knob.F("queues", 15))
	// TopQueues are for small coflows. They go before the slice, and are metered by the allowance.
	TopQueues = uint8(knob.F("top", 5))
	// A coflow's flows on a port take turns of one stint each. Small flows thus run one at a time, to the end, and large
	// ones advance evenly, so that no port of a giant is left with all the work at the end.
	stint    = coflow.Bytes(knob.F("stint", 256e6))
	minShare = knob.F("minu", 0.06)
	widthExp = knob.F("wexp", 0.5)
	uExp     = knob.F("uexp", 0.5)
	byID     = knob.F("byid", 0) > 0
	spacing  = knob.F("spacing", 2)
)

// Rules are a policy, made ready for one set of settings.
type Rules struct {
	coflow.Settings
	thresholds []float64 // the score at which a coflow leaves each queue but the last
	stint      coflow.Bytes
}

// New prepares the rules for valid settings.
func New(s coflow.Settings) *Rules {
	r := &Rules{Settings: s, stint: max(1, coflow.Bytes(float64(stint)/s.Scale))}
	count, spacing, first := 1, spacing, firstThreshold
	switch s.Policy {
	case coflow.Default:
		count = queues
	case coflow.Aalo:
		count, spacing, first = aaloQueues, 10, 10*coflow.MB
	}
	for t := float64(first) / s.Scale; len(r.thresholds) < count-1; t *= spacing {
		r.thresholds = append(r.thresholds, t)
	}
	return r
}

// Promises reports whether the policy keeps a slice and an allowance. The baselines do not.
func (r *Rules) Promises() bool { return r.Policy == coflow.Default }

var plannedFrom = uint8(knob.F("from", 10))

// PlannedFrom is the first queue whose coflows get planned rates.
func (r *Rules) PlannedFrom() uint8 {
	switch {
	case r.Policy != coflow.Default || r.Variant.Has(coflow.OrderAlone):
		return MaxQueues
	case r.Variant.Has(coflow.RatesForAll):
		return TopQueues
	}
	return plannedFrom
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
	switch {
	case r.Policy != coflow.Default:
		return 1
	case r.Variant.Has(coflow.HardWidth) && s.Ports >= hardWidth:
		return r.Threshold(r.Lowest() - 1)
	case r.Variant.Has(coflow.HardWidth):
		return 1
	}
	unfinished := 1.0
	if s.Moving > 0 && s.Largest > 0 {
		// Finished flows count only as far as the bytes bear them out, or padding with tiny flows would buy a promotion.
		finished := min(float64(s.Finished), float64(s.Total)/float64(s.Largest))
		unfinished = max(minShare, float64(s.Moving)/(float64(s.Moving)+finished))
	}
	return math.Pow(float64(max(s.Ports, 2))/2, widthExp) * math.Pow(unfinished, uExp)
}

// Score is the attained service that picks a coflow's queue.
func (r *Rules) Score(s Shape) float64 {
	if r.Policy == coflow.Aalo {
		return float64(s.Total)
	}
	return float64(s.Busiest) * r.Factor(s)
}
