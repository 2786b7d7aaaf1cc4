package host

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A shuffle among 2,000 hosts has four million flows, and no leader can read a mark for each in every heartbeat. So a host
// with more flows than its lease's budget withholds marks, and tells the sum of what it has received of each coflow instead.
// It still saves them, and tells a mark as soon as no sum may stand in for it:
//
//   - Either end tells it when the leader misses the other, when a link between them breaks, or when its flow fails.
//   - A receiver tells it once if an earlier agent may have received some of the coflow's streams or connections in place,
//     since the sum then lacks those. From then on a subtotal of the marks so told stands in, until the next full report.
//     Each agent's tunnels have a sum of their own, which lacks nothing.
//   - The mark of a flow within one host has no second witness, and is never withheld.
//
// A tenant can bring each of those about, so the marks that are told also keep to a rate: see ackpace.go.

// A summer is what a host keeps of sums, apart from each coflow's own.
type summer struct {
	markBudget int       // 0 for no limit
	wholeAbove coflow.ID // Coflows with higher IDs have begun under this agent.
	subtotalID uint64    // is new with each full report
}

// coflowSums are what this agent has moved of one coflow.
type coflowSums struct {
	ofHost    sum // in streams and in connections in place
	ofTunnels sum
	sent      sum           // what its tunnels have sent, in case a coflow completes before their exits are heard
	subtotal  sum           // of the marks that are inSubtotal, or were until they were forgotten
	members   coflow.FlowID // how many those are
	partial   bool          // An earlier agent has had a part of the coflow.
}

type sum struct {
	bytes, told coflow.Bytes
	needed      bool // It has stood in for a mark.
}

// A markWait decides whether a mark may be withheld.
type markWait struct {
	peer       *peer  // nil if it may not
	faults     uint32 // the peer's, when the mark rose after it was last told
	inbound    bool
	arriving   bool // Its flow has received bytes since it was last told, and has not ended.
	inSubtotal bool
	pressing   bool // It must go into the next report.
}

// hearOfSums takes a lease, before its fence is adopted.
func (h *Host) hearOfSums(now coflow.Time, l *wire.Lease) {
	h.markBudget = int(l.MarkBudget)
	if h.fence == (wire.Fence{}) || h.fence.Epoch != l.Fence.Epoch {
		h.wholeAbove = l.HighestID
	}
	for _, peer := range l.Missing {
		h.releaseMarksOf(now, peer)
	}
}

// BeganElsewhere says that some of a flow's bytes may have come before this agent counted them.
func (in *Inbound) BeganElsewhere() { in.coflow.marks.partial = true }

func (h *Host) isCrowded() bool {
	return h.markBudget > 0 && max(h.allMarks, len(h.outbound.all)+len(h.inbound.all)) > h.markBudget
}

// mayWait comes before a mark rises, and names the host at its other end.
func (h *Host) mayWait(m *mark, other coflow.Host, side coflow.Side) {
	m.inbound = m.inbound || side == coflow.Ingress
	m.arriving = side == coflow.Ingress
	if m.due == told && other != h.config.Host {
		m.peer = h.peer(other)
		m.faults = m.peer.faults
	}
}

// releaseMarksOf follows a sign that a peer's agent may have died, perhaps with a sum that it had yet to tell.
func (h *Host) releaseMarksOf(now coflow.Time, peer coflow.Host) {
	p := h.peer(peer)
	p.faults++
	if p.withheldMarks {
		p.withheldMarks = false
		h.reportBy(h.pace.Urgent(now + reportGap))
	}
}

// withholdMark reports whether a sum stands in for a mark, and has that sum told if it is this host's.
func (h *Host) withholdMark(m *mark) bool {
	if m.pressing || m.peer == nil {
		return false
	}
	if m.peer.faults != m.faults {
		m.pressing = true
		return false
	}
	if h.lacksSum(m) && !m.inSubtotal {
		return false
	}
	m.needSum()
	m.peer.withheldMarks = true
	return true
}

// lacksSum reports whether a mark is of bytes that this host has received, and its sum of those may not be whole.
func (h *Host) lacksSum(m *mark) bool {
	return m.inbound && !m.Sink.IsOfTunnels() && (m.coflow.marks.partial || m.Coflow <= h.wholeAbove)
}

// enrolMark returns the subtotal that a crowded host's mark joins as it is told, or 0.
func (h *Host) enrolMark(m *mark) uint64 {
	if m.inSubtotal || !m.arriving || m.peer == nil || !h.lacksSum(m) {
		return 0
	}
	m.inSubtotal = true
	m.coflow.marks.subtotal.bytes += m.Bytes
	m.coflow.marks.members++
	return h.subtotalID
}

// needSum has this host tell the sum that has a mark's bytes, if it keeps one.
func (m *mark) needSum() {
	switch sums := &m.coflow.marks.coflowSums; {
	case m.inSubtotal:
		sums.subtotal.needed = true
	case m.inbound && m.Sink.IsOfTunnels():
		sums.ofTunnels.needed = true
	case m.inbound:
		sums.ofHost.needed = true
	case m.Sink.IsOfTunnels():
		sums.sent.needed = true
	}
}

func (s *sum) isUntold() bool { return s.needed && s.bytes > s.told }

// hasUntoldSum concerns only what has been received.
func (s *coflowSums) hasUntoldSum() bool {
	return s.ofHost.isUntold() || s.subtotal.isUntold() || s.ofTunnels.isUntold()
}

// appendSums appends the sums that go with a coflow's row. A flow's end changes its coflow, so the report that tells of it
// has them. What tunnels have sent is told only if the coflow has done more than grow.
func (h *Host) appendSums(marks []wire.Mark, c *hostCoflow, full, eventful bool) []wire.Mark {
	tell := func(s *sum, as wire.Mark) {
		if s.isUntold() || s.needed && full {
			s.told = s.bytes
			as.Coflow, as.Bytes, as.Sum = c.id, s.bytes, true
			marks = append(marks, as)
		}
	}
	own, tunnels := wire.HostSink(h.config.Host), wire.TunnelSink(h.config.Host, h.config.Incarnation)
	tell(&c.marks.ofHost, wire.Mark{Sink: own})
	tell(&c.marks.subtotal, wire.Mark{Sink: own, Subtotal: h.subtotalID, Flow: c.marks.members})
	tell(&c.marks.ofTunnels, wire.Mark{Sink: tunnels})
	if full || eventful {
		tell(&c.marks.sent, wire.Mark{Sink: tunnels.AsSource()})
	}
	return marks
}
