package host

import (
	"cmp"
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/trace"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	// Less than worthAck can wait for the next credit, if one is coming.
	worthAck = 64 * coflow.KB
	// readerPatience is how long a flow waits for a reader that it had under an earlier agent. A live client is back
	// within 50 ms of the agent.
	readerPatience = 5 * time.Second
	// inquiryPeriod is how often a flow that has lost its link asks whether its sender still has it.
	inquiryPeriod = time.Second
)

// An Inbound is the receiving end of a flow.
type Inbound struct {
	flow
	Header string

	opened   bool // by a peer, at some time
	reader   bool
	proven   bool         // its reader gets receipts, and may show them to this agent's successor
	provable coflow.Bytes // what those stand for in its coflow's counts
	transit  coflow.Bytes // received, and not yet Handed
	held     coflow.Bytes // by the reader
	acked    coflow.Bytes // held, as the sender last heard it
	limit    coflow.Bytes // the reader has room up to here
	finished bool         // the shell has been told
	askedAt  coflow.Time  // since when its ask has waited here
	reviewed coflow.Bytes // offset, at the last review
	inquired coflow.Time  // when its sender was last asked whether it still exists
	// orphaned is how long it has waited for a reader to come back, or 0 if it never had one. It is counted in reviews,
	// so that a pause of the agent is not held against the reader.
	orphaned time.Duration
	damage   damage
	outstandingCredit
	readership
}

type receiver struct {
	inbound        flows[*Inbound]
	arrived        []*Inbound   // whole, since the last step
	funded         []*Inbound   // may have live credit
	live, inWindow coflow.Bytes // the sums over those
	nextExpiry     coflow.Time
}

// Attach gives a flow its reader, which holds the bytes below from and has room up to limit.
func (h *Host) Attach(now coflow.Time, t coflow.Ticket, key coflow.FlowKey, from, limit coflow.Bytes) (*Inbound, error) {
	u, in := h.ticketedUse(now, t), h.inbound.byKey[key]
	if in == nil {
		if err := h.admitInbound(now, u, key); err != nil {
			return nil, err
		}
		in = h.newInbound(u, key)
		if from > 0 {
			in.lostAt = now // it had a sender once, which must come back
		}
	} else if in.reader {
		return nil, fmt.Errorf("%v has a reader: %w", key, ErrDuplicateFlow)
	}
	asked := in.offset == from
	in.reader, in.offset, in.held, in.acked, in.reviewed, in.limit = true, from, from, from, from, limit
	in.readTo = from
	h.noteRetry(now, &in.flow, wire.Begun)
	h.gates[coflow.Ingress].Join(&in.gated, &u.ports[coflow.Ingress].gated, u.ticket, key, from)
	if in.linked {
		h.answerOpen(now, in, asked)
	}
	return in, nil
}

func (h *Host) newInbound(u *use, key coflow.FlowKey) *Inbound {
	in := &Inbound{flow: flow{Key: key, use: u, side: coflow.Ingress, lostAt: coflow.Never}}
	in.gated.Owner = in
	h.inbound.add(in)
	return in
}

// Taken says that a flow's reader holds the bytes below held, and has room up to limit. A limit may fall: credit
// that has been given is still honoured.
func (h *Host) Taken(now coflow.Time, in *Inbound, held, limit coflow.Bytes) {
	if in.ended || !in.reader {
		return
	}
	in.held, in.limit = min(max(in.held, held), in.offset), limit
	// Acknowledgements ride on credit, unless none is coming and the sender may be waiting for one.
	drained := in.ready <= in.offset && !in.fin && in.held-in.acked >= h.gates[coflow.Ingress].Frame(&in.gated)
	if in.linked && (drained || in.stalled && in.limit > in.offset) {
		in.stalled = false
		h.reply(now, in, wire.Ack)
	}
	h.placeInbound(now, in)
}

// Confirm says that the application has taken a flow's last byte.
func (h *Host) Confirm(now coflow.Time, in *Inbound) {
	if in.ended || !in.finished {
		return
	}
	in.held = in.offset
	h.Handed(now, in, in.transit)
	if in.linked {
		h.reply(now, in, wire.Done)
	}
	h.acknowledge(now, in.use, in.Key, h.config.Host, in.offset, in.Writer)
	h.endInbound(now, in, nil)
}

