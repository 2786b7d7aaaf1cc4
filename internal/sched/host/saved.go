package host

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// SavedAcks are one coflow's acknowledgements and counts, in a form that can outlive the agent. Once a flow's tasks
// have exited, its two agents hold the only evidence that it arrived, until a leader has saved that.
type SavedAcks struct {
	Ticket coflow.Ticket
	Logs   [2][]byte
	Counts []wire.RelayedCount // the agent's own, and those that it relays
}

// SaveAcks returns the acknowledgements and counts of the coflows that have not ended, and a number that grows whenever
// they do. The bytes are never changed afterwards, so they may be read while the host goes on.
func (h *Host) SaveAcks() (saved []SavedAcks, version uint64) {
	for _, c := range h.coflows {
		counts := h.countsToSave(c)
		if c.acks.count > 0 || len(counts) > 0 {
			saved = append(saved, SavedAcks{c.ticket, [2][]byte{c.acks.received.bytes, c.acks.sent.bytes}, counts})
		}
	}
	return saved, h.ackVersion
}

// RestoreAcks takes over what an earlier agent has saved, and reports it to the leader. Stale acknowledgements are
// still true, and do no harm.
func (h *Host) RestoreAcks(now coflow.Time, saved []SavedAcks) {
	for _, s := range saved {
		if s.Ticket.Life.Differs(h.life) {
			continue
		}
		c := h.coflowFor(now, s.Ticket)
		h.restoreCounts(now, c, s.Counts)
		seen := map[loggedAck]bool{} // Readers confirm their flows again at each restart, and the copies must not pile up.
		for _, bytes := range s.Logs {
			for log := (ackLog{coflow: c.id, bytes: bytes}); log.reported < len(bytes); {
				ack := log.next()
				if seen[ack] {
					continue
				}
				seen[ack] = true
				h.logAck(now, c, ack)
				if ack.Stage == wire.Delivered && ack.Receiver == h.config.Host { // Its writer may come back, and must not deliver it again.
					key := coflow.FlowKey{Coflow: c.id, Flow: ack.Flow, Attempt: ack.Attempt}
					h.rememberDelivery(key, outcome{anyPeer: true, writer: ack.writer, size: ack.Bytes})
				}
			}
		}
	}
}
