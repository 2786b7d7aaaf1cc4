package host

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A coflow's attained service is the sum of what each incarnation of each agent has handed to readers. The leader keeps
// the highest figure that it has heard for each incarnation, so anyone may tell it a lower bound, at any time and twice.
//
// An agent that dies takes its latest count with it. Those who have seen the bytes rebuild that count as
//
//	base + the tails of all flows
//
// A base is the agent's count at a moment when none of the coflow's bytes were under way, and a flow's tail is what the
// flow has carried since. Only the highest base matters. No byte is in both a base and its tails, so the sum is never
// too high, and a witness that has died too costs only its own tail. There are two kinds of witness:
//
//   - Readers get a base and their tail in each receipt. The agent's successor adds their tails up.
//   - Senders get a base in each message, and know their own tails. The leader adds those up. Bytes are under way for a
//     sender from their credit on, so its bases are older than a reader's.
//
// A living receiver's count is relayed too, when a tunnel's flow to it ends. Such a flow has no acknowledgement that
// would tell the leader its size, and its coflow can complete on the word of the tunnel's entrance alone.

const (
	// maxRelayed bounds the counts that a host relays for one coflow. The oldest are dropped.
	maxRelayed = 4096
	// countsPerReport keeps a report far below what the leader will read, also when all links have broken at once.
	countsPerReport = 1 << 15
	// maxTails bounds the flows whose receipts are added to one base.
	maxTails = 1 << 14
)

// counting is what a host keeps of one coflow, so that no agent's death leaves the coflow's count short.
type counting struct {
	// These two are sums over the coflow's open inbound flows.
	inTransit, onCredit coflow.Bytes
	readerBase          coflow.Bytes // the count when inTransit was last 0
	senderBase          coflow.Bytes // the count when both sums were last 0

	receivers    map[coflow.Host]*witnessedCount // of the latest known incarnation of each host that this one sends to
	predecessors map[uint64]*witnessedCount      // of this host's earlier incarnations
	relayed      []*witnessedCount               // the counts that the leader needs, the oldest first
}

// A witnessedCount is what this host knows of another incarnation's count.
type witnessedCount struct {
	wire.RelayedCount
	relayed   bool // The count is among those that the leader needs.
	lost      bool // The incarnation may be dead, so the leader must soon hear of any change.
	tunnelled bool // A tunnel's flow to the incarnation has ended, so the leader needs the count though it lives.
	queued    bool // The count is in the host's queuedCounts.

	// Receipts are added up here, and their sum goes into Bytes.
	receiptBase, tailSum coflow.Bytes
	tails                map[coflow.FlowKey]coflow.Bytes
}

// A tail places a flow against a base: the flow's bytes from an offset on are not in that base.
type tail struct{ base, from coflow.Bytes }

// The receiving agent.

// arrive notes that a flow's next n bytes have arrived. They count once they have been Handed.
func (in *Inbound) arrive(n coflow.Bytes) {
	if in.Metered {
		return
	}
	c := in.coflow
	if in.tail.base != c.readerBase {
		in.tail = tail{c.readerBase, in.offset}
	}
	in.transit += n
	c.inTransit += n
}

// Receipt returns the receipt, as yet unsigned, for the frame that Receive has just accepted.
func (h *Host) Receipt(in *Inbound) wire.Receipt {
	return wire.Receipt{
		Incarnation: h.config.Incarnation, Offset: in.offset, Base: in.tail.base, Tail: in.offset - in.tail.from, Sender: in.Peer,
	}
}

// Handed says that a flow's next n bytes will reach its reader even if this agent dies now. Only then do they count,
// because a successor goes on from what the reader holds. The flow may have ended since the bytes arrived.
func (h *Host) Handed(now coflow.Time, in *Inbound, n coflow.Bytes) {
	n = min(n, in.transit)
	if n == 0 {
		return
	}
	c := in.coflow
	in.transit -= n
	c.addService(coflow.Ingress, n)
	h.ackVersion++
	if in.ended { // The coflow may be about to complete.
		h.markChanged(c)
		h.reportBy(h.pace.Urgent(now))
	} else {
		c.inTransit -= n
	}
	c.advanceBases()
}

