package plan

import (
	"cmp"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A Bundle is a copy of some reports, with their items sorted by shard. Whoever reads the reports makes it, so that the
// planner's shards find their work laid out, and nothing goes through the reports on one thread.
// Its memory is used again, or a planner that fell behind would make so much garbage that it fell further behind.
type Bundle struct {
	CameAt coflow.Time // when the reports were read; see Backlog.TakenUpTo

	shards int // of the planner; 0 for the least number
	rows   int

	reports []wire.Report // without the items below
	hosts   []coflow.Host // one for each report, in which a host shard finds its own
	senders []sender      // likewise, which that shard fills in
	unusual []int         // the reports that have uncounted coflows or far ends

	coflows byShard[wire.HostCoflow]
	acks    byShard[wire.Acked]
	marks   byShard[wire.Watermark]
	tallies byShard[wire.CoflowTally]

	shares    []wire.Share
	crossings []wire.Crossing
}

// A sender is all that a coflow shard must know of the report that an item came in.
type sender struct {
	host    *host // nil if the report is to be ignored
	session uint32
	hostID  coflow.Host
	full    bool // The report is a full one.
}

// An item is one element of one of a report's lists.
type item[T any] struct {
	report int // its index in the bundle
	value  T
}

// byShard holds items in the order of their shards, and within a shard in the order in which they came.
type byShard[T any] struct {
	items  []item[T]
	starts [maxShards + 1]int32
}

func (l *byShard[T]) of(shard int) []item[T] {
	if len(l.items) == 0 {
		return nil
	}
	return l.items[l.starts[shard]:l.starts[shard+1]]
}

// set is a counting sort of one list of each report.
func (l *byShard[T]) set(shards int, reports []*wire.Report, listOf func(*wire.Report) []T, coflowOf func(*T) coflow.ID) {
	total := 0
	for _, r := range reports {
		total += len(listOf(r))
	}
	l.items = slices.Grow(l.items[:0], total)[:total]
	if total == 0 {
		return
	}
	starts := l.starts[:shards+1]
	clear(starts)
	for _, r := range reports {
		list := listOf(r)
		for i := range list {
			starts[shardAmong(shards, coflowOf(&list[i]))]++
		}
	}
	for shard := range shards {
		starts[shard+1] += starts[shard]
	}
	for report, r := range slices.Backward(reports) { // Each shard is filled from its end.
		list := listOf(r)
		for i := len(list) - 1; i >= 0; i-- {
			at := &starts[shardAmong(shards, coflowOf(&list[i]))]
			*at--
			l.items[*at].report = report
			l.items[*at].value = list[i]
		}
	}
}

// Rows measures the work that a report makes: one row for each item in its lists, and one for the rest.
func Rows(r *wire.Report) int {
	return 1 + len(r.Coflows) + len(r.Acks) + len(r.Marks) + len(r.Tallies)
}

// Rows is the sum of its reports' Rows.
func (b *Bundle) Rows() int { return b.rows }

// Set replaces the bundle's reports. It may allocate, and then be made to assist the garbage collector, so the caller
// should hold no lock that others need.
func (b *Bundle) Set(reports ...*wire.Report) *Bundle {
	b.reports, b.unusual, b.shares, b.crossings, b.rows = b.reports[:0], b.unusual[:0], b.shares[:0], b.crossings[:0], 0
	b.senders, b.hosts = b.senders[:0], b.hosts[:0]
	for i, r := range reports {
		b.reports = append(b.reports, *r)
		b.senders = append(b.senders, sender{})
		b.hosts = append(b.hosts, r.Host)
		kept := &b.reports[i]
		kept.Coflows, kept.Acks, kept.Marks, kept.Tallies = nil, nil, nil, nil
		kept.Shares, kept.Crossings = keep(&b.shares, r.Shares), keep(&b.crossings, r.Crossings)
		if len(r.Uncounted) > 0 || len(r.FarEnds) > 0 {
			b.unusual = append(b.unusual, i)
		}
		b.rows += Rows(r)
	}
	n := cmp.Or(b.shards, shards)
	b.coflows.set(n, reports, func(r *wire.Report) []wire.HostCoflow { return r.Coflows }, func(c *wire.HostCoflow) coflow.ID { return c.Coflow })
	b.acks.set(n, reports, func(r *wire.Report) []wire.Acked { return r.Acks }, func(a *wire.Acked) coflow.ID { return a.Coflow })
	b.marks.set(n, reports, func(r *wire.Report) []wire.Watermark { return r.Marks }, func(m *wire.Watermark) coflow.ID { return m.Coflow })
	b.tallies.set(n, reports, func(r *wire.Report) []wire.CoflowTally { return r.Tallies }, func(t *wire.CoflowTally) coflow.ID { return t.Coflow })
	return b
}

// room is how many rows the bundle can hold without growing.
func (b *Bundle) room() int {
	return cap(b.reports) + cap(b.coflows.items) + cap(b.acks.items) + cap(b.tallies.items)
}

// keep appends rows to a shared slice, and returns the copy.
func keep[T any](store *[]T, rows []T) []T {
	*store = append(*store, rows...)
	return (*store)[len(*store)-len(rows):]
}
