package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// These count rows: a report's uses and acknowledgements, and one for the rest of it.
const (
	maxBacklog = 2 << 20
	helping    = 32 << 10 // a few milliseconds of the planner's threads
	keptRows   = 256      // a report's slices are used again unless it was a rare one, and has stretched them beyond this
)

const keptReports = 4096

// A Backlog holds the reports that wait for a planner. The zero value is empty. It is not safe for concurrent use.
type Backlog struct {
	queue []*wire.Report
	rows  int
	spare []*wire.Report
}

// Rows measures the work that a report makes.
func Rows(r *wire.Report) int { return 1 + len(r.Uses) + len(r.Acks) }

// Add takes a report in, and leaves another in its place, whose slices can be used again.
func (b *Backlog) Add(r *wire.Report) {
	if len(b.spare) == 0 {
		b.spare = append(b.spare, new(wire.Report))
	}
	kept := b.spare[len(b.spare)-1]
	*kept, *r = *r, *kept
	b.spare, b.queue, b.rows = b.spare[:len(b.spare)-1], append(b.queue, kept), b.rows+Rows(kept)
}

// Next takes back the last helping, and returns another of the reports that have waited longest.
func (b *Backlog) Next(done []*wire.Report) (reports []*wire.Report, more bool) {
	for _, r := range done {
		if len(b.spare) < keptReports && max(cap(r.Uses), cap(r.Acks), cap(r.Shares)) <= keptRows {
			b.spare = append(b.spare, r)
		}
	}
	clear(done)
	n := 0
	for before := b.rows; n < len(b.queue) && before-b.rows < helping; n++ {
		b.rows -= Rows(b.queue[n])
	}
	reports, b.queue = append(done[:0], b.queue[:n]...), slices.Delete(b.queue, 0, n)
	return reports, len(b.queue) > 0
}

// Renew keeps alive the leases of hosts whose reports wait. Gates go on ordering coflows under terms that are out of
// date, whereas the floor would slow them all, and so deepen the overload. Call it several times in a lease's life.
func (p *Planner) Renew(now coflow.Time, b *Backlog) {
	for _, r := range slices.Backward(b.queue) {
		h := p.hosts[r.Host]
		if h != nil && h.leases == 0 && !h.contact && h.renews == 0 { // after a failover; a lease that names no coflow leaves each where it is
			h.incarnation, h.configured = r.Incarnation, r.Capacity
		}
		if h != nil && r.Incarnation == h.incarnation && r.SentAt-max(h.answers, h.renews) >= p.rules.Lease/4 {
			h.renews = r.SentAt
			p.deskOf(h.id).owe(now, h, atOnce)
		}
	}
}

// Full reports whether further reports should be left where they are.
func (b *Backlog) Full() bool { return b.rows >= maxBacklog }
