package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// These bounds are in Rows.
const (
	maxBacklog     = 2 << 20
	backlogPerHost = 512      // replaces maxBacklog in a large cluster. It is about two seconds of a burst.
	rowsPerTurn    = 32 << 10 // This much takes the planner's threads a few milliseconds.
	keptRows       = 4096     // A bundle that has grown beyond this is not used again.
)

// keptBundles and keptRoom bound the spare bundles, and the rows that they have room for together. Both grow with the
// cluster, so that a pause of the planner makes no garbage.
const keptBundles, keptRoom = 512, 4 * rowsPerTurn

// A Bundle is a copy of some reports, whose rows share a few reusable slices. If each report had slices of its own, a
// planner that fell behind would make so much garbage that it fell further behind.
type Bundle struct {
	reports []wire.Report
	coflows []wire.HostCoflow
	acks    []wire.Acked
	marks   []wire.Mark
	tallies []wire.CoflowTally
	shares  []wire.Share
	rows    int
}

// Rows measures the work that a report makes: one row for each item in its lists, and one for the rest.
func Rows(r *wire.Report) int {
	return 1 + len(r.Coflows) + len(r.Acks) + len(r.Marks) + len(r.Tallies)
}

// Set replaces the bundle's reports. It may allocate, and then be made to assist the garbage collector, so the caller
// should hold no lock that others need.
func (b *Bundle) Set(reports ...*wire.Report) *Bundle {
	*b = Bundle{b.reports[:0], b.coflows[:0], b.acks[:0], b.marks[:0], b.tallies[:0], b.shares[:0], 0}
	var coflows, acks, marks int
	for _, r := range reports {
		coflows, acks, marks = coflows+len(r.Coflows), acks+len(r.Acks), marks+len(r.Marks)
	}
	b.reports, b.coflows = slices.Grow(b.reports, len(reports)), slices.Grow(b.coflows, coflows)
	b.acks, b.marks = slices.Grow(b.acks, acks), slices.Grow(b.marks, marks)
	for _, r := range reports {
		kept := *r
		kept.Coflows = keep(&b.coflows, r.Coflows)
		kept.Acks = keep(&b.acks, r.Acks)
		kept.Tallies = keep(&b.tallies, r.Tallies)
		kept.Shares = keep(&b.shares, r.Shares)
		kept.Marks = keep(&b.marks, r.Marks)
		b.reports = append(b.reports, kept)
		b.rows += Rows(r)
	}
	return b
}

// room is how many rows the bundle can hold without growing.
func (b *Bundle) room() int { return cap(b.reports) + cap(b.coflows) + cap(b.acks) + cap(b.tallies) }

// keep appends rows to a shared slice, and returns the copy.
func keep[T any](store *[]T, rows []T) []T {
	*store = append(*store, rows...)
	return (*store)[len(*store)-len(rows):]
}

// A Backlog holds the reports that wait for a planner. The zero value is empty. It is not safe for concurrent use.
type Backlog struct {
	Hosts int // in the cluster
	// AwaitsHosts makes more room, for a new leader. It cannot renew the lease of a host whose first report is still in a socket.
	AwaitsHosts bool

	queue, inUse, spare []*Bundle
	rows                int
	spareRoom           int
	list                []*wire.Report // the reports of the bundles in use
}

// Spare returns a bundle for the caller to Set and then Add.
func (b *Backlog) Spare() *Bundle {
	last := len(b.spare) - 1
	if last < 0 {
		return new(Bundle)
	}
	bundle := b.spare[last]
	b.spare[last] = nil
	b.spare = b.spare[:last]
	b.spareRoom -= bundle.room()
	return bundle
}

// Add takes a bundle over.
func (b *Backlog) Add(bundle *Bundle) {
	b.queue = append(b.queue, bundle)
	b.rows += bundle.rows
}

// Next returns about rowsPerTurn of the reports that have waited longest. They are valid until the next call.
func (b *Backlog) Next() (reports []*wire.Report, more bool) {
	scale := 1 + b.Hosts/(2*hostsPerShard)
	for _, bundle := range b.inUse {
		if len(b.spare) < scale*keptBundles && bundle.rows <= keptRows && b.spareRoom+bundle.room() <= scale*keptRoom {
			b.spareRoom += bundle.room()
			b.spare = append(b.spare, bundle)
		}
	}
	b.inUse = emptied(b.inUse)
	b.list = emptied(b.list)
	for before := b.rows; len(b.inUse) < len(b.queue) && before-b.rows < rowsPerTurn; {
		bundle := b.queue[len(b.inUse)]
		b.inUse = append(b.inUse, bundle)
		b.rows -= bundle.rows
		for i := range bundle.reports {
			b.list = append(b.list, &bundle.reports[i])
		}
	}
	b.queue = slices.Delete(b.queue, 0, len(b.inUse))
	return b.list, len(b.queue) > 0
}

// FarBehind reports whether so many reports wait that hosts should shed some of their counts.
func (b *Backlog) FarBehind() bool { return b.rows >= maxBacklog/2 }

// Full reports whether further reports should be left where they are.
func (b *Backlog) Full() bool {
	room := b.Hosts * backlogPerHost
	if b.AwaitsHosts { // The full reports repeat all that a predecessor had in its backlog and its sockets.
		room *= 3
	}
	return b.rows >= max(maxBacklog, room)
}
