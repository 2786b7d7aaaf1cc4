package plan

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A subtotal is the sum of some of a sink's watermarks, which a restarted agent tells in place of a sum of all. It names each of
// them once. The subtotal and the sink's other watermarks add up to a lower bound of the sink's sum, and only that is saved.
// See journal/decisions/counts-stay-current-at-scale.md.
type subtotal struct {
	id      uint64
	members coflow.FlowID // how many watermarks have been named
	marked  coflow.Bytes  // their part of the sink's marked bytes
	sum     coflow.Bytes  // as last told
}

// enrol follows the raise of a watermark that is named as a member. A folded one cannot be, since its size is no longer known.
func (m *marks) enrol(heard wire.Watermark) {
	part := m.subtotals[heard.Sink]
	if part == nil || part.id != heard.Subtotal {
		if m.subtotals == nil {
			m.subtotals = map[wire.Sink]*subtotal{}
		}
		part = &subtotal{id: heard.Subtotal}
		m.subtotals[m.sinkOf(heard.Sink).Sink] = part // The sink counts towards the coflow's memory.
	}
	key := markKey{heard.Flow, uint64(heard.Attempt)}
	if mark, open := m.open[key]; open {
		mark.subtotal = part
		m.open[key] = mark
		part.members++
		part.marked = addBytes(part.marked, mark.bytes)
	}
}

// subtotalOf returns the subtotal that a sum is of, or nil unless all of its members are known.
func (m *marks) subtotalOf(sum wire.Watermark) *subtotal {
	if part := m.subtotals[sum.Sink]; part != nil && part.id == sum.Subtotal && part.members == sum.Flow {
		return part
	}
	return nil
}

// raiseBySubtotal reports whether the sink's subtotal has raised its sum.
func (m *marks) raiseBySubtotal(s *sink) bool {
	if m.subtotals == nil {
		return false
	}
	part := m.subtotals[s.Sink]
	return part != nil && part.sum > part.marked && m.raiseSum(s, addBytes(s.marked, part.sum-part.marked))
}

// checkSubtotal has a host name a subtotal's members again if the planner has missed any.
func (s *coflowShard) checkSubtotal(sum wire.Watermark) {
	if m := s.marksOf(sum.Coflow); m != nil && m.subtotalOf(sum) == nil {
		s.toResync = append(s.toResync, coflow.Host(sum.Sink))
	}
}

// resyncHosts asks for the full reports that coflow shards have found needed.
func (p *Planner) resyncHosts(now coflow.Time) {
	for _, s := range p.coflowShards {
		for _, id := range s.toResync {
			if h := p.hosts[id]; h != nil {
				h.synced = false
				p.hostShardOf(id).scheduleLease(now, h, atOnce)
			}
		}
		s.toResync = s.toResync[:0]
	}
}
