package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A host asks before it serves a coflow that may have ended: one that is no newer than the latest of its tenant's that has
// (doubt.go in package host). Each lease has the tenants' marks that have risen since the last.
//
// That must not grow with hosts times tenants. So one round of leases has a budget of marks, and a host that would need more than
// its part gets one mark for all tenants. That only puts more coflows in doubt.
const closuresPerRound, leastClosures = 16 << 10, 4

// closures has the latest Arrival among the coflows that have ended in this term, for all tenants and for those that were last.
type closures struct {
	recent           []closure // by version
	version, dropped uint64    // the newest, and the newest that recent has had no room for
	latest           coflow.Arrival
}

type closure struct {
	wire.Closed
	version uint64
}

func (c *closures) note(t coflow.Ticket, hosts int) {
	if i := slices.IndexFunc(c.recent, func(old closure) bool { return old.Tenant == t.Tenant }); i >= 0 {
		if c.recent[i].UpTo >= t.Order() {
			return
		}
		c.recent = slices.Delete(c.recent, i, i+1)
	}
	c.version++
	c.latest = max(c.latest, t.Order())
	c.recent = append(c.recent, closure{wire.Closed{Tenant: t.Tenant, UpTo: t.Order()}, c.version})
	if over := len(c.recent) - max(closuresPerRound/max(hosts, 1), leastClosures); over > 0 {
		c.dropped = c.recent[over-1].version
		c.recent = slices.Delete(c.recent, 0, over)
	}
}

// tell puts into a lease what has changed since a version.
func (c *closures) tell(l *wire.Lease, version uint64) {
	if version < c.dropped {
		l.ClosedUpTo = max(l.ClosedUpTo, c.latest)
		return
	}
	for i := len(c.recent) - 1; i >= 0 && c.recent[i].version > version; i-- {
		l.Closed = append(l.Closed, c.recent[i].Closed)
	}
}
