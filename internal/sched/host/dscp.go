package host

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// Where switches have a queue for each policy.Tier, a sender marks large coflows' packets. See tiers.go in package paths.

// A Marker is a Shell that can mark packets. Config.DSCP needs one.
type Marker interface {
	// MarkLink comes before a Send, and gives the DSCP for the link that this host dials to peer.
	MarkLink(peer coflow.Host, dscp uint8)
}

func (c *Config) dscp(tier policy.Tier) uint8 {
	if tier == 0 {
		return 0
	}
	return c.DSCP[tier-1]
}

// tierOf returns that in which a sender's message has probably come, since both ends rank a flow alike.
func (r *Receiver) tierOf(m *wire.Message) policy.Tier {
	if r.config.DSCP.IsZero() {
		return 0
	}
	if in := r.flows.byKey[m.Key]; in != nil && in.gated.Joined() {
		return r.sched.gate.Tier(&in.gated, in.offset)
	}
	return 0
}

// markLink comes before a flow's message, with any payload from an offset on.
func (s *sendScheduler) markLink(now coflow.Time, out *Outbound, offset coflow.Bytes) {
	if !s.config.DSCP.IsZero() {
		tier := out.peer.LinkTier(now, s.gate.Tier(&out.gated, offset))
		s.net.shell.(Marker).MarkLink(out.Peer, s.config.dscp(tier))
	}
}

// markLane must precede any grant with which TCP can send.
func (p *lanePort) markLane(f *flow) {
	if f.side == coflow.Egress && !p.config.DSCP.IsZero() {
		terms := f.lane.terms
		terms.DSCP = p.config.dscp(p.gate.Tier(&f.gated, f.offset))
		f.lane.setTerms(terms)
	}
}
