package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// These bounds are in Rows.
const (
	maxBacklog     = 2 << 20
	backlogPerHost = 512      // replaces maxBacklog in a large cluster. It is about two seconds of a burst.
	rowsPerTurn    = 32 << 10 // This much takes the planner's threads a few milliseconds.
	turnPerHost    = 16       // replaces rowsPerTurn in a large cluster, whose turns each cost milliseconds of waiting for threads
	keptRows       = 4096     // A bundle that has grown beyond this is not used again.
)

// keptBundles and keptRoom bound the spare bundles, and the rows that they have room for together. Both grow with the
// cluster, so that a pause of the planner makes no garbage.
const keptBundles, keptRoom = 512, 7 * rowsPerTurn / 2

// A Backlog holds the reports that wait for a planner. The zero value is empty. It is not safe for concurrent use.
type Backlog struct {
	Hosts  int // in the cluster
	Shards int // of the planner
	// AwaitsHosts makes more room, for a new leader. It cannot renew the lease of a host whose first report is still in a socket.
	AwaitsHosts bool

	queue, inUse, spare []*Bundle
	rows                int
	spareRoom           int
}

// Spare returns a bundle for the caller to Set and then Add.
func (b *Backlog) Spare() *Bundle {
	last := len(b.spare) - 1
	if last < 0 {
		return &Bundle{shards: b.Shards}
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

// Next returns a turn's worth of the reports that have waited longest. They are valid until the next call.
func (b *Backlog) Next() (reports []*Bundle, more bool) {
	scale := 1 + b.Hosts/(2*hostsPerShard)
	for _, bundle := range b.inUse {
		if len(b.spare) < scale*keptBundles && bundle.rows <= keptRows && b.spareRoom+bundle.room() <= scale*keptRoom {
			b.spareRoom += bundle.room()
			b.spare = append(b.spare, bundle)
		}
	}
	b.inUse = emptied(b.inUse)
	for before := b.rows; len(b.inUse) < len(b.queue) && before-b.rows < max(rowsPerTurn, b.Hosts*turnPerHost); {
		bundle := b.queue[len(b.inUse)]
		b.inUse = append(b.inUse, bundle)
		b.rows -= bundle.rows
	}
	b.queue = slices.Delete(b.queue, 0, len(b.inUse))
	return b.inUse, len(b.queue) > 0
}

// TakenUpTo returns a time before which no report came that still waits.
func (b *Backlog) TakenUpTo(now coflow.Time) coflow.Time {
	if len(b.queue) == 0 {
		return now
	}
	return b.queue[0].CameAt
}

// FarBehind reports whether so many reports wait that hosts should shed some of their counts.
func (b *Backlog) FarBehind() bool { return b.rows >= max(maxBacklog/2, b.Hosts*backlogPerHost/4) }

// Full reports whether further reports should be left where they are.
func (b *Backlog) Full() bool {
	room := b.Hosts * backlogPerHost
	if b.AwaitsHosts { // The full reports repeat all that a predecessor had in its backlog and its sockets.
		room *= 3
	}
	return b.rows >= max(maxBacklog, room)
}