// Count adds n bytes of a Metered flow to its coflow's count. It returns what a successor must pass to InheritCount.
func (h *Host) Count(in *Inbound, n coflow.Bytes) (incarnation uint64, total coflow.Bytes) {
	c := in.coflow
	c.addService(coflow.Ingress, n)
	h.ackVersion++
	c.advanceBases()
	return h.config.Incarnation, c.ports[coflow.Ingress].Bytes
}

// advanceBases must follow every change of the bytes that are in transit or on credit.
func (c *hostCoflow) advanceBases() {
	if c.inTransit > 0 {
		return
	}
	c.readerBase = c.ports[coflow.Ingress].Bytes
	if c.onCredit == 0 {
		c.senderBase = c.readerBase
	}
}

// The receiving agent's successor.

// ShowReceipt takes in a genuine receipt from a reader. Showing one again has no effect.
func (h *Host) ShowReceipt(now coflow.Time, t coflow.Ticket, key coflow.FlowKey, r wire.Receipt) {
	if r.Incarnation == h.config.Incarnation {
		return
	}
	c := h.coflowFor(now, t)
	w := h.predecessor(c, r.Incarnation)
	if r.Base > w.receiptBase || w.tails == nil {
		w.receiptBase = r.Base
		w.tailSum = 0
		w.tails = map[coflow.FlowKey]coflow.Bytes{}
	}
	if r.Base == w.receiptBase && r.Tail > w.tails[key] && len(w.tails) < maxTails {
		w.tailSum += r.Tail - w.tails[key]
		w.tails[key] = r.Tail
	}
	if proved := max(w.receiptBase+w.tailSum, r.Base+r.Tail); proved > w.Bytes {
		w.Bytes = proved
		h.relay(now, c, w)
	}
}

// InheritCount says that an earlier incarnation had counted at least so many bytes of a coflow.
func (h *Host) InheritCount(now coflow.Time, t coflow.Ticket, incarnation uint64, total coflow.Bytes) {
	c := h.coflowFor(now, t)
	if w := h.predecessor(c, incarnation); total > w.Bytes {
		w.Bytes = total
		h.relay(now, c, w)
	}
}

func (h *Host) predecessor(c *hostCoflow, incarnation uint64) *witnessedCount {
	w := c.predecessors[incarnation]
	if w == nil {
		if c.predecessors == nil {
			c.predecessors = map[uint64]*witnessedCount{}
		}
		w = &witnessedCount{RelayedCount: wire.RelayedCount{Coflow: c.id, Host: h.config.Host, Incarnation: incarnation}}
		c.predecessors[incarnation] = w
	}
	return w
}

// The sending agent.

// witnessResume follows a flow to the incarnation that has resumed it. The bytes that the flow must send again were
// never handed over, so they are taken out of its tail.
func (h *Host) witnessResume(now coflow.Time, out *Outbound, m *wire.Message) {
	if out.Uncounted {
		return
	}
	w := h.liveReceiver(out.coflow, out.Peer, m.Incarnation)
	if w == out.witnessed && m.Base == out.tail.base {
		out.tail.from = min(out.tail.from, m.Offset)
		return
	}
	h.closeTail(now, out, min(m.Offset, out.offset))
	out.witnessed = w
	out.tail = tail{m.Base, m.Offset}
}

// liveReceiver returns what is known of an incarnation that has just been heard, and so can report for itself.
func (h *Host) liveReceiver(c *hostCoflow, host coflow.Host, incarnation uint64) *witnessedCount {
	w := c.receivers[host]
	if w == nil || w.Incarnation != incarnation {
		if c.receivers == nil {
			c.receivers = map[coflow.Host]*witnessedCount{}
		}
		w = &witnessedCount{RelayedCount: wire.RelayedCount{Coflow: c.id, Host: host, Incarnation: incarnation, Sender: h.config.Incarnation}}
		c.receivers[host] = w
	}
	w.lost = false
	if w.relayed && !w.tunnelled {
		w.relayed = false
		c.relayed = slices.DeleteFunc(c.relayed, func(other *witnessedCount) bool { return other == w })
	}
	return w
}

// witnessCount takes the counts in a message from the incarnation that has resumed the flow.
func (out *Outbound) witnessCount(m *wire.Message) {
	w := out.witnessed
	if w == nil {
		return
	}
	if m.Base > out.tail.base { // The flow had no credit when that base was taken, and has had none since.
		out.tail = tail{m.Base, out.offset}
	}
	if m.Base > w.Base {
		w.Base = m.Base
		w.Sent = 0
	}
	w.Bytes = max(w.Bytes, m.Counted)
}

