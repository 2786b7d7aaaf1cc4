package paths

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// Where switches have a queue for each policy.Tier, a sender marks large coflows' packets. A lane is a connection of its
// own. A link carries all streams to one peer in order, so it has the first tier that any of them has lately used.
//
// The reasons are in journal/decisions/dscp.md.

// tierLasts covers the time until a message has left its socket, and the gap to a flow's next one.
const tierLasts = 5 * time.Millisecond

// LinkTier notes that a flow of some tier is about to send to the peer, and returns the tier of the link.
func (p *Peer) LinkTier(now coflow.Time, tier policy.Tier) policy.Tier {
	p.tierUntil[tier] = now + tierLasts
	first := policy.Tier(0)
	for p.tierUntil[first] <= now {
		first++
	}
	return first
}

// pathOf returns the path of a peer's packets of some tier.
func (t *Table) pathOf(now coflow.Time, p *Peer, tier policy.Tier) gate.Path {
	path := p.path
	if p.IsBehindLongQueue(now) {
		path = p.apart
	}
	if !t.tiered {
		return path
	}
	return 1 + path*gate.Path(policy.Tiers)%(gate.Paths-1) + gate.Path(tier)
}
