package gate

import (
	"math"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// Frames, windows and paces are in time of the port, or of a declared uplink that is slower. If nobody has declared that
// uplink, they fill its queue until probes come too late. So an ingress port estimates a capacity for each path that has a long
// queue. It lowers that while the queue stays long, and raises it while it is short. Ranks decide who gets it, so the slice goes first.
//
// The reasons are in journal/decisions/estimating-an-uplink.md.

const (
	// LongQueue is the delay that an estimate keeps to. A path whose slice is not served tolerates up to mostPatience times that.
	LongQueue    = overdueTolerated
	mostPatience = 5
	// EstimateMemory is for how long an estimate outlasts its queue.
	EstimateMemory = 10 * time.Second
	// Each review multiplies an estimate by the tolerated delay over the measured one, to the power of estimateGain, within bounds.
	estimateGain               = 0.3
	steepestFall, steepestRise = 0.6, 1.1
	// These are parts of the port.
	firstEstimate, leastEstimate = 1.0 / 4, 1.0 / 64
)

// An estimate stands in for the capacity of one path's uplink.
type estimate struct {
	part      float64 // of the port, or 0 if there is none
	sampledAt coflow.Time

	// These are sums since the last review. Delays are in seconds.
	delays, squares float64
	carried         coflow.Bytes
}

// PathQueued gives an ingress gate a sample from a peer that is behind a long queue.
func (g *Gate) PathQueued(now coflow.Time, path Path, delay time.Duration) {
	e := &g.aside.paths[path].estimate
	if g.Estimate(now, path) == 0 {
		*e = estimate{part: firstEstimate}
	}
	seconds := max(delay, time.Microsecond).Seconds()
	e.sampledAt, e.delays, e.squares = now, e.delays+seconds, e.squares+seconds*seconds
}

// Estimate is the bottleneck of those peers, or 0.
func (g *Gate) Estimate(now coflow.Time, path Path) coflow.Rate {
	if e := &g.aside.paths[path].estimate; now-e.sampledAt <= EstimateMemory {
		return g.terms.Capacity * coflow.Rate(e.part)
	}
	return 0
}

// LowestEstimate is the least Estimate of any path, or the port's capacity.
func (g *Gate) LowestEstimate(now coflow.Time) coflow.Rate {
	lowest := g.terms.Capacity
	for path := range Paths {
		if estimate := g.Estimate(now, path); estimate > 0 {
			lowest = min(lowest, estimate)
		}
	}
	return lowest
}

func (g *Gate) reviewEstimates() {
	for path := range Paths {
		e := &g.aside.paths[path].estimate
		if e.delays > 0 {
			delay := e.squares / e.delays // Long delays weigh more, so that a quick peer does not hide a slow one.
			factor := min(max(math.Pow(g.patience(path)*LongQueue.Seconds()/delay, estimateGain), steepestFall), steepestRise)
			if g.FirstOn(path) == nil { // An estimate that holds nothing back has not been tried.
				factor = min(factor, 1)
			}
			e.part = min(max(e.part*factor, leastEstimate), 1)
		}
		e.delays, e.squares, e.carried = 0, 0, 0
	}
}

// patience is how many times LongQueue a path tolerates. It follows the pace of overdue bytes, so that the hosts behind one
// uplink give up all else before any gives up its slice, and then all the same part of that.
func (g *Gate) patience(path Path) float64 {
	if f := g.FirstOn(path); f == nil || f.rank.Level != policy.Overdue {
		return 1
	}
	p := &g.aside.paths[path]
	wanted := (overduePace * p.due).Over(ReviewPeriod)
	return min(max(math.Sqrt(float64(wanted)/float64(p.estimate.carried+1)), 1), mostPatience)
}
