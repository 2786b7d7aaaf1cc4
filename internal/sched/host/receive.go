package host

import (
	"cmp"
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// A receivePhase says where an inbound flow stands with its sender. Whether it has a reader is separate (readerState),
// since either end may come first.
//
//	senderUnknown  -> senderExpected  when a reader names the sender that it has heard of
//	any other      -> senderLinked    when Open arrives
//	senderLinked   -> senderLost      when the link breaks, or payload comes damaged
//
// The flow can end in any phase. Invariant: a flow has credit only while its sender is linked and it has a reader.
type receivePhase uint8

const (
	senderUnknown receivePhase = iota
	senderExpected
	senderLinked
	senderLost
)

// An Inbound is the receiving end of a flow.
type Inbound struct {
	flow
	outstandingCredit
	readerProgress
	naps   naps
	Header string // from the sender's shell

	phase    receivePhase
	finished bool // every byte has arrived, so the flow waits only for Confirm

	// These are offsets. Invariant, once there is a reader: acked <= held <= offset.
	acked    coflow.Bytes // held, as the sender last heard it
	held     coflow.Bytes // the reader holds the bytes below it
	limit    coflow.Bytes // the reader has room up to it
	reviewed coflow.Bytes // offset, at the last review

	askedAt    coflow.Time // since when the sender's ask has waited here
	inquiredAt coflow.Time // when the sender was last asked whether it still has the flow
	// orphanedFor is how long the flow has waited for a reader to come back, or 0 if it never had one. It is counted in
	// reviews, so that a pause of the agent is not held against the reader.
	orphanedFor time.Duration
	damage      damage
}

// linked reports whether the flow is open on the present link.
func (in *Inbound) linked() bool { return in.phase == senderLinked }

// opened reports whether a sender has ever opened the flow with this agent.
func (in *Inbound) opened() bool { return in.phase == senderLinked || in.phase == senderLost }

// HasSender reports whether Peer and Writer are those of a sender that has opened the flow.
func (in *Inbound) HasSender() bool { return in.opened() }

func (in *Inbound) hasReader() bool { return in.readerState != noReader }

// HadReader reports whether a flow that waits for a reader has had one under an earlier agent.
func (in *Inbound) HadReader() bool { return in.orphanedFor > 0 }

// A receiver is the receiving half of a host.
type receiver struct {
	inbound       flows[*Inbound]
	arrived       []*Inbound   // those that have finished since the last step
	served        []*Inbound   // those that are watched for naps, and have had bytes since the last step
	credited      []*Inbound   // those that may have live credit
	live, late    coflow.Bytes // the sums of those fields of outstandingCredit
	inWindow      windowUse    // likewise
	creditedPeers int          // how many senders hold credit
	allCredit     coflow.Bytes // how much they hold
	nextExpiry    coflow.Time
	probePacer    probePacer
}

// Attach gives a flow its reader, which holds the bytes below from and has room up to limit.
func (h *Host) Attach(now coflow.Time, t coflow.Ticket, key coflow.FlowKey, from, limit coflow.Bytes) (*Inbound, error) {
	return h.AttachAs(now, t, key, 0, from, limit)
}

// AttachAs is like Attach, for a reader that has a number. Once the sender has heard that, the flow takes no other reader.
func (h *Host) AttachAs(now coflow.Time, t coflow.Ticket, key coflow.FlowKey, reader coflow.Reader, from, limit coflow.Bytes) (*Inbound, error) {
	c := h.coflowFor(now, t)
	in := h.inbound.byKey[key]
	if in == nil {
		if err := h.admitInbound(now, c, key); err != nil {
			return nil, err
		}
		in = h.newInbound(c, key)
		if from > 0 {
			in.lostAt = now // The flow had a sender once, which must come back.
		}
	} else if in.hasReader() || in.Reader.Differs(reader) {
		return nil, fmt.Errorf("%v has a reader: %w", key, ErrDuplicateFlow)
	}
	in.token = t.Token
	sameOffset := in.offset == from
	in.Reader = cmp.Or(in.Reader, reader)
	in.readerState = untried
	in.offset = from
	in.held = from
	in.acked = from
	in.reviewed = from
	in.limit = limit
	in.readTo = from
	h.noteRetry(now, &in.flow, wire.Begun)
	h.join(&in.flow)
	if in.linked() {
		h.answerOpen(now, in, sameOffset)
	}
	return in, nil
}

// ExpectSender says which host opened a reader's flow with an earlier agent. That host is asked about the flow if it
// does not open it again, so that the reader soon learns of a writer's death.
func (h *Host) ExpectSender(in *Inbound, sender coflow.Host) {
	if !in.opened() {
		in.Peer = sender
		in.phase = senderExpected
	}
}

func (h *Host) newInbound(c *hostCoflow, key coflow.FlowKey) *Inbound {
	in := &Inbound{flow: flow{Key: key, coflow: c, side: coflow.Ingress, lostAt: coflow.Never}}
	in.gated.Owner = in
	h.counts.Inherit(&in.count, in.countedEnd())
	h.inbound.add(in)
	return in
}

// Taken says that a flow's reader holds the bytes below held, and has room up to limit. A limit may fall: credit
// that has been given is still honoured.
func (h *Host) Taken(now coflow.Time, in *Inbound, held, limit coflow.Bytes) {
	if in.ended || !in.hasReader() {
		return
	}
	in.held = min(max(in.held, held), in.offset)
	in.limit = limit
	// Acknowledgements ride on credit, unless none is coming and the sender may be waiting for one.
	drained := in.ready <= in.offset && !in.fin && in.held-in.acked >= h.gates[coflow.Ingress].Frame(&in.gated)
	if in.linked() && (drained || in.stalled && in.limit > in.offset) {
		in.stalled = false
		h.reply(now, in, wire.Ack)
	}
	h.refreshInbound(now, in)
}

// Confirm says that the application has taken a flow's last byte.
func (h *Host) Confirm(now coflow.Time, in *Inbound) {
	h.confirm(now, in, in.offset)
}

// confirm is Confirm with a size that may be Unproved.
func (h *Host) confirm(now coflow.Time, in *Inbound, size coflow.Bytes) {
	if in.ended || !in.finished {
		return
	}
	in.held = in.offset
	if in.linked() {
		h.reply(now, in, wire.Done)
	}
	h.acknowledge(now, in.coflow, in.Key, h.config.Host, size, in.Writer)
	h.endInbound(now, in, nil)
}

// Reconfirm says that an earlier incarnation of this agent had a flow of that size and writer confirmed. The size may be Unproved. It fails if the
// flow stays unacknowledged, as when it has failed here meanwhile.
func (h *Host) Reconfirm(now coflow.Time, t coflow.Ticket, key coflow.FlowKey, size coflow.Bytes, writer coflow.Writer) error {
	c := h.coflowFor(now, t)
	proved := max(size, 0)
	if in := h.inbound.byKey[key]; in != nil {
		impostor := in.Writer.Differs(writer)
		if impostor && in.linked() {
			h.sendAbort(now, in.Peer, wire.AbortReceive, key, ErrDuplicateFlow)
			in.phase = senderLost
		}
		in.Writer = cmp.Or(writer, in.Writer)
		in.finished = true
		in.offset = proved
		in.reviewed = proved
		h.confirm(now, in, size)
		c.ports[coflow.Ingress].outcomes.add(key, outcome{peer: in.Peer, anyPeer: !in.opened() || impostor, size: proved, writer: writer})
		return nil
	}
	earlier, known := c.ports[coflow.Ingress].outcomes.find(key)
	_, delivered := h.oldDeliveries.find(key)
	logged := c.restored[key.Attempt].Has(key.Flow)
	var refusal error
	switch {
	case c.state.Ended():
	case known:
		refusal = earlier.err
	case h.tooManyAcks(c):
		refusal = fmt.Errorf("%w to remember for this tenant", ErrTooManyFlows)
	default:
		c.ports[coflow.Ingress].outcomes.add(key, outcome{anyPeer: true, size: proved, writer: writer})
		if !logged {
			h.acknowledge(now, c, key, h.config.Host, size, writer)
		}
		h.reportBy(now)
	}
	if refusal == nil || delivered || logged {
		return nil
	}
	return fmt.Errorf("%v was not acknowledged: %w", key, refusal)
}

// AbortReceive gives a flow up.
func (h *Host) AbortReceive(now coflow.Time, in *Inbound, reason string) {
	if !in.ended && in.hasReader() && in.offset == 0 {
		h.noteGivenUp(now, &in.flow, h.config.Host)
	}
	h.failInbound(now, in, fmt.Errorf("%w by its receiver: %s", ErrAborted, reason))
}

// refreshInbound follows any change to a flow. It brings the flow's backlog and its place at the gate up to date.
func (h *Host) refreshInbound(now coflow.Time, in *Inbound) {
	if !in.hasReader() {
		return
	}
	granted := in.offset + in.credit
	available := min(in.ready, in.limit)
	h.setBuffered(now, &in.flow, in.ready-in.offset)
	h.setBacklogged(now, &in.flow, in.linked() && available > in.offset)
	h.watchPath(now, &in.flow)
	wanted := granted < in.want || in.gated.Probed()
	h.gates[coflow.Ingress].SetWaiting(&in.gated, gate.NeedGrant, in.linked() && granted < available && wanted)
	if in.fin && in.offset == in.ready && !in.finished {
		in.finished = true
		h.arrived = append(h.arrived, in)
	}
}

// stepReceiver does all that is due on the ingress port, and returns when more will be.
func (h *Host) stepReceiver(now coflow.Time) coflow.Time {
	for _, in := range h.arrived {
		if !in.ended {
			h.shell.Finished(in, in.offset)
		}
	}
	clear(h.arrived)
	h.arrived = h.arrived[:0]
	h.askServedReaders(now)
	if now >= h.nextExpiry {
		h.expireCredit(now)
	}
	g := h.gates[coflow.Ingress]
	g.Tick(now)
	return min(h.releaseProbes(now), h.giveCredit(now), g.Tick(now), h.nextExpiry, h.pingCongested(now))
}

// reply sends the sender a message that has only the flow's present state.
func (h *Host) reply(now coflow.Time, in *Inbound, kind wire.Kind) {
	h.transmit(now, in.Peer, in.peer, h.receiverState(in, kind), nil)
}

// receiverState prepares a message with the flow's present state, which the caller must transmit.
func (h *Host) receiverState(in *Inbound, kind wire.Kind) *wire.Message {
	m := &h.message
	*m = wire.Message{Key: in.Key, Kind: kind, Offset: in.held}
	m.Reserved, m.Share = h.gates[coflow.Ingress].Advertise(&in.gated)
	m.Busiest = in.coflow.busiest()
	in.acked = in.held
	if in.stalled {
		m.Flags = wire.Stalled
	}
	if in.napping {
		m.Flags |= wire.Napping
	}
	if in.readerState == reading {
		m.Flags |= wire.Reading
	} else if in.readerState == resting {
		m.Flags |= wire.Resting
	}
	return m
}

// hearSender takes a message from a flow's sender. It returns the flow if it has accepted payload for it, or if the flow has a lane.
func (h *Host) hearSender(now coflow.Time, peer coflow.Host, m *wire.Message) *Inbound {
	in := h.inbound.byKey[m.Key]
	switch {
	case m.Kind == wire.AbortSend:
		h.hearAbort(now, peer, in, m)
		return nil
	case m.Kind == wire.Inquire:
		h.hearInquiry(now, peer, m.Key)
		return nil
	case m.Kind == wire.Open:
		h.hearOpen(now, peer, m)
		return nil
	case in == nil || in.Peer != peer || !in.linked():
		return nil
	case in.lane != nil && m.Kind == wire.Ask:
	case m.Kind != wire.Ask && (in.lane != nil || m.Offset != in.offset || m.Bytes <= 0 || m.Bytes > in.credit):
		h.failInbound(now, in, fmt.Errorf("%w: %d bytes at offset %d, with credit for %d at %d",
			ErrProtocol, m.Bytes, m.Offset, in.credit, in.offset))
		return nil
	case in.hasReader() && m.Offset != in.offset:
		return nil // The sender has not heard Resume yet.
	case m.Kind == wire.Data:
		h.traceBytes(now, trace.Received, coflow.Ingress, &in.flow, in.offset, m.Bytes)
		h.Count(in, m.Bytes)
		if in.isWatchedForNaps(now, m.Bytes) {
			h.served = append(h.served, in)
		}
		h.advance(now, &in.flow, m.Bytes)
		h.gates[coflow.Ingress].Arrived(now, m.Bytes)
		in.probing = false
		in.reopened = false
	case m.Kind == wire.Return:
		h.traceBytes(now, trace.Returned, coflow.Ingress, &in.flow, 0, m.Bytes)
		h.gates[coflow.Ingress].Refund(&in.gated, m.Bytes)
		in.credit -= m.Bytes
		in.probing = false
	}
	h.countCredit(now, in, min(in.live, in.credit))
	h.takeSenderState(now, in, m)
	h.refreshInbound(now, in)
	if m.Flags&wire.Ping != 0 {
		h.reply(now, in, wire.Ack)
	}
	if m.Kind != wire.Data && in.lane == nil {
		return nil
	}
	return in
}

// takeSenderState notes what a sender tells in every message.
func (h *Host) takeSenderState(now coflow.Time, in *Inbound, m *wire.Message) {
	if in.lane != nil {
		h.takeLaneState(now, in, m)
	} else {
		in.takeAsk(now, m)
	}
	h.gates[coflow.Ingress].Hear(now, &in.gated, m.Reserved, m.Share)
	h.hearBusiest(in.coflow, m.Busiest)
}

func (in *Inbound) takeAsk(now coflow.Time, m *wire.Message) {
	if in.want <= in.offset+in.credit {
		in.askedAt = now
	}
	in.ready = m.Ready
	in.want = min(m.Want, m.Ready)
	in.fin = m.Flags&wire.Fin != 0
	in.more = m.Flags&wire.More != 0
}

// hearOpen links a flow to its sender, or refuses it.
func (h *Host) hearOpen(now coflow.Time, peer coflow.Host, m *wire.Message) {
	if err := h.AdmitCoflow(m.Key.Coflow, m.Tenant); err != nil {
		h.sendAbort(now, peer, wire.AbortReceive, m.Key, err)
		return
	}
	c := h.coflowOf(now, m.Key.Coflow)
	c.hearTenant(m.Tenant)
	writer := coflow.Writer(m.Bytes)
	if in := h.inbound.byKey[m.Key]; in != nil && !in.Writer.Differs(writer) {
		h.ExpectReader(now, m.Key, m.Reader)
	}
	in := h.inbound.byKey[m.Key]
	var err error
	if in == nil {
		if past, ok := h.deliveredBy(c, m.Key, peer, writer); ok { // The first Done was lost with its link.
			h.message = wire.Message{Key: m.Key, Kind: wire.Done, Offset: past.size}
			h.transmit(now, peer, h.peer(peer), &h.message, nil)
			return
		}
		err = h.admitInbound(now, c, m.Key)
	} else if in.linked() || in.opened() && in.Peer != peer || in.Writer.Differs(writer) {
		err = ErrDuplicateFlow
	}
	if err != nil {
		h.sendAbort(now, peer, wire.AbortReceive, m.Key, err)
		return
	}
	if in == nil {
		in = h.newInbound(c, m.Key)
	}
	in.reopened = in.opened() || m.Key.Attempt > 0 || in.offset > 0 || m.Flags&wire.HadReader != 0
	if !in.opened() {
		h.flowOpened(now, c, coflow.Ingress)
	}
	in.peer = h.peer(peer)
	in.Peer = peer
	in.Header = m.Text
	in.phase = senderLinked
	h.exchangeMarks(&in.flow, m, in.Header, m.Flags&wire.HadReader == 0)
	in.hear(now)
	in.Writer = cmp.Or(in.Writer, writer)
	h.takeSenderState(now, in, m)
	if in.hasReader() {
		in.tellMet()
		h.answerOpen(now, in, m.Offset == in.offset || in.lane != nil)
	} else {
		in.Reader = m.Reader
		in.offset = m.Offset
		if m.Flags&wire.HadReader != 0 {
			in.orphanedFor += gate.ReviewPeriod
		}
		h.shell.Offered(in)
	}
}

// answerOpen tells the sender where to start. Unless the sender stands at that same offset, what it has asked for is
// void.
func (h *Host) answerOpen(now coflow.Time, in *Inbound, sameOffset bool) {
	if !sameOffset {
		in.ready = in.offset
		in.want = in.offset
		in.fin = false
	}
	in.stalled = false
	m := h.receiverState(in, wire.Resume)
	m.Offset = in.offset
	m.Incarnation = h.config.Incarnation
	m.Mark = in.count.Reached()
	m.Reader = in.Reader
	h.transmit(now, in.Peer, in.peer, m, nil)
	h.refreshInbound(now, in)
}

func (h *Host) hearAbort(now coflow.Time, peer coflow.Host, in *Inbound, m *wire.Message) {
	err := abortError(m)
	if h.AdmitCoflow(m.Key.Coflow, m.Tenant) != nil {
		return
	}
	if in == nil { // A reader may still come for the flow, and must be told.
		c := h.coflowOf(now, m.Key.Coflow)
		past := &c.ports[coflow.Ingress].outcomes
		if _, known := past.find(m.Key); !known {
			c.hearTenant(m.Tenant)
			past.add(m.Key, outcome{peer: peer, err: err})
		}
	} else if !in.opened() || in.Peer == peer {
		h.endInbound(now, in, err)
	}
}

// reviewReceiver times out the inbound flows whose senders or readers are gone, and does the others' periodic work.
func (h *Host) reviewReceiver(now coflow.Time) {
	h.inbound.each(func(in *Inbound) {
		if !in.hasReader() && in.orphanedFor > 0 {
			in.orphanedFor += gate.ReviewPeriod
		}
		switch {
		case h.timedOut(now, &in.flow) && !in.finished:
			h.failInbound(now, in, fmt.Errorf("%w: it has not come back for %v", ErrPeerLost, h.config.PeerTimeout))
		case !in.hasReader() && in.orphanedFor > readerTimeout:
			h.failInbound(now, in, fmt.Errorf("%w: its agent restarted, and the reader did not come back within %v", ErrPeerLost, readerTimeout))
		default:
			h.reviewInbound(now, in)
		}
	})
}

func (h *Host) reviewInbound(now coflow.Time, in *Inbound) {
	if in.phase != senderUnknown && !in.finished && now-max(in.lostAt, in.inquiredAt) >= inquiryPeriod && h.spendSpare(now, wire.PeerHeader) {
		in.inquiredAt = now
		h.message = wire.Message{Key: in.Key, Kind: wire.Inquire}
		h.transmit(now, in.Peer, h.peer(in.Peer), &h.message, nil)
	}
	if in.late > 0 { // It may have grown too old.
		h.countCredit(now, in, in.live)
	}
	if in.usesLane() {
		h.reviewInboundLane(now, in)
	}
	stalled := !in.hasReader() || in.limit <= in.offset && in.ready > in.offset
	unacked := in.held-in.acked >= minAckBytes || in.held > in.acked && !in.backlogged
	if in.linked() && (stalled != in.stalled || unacked) {
		in.stalled = stalled
		h.reply(now, in, wire.Ack)
	}
	if h.terms.Rules.Promises() {
		h.reviewReader(now, in)
	}
	h.refreshInbound(now, in)
	h.reviewFlow(now, &in.flow)
	if h.needsPing(now, &in.flow) {
		in.peer.Await(now)
		m := h.receiverState(in, wire.Ack)
		m.Flags |= wire.Ping
		h.transmit(now, in.Peer, in.peer, m, nil)
	}
	if in.hasReader() {
		h.addToShare(in, h.gates[coflow.Ingress].Entitled(&in.gated).Over(gate.ReviewPeriod))
	}
}

// lostSender follows the loss of the link from a peer.
func (h *Host) lostSender(now coflow.Time, peer coflow.Host) {
	h.inbound.each(func(in *Inbound) {
		if in.linked() && in.Peer == peer {
			h.unlinkInbound(now, in)
		}
	})
}

// unlinkInbound voids a flow's credit, and ignores its sender until the sender opens the flow again.
func (h *Host) unlinkInbound(now coflow.Time, in *Inbound) {
	h.writeOff(now, in)
	in.probing = false
	in.phase = senderLost
	in.stalled = false
	in.want = in.offset
	in.lostAt = now
	if in.hasReader() {
		h.gates[coflow.Ingress].Seek(&in.gated, in.offset)
		h.refreshInbound(now, in)
	}
}

// failInbound ends a flow with an error, and tells its sender if there is a link.
func (h *Host) failInbound(now coflow.Time, in *Inbound, err error) {
	if in.ended {
		return
	}
	if in.linked() {
		h.sendAbort(now, in.Peer, wire.AbortReceive, in.Key, err)
	}
	h.endInbound(now, in, err)
}

func (h *Host) endInbound(now coflow.Time, in *Inbound, err error) {
	h.closeInboundLane(now, in)
	h.writeOff(now, in)
	h.inbound.remove(in)
	if in.hasReader() {
		h.addToShare(in, 0)
	}
	if !in.opened() {
		h.flowOpened(now, in.coflow, coflow.Ingress)
	}
	h.flowClosed(now, &in.flow, err)
	if err != nil {
		err = fmt.Errorf("%v: %w", in.Key, err)
	}
	h.shell.ReceiveEnded(in, err)
}

// Reading returns the flow from a peer with that key, if it has a reader.
func (h *Host) Reading(peer coflow.Host, key coflow.FlowKey) *Inbound {
	if in := h.inbound.byKey[key]; in != nil && in.hasReader() && in.Peer == peer {
		return in
	}
	return nil
}
