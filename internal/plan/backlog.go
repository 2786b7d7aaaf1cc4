package plan

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// These count rows: a report's uses and acknowledgements, and one for the rest of it.
const (
	maxBacklog = 2 << 20
	helping    = 16 << 10 // about a millisecond for each of a few threads
	keptRows   = 1024     // a run's slices are used again unless a rare report has stretched them beyond this
)

const keptRuns = 1024

// A Backlog holds the reports that wait for a planner, and folds those of one host together. Counts are cumulative, so
// the further the planner falls behind the less it has to read, and what it does read is a host's latest word, which
// gives a lease its whole life. The zero value is empty. It is not safe for concurrent use.
type Backlog struct {
	queue  []*Run
	latest map[coflow.Host]*Run // of those in the queue
	rows   int
	spare  []*Run
	index  map[coflow.ID]int // scratch
}

// A Run is one or more consecutive reports of an agent. It says all that they would say in turn.
type Run struct {
	report wire.Report
	first  uint64 // the Seq of the earliest
}

func (r *Run) rows() int { return 1 + len(r.report.Uses) + len(r.report.Acks) }

// Add takes a report in. It may leave another in its place, whose slices can be used again.
func (b *Backlog) Add(r *wire.Report) {
	if b.latest == nil {
		b.latest, b.index = map[coflow.Host]*Run{}, map[coflow.ID]int{}
	}
	run := b.latest[r.Host]
	if run != nil && r.Incarnation == run.report.Incarnation && r.Seq == run.report.Seq+1 {
		b.rows -= run.rows()
		b.fold(&run.report, r)
	} else {
		run = b.newRun()
		run.first, run.report, *r = r.Seq, *r, run.report
		b.queue, b.latest[run.report.Host] = append(b.queue, run), run
	}
	b.rows += run.rows()
}

func (b *Backlog) newRun() *Run {
	last := len(b.spare) - 1
	if last < 0 {
		return new(Run)
	}
	run := b.spare[last]
	b.spare = b.spare[:last]
	return run
}

func (b *Backlog) fold(r, next *wire.Report) {
	was := *r
	*r = *next
	r.Full, r.Uses, r.Acks, r.Shares = was.Full || next.Full, was.Uses, append(was.Acks, next.Acks...), was.Shares
	if len(next.Shares) > 0 {
		r.Shares = append(r.Shares[:0], next.Shares...)
	}
	for i := range r.Uses {
		b.index[r.Uses[i].Coflow] = i
	}
	for _, u := range next.Uses {
		if i, known := b.index[u.Coflow]; known {
			r.Uses[i] = u
		} else {
			r.Uses = append(r.Uses, u)
		}
	}
	clear(b.index)
}

// Next takes back the last helping, and returns another of the runs that have waited longest.
func (b *Backlog) Next(done []*Run) (runs []*Run, more bool) {
	for _, run := range done {
		if r := &run.report; len(b.spare) < keptRuns && max(cap(r.Uses), cap(r.Acks), cap(r.Shares)) <= keptRows {
			b.spare = append(b.spare, run)
		}
	}
	clear(done)
	runs = done[:0]
	for before := b.rows; len(b.queue) > 0 && before-b.rows < helping; {
		run := b.queue[0]
		b.queue[0], b.queue = nil, b.queue[1:]
		if b.latest[run.report.Host] == run {
			delete(b.latest, run.report.Host)
		}
		runs, b.rows = append(runs, run), b.rows-run.rows()
	}
	return runs, len(b.queue) > 0
}

// Renew keeps alive the leases of hosts whose reports wait. Gates go on ordering coflows under terms that are out of
// date, whereas the floor would slow them all, and so deepen the overload. Call it several times in a lease's life.
func (p *Planner) Renew(now coflow.Time, b *Backlog) {
	for _, run := range b.queue {
		r := &run.report
		h := p.hosts[r.Host]
		if h != nil && h.leases == 0 && !h.contact { // after a failover; a lease that names no coflow leaves each where it is
			h.incarnation, h.configured, h.renews = r.Incarnation, r.Capacity, 0
		}
		if h != nil && r.Incarnation == h.incarnation && r.SentAt-max(h.answers, h.renews) >= p.rules.Lease/4 {
			h.renews = r.SentAt
			p.deskOf(h).owe(now, h, atOnce)
		}
	}
}

// Full reports whether further reports should be left where they are.
func (b *Backlog) Full() bool { return b.rows >= maxBacklog }
