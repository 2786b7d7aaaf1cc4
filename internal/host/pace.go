package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// Heartbeat is the most time between reports, unless the leader is overloaded.
	Heartbeat = 200 * time.Millisecond
	// reportGap is the least time between reports of changes that can wait. A gate demotes by itself meanwhile.
	reportGap = 20 * time.Millisecond
	// longestGap keeps a heartbeat and a round of checkpoints well within the second that a failover may roll back.
	longestGap = 300 * time.Millisecond
)

// A Pace says when a host reports.
type Pace struct {
	ReportedAt coflow.Time
	Asked      time.Duration // the gap that an overloaded leader wants
}

func (p Pace) asked() time.Duration { return min(p.Asked, longestGap) }

// Change is when to report something that the leader's order depends on. A moment's wait gathers the changes that
// come together.
func (p Pace) Change(now coflow.Time) coflow.Time {
	gap := max(reportGap, p.asked())
	return max(now+gap/4, p.ReportedAt+gap)
}

// Completion is when to report an acknowledgement that may complete its coflow.
func (p Pace) Completion(now coflow.Time) coflow.Time { return max(now, p.ReportedAt+p.asked()/4) }

// Beat is when to report if nothing happens. The jitter is between 0 and 1.
func (p Pace) Beat(jitter float64) coflow.Time {
	return p.ReportedAt + max(Heartbeat/2, p.asked()) + time.Duration(jitter*float64(Heartbeat/2))
}
