package host

import (
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/host/acklog"
)

// A saver tracks what the shell has yet to save of acknowledgements.
type saver struct {
	ackVersion  uint64        // grows whenever SaveAcks has more to save
	withNewAcks []*hostCoflow // those that have entries for TakeNewAcks
}

// SavedAcks are one coflow's acknowledgements, in a form that can outlive the agent. Once a flow's tasks
// have exited, its two agents hold the only evidence that it arrived, until a leader has saved that.
type SavedAcks struct {
	Ticket coflow.Ticket
	Logs   [2][]byte
	// Complete says that a retry has outlived the coflow's completion. The leader may forget the coflow before that retry
	// ends, and then cannot tell the next agent whether it was complete or cancelled.
	Complete bool
}

// SaveAcks returns the acknowledgements of the coflows that have not ended or are outlived, and a number that grows whenever
// they or the marks do. The bytes are never changed afterwards, so they may be read while the host goes on.
func (h *Host) SaveAcks() (saved []SavedAcks, version uint64) {
	for _, c := range h.coflows {
		if c.acks.IsLive() || c.outlived {
			saved = append(saved, SavedAcks{c.ticket, c.acks.Saved(), c.outlived})
		}
	}
	return saved, h.ackVersion + h.counts.Version()
}

// HasNewAcks reports whether TakeNewAcks may have any to return.
func (h *Host) HasNewAcks() bool { return len(h.withNewAcks) > 0 }

// TakeNewAcks returns the acknowledgements that have been made since its last call, in the form of SaveAcks.
func (h *Host) TakeNewAcks() (news []SavedAcks) {
	for _, c := range h.withNewAcks {
		if !c.acks.HasNew() && !c.outlived { // The coflow has ended.
			continue
		}
		news = append(news, SavedAcks{c.ticket, c.acks.TakeNew(), c.outlived})
	}
	clear(h.withNewAcks)
	h.withNewAcks = h.withNewAcks[:0]
	return news
}

// noteOutlived has it saved that a retry goes on in a complete coflow.
func (h *Host) noteOutlived(c *hostCoflow) {
	if c.ticketed && !c.outlived {
		c.outlived = true
		h.ackVersion++
		h.withNewAcks = append(h.withNewAcks, c)
	}
}

var errGivenUp = fmt.Errorf("%w by its other end, before the agent there restarted", ErrAborted)

// RestoreAcks takes over what an earlier agent has saved, and reports it to the leader. Stale acknowledgements are
// still true, and do no harm.
func (h *Host) RestoreAcks(now coflow.Time, saved []SavedAcks) {
	var coflows []*hostCoflow
	logs := map[*hostCoflow][][]byte{}
	for _, s := range saved {
		if s.Ticket.Life.Differs(h.life) {
			continue
		}
		c := h.coflowFor(now, s.Ticket)
		c.counts.BeganElsewhere()
		c.outlived = c.outlived || s.Complete
		if logs[c] == nil {
			coflows = append(coflows, c)
		}
		logs[c] = append(logs[c], s.Logs[:]...)
	}
	for _, c := range coflows { // Readers confirm their flows again at each restart, and the copies must not pile up.
		h.restoreAcks(now, c, acklog.Distinct(c.id, logs[c]))
	}
	h.TakeNewAcks() // These are saved already.
}

func (h *Host) restoreAcks(now coflow.Time, c *hostCoflow, acks []acklog.Entry) {
	isReceived := func(ack acklog.Entry) bool { return ack.Stage == wire.Delivered && ack.Receiver == h.config.Host }
	toCome := 0
	for _, ack := range acks {
		if isReceived(ack) {
			toCome++
		}
	}
	received := map[uint32][]coflow.FlowID{} // by attempt
	for _, ack := range acks {
		h.logAck(now, c, ack)
		key := coflow.FlowKey{Coflow: c.id, Flow: ack.Flow, Attempt: ack.Attempt}
		switch {
		case isReceived(ack): // Its writer may come back, and must not deliver it again.
			toCome--
			if toCome < oldDeliveriesBudget/outcomeSize { // The others would be displaced at once.
				h.rememberDelivery(key, outcome{anyPeer: true, writer: ack.Writer, size: ack.Bytes})
			}
			if !ack.Unproved {
				received[ack.Attempt] = append(received[ack.Attempt], ack.Flow)
			}
		case ack.Stage == wire.Begun:
			h.begun = append(h.begun, ack.Acked)
		case ack.Stage == acklog.GivenUp && ack.Receiver == h.config.Host:
			c.ports[coflow.Ingress].outcomes.add(key, outcome{err: errGivenUp})
		case ack.Stage == acklog.GivenUp: // It counts as lost with the last link, and so is sent again.
			h.keepAbort(&senderAbort{peer: ack.Receiver, key: key, coflow: c, err: errGivenUp, sentAt: h.peer(ack.Receiver).lostAt})
		}
	}
	for attempt, flows := range received {
		if c.restored == nil {
			c.restored = map[uint32]coflow.FlowSet{}
		}
		c.restored[attempt] = c.restored[attempt].Union(coflow.SetOf(flows))
	}
}

// formerRetries are the retries that readers have asked earlier agents for. Their coflows wait for them, and a reader
// that has left meanwhile has told nobody.
type formerRetries struct {
	begun []wire.Acked
	// waited is counted in reviews, so that a pause of the agent is not held against the readers.
	waited time.Duration
}

// reviewFormerRetries tells the leader of the retries whose readers have not come back in time.
func (h *Host) reviewFormerRetries(now coflow.Time) {
	if len(h.begun) == 0 {
		return
	}
	h.waited += gate.ReviewPeriod
	if h.waited <= readerTimeout {
		return
	}
	for _, ack := range h.begun {
		key := coflow.FlowKey{Coflow: ack.Coflow, Flow: ack.Flow, Attempt: ack.Attempt}
		_, delivered := h.oldDeliveries.find(key)
		c, in := h.coflowsByID[key.Coflow], h.inbound.byKey[key]
		if c != nil && !delivered && !c.restored[ack.Attempt].Has(ack.Flow) && (in == nil || !in.hasReader()) { // If it has ended otherwise, saying so twice does no harm.
			ack.Stage = wire.Failed
			h.logAck(now, c, acklog.Entry{Acked: ack})
		}
	}
	h.formerRetries = formerRetries{}
}
