package counts

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A shuffle among 2,000 hosts has four million flows, and no leader can read a watermark for each in every heartbeat. So a host
// with more flows than its lease's budget withholds watermarks, and tells the sum of what it has received of each coflow instead.
// It still saves them, and tells a watermark as soon as no sum may stand in for it:
//
//   - Either end tells it when the leader misses the other, when a link between them breaks, or when its flow fails.
//   - A receiver tells it once if an earlier agent may have received some of the coflow's streams or connections in place,
//     since the sum then lacks those. From then on a subtotal of the watermarks so told stands in, until the next full report.
//     Each agent's tunnels have a sum of their own, which lacks nothing.
//   - The watermark of a flow within one host is known to no other agent, and is never withheld.
//
// A tenant can bring each of those about, so the watermarks that are told also keep to a rate: see package quota.

type sum struct {
	bytes, told coflow.Bytes
	needed      bool // It has stood in for a watermark.
}

// A markWait decides whether a watermark may be withheld.
type markWait struct {
	peer       *peer  // nil if it may not
	faults     uint32 // the peer's, when the watermark rose after it was last told
	inbound    bool
	arriving   bool // Its flow has received bytes since it was last told, and has not ended.
	inSubtotal bool
	pressing   bool // It must go into the next report.
}

// A peer is the host at the other end of some watermarks.
type peer struct {
	faults   uint32 // how often a link to or from it has been lost, or a lease has called it missing
	withheld bool   // some watermarks, since the last of those
}

func (k *Keeper) peer(id coflow.Host) *peer {
	p := k.peers[id]
	if p == nil {
		p = new(peer)
		k.peers[id] = p
	}
	return p
}

// Hear takes a lease. It reports whether withheld watermarks have fallen due.
func (k *Keeper) Hear(l *wire.Lease) (due bool) {
	k.budget, k.start = int(l.MarkBudget), l.Start
	for _, missing := range l.Missing {
		due = k.LosePeer(missing) || due
	}
	return due
}

// LosePeer follows a sign that a peer's agent may have died, perhaps with a sum that it had yet to tell.
// It reports whether withheld watermarks have fallen due.
func (k *Keeper) LosePeer(id coflow.Host) (due bool) {
	p := k.peer(id)
	p.faults++
	due, p.withheld = p.withheld, false
	return due
}

// IsCrowded reports whether a host with so many flows withholds watermarks.
func (k *Keeper) IsCrowded(flows int) bool { return k.budget > 0 && max(k.allMarks, flows) > k.budget }

// mayWait comes before a watermark rises, and names the host at its other end.
func (k *Keeper) mayWait(m *watermark, other coflow.Host, side coflow.Side) {
	m.inbound = m.inbound || side == coflow.Ingress
	m.arriving = side == coflow.Ingress
	if m.due == told && other != k.host {
		m.peer = k.peer(other)
		m.faults = m.peer.faults
	}
}

// withholdMark reports whether a sum stands in for a watermark, and has that sum told if it is this host's.
func (k *Keeper) withholdMark(m *watermark) bool {
	if m.pressing || m.peer == nil {
		return false
	}
	if m.peer.faults != m.faults {
		m.pressing = true
		return false
	}
	if k.lacksSum(m) && !m.inSubtotal {
		return false
	}
	m.needSum()
	m.peer.withheld = true
	return true
}

// lacksSum reports whether a watermark belongs in a sum of this host's that outlives its agents, and may not be whole.
func (k *Keeper) lacksSum(m *watermark) bool {
	return (m.inbound || m.Sink.IsOfUploads()) && !m.Sink.IsOfTunnels() && !k.HasSeenAll(m.coflow)
}

// HasSeenAll reports whether the log shows that no earlier agent of this host can have had a part of a coflow.
func (k *Keeper) HasSeenAll(c *Coflow) bool {
	return !c.partial && k.start != 0 && c.ticket.Turnover >= k.start
}

// enrolMark returns the subtotal that a crowded host's watermark joins as it is told, or 0.
func (k *Keeper) enrolMark(m *watermark) uint64 {
	if m.inSubtotal || !m.arriving || m.peer == nil || !k.lacksSum(m) {
		return 0
	}
	m.inSubtotal = true
	m.coflow.subtotal.bytes += m.Bytes
	m.coflow.members++
	return k.subtotalID
}

// needSum has this host tell the sum that has a watermark's bytes, if it keeps one.
func (m *watermark) needSum() {
	switch sums := m.coflow; {
	case m.inSubtotal:
		sums.subtotal.needed = true
	case m.Sink.IsOfUploads():
		sums.uploaded.needed = true
	case m.inbound && m.Sink.IsOfTunnels():
		sums.ofTunnels.needed = true
	case m.inbound:
		sums.ofHost.needed = true
	case m.Sink.IsOfTunnels():
		sums.sent.needed = true
	}
}

func (s *sum) isUntold() bool { return s.needed && s.bytes > s.told }

// HasUntoldSum leaves out what tunnels have sent.
func (c *Coflow) HasUntoldSum() bool {
	return c.ofHost.isUntold() || c.uploaded.isUntold() || c.subtotal.isUntold() || c.ofTunnels.isUntold()
}

// AppendSums appends the sums that go with a coflow's row. A flow's end changes its coflow, so the report that tells of it
// has them. What tunnels have sent is told only if the coflow has done more than grow.
func (k *Keeper) AppendSums(watermarks []wire.Watermark, c *Coflow, full, eventful bool) []wire.Watermark {
	tell := func(s *sum, as wire.Watermark) {
		if s.isUntold() || s.needed && full && s.bytes > 0 {
			s.told = s.bytes
			as.Coflow, as.Bytes, as.Sum = c.id, s.bytes, true
			watermarks = append(watermarks, as)
		}
	}
	own, tunnels := wire.HostSink(k.host), wire.TunnelSink(k.host, k.incarnation)
	tell(&c.ofHost, wire.Watermark{Sink: own})
	tell(&c.uploaded, wire.Watermark{Sink: wire.UploadSink(k.host)})
	tell(&c.subtotal, wire.Watermark{Sink: own, Subtotal: k.subtotalID, Flow: c.members})
	tell(&c.ofTunnels, wire.Watermark{Sink: tunnels})
	if full || eventful {
		tell(&c.sent, wire.Watermark{Sink: tunnels.AsSource()})
	}
	return watermarks
}
