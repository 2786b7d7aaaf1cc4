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
	keptRows   = 4096     // a bundle is used again unless rare reports have stretched it beyond this
)

const keptBundles = 512

// A Bundle is a copy of some reports, with their rows side by side. With slices of its own for each report, a planner
// that fell behind made so much garbage that it fell further.
type Bundle struct {
	reports []wire.Report
	uses    []wire.Use
	acks    []wire.Acked
	shares  []wire.Share
	rows    int
}

// Rows measures the work that a report makes.
func Rows(r *wire.Report) int { return 1 + len(r.Uses) + len(r.Acks) + len(r.Counts) }

// Set replaces the bundle's reports. It may allocate, and so help the collector: hold no lock that others need.
func (b *Bundle) Set(reports ...*wire.Report) *Bundle {
	*b = Bundle{b.reports[:0], b.uses[:0], b.acks[:0], b.shares[:0], 0}
	for _, r := range reports {
		kept := *r
		kept.Uses, kept.Acks, kept.Shares = keep(&b.uses, r.Uses), keep(&b.acks, r.Acks), keep(&b.shares, r.Shares)
		kept.Counts = slices.Clone(r.Counts) // These are too rare to need a store.
		b.reports, b.rows = append(b.reports, kept), b.rows+Rows(r)
	}
	return b
}

func keep[T any](store *[]T, rows []T) []T {
	*store = append(*store, rows...)
	return (*store)[len(*store)-len(rows):]
}

// A Backlog holds the reports that wait for a planner. The zero value is empty. It is not safe for concurrent use.
type Backlog struct {
	queue, lent, spare []*Bundle
	rows               int
	list               []*wire.Report // of those lent
}

// Spare returns a bundle to be set and added.
func (b *Backlog) Spare() *Bundle {
	last := len(b.spare) - 1
	if last < 0 {
		return new(Bundle)
	}
	bundle := b.spare[last]
	b.spare[last], b.spare = nil, b.spare[:last]
	return bundle
}

// Add takes a bundle over.
func (b *Backlog) Add(bundle *Bundle) { b.queue, b.rows = append(b.queue, bundle), b.rows+bundle.rows }

// Next returns a helping of the reports that have waited longest. They are valid until the next call.
func (b *Backlog) Next() (reports []*wire.Report, more bool) {
	for _, bundle := range b.lent {
		if len(b.spare) < keptBundles && bundle.rows <= keptRows {
			b.spare = append(b.spare, bundle)
		}
	}
	b.lent, b.list = emptied(b.lent), emptied(b.list)
	for before := b.rows; len(b.lent) < len(b.queue) && before-b.rows < helping; {
		bundle := b.queue[len(b.lent)]
		b.lent, b.rows = append(b.lent, bundle), b.rows-bundle.rows
		for i := range bundle.reports {
			b.list = append(b.list, &bundle.reports[i])
		}
	}
	b.queue = slices.Delete(b.queue, 0, len(b.lent))
	return b.list, len(b.queue) > 0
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
