package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// restsAfter keeps a busy connection's pauses from costing reports.
const restsAfter = time.Second

// A rest is what the leader must know before the job's word passes over a coflow's open connections.
type rest struct {
	kind    wire.Rest
	farEnds []coflow.Host // sorted

	// The review that is under way has found these.
	holdsUnread bool
	found       []coflow.Host
}

func (c *hostCoflow) isResting(now coflow.Time) bool {
	return c.seal != nil && c.seal.Tunnels && !c.state.Ended() && (c.told.open || c.told.held) && now-c.stirredAt >= restsAfter
}

func (f *flow) noteFarEnd(now coflow.Time) {
	if c := f.coflow; f.peer != nil && c.isResting(now) {
		c.rest.found = append(c.rest.found, f.Peer)
	}
}

// reviewRest follows the review of the coflow's flows.
func (cs *Coflows) reviewRest(now coflow.Time, c *hostCoflow) {
	var next rest
	if c.isResting(now) {
		slices.Sort(c.rest.found)
		next.kind, next.farEnds = wire.Drained, slices.Compact(c.rest.found)
		if c.rest.holdsUnread {
			next.kind = wire.Unread
		}
	}
	if next.kind != c.rest.kind || !slices.Equal(next.farEnds, c.rest.farEnds) {
		cs.noteChanged(c)
	}
	c.rest = next
}
