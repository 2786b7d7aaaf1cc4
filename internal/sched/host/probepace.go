package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A review can find hundreds of stalled coflows. Their probes would keep both agents busy for many milliseconds, in which
// the port stands idle, and the queue that they cause would shrink its window afterwards. So they leave in batches.
// The last batch leaves early enough to have arrived by the next review, which asks the readers.
const (
	leastProbeBatch = 16
	probeBatches    = 16
	probeBatchGap   = 4 * time.Millisecond
	// longestPacedQueue is the host's own queue beyond which probes leave together. Such a host is short of processor time,
	// and each batch would cost it packets of its own. See journal/decisions/overload.md.
	longestPacedQueue = 10 * time.Millisecond
)

// A probePacer holds the flows that are to be probed.
type probePacer struct {
	queue  []*Inbound
	batch  int
	nextAt coflow.Time
}

// queueProbe probes a flow in its turn.
func (pr *prober) queueProbe(now coflow.Time, in *Inbound) {
	if pr.sched.window.queue.Median > longestPacedQueue {
		pr.sched.probe(now, in)
		return
	}
	p := &pr.pacer
	if len(p.queue) == 0 {
		*p = probePacer{nextAt: now}
	}
	in.probing = true
	p.queue = append(p.queue, in)
	p.batch = max(p.batch, leastProbeBatch, len(p.queue)/probeBatches+1)
}

// releaseProbes starts the batches that are due, and returns when the next is.
func (pr *prober) releaseProbes(now coflow.Time) coflow.Time {
	p := &pr.pacer
	for ; len(p.queue) > 0; p.nextAt += probeBatchGap {
		if now < p.nextAt {
			return p.nextAt
		}
		batch := p.queue[:min(p.batch, len(p.queue))]
		p.queue = p.queue[len(batch):]
		for _, in := range batch {
			if in.linked() && !in.ended {
				pr.sched.probe(now, in)
			}
		}
		clear(batch)
	}
	return coflow.Never
}
