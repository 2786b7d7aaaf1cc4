// Package policy decides who goes first. The planner and every gate use the same Rules, so that both ends of a flow agree.
//
// The default policy is least attained service, as in Aalo's D-CLAS. A coflow's Score grows with the bytes that it has
// moved and those that already wait at its senders, the score picks its Queue, and Rank turns the queue and the flow's
// state into a place in one total order. No job declares a size. The other policies are baselines to compare with.
//
// # Adding a policy
//
// Give it a constant and a name in package coflow (settings.go), and an entry in the table definitions below. Its rank
// function goes in rank.go. The daemons, the simulator and the commands then accept it. Only a policy that needs its own
// kind of planned rates also touches package plan (rates.go), as NC-DRF does.
//
// The reasons are in journal/decisions/attacking-the-policy.md and journal/decisions/bytes-that-wait.md.
package policy

import (
	"math"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// MaxQueues is the number of queues. Their thresholds double from firstThreshold, up to 10 TB. The last queue
	// serves the oldest coflow first, so a giant that is seen to be one from the start must not land there.
	MaxQueues      = 21
	firstThreshold = 20 * coflow.MB
	// TopQueues is the number of queues for small coflows, up to a score of 320 MB. They are served at once, and before the
	// slice.
	TopQueues = 5
	// firstPlannedQueue is where coflows, of a score over 10 GB, last long enough to follow planned rates.
	firstPlannedQueue = 10
	// preamble is how many of a tunnel's first bytes go before its coflow's other flows. They may be a request, which the
	// rest of the coflow waits for.
	preamble = 64 * coflow.KB
	// minUnfinished bounds what finished flows can do for a coflow, or a long chain of flows would never fall.
	minUnfinished = 1.0 / 4

	// A job's history demotes a coflow by at most two queues, and only once it has left the top queues by itself. So a wrong
	// guess cannot hold a small coflow back. See journal/decisions/what-a-job-sent-before.md.
	mostGuessed = 4

	// These are Aalo's queues, as published.
	aaloQueues  = 10
	aaloFirst   = 10 * coflow.MB
	aaloSpacing = 10
)

// A definition is all that sets one policy apart from the others.
type definition struct {
	rank func(*FlowState) Rank

	queues  int
	first   coflow.Bytes // the score at which a coflow leaves the first queue
	spacing float64      // the ratio of each threshold to the one before

	scoresTotal    bool // the score is all of a coflow's bytes, and not those through its busiest port
	weighsWidth    bool // Factor applies
	takesHints     bool // see TakesHints
	weightedLevels bool // the levels share a port by weight, and are not served in strict priority
	urgentLevels   bool // the levels Overdue and Top hold small coflows; see Urgent
	central        bool // see IsCentral
	promises       bool // see Promises
	plansLowQueues bool // see PlannedFrom
}

var definitions = map[coflow.Policy]definition{
	coflow.Default: {
		rank: rankDefault, queues: MaxQueues, first: firstThreshold, spacing: 2,
		weighsWidth: true, takesHints: true, urgentLevels: true, promises: true, plansLowQueues: true,
	},
	coflow.Aalo: {
		rank: rankAalo, queues: aaloQueues, first: aaloFirst, spacing: aaloSpacing,
		scoresTotal: true, urgentLevels: true, central: true, weightedLevels: true,
	},
	coflow.AaloStrict: {
		rank: rankAaloStrict, queues: aaloQueues, first: aaloFirst, spacing: aaloSpacing,
		scoresTotal: true, urgentLevels: true, central: true,
	},
	coflow.Fair:  {rank: rankRoundRobin, queues: 1},
	coflow.NCDRF: {rank: rankRoundRobin, queues: 1, central: true},
}

// Rules are a policy, made ready for one set of settings.
type Rules struct {
	coflow.Settings
	definition
	thresholds []float64 // the score at which a coflow leaves each queue but the last
}

// New prepares the rules for valid settings.
func New(s coflow.Settings) *Rules {
	r := &Rules{Settings: s, definition: definitions[s.Policy]}
	for t := float64(r.first) / s.Scale; len(r.thresholds) < r.queues-1; t *= r.spacing {
		r.thresholds = append(r.thresholds, t)
	}
	return r
}

// Promises reports whether the policy keeps a slice, probes and allowances. The baselines do not.
func (r *Rules) Promises() bool { return r.promises }

// TakesHints reports whether a coflow is demoted for bytes that it has yet to send. The baselines go by sent bytes alone.
func (r *Rules) TakesHints() bool { return r.takesHints }

// IsCentral reports whether gates depend on the leader to rank even a small coflow.
func (r *Rules) IsCentral() bool { return r.central }

// WeightedLevels reports whether a gate shares its port among the levels by their Weight.
func (r *Rules) WeightedLevels() bool { return r.weightedLevels }

// PlannedFrom returns the first queue whose coflows get planned rates, or MaxQueues if none do.
func (r *Rules) PlannedFrom() uint8 {
	if !r.plansLowQueues {
		return MaxQueues
	}
	return firstPlannedQueue
}

// Lowest is the last queue.
func (r *Rules) Lowest() uint8 { return uint8(len(r.thresholds)) }

// Queue returns the queue in which a score belongs.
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

// A Shape is all that is known of a coflow. It holds what has happened so far, and no size.
type Shape struct {
	Ports    int          // those on which it has bytes to move
	Moving   int          // flows with bytes to move
	Finished int          // flows
	Total    coflow.Bytes // attained by all flows
	Busiest  coflow.Bytes // by the busiest port
	Largest  coflow.Bytes // by the largest flow
	// Demand is the most that one port has had to carry: what it had attained, and what was buffered for it then.
	Demand coflow.Bytes
	// Expected is what its busiest port will carry if it is like its job's earlier runs, or 0.
	Expected coflow.Bytes
}

// Factor returns the score that a byte through one port counts for. It flags wide coflows early: a coflow that holds
// many ports falls through the queues sooner, and one that is down to its stragglers rises again.
func (r *Rules) Factor(s Shape) float64 {
	if !r.weighsWidth {
		return 1
	}
	unfinished := 1.0
	if s.Moving > 0 && s.Largest > 0 {
		// Finished flows count only as far as their bytes add up, or padding with tiny flows would buy a promotion.
		finished := min(float64(s.Finished), float64(s.Total)/float64(s.Largest))
		unfinished = max(minUnfinished, float64(s.Moving)/(float64(s.Moving)+finished))
	}
	return math.Sqrt(float64(max(s.Ports, 2))/2) * unfinished
}

// Score picks a coflow's queue. Buffered bytes count as attained, since they will be.
func (r *Rules) Score(s Shape) float64 {
	if r.scoresTotal {
		return float64(s.Total)
	}
	factor := r.Factor(s)
	score := float64(max(s.Busiest, s.Demand)) * factor
	if r.takesHints && r.Queue(score) >= TopQueues {
		score = max(score, min(float64(s.Expected)*factor, mostGuessed*score))
	}
	return score
}
