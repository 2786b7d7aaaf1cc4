// Package pace decides when a host reports to the leader, and which counts go along.
package pace

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const (
	// Heartbeat is the usual time between reports.
	Heartbeat = wire.Heartbeat
	// Gap is the least time between reports of changes. A gate demotes by itself meanwhile.
	Gap = 20 * time.Millisecond
	// Where reports are dear, a coflow's change waits for one part in agePart of its age. An older one's place moves more slowly.
	agePart = 2
	// An agent leaves restPerLateness times as long between reports of changes as its reports are overdue on average.
	restPerLateness = 8
	// drainedPart bounds what Drained adds to a coflow's completion time, to one part in so many.
	drainedPart = 16
	// Reports of successes are successGap apart, or in a large cluster one part in successPart of the gap between others.
	successGap, successPart = 500 * time.Microsecond, 4
	// A count that has grown by less than 1/notableGrowth hardly moves its coflow in the order.
	notableGrowth = 16
)

// A Pace says when a host reports.
type Pace struct {
	gap, backoff          time.Duration // as the last lease asked
	overdue               time.Duration // See NoteOverdue.
	reportedAt, countedAt coflow.Time
	rounds                coflow.ID // how many reports have carried counts
}

// Hear takes in a lease.
func (p *Pace) Hear(l *wire.Lease) {
	p.gap = min(l.ReportGap, wire.MaxReportGap)
	p.backoff = min(l.Backoff, wire.MaxReportGap)
}

// NoteOverdue takes how long after it was due a report is made. An agent that is behind has better uses for its processor.
// One stall must not count for that, since a crowded port's order suffers from late news.
func (p *Pace) NoteOverdue(by time.Duration) {
	p.overdue += (min(max(by, 0), Heartbeat/restPerLateness) - p.overdue) / 16
}

// IsPaced reports whether the cluster is so large, or its leader so busy, that it can afford only what is needed.
func (p *Pace) IsPaced() bool { return p.gap > wire.PacedGap || p.backoff > Gap }

// IsBehind reports whether the agent is so late that a report would not save a job the time that it takes from others.
func (p *Pace) IsBehind() bool { return p.overdue*restPerLateness > 2*Gap }

// Change returns when to report something that the leader's order depends on, of a coflow of some age. A moment's wait gathers
// the changes that come together.
func (p *Pace) Change(now coflow.Time, age time.Duration) coflow.Time {
	gap := max(Gap, p.gap, p.overdue*restPerLateness)
	if gap > Gap && age >= Heartbeat {
		gap = max(gap, age/agePart)
	}
	return max(now+Gap/4, p.reportedAt+gap)
}

// Urgent returns when to report something that a job may be waiting for. Only an overloaded leader holds that up.
func (p *Pace) Urgent(now coflow.Time) coflow.Time { return max(now, p.reportedAt+p.backoff) }

// Success returns when to report a flow whose task waits for the log. Flows that end together share a report, the more so in
// a large cluster, since each such report also costs its leader a lease.
func (p *Pace) Success(now coflow.Time) coflow.Time {
	gap := successGap
	if p.IsPaced() {
		gap = p.gap / successPart
	}
	return max(p.Urgent(now), p.reportedAt+gap)
}

// Drained is when to report that a coflow of some age has no flow left to receive here, which may be what completes it.
// In a large cluster the report of an old coflow waits for a small part of that age, and often shares another's packet.
func (p *Pace) Drained(now coflow.Time, age time.Duration) coflow.Time {
	if p.gap >= Heartbeat && age >= Heartbeat {
		now += age / drainedPart
	}
	return p.Urgent(now)
}

// Report notes that a report is made now. It returns whether that report should carry the counts that have merely
// grown, and when to make the next if nothing happens. The jitter is between 0 and 1.
func (p *Pace) Report(now coflow.Time, jitter float64) (counts bool, next coflow.Time) {
	beat := max(Heartbeat, p.gap)
	p.reportedAt = now
	// Counts are most of what the leader reads, so they ride on another report only if a heartbeat is nearly due.
	counts = p.countedAt == 0 || now-p.countedAt >= min(beat*2/3, Heartbeat)
	from := p.countedAt
	if counts {
		from = now
	}
	if p.backoff >= wire.SheddingBackoff && p.countedAt != 0 && now-p.countedAt < (wire.SenderCountHeartbeats-1)*beat {
		counts = false
	}
	if counts {
		p.countedAt = now
		p.rounds++
	}
	return counts, from + beat - time.Duration(jitter*float64(beat/10))
}

// CountsSent reports whether a coflow's count of sent bytes belongs in this round of counts.
func (p *Pace) CountsSent(id coflow.ID) bool {
	return p.gap < wire.MaxReportGap || (id+p.rounds)%wire.SenderCountHeartbeats == 0
}

// TellsGrowth reports whether a coflow's row belongs in this round of counts, if all its news is that the bytes through
// the host's ports have grown from told to now.
func (p *Pace) TellsGrowth(id coflow.ID, told, now coflow.Bytes) bool {
	return p.gap < wire.MaxReportGap || now-told >= told/notableGrowth || (id+p.rounds)%wire.SlowRowHeartbeats == 0
}
