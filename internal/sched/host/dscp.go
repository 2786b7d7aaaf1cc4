package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// Where switches have a queue for each policy.Tier, a sender marks large coflows' packets. A lane is a connection of its
// own. A link carries all streams to one peer in order, so it has the first tier that any of them has lately used.
//
// The reasons are in journal/decisions/dscp.md.

// tierLasts covers the time until a message has left its socket, and the gap to a flow's next one.
const tierLasts = 5 * time.Millisecond

// A Marker is a Shell that can mark packets. Config.DSCP needs one.
type Marker interface {
	// MarkLink comes before a Send, and gives the DSCP for the link that this host dials to peer.
	MarkLink(peer coflow.Host, dscp uint8)
}

func (h *Host) dscp(tier policy.Tier) uint8 {
	if tier == 0 {
		return 0
	}
	return h.config.DSCP[tier-1]
}

// pathOf returns the path of a peer's packets of some tier. Where those are marked, each tier meets queues of its own.
func (h *Host) pathOf(p *peer, tier policy.Tier) gate.Path {
	if h.config.DSCP.IsZero() {
		return p.path
	}
	return 1 + p.path*gate.Path(policy.Tiers)%(gate.Paths-1) + gate.Path(tier)
}

func (h *Host) tierPaths() {
	if !h.config.DSCP.IsZero() {
		for path := range gate.Paths - 1 {
			h.paths[1+path].Tier = policy.Tier(path) % policy.Tiers
		}
	}
}

// tierOfMessage returns that in which a message has probably come, since both ends rank a flow alike.
func (h *Host) tierOfMessage(m *wire.Message) policy.Tier {
	if h.config.DSCP.IsZero() || !m.Kind.FromSender() {
		return 0
	}
	if in := h.inbound.byKey[m.Key]; in != nil && in.gated.Joined() {
		return h.gates[coflow.Ingress].Tier(&in.gated, in.offset)
	}
	return 0
}

// markLink comes before a flow's message, with any payload from an offset on.
func (h *Host) markLink(now coflow.Time, out *Outbound, offset coflow.Bytes) {
	if h.config.DSCP.IsZero() {
		return
	}
	until := &out.peer.tierUntil
	until[h.gates[coflow.Egress].Tier(&out.gated, offset)] = now + tierLasts
	first := policy.Tier(0)
	for until[first] <= now {
		first++
	}
	h.shell.(Marker).MarkLink(out.Peer, h.dscp(first))
}

// markLane must precede any grant with which TCP can send.
func (h *Host) markLane(f *flow) {
	if f.side == coflow.Egress && !h.config.DSCP.IsZero() {
		terms := f.lane.terms
		terms.DSCP = h.dscp(h.gates[coflow.Egress].Tier(&f.gated, f.offset))
		f.lane.setTerms(terms)
	}
}
