package health

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// baseRTTSpan is the length of the spans whose least samples make the base RTT. It follows a longer path after one or two.
	baseRTTSpan = 1400 * time.Millisecond
	// Behind a queue of over floodedQueue, a span also lasts until it has floodedSamples. A flooded host has only a few round
	// trips a second with each peer, and seldom one that does not queue. If it took the least of those for the path, it
	// would see no queue, and open its windows.
	floodedQueue   = 30 * time.Millisecond
	floodedSamples = 32
)

// An RTT estimates a path's round-trip time. All its figures are 0 before the first sample.
type RTT struct {
	Smoothed time.Duration // a moving average as in TCP, which includes the queues on the path

	minima   [2]time.Duration // of this span and the last
	spanEnds coflow.Time
	samples  int // in this span

	least     time.Duration // This is like Base, but forgets as slowly as a oneWay does.
	sampledAt coflow.Time
}

// Base is the RTT without queues.
func (r *RTT) Base() time.Duration { return min(r.minima[0], r.minima[1]) }

func (r *RTT) update(now coflow.Time, sample time.Duration, flooded bool) {
	if r.Smoothed == 0 {
		*r = RTT{minima: [2]time.Duration{sample, sample}, Smoothed: sample, least: sample, sampledAt: now, spanEnds: now + baseRTTSpan}
		if flooded {
			r.minima[0] = min(sample, PromisedRTT)
		}
	}
	if now >= r.spanEnds && (!flooded || r.samples >= floodedSamples) {
		r.minima = [2]time.Duration{sample, r.minima[0]}
		r.spanEnds = now + baseRTTSpan
		r.samples = 0
	}
	r.least, r.sampledAt = min(sample, r.least+time.Duration(float64(now-r.sampledAt)*2*clockDrift)), now
	r.samples++
	r.minima[0] = min(r.minima[0], sample)
	r.Smoothed += (min(sample, FaultMemory) - r.Smoothed) / 8 // One very late answer must not swamp the average.
}

// A QueueDelay follows the median of how long one port's round trips have queued, by stepping towards each sample.
// The median shows this host's own queue, and not that of a few slow peers.
type QueueDelay struct {
	Median  time.Duration
	Flooded bool // the median has lately been over floodedQueue

	floodedUntil coflow.Time
}

func (q *QueueDelay) update(now coflow.Time, delay time.Duration) {
	step := (q.Median + time.Millisecond) / 10
	q.Median += min(max(delay-q.Median, -step), step)
	if q.Median > floodedQueue {
		q.floodedUntil = now + baseRTTSpan
	}
	q.Flooded = now < q.floodedUntil
}