// closeTail adds a flow's tail to its receiver's count, up to an offset below which nothing will be delivered again.
// That is known only when the flow has ended, or has been resumed by another incarnation.
func (h *Host) closeTail(now coflow.Time, out *Outbound, upTo coflow.Bytes) {
	w := out.witnessed
	if w == nil || out.Metered || out.tail.base != w.Base || upTo <= out.tail.from {
		return
	}
	w.Sent += upTo - out.tail.from
	if w.lost {
		h.relay(now, out.coflow, w)
	}
}

// relayTunnelCount puts the receiver's count into the report that tells of the end of a tunnel's flow.
func (h *Host) relayTunnelCount(out *Outbound) {
	if w := out.witnessed; w != nil && out.Key.Flow >= coflow.FirstTunnelFlow && out.Peer != h.config.Host {
		w.tunnelled = true
		h.keepForLeader(out.coflow, w)
	}
}

// relayCountsOf has the leader told what this host knows of a receiver that may have died.
func (h *Host) relayCountsOf(now coflow.Time, peer coflow.Host) {
	for _, c := range h.coflows {
		if w := c.receivers[peer]; w != nil && !w.lost {
			w.lost = true
			h.relay(now, c, w)
		}
	}
}

// Telling the leader.

// relay has the leader told a count soon.
func (h *Host) relay(now coflow.Time, c *hostCoflow, w *witnessedCount) {
	if h.keepForLeader(c, w) {
		h.reportBy(h.pace.Change(now))
	}
}

// keepForLeader puts a count into the next report, into every full one, and among those that are saved. It reports
// whether the leader has any use for the count.
func (h *Host) keepForLeader(c *hostCoflow, w *witnessedCount) bool {
	if c.state.Ended() || c.id.Standing() {
		return false
	}
	if !w.relayed {
		if len(c.relayed) == maxRelayed {
			c.relayed[0].relayed = false
			c.relayed[0].lost = false
			c.relayed = slices.Delete(c.relayed, 0, 1)
		}
		w.relayed = true
		c.relayed = append(c.relayed, w)
	}
	h.queueCount(w)
	h.ackVersion++
	return true
}

func (h *Host) queueCount(w *witnessedCount) {
	if !w.queued {
		w.queued = true
		h.queuedCounts = append(h.queuedCounts, w)
	}
}

// repeatCounts has all relayed counts reported again, for a full report.
func (h *Host) repeatCounts() {
	for _, c := range h.coflows {
		if c.state.Ended() {
			continue
		}
		for _, w := range c.relayed {
			h.queueCount(w)
		}
	}
}

// takeCounts returns the queued counts that fit one report.
func (h *Host) takeCounts() (counts []wire.RelayedCount) {
	taken := min(len(h.queuedCounts), countsPerReport)
	for _, w := range h.queuedCounts[:taken] {
		w.queued = false
		if w.relayed {
			counts = append(counts, w.RelayedCount)
		}
	}
	h.queuedCounts = slices.Delete(h.queuedCounts, 0, taken)
	return counts
}

// countsToSave returns the relayed counts and this agent's own.
func (h *Host) countsToSave(c *hostCoflow) (counts []wire.RelayedCount) {
	if c.state.Ended() || c.id.Standing() || !c.ticketed {
		return nil
	}
	for _, w := range c.relayed {
		counts = append(counts, w.RelayedCount)
	}
	if own := c.ports[coflow.Ingress].Bytes; own > 0 {
		counts = append(counts, wire.RelayedCount{Coflow: c.id, Host: h.config.Host, Incarnation: h.config.Incarnation, Bytes: own})
	}
	return counts
}

// restoreCounts relays the counts that an earlier agent has saved.
func (h *Host) restoreCounts(now coflow.Time, c *hostCoflow, counts []wire.RelayedCount) {
	for _, count := range counts {
		w := &witnessedCount{RelayedCount: count}
		if count.Host == h.config.Host && count.Sent == 0 {
			w = h.predecessor(c, count.Incarnation)
			w.Bytes = max(w.Bytes, count.Bytes)
		}
		h.relay(now, c, w)
	}
}
