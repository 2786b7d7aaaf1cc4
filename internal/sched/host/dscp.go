package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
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

// tierOf returns that in which a flow's message has probably come, since both ends rank a flow alike. The flow may be nil.
func (r *Receiver) tierOf(in *Inbound) policy.Tier {
	if r.config.DSCP.IsZero() || in == nil || !in.gated.Joined() {
		return 0
	}
	return r.sched.gate.Tier(&in.gated, in.offset)
}

// markLink comes before a flow's message, with any payload from an offset on.
func (s *sendScheduler) markLink(now coflow.Time, out *Outbound, offset coflow.Bytes) {
	if !s.config.DSCP.IsZero() {
		tier := out.peer.LinkTier(now, s.gate.Tier(&out.gated, offset))
		s.net.shell.(Marker).MarkLink(out.Peer, s.config.dscp(tier))
	}
}

// markLane must precede any grant with which TCP can send.
func (p *lanePort) markLane(now coflow.Time, f *flow) {
	if f.side == coflow.Egress && !p.config.DSCP.IsZero() {
		terms := f.lane.terms
		terms.DSCP = p.config.dscp(p.gate.Tier(&f.gated, f.offset))
		if f.mayBeProbed(now) { // The kernel would use a probe's credit before the agent knew what that is.
			terms.DSCP = 0
		}
		f.lane.setTerms(terms)
	}
}

// mayBeProbed reports whether a lane's next credit is likely to be a probe's. A new backlog can get one at its receiver's very next review.
// But a lane that has just moved keeps its mark while credit comes promptly, or a program that writes in bursts would send them all in the top class.
// See journal/bugs/in-place/first-probes-were-marked.md.
func (f *flow) mayBeProbed(now coflow.Time) bool {
	const promptCredit = 10 * time.Millisecond
	return f.offset == 0 || now-f.movedAt >= probeAllAfter || f.movedAt < f.backloggedAt && now-f.backloggedAt >= promptCredit
}