// Reconfirm says that an earlier incarnation of this agent had a flow of that size and writer confirmed. It returns how many
// of those bytes were news.
func (h *Host) Reconfirm(now coflow.Time, t coflow.Ticket, key coflow.FlowKey, size coflow.Bytes, writer coflow.Writer) (inherited coflow.Bytes) {
	u := h.ticketedUse(now, t)
	if in := h.inbound.byKey[key]; in != nil {
		if !in.reader {
			inherited = h.inherit(u, size)
		}
		impostor := in.Writer.Differs(writer)
		if impostor && in.linked {
			h.sendAbort(now, in.Peer, wire.AbortReceive, key, ErrDuplicateFlow)
			in.linked = false
		}
		in.Writer = cmp.Or(writer, in.Writer)
		in.finished, in.offset, in.reviewed = true, size, size
		h.Confirm(now, in)
		u.ports[coflow.Ingress].past.add(key, outcome{peer: in.Peer, anyPeer: !in.opened || impostor, size: size, writer: writer})
	} else if _, known := u.ports[coflow.Ingress].past.find(key); !known && !u.state.Ended() && !h.sated(u) {
		u.ports[coflow.Ingress].past.add(key, outcome{anyPeer: true, size: size, writer: writer})
		inherited = h.inherit(u, size)
		h.acknowledge(now, u, key, h.config.Host, size, writer)
		h.reportBy(now)
	}
	return inherited
}

// AbortReceive gives a flow up.
func (h *Host) AbortReceive(now coflow.Time, in *Inbound, reason string) {
	h.failInbound(now, in, fmt.Errorf("%w by its receiver: %s", ErrAborted, reason))
}

func (h *Host) placeInbound(now coflow.Time, in *Inbound) {
	if !in.reader {
		return
	}
	granted, available := in.offset+in.credit, min(in.ready, in.limit)
	h.backlog(now, &in.flow, in.linked && available > in.offset)
	h.gates[coflow.Ingress].Wait(&in.gated, gate.NeedGrant, in.linked && granted < available && (granted < in.want || in.gated.Probed()))
	if in.fin && in.offset == in.ready && !in.finished {
		in.finished, h.arrived = true, append(h.arrived, in)
	}
}

func (h *Host) stepReceiver(now coflow.Time) coflow.Time {
	for _, in := range h.arrived {
		if !in.ended {
			h.shell.Finished(in, in.offset)
		}
	}
	clear(h.arrived)
	h.arrived = h.arrived[:0]
	if now >= h.nextExpiry {
		h.expireCredit(now)
	}
	g := h.gates[coflow.Ingress]
	g.Tick(now)
	return min(h.giveCredit(now), g.Tick(now), h.nextExpiry)
}

func (h *Host) reply(now coflow.Time, in *Inbound, kind wire.Kind) {
	h.transmit(now, in.Peer, in.peer, h.answer(in, kind), nil)
}

func (h *Host) answer(in *Inbound, kind wire.Kind) *wire.Message {
	m := &h.message
	*m = wire.Message{Key: in.Key, Kind: kind, Offset: in.held}
	m.Reserved, m.Share = h.gates[coflow.Ingress].Advertise(&in.gated)
	m.Busiest = in.use.busiest()
	in.acked = in.held
	if in.stalled {
		m.Flags = wire.Stalled
	}
	if in.readerState == reading {
		m.Flags |= wire.Reading
	} else if in.readerState == resting {
		m.Flags |= wire.Resting
	}
	return m
}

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
		h.hearOpen(now, peer, in, m)
		return nil
	case in == nil || in.Peer != peer || !in.linked:
		return nil
	case m.Kind != wire.Ask && (m.Offset != in.offset || m.Bytes <= 0 || m.Bytes > in.credit):
		h.failInbound(now, in, fmt.Errorf("%w: %d bytes at offset %d, with credit for %d at %d",
			ErrProtocol, m.Bytes, m.Offset, in.credit, in.offset))
		return nil
	case in.reader && m.Offset != in.offset:
		return nil // it has not heard Resume yet
	case m.Kind == wire.Data:
		h.traceBytes(now, trace.Received, coflow.Ingress, &in.flow, in.offset, m.Bytes)
		h.move(now, &in.flow, m.Bytes)
		h.gates[coflow.Ingress].Arrived(now, m.Bytes)
		in.transit += m.Bytes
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
	h.placeInbound(now, in)
	if m.Kind != wire.Data {
		return nil
	}
	return in
}

// takeSenderState notes what a sender tells in every message.
func (h *Host) takeSenderState(now coflow.Time, in *Inbound, m *wire.Message) {
	if in.want <= in.offset+in.credit {
		in.askedAt = now
	}
	in.ready, in.want = m.Ready, min(m.Want, m.Ready)
	in.fin, in.more = m.Flags&wire.Fin != 0, m.Flags&wire.More != 0
	h.gates[coflow.Ingress].Hear(now, &in.gated, m.Reserved, m.Share)
	h.hearBusiest(in.use, m.Busiest)
}

