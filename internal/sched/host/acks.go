package host

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/acklog"
)

// Unproved stands for the size of a delivered flow that no receipt proves.
const Unproved coflow.Bytes = -1

// acknowledge notes that a flow of that size, which may be Unproved, has been delivered.
func (h *Host) acknowledge(now coflow.Time, c *hostCoflow, key coflow.FlowKey, receiver coflow.Host, size coflow.Bytes, writer coflow.Writer) {
	ack := wire.Acked{Coflow: c.id, Flow: key.Flow, Attempt: key.Attempt, Receiver: receiver, Bytes: max(size, 0), Unproved: size == Unproved}
	h.logAck(now, c, acklog.Entry{Acked: ack, Writer: writer})
	if receiver == h.config.Host {
		h.sendReceipt(c, key, wire.Delivered)
	}
}

// maxReceipts bounds what one host sends for a coflow, so that a wide shuffle does not swamp its home. Its job hears that
// it is delivered when it is complete.
const maxReceipts = 1024

// sendReceipt tells a coflow's home what the leader is told of an attempt that is received here. None is repeated.
func (h *Host) sendReceipt(c *hostCoflow, key coflow.FlowKey, stage wire.Stage) {
	hasRoom := c.receipts < maxReceipts || stage == wire.Begun
	if origin := c.ticket.Origin; origin.Quota != 0 && key.Flow < coflow.FirstTunnelFlow && !c.state.Ended() && hasRoom {
		c.receipts++
		h.tellHome(origin.Home, wire.TakenAt(c.ticket.Tenant, key, stage))
	}
}

// noteRetry tells the leader that a later attempt has begun or failed, since its coflow waits for it meanwhile.
func (h *Host) noteRetry(now coflow.Time, f *flow, stage wire.Stage) {
	if f.Key.Attempt == 0 || !f.coflow.ticketed {
		return
	}
	ack := wire.Acked{Coflow: f.Key.Coflow, Flow: f.Key.Flow, Attempt: f.Key.Attempt, Stage: stage, Receiver: f.Peer}
	if f.side == coflow.Ingress {
		ack.Receiver = h.config.Host
		h.reportBy(h.pace.Urgent(now))
		h.sendReceipt(f.coflow, f.Key, stage)
	}
	h.logAck(now, f.coflow, acklog.Entry{Acked: ack})
}

func (h *Host) noteGivenUp(now coflow.Time, f *flow, receiver coflow.Host) {
	ack := wire.Acked{Coflow: f.Key.Coflow, Flow: f.Key.Flow, Attempt: f.Key.Attempt, Stage: acklog.GivenUp, Receiver: receiver}
	h.logAck(now, f.coflow, acklog.Entry{Acked: ack})
}

// logAck keeps an acknowledgement, and schedules its report. It ignores a tunnel's flow, which no seal names.
func (h *Host) logAck(now coflow.Time, c *hostCoflow, ack acklog.Entry) {
	if ack.Flow >= coflow.FirstTunnelFlow || c.state.Ended() {
		return
	}
	if ack.Stage == wire.Delivered {
		h.counts.Supersede(&c.counts, ack.Acked)
	}
	h.ackVersion++
	if !c.acks.HasNew() {
		h.withNewAcks = append(h.withNewAcks, c)
	}
	h.ackLogs.Add(&c.acks, c.ticket.Tenant, ack)
	if ack.Receiver == h.config.Host {
		h.markRankChanged(now, c)
	}
}

// tooManyAcks reports whether a coflow's tenant may have no more flows remembered.
func (h *Host) tooManyAcks(c *hostCoflow) bool {
	return c.ticketed && !h.ackLogs.HasRoom(c.ticket.Tenant)
}
