package host

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// SavedAcks are one coflow's acknowledgements, in a form that can outlive the agent. Once a flow's tasks have exited,
// its two agents hold the only evidence that it arrived, until a leader has saved that.
type SavedAcks struct {
	Ticket coflow.Ticket
	Logs   [2][]byte
	// Counts are this agent's and its predecessors'. Readers' receipts cannot replace them, since a leader cannot tell
	// which of the bytes that those prove it has counted already.
	Counts []wire.SavedCount
}

// keptCounts bounds the incarnations whose counts of one coflow are handed on. The oldest are dropped.
const keptCounts = 16

// SaveAcks returns the acknowledgements and counts of the coflows that have not ended, and a number that grows whenever
// they do. The bytes are never changed afterwards, so they may be read while the host goes on.
func (h *Host) SaveAcks() (saved []SavedAcks, version uint64) {
	for _, u := range h.order {
		counts := h.countsToSave(u)
		if u.acks.count > 0 || len(counts) > 0 {
			saved = append(saved, SavedAcks{u.ticket, [2][]byte{u.acks.own.bytes, u.acks.echoed.bytes}, counts})
		}
	}
	return saved, h.ackVersion
}

func (h *Host) countsToSave(u *use) []wire.SavedCount {
	if u.state.Ended() || u.id.Standing() || !u.ticketed {
		return nil
	}
	own := wire.SavedCount{Coflow: u.id, Incarnation: h.config.Incarnation, Received: u.ports[coflow.Ingress].Bytes, Spent: u.spent}
	if own.Received == 0 && own.Spent == 0 {
		return u.recalled
	}
	counts := append(slices.Clone(u.recalled), own)
	return counts[max(len(counts)-keptCounts, 0):]
}

// RecallAcks takes over what an earlier agent has saved, and tells it to the leader. Old ones are still true, and do no harm.
func (h *Host) RecallAcks(now coflow.Time, saved []SavedAcks) {
	for _, s := range saved {
		u := h.ticketedUse(now, s.Ticket)
		u.recalled = s.Counts
		h.ackVersion++
		seen := map[loggedAck]bool{} // Readers confirm their flows again at each restart, and the copies must not pile up.
		for _, bytes := range s.Logs {
			for log := (ackLog{coflow: u.id, bytes: bytes}); log.told < len(bytes); {
				ack := log.next()
				if seen[ack] {
					continue
				}
				seen[ack] = true
				h.logAck(now, u, ack)
				if ack.Stage == wire.Delivered && ack.Receiver == h.config.Host { // Its writer may come back, and must not deliver it again.
					key := coflow.FlowKey{Coflow: u.id, Flow: ack.Flow, Attempt: ack.Attempt}
					h.retire(key, outcome{anyPeer: true, writer: ack.writer, size: ack.Bytes})
				}
			}
		}
	}
}

// HadReader says that an earlier agent has sent bytes of the flow, so that its receiver must not wait long for a reader.
func (out *Outbound) HadReader() { out.attended = true }
