package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	// Heartbeat is the most time between reports, and between their counts, unless the leader asks for a long gap.
	Heartbeat = 200 * time.Millisecond
	// countGap is the least between counts. One that crosses a threshold does not wait, and others change no decision.
	countGap = 130 * time.Millisecond
	// reportGap is the least time between reports of changes that can wait. A gate demotes by itself meanwhile.
	reportGap = 20 * time.Millisecond
	// longestGap keeps a heartbeat and a round of checkpoints well within the second that a failover may roll back.
	longestGap = 300 * time.Millisecond
	// The leader cannot see reports that queue in the network, but their answers are late. So changes wait for this many
	// of those delays, which shortens the queue for the calls and completions that must pass through it too.
	delaysPerReport = 6

	// SendersWait is how long a sender keeps an acknowledgement to itself. The leader needs it only if the receiver has died
	// or is cut off, and by then most coflows have ended.
	SendersWait = 500 * time.Millisecond
)

// A Pace says when a host reports.
type Pace struct {
	asked  time.Duration    // the gap that the leader wants
	delays [3]time.Duration // of the last answers, beyond that gap

	reportedAt, countedAt, answered coflow.Time
}

// Hear takes in a lease.
func (p *Pace) Hear(now coflow.Time, l *wire.Lease) {
	p.asked = min(l.ReportGap, longestGap)
	if l.Answers > p.answered {
		p.answered, p.delays = l.Answers, [...]time.Duration{now - l.Answers - p.asked, p.delays[0], p.delays[1]}
	}
}

// Change is when to report something that the leader's order depends on. A moment's wait gathers the changes that come
// together. If the leader has asked for a gap, the wait is all of that, which saves a fifth of the reports.
func (p *Pace) Change(now coflow.Time) coflow.Time {
	unqueued := p.reportedAt + delaysPerReport*slices.Min(p.delays[:])
	if p.asked > 0 {
		return max(now+p.asked, unqueued)
	}
	return max(now+reportGap/4, p.reportedAt+reportGap, unqueued)
}

// Completion is when to report an acknowledgement that may complete its coflow. Only a long gap holds it up.
func (p *Pace) Completion(now coflow.Time) coflow.Time {
	return max(now, p.reportedAt+min(p.asked-reportGap, p.asked*3/5))
}

// Report notes that one is made now. It says whether that should carry the counts that have merely grown, and when to
// make the next if nothing happens. The jitter is between 0 and 1.
func (p *Pace) Report(now coflow.Time, jitter float64) (counts bool, next coflow.Time) {
	p.reportedAt = now
	// A leader that asks for a long gap has many hosts or is overloaded, and counts are most of what it reads.
	least := max(countGap, min(4*p.asked, longestGap))
	if counts = now-p.countedAt >= least || p.countedAt == 0; counts {
		p.countedAt = now
	}
	const spread = Heartbeat / 10
	beat := min(p.countedAt+least+Heartbeat-countGap, now+max(Heartbeat, p.asked))
	return counts, beat - time.Duration(jitter*float64(spread))
}
