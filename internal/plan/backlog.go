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
)

const keptBundles = 8

// A Backlog holds the reports that wait for a planner. The zero value is empty. It is not safe for concurrent use.
type Backlog struct {
	queue []*bundle // only the last is less than a helping
	rows  int
	lent  *bundle
	spare []*bundle
}

// A bundle keeps the rows of many reports side by side. With slices of its own for each report, a planner that fell
// behind made so much garbage that it fell further.
type bundle struct {
	reports []wire.Report
	uses    []wire.Use
	acks    []wire.Acked
	shares  []wire.Share
	rows    int
	list    []*wire.Report
}

// Rows measures the work that a report makes.
func Rows(r *wire.Report) int { return 1 + len(r.Uses) + len(r.Acks) }

// Add copies a report in.
func (b *Backlog) Add(r *wire.Report) {
	if len(b.queue) == 0 || b.queue[len(b.queue)-1].rows >= helping {
		if len(b.spare) == 0 {
			b.spare = append(b.spare, new(bundle))
		}
		b.queue, b.spare = append(b.queue, b.spare[len(b.spare)-1]), b.spare[:len(b.spare)-1]
	}
	last, kept := b.queue[len(b.queue)-1], *r
	kept.Uses, kept.Acks, kept.Shares = keep(&last.uses, r.Uses), keep(&last.acks, r.Acks), keep(&last.shares, r.Shares)
	last.reports, last.rows, b.rows = append(last.reports, kept), last.rows+Rows(r), b.rows+Rows(r)
}

func keep[T any](store *[]T, rows []T) []T {
	*store = append(*store, rows...)
	return (*store)[len(*store)-len(rows):]
}

// Next returns a helping of the reports that have waited longest. They are valid until the next call.
func (b *Backlog) Next() (reports []*wire.Report, more bool) {
	if was := b.lent; was != nil && len(b.spare) < keptBundles && was.rows < 2*helping {
		*was = bundle{was.reports[:0], was.uses[:0], was.acks[:0], was.shares[:0], 0, was.list[:0]}
		b.spare = append(b.spare, was)
	}
	if b.lent = nil; len(b.queue) == 0 {
		return nil, false
	}
	first := b.queue[0]
	b.lent, b.queue, b.rows = first, slices.Delete(b.queue, 0, 1), b.rows-first.rows
	for i := range first.reports {
		first.list = append(first.list, &first.reports[i])
	}
	return first.list, len(b.queue) > 0
}

// Renew keeps alive the leases of hosts whose reports wait. Gates go on ordering coflows under terms that are out of
// date, whereas the floor would slow them all, and so deepen the overload. Call it several times in a lease's life.
func (p *Planner) Renew(now coflow.Time, b *Backlog) {
	for _, waiting := range slices.Backward(b.queue) {
		for i := range slices.Backward(waiting.reports) {
			p.renew(now, &waiting.reports[i])
		}
	}
}

func (p *Planner) renew(now coflow.Time, r *wire.Report) {
	h := p.hosts[r.Host]
	if h == nil {
		return
	}
	if h.leases == 0 && !h.contact && h.renews == 0 { // after a failover; a lease that names no coflow leaves each where it is
		h.incarnation, h.configured = r.Incarnation, r.Capacity
	}
	if r.Incarnation == h.incarnation && r.SentAt-max(h.answers, h.renews) >= p.rules.Lease/4 {
		h.renews = r.SentAt
		p.deskOf(h.id).owe(now, h, atOnce)
	}
}

// Full reports whether further reports should be left where they are.
func (b *Backlog) Full() bool { return b.rows >= maxBacklog }