func (h *Host) hearOpen(now coflow.Time, peer coflow.Host, in *Inbound, m *wire.Message) {
	u := h.use(now, m.Key.Coflow)
	writer := coflow.Writer(m.Bytes)
	var err error
	if in == nil {
		if past, ok := h.deliveredBy(u, m.Key, peer, writer); ok { // our Done was lost with its link
			h.message = wire.Message{Key: m.Key, Kind: wire.Done, Offset: past.size}
			h.transmit(now, peer, h.peer(peer), &h.message, nil)
			return
		}
		err = h.admitInbound(now, u, m.Key)
	} else if in.linked || in.opened && in.Peer != peer || in.Writer.Differs(writer) {
		err = ErrDuplicateFlow
	}
	if err != nil {
		h.sendAbort(now, peer, wire.AbortReceive, m.Key, err)
		return
	}
	if in == nil {
		in = h.newInbound(u, m.Key)
	}
	in.reopened = in.opened || m.Key.Attempt > 0 || in.offset > 0 || m.Flags&wire.Attended != 0
	if !in.opened {
		h.opened(now, u, coflow.Ingress)
	}
	in.peer = h.peer(peer)
	in.Peer, in.Header, in.opened, in.linked, in.lostAt = peer, m.Text, true, true, coflow.Never
	in.Writer = cmp.Or(in.Writer, writer)
	h.takeSenderState(now, in, m)
	if in.reader {
		h.answerOpen(now, in, m.Offset == in.offset)
	} else {
		in.offset = m.Offset
		if m.Flags&wire.Attended != 0 {
			in.orphaned += gate.ReviewPeriod
		}
		h.shell.Offered(in)
	}
}

// answerOpen tells the sender where to start. If that is not where it stands, what it has asked for is void.
func (h *Host) answerOpen(now coflow.Time, in *Inbound, asked bool) {
	if !asked {
		in.ready, in.want, in.fin = in.offset, in.offset, false
	}
	in.stalled = false
	m := h.answer(in, wire.Resume)
	m.Offset = in.offset
	h.transmit(now, in.Peer, in.peer, m, nil)
	h.placeInbound(now, in)
}

func (h *Host) hearAbort(now coflow.Time, peer coflow.Host, in *Inbound, m *wire.Message) {
	err := abortError(m)
	if in == nil { // a reader may still come for it
		past := &h.use(now, m.Key.Coflow).ports[coflow.Ingress].past
		if _, known := past.find(m.Key); !known {
			past.add(m.Key, outcome{peer: peer, err: err})
		}
	} else if !in.opened || in.Peer == peer {
		h.endInbound(now, in, err)
	}
}

func (h *Host) reviewReceiver(now coflow.Time) {
	g := h.gates[coflow.Ingress]
	h.inbound.each(func(in *Inbound) {
		if now-in.lostAt >= h.config.PeerTimeout && !in.finished {
			h.failInbound(now, in, fmt.Errorf("%w: it has not come back for %v", ErrPeerLost, h.config.PeerTimeout))
			return
		}
		if !in.reader && in.orphaned > 0 {
			in.orphaned += gate.ReviewPeriod
			if in.orphaned > readerPatience {
				h.failInbound(now, in, fmt.Errorf("%w: its agent restarted, and the reader did not come back within %v", ErrPeerLost, readerPatience))
				return
			}
		}
		if in.opened && !in.finished && now-max(in.lostAt, in.inquired) >= inquiryPeriod {
			in.inquired = now
			h.message = wire.Message{Key: in.Key, Kind: wire.Inquire}
			h.transmit(now, in.Peer, in.peer, &h.message, nil)
		}
		stalled := in.linked && (!in.reader || in.limit <= in.offset && in.ready > in.offset)
		unacked := in.held-in.acked >= worthAck || in.held > in.acked && !in.backlogged
		if in.linked && (stalled != in.stalled || unacked) {
			in.stalled = stalled
			h.reply(now, in, wire.Ack)
		}
		if h.terms.Rules.Promises() {
			h.reviewReader(now, in)
		}
		h.placeInbound(now, in)
		h.reviewFlow(now, &in.flow)
		if in.reader {
			h.tally(in, g.Entitled(&in.gated).Over(gate.ReviewPeriod))
		}
	})
}

func (h *Host) lostSender(now coflow.Time, peer coflow.Host) {
	h.inbound.each(func(in *Inbound) {
		if in.linked && in.Peer == peer {
			h.unlinkInbound(now, in)
		}
	})
}

// unlinkInbound voids a flow's credit, and ignores its sender until that opens it again.
func (h *Host) unlinkInbound(now coflow.Time, in *Inbound) {
	h.writeOff(now, in)
	in.probing = false
	in.linked, in.stalled, in.want, in.lostAt = false, false, in.offset, now
	if in.reader {
		h.gates[coflow.Ingress].Seek(&in.gated, in.offset)
		h.placeInbound(now, in)
	}
}

func (h *Host) failInbound(now coflow.Time, in *Inbound, err error) {
	if in.ended {
		return
	}
	if in.linked {
		h.sendAbort(now, in.Peer, wire.AbortReceive, in.Key, err)
	}
	h.endInbound(now, in, err)
}

func (h *Host) endInbound(now coflow.Time, in *Inbound, err error) {
	h.writeOff(now, in)
	h.inbound.remove(in)
	if in.reader {
		h.tally(in, 0)
	}
	if !in.opened {
		h.opened(now, in.use, coflow.Ingress)
	}
	h.closed(now, &in.flow, err)
	if err != nil {
		err = fmt.Errorf("%v: %w", in.Key, err)
	}
	h.shell.ReceiveEnded(in, err)
}
