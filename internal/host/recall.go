package host

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// SavedAcks are one coflow's acknowledgements, in a form that can outlive the agent. Once a flow's tasks have exited,
// its two agents hold the only evidence that it arrived, until a leader has saved that.
type SavedAcks struct {
	Ticket coflow.Ticket
	Logs   [2][]byte
}

// SaveAcks returns the acknowledgements of the coflows that have not ended, and a number that grows whenever one is
// added. The bytes are never changed afterwards, so they may be read while the host goes on.
func (h *Host) SaveAcks() (saved []SavedAcks, version uint64) {
	for _, u := range h.order {
		if u.acks.count > 0 {
			saved = append(saved, SavedAcks{u.ticket, [2][]byte{u.acks.own.bytes, u.acks.echoed.bytes}})
		}
	}
	return saved, h.ackVersion
}

// RecallAcks takes over what an earlier agent has saved, and tells it to the leader. Old ones are still true, and do no harm.
func (h *Host) RecallAcks(now coflow.Time, saved []SavedAcks) {
	for _, s := range saved {
		u := h.ticketedUse(now, s.Ticket)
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
