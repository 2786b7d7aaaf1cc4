package host

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A sendPhase says how far an outbound flow is in its conversation with the receiver.
//
//	needsOpen      -> awaitingResume  when Open is sent, in the next step
//	awaitingResume -> resumed         when Resume arrives, which takes a reader
//	either of those -> backingOff     when the link breaks, or Reopen arrives
//	needsOpen      -> backingOff      when the meter has no room for Open, or the coflow is in doubt
//	backingOff     -> needsOpen       at reopenAt, in its turn at the meter, or once its coflow has stalled there
//
// The flow can end in any phase. Invariant: a flow has credit only while it is resumed.
type sendPhase uint8

const (
	needsOpen sendPhase = iota
	awaitingResume
	resumed
	backingOff
)

// An Outbound is the sending end of a flow.
type Outbound struct {
	flow
	commitment
	Delivered coflow.Bytes // the size that its receiver has confirmed, or 0 if that could not prove one

	phase       sendPhase
	reopenAt    coflow.Time // when backingOff ends
	header      string      // for the receiver's shell
	takenOver   bool        // the flow began with an earlier agent
	hadReader   bool        // so its receiver must not wait long for one
	unreachable error       // why its receiver can never be reached, if that is known

	acked    coflow.Bytes // the reader holds the bytes below this offset
	furthest coflow.Bytes // the highest that offset has been, so that bytes which are sent again are not counted again
	offered  coflow.Bytes // see Offer
	maxWant  coflow.Bytes // the highest want that the receiver has been told

	// These fields are for sendOpen.
	meteredAt coflow.Time // since when it has waited at the meter
	hasNotice bool        // the meter holds a turn for it

	// These fields are for holdTrickle.
	heldUpTo  coflow.Bytes // what ready will be once the flow has had its turn, or 0
	trickling bool         // it waits for that turn

	// These fields are about what the receiver has heard.
	toldReady coflow.Bytes // ready, in the last message
	finSent   bool         // fin, in the last message
	askDue    bool         // the receiver must get a message in this step
	pingDue   bool         // that message must ask for an answer
}

// linked reports whether the flow is open on the present link.
func (out *Outbound) linked() bool { return out.phase == awaitingResume || out.phase == resumed }

// A sender is the sending half of a host.
type sender struct {
	outbound      flows[*Outbound]
	committed     [gate.BulkClass + 1]windowUse // by class, the sum of the flows' commitments
	bulkCommitted [policy.MaxQueues]windowUse   // that of BulkClass, by queue
	timed         []*Outbound                   // those that may have a deadline
	toAsk         []*Outbound                   // those that may have askDue set

	nextTimeout, nextReopen coflow.Time

	// awake is how long this agent is known to have run. It is counted from one inquiry to the next, so that a pause of
	// the agent is not held against the writers.
	awake      time.Duration
	inquiredAt coflow.Time
}

// Open starts a flow to a host. From is 0, or after a restart of the agent the first offset that its client still holds.
func (h *Host) Open(now coflow.Time, t coflow.Ticket, key coflow.FlowKey, to coflow.Host, from coflow.Bytes, header string) (*Outbound, error) {
	return h.open(now, t, key, to, &Outbound{header: header, acked: from})
}

// TakeOver is like Open, for a flow that began with an earlier agent. That agent may have died just as the flow's Done
// arrived. So if the coflow has just completed, the flow is still admitted, and its receiver says how it ended.
func (h *Host) TakeOver(now coflow.Time, t coflow.Ticket, key coflow.FlowKey, to coflow.Host, from coflow.Bytes, header string) (*Outbound, error) {
	return h.open(now, t, key, to, &Outbound{header: header, acked: from, takenOver: true})
}

func (h *Host) open(now coflow.Time, t coflow.Ticket, key coflow.FlowKey, to coflow.Host, out *Outbound) (*Outbound, error) {
	c := h.coflowFor(now, t)
	from := out.acked
	out.flow = flow{
		Key: key, Peer: to, coflow: c, token: t.Token, peer: h.peer(to), side: coflow.Egress,
		offset: from, ready: from, want: from, readerState: untried, lostAt: coflow.Never,
	}
	if err := h.admitOutbound(now, out); err != nil {
		return nil, err
	}
	if h.outbound.byKey[key] != nil {
		return nil, fmt.Errorf("%v: %w", key, ErrDuplicateFlow)
	}
	out.gated.Owner = out
	h.counts.Inherit(&out.count, out.countedEnd())
	h.outbound.add(out)
	h.join(&out.flow)
	h.flowOpened(now, c, coflow.Egress)
	h.scheduleAsk(out)
	return out, nil
}

// Sending returns a flow that is open on this host's egress, or nil.
func (h *Host) Sending(key coflow.FlowKey) *Outbound { return h.outbound.byKey[key] }

// Supply says that the shell has a flow's bytes up to an offset, and whether that is the end. The offset may fall, if
// the shell has dropped bytes.
func (h *Host) Supply(now coflow.Time, out *Outbound, upTo coflow.Bytes, fin bool) {
	if !out.ended && !h.holdTrickle(now, out, upTo, fin) {
		h.supply(now, out, upTo, fin)
	}
}

func (h *Host) supply(now coflow.Time, out *Outbound, upTo coflow.Bytes, fin bool) {
	upTo = max(upTo, out.offset)
	out.ready = upTo
	out.fin = fin
	out.want = min(out.want, upTo)
	if out.askState == blocked && out.want == out.offset { // Its bytes were taken back, so no credit will come to unblock it.
		out.askState = trying
	}
	newBacklog := upTo > out.offset && out.toldReady <= out.offset
	newEnd := fin && upTo == out.offset && !out.finSent
	if newBacklog || newEnd {
		h.scheduleAsk(out)
	}
	h.refreshOutbound(now, out)
}

// HasMore says whether the application has bytes beyond those that are supplied next, as far as the shell knows.
func (out *Outbound) HasMore(more bool) { out.more = more }

// Offer says that the application has bytes waiting up to an offset, which may lie beyond those that are supplied next.
// That can only demote the flow's coflow.
func (out *Outbound) Offer(upTo coflow.Bytes) { out.offered = upTo }

// unsent is how many of the flow's bytes are known to wait on this host.
func (out *Outbound) unsent() coflow.Bytes {
	if out.usesLane() {
		return max(out.ready-out.offset, out.lane.Written-out.lane.Own)
	}
	return max(out.ready, out.offered) - out.offset
}

// AbortSend gives a flow up.
func (h *Host) AbortSend(now coflow.Time, out *Outbound, reason string) {
	h.failOutbound(now, out, fmt.Errorf("%w by its sender: %s", ErrAborted, reason))
}

// scheduleAsk makes sure that a flow's receiver gets a message in this step. If the flow sends no frame, that is a bare
// Ask.
func (h *Host) scheduleAsk(out *Outbound) {
	if !out.askDue {
		out.askDue = true
		h.toAsk = append(h.toAsk, out)
	}
}

// stepSender does all that is due on the egress port, and returns when more will be.
func (h *Host) stepSender(now coflow.Time) coflow.Time {
	if now >= h.nextReopen {
		h.reopen(now)
	}
	g := h.gates[coflow.Egress]
	g.Tick(now)
	// Credit goes back before any is used, so that a sender that was paused does not burst on all that it held.
	if now >= h.nextTimeout {
		h.expireDeadlines(now)
	}
	h.sendNotices(now)
	next := h.sendFrames(now)
	// The messages to one peer are adjacent, so that one packet takes them all.
	slices.SortStableFunc(h.toAsk, func(a, b *Outbound) int { return cmp.Compare(a.Peer, b.Peer) })
	for _, out := range h.toAsk {
		switch {
		case !out.askDue || out.ended || out.phase == backingOff:
		case out.phase == needsOpen && h.withhold(now, out):
		case out.phase == needsOpen:
			h.sendOpen(now, out)
		default:
			h.sendState(now, out, wire.Ask, 0)
		}
		out.askDue = false
	}
	clear(h.toAsk)
	h.toAsk = h.toAsk[:0]
	return min(next, g.Tick(now), h.nextTimeout, h.nextReopen, h.nextNotice(now))
}

// sendState sends the receiver a message with the flow's present state, and so many bytes of payload or returned credit.
func (h *Host) sendState(now coflow.Time, out *Outbound, kind wire.Kind, n coflow.Bytes) {
	m := &h.message
	*m = wire.Message{Key: out.Key, Kind: kind, Offset: out.offset, Bytes: n, Ready: out.ready, Want: out.want}
	m.Reserved, m.Share = h.gates[coflow.Egress].Advertise(&out.gated)
	m.Busiest = out.coflow.busiest()
	if out.fin {
		m.Flags = wire.Fin
	} else if out.more {
		m.Flags = wire.More
	}
	if out.pingDue {
		m.Flags |= wire.Ping
		out.pingDue = false
	}
	if out.phase == needsOpen {
		m.Kind = wire.Open
		m.Text = out.header
		m.Bytes = coflow.Bytes(out.Writer)
		m.Reader = out.Reader
		m.Tenant = out.Tenant()
		m.Incarnation = h.config.Incarnation
		m.Mark = out.count.Reached()
		if out.hadReader || out.Reader != 0 || out.offset > 0 {
			m.Flags |= wire.HadReader
		}
		out.phase = awaitingResume
	}
	if out.lane != nil {
		out.describeLane(m)
		h.owe(&out.flow, 0)
	}
	out.toldReady = out.ready
	out.finSent = out.fin
	out.maxWant = max(out.maxWant, out.want)
	out.askDue = false
	if kind != wire.Data {
		h.markLink(now, out, out.offset)
		h.transmit(now, out.Peer, out.peer, m, nil)
		return
	}
	m.Offset -= n
	h.markLink(now, out, m.Offset)
	h.transmit(now, out.Peer, out.peer, m, out)
}

// hearReceiver takes a message from a flow's receiver.
func (h *Host) hearReceiver(now coflow.Time, peer coflow.Host, m *wire.Message) {
	out := h.outbound.byKey[m.Key]
	if out == nil || out.Peer != peer || !out.linked() {
		return
	}
	h.takeReceiverState(now, out, m)
	switch m.Kind {
	case wire.AbortReceive:
		h.endOutbound(now, out, abortError(m))
	case wire.Reopen:
		h.unlinkOutbound(now, out, now+minBackoff)
	case wire.Done:
		h.hearDone(now, out, m.Offset)
	case wire.Resume:
		h.hearResume(now, out, m)
	default:
		h.hearCreditOrAck(now, out, m)
	}
}

// hearDone ends a flow that has been delivered with some size, which is 0 if the receiver could not prove one.
func (h *Host) hearDone(now coflow.Time, out *Outbound, size coflow.Bytes) {
	if out.fin && size != 0 && size != out.ready { // Those were another writer's bytes.
		h.endOutbound(now, out, ErrDuplicateFlow)
		return
	}
	out.Delivered = size
	if empty := out.fin && out.ready == 0; size == 0 && !empty {
		size = Unproved
	}
	h.acknowledge(now, out.coflow, out.Key, out.Peer, size, 0)
	h.endOutbound(now, out, nil)
}

// hearResume starts a flow from the offset that its receiver names.
func (h *Host) hearResume(now coflow.Time, out *Outbound, m *wire.Message) {
	if m.Offset < out.acked {
		h.failOutbound(now, out, fmt.Errorf("%w: its reader has lost the bytes from %d on", ErrAborted, m.Offset))
		return
	}
	h.exchangeMarks(&out.flow, m, out.header, !out.hadReader && !out.takenOver)
	out.phase = resumed
	out.hadReader = true
	out.Reader = cmp.Or(out.Reader, m.Reader)
	out.tellMet()
	if m.Offset != out.offset && out.lane == nil {
		h.seek(out, m.Offset)
	}
	if out.gated.Unmatched() { // The receiver took no reservation while it had no reader.
		h.scheduleAsk(out)
	}
	h.refreshOutbound(now, out)
	if out.lane != nil {
		h.resumeLane(now, out, m.Incarnation)
	}
}

func (h *Host) hearCreditOrAck(now coflow.Time, out *Outbound, m *wire.Message) {
	if out.lane != nil {
		h.hearLaneReceiver(now, out, m)
		return
	}
	if err := out.checkCreditOrAck(m); err != nil {
		h.failOutbound(now, out, err)
		return
	}
	if m.Kind == wire.Credit {
		h.takeCredit(now, out, m)
	} else if m.Flags&wire.Recall != 0 && out.credit > 0 {
		h.returnCredit(now, out)
	}
	if m.Flags&wire.Ping != 0 {
		h.scheduleAsk(out)
	}
	if out.phase == resumed && m.Offset > out.acked {
		out.acked = m.Offset
		h.shell.Acked(out, m.Offset)
	}
	h.refreshOutbound(now, out)
}

func (out *Outbound) checkCreditOrAck(m *wire.Message) error {
	earlyCredit := m.Kind == wire.Credit && out.phase != resumed
	acksUnsent := out.phase == resumed && m.Offset > out.offset
	switch {
	case m.Bytes < 0, earlyCredit, acksUnsent:
		return fmt.Errorf("%w: it acknowledged or funded bytes that it cannot have", ErrProtocol)
	case m.Kind == wire.Credit && m.Bytes > max(out.maxWant-out.offset, 0)+unaskedCredit-out.credit:
		return fmt.Errorf("%w: it funded bytes that were not asked for", ErrProtocol)
	}
	return nil
}

// hearInquiry tells a receiver that its flow is gone, once no writer can be expected to take it over.
func (h *Host) hearInquiry(now coflow.Time, peer coflow.Host, key coflow.FlowKey) {
	if h.inquiredAt != 0 {
		h.awake += min(now-h.inquiredAt, inquiryPeriod)
	}
	h.inquiredAt = now
	if h.awake >= writerTimeout && h.outbound.byKey[key] == nil {
		err := fmt.Errorf("%w: its agent no longer has the flow, and no writer came back within %v", ErrPeerLost, writerTimeout)
		h.sendAbort(now, peer, wire.AbortSend, key, err)
	}
}

// takeReceiverState notes what a receiver tells in every message.
func (h *Host) takeReceiverState(now coflow.Time, out *Outbound, m *wire.Message) {
	out.hear(now)
	out.stalled = m.Flags&wire.Stalled != 0
	out.napping = m.Flags&wire.Napping != 0
	h.gates[coflow.Egress].Hear(now, &out.gated, m.Reserved, m.Share)
	h.hearBusiest(out.coflow, m.Busiest)
	if m.Flags&wire.Reading != 0 {
		out.readerState = reading
	} else if m.Flags&wire.Resting != 0 {
		out.readerState = resting
	}
	if m.Kind == wire.Ack {
		out.gated.Unread(m.Bytes)
	}
}

// seek moves a flow to another offset, and voids all that was supplied and asked for.
func (h *Host) seek(out *Outbound, offset coflow.Bytes) {
	out.offset = offset
	out.dropCredit()
	out.ready = offset
	out.heldUpTo = 0
	out.toldReady = offset
	out.fin = false
	out.finSent = false
	h.gates[coflow.Egress].Seek(&out.gated, offset)
	h.shell.Seek(out, offset)
}

// reviewSender times out the outbound flows whose receivers are gone, and refreshes the others.
func (h *Host) reviewSender(now coflow.Time) {
	h.repeatAborts(now)
	h.outbound.each(func(out *Outbound) {
		if out.unreachable != nil {
			h.failOutbound(now, out, fmt.Errorf("%w: %w", ErrPeerLost, out.unreachable))
			return
		}
		if h.timedOut(now, &out.flow) {
			h.failOutbound(now, out, fmt.Errorf("%w: it has not answered for %v", ErrPeerLost, h.config.PeerTimeout))
			return
		}
		if out.usesLane() {
			h.reviewOutboundLane(now, out)
		}
		out.noteIfStalled(now)
		h.refreshOutbound(now, out)
		h.reviewFlow(now, &out.flow)
		if (out.phase == resumed || out.unwatched()) && h.needsPing(now, &out.flow) {
			out.peer.Await(now)
			out.pingDue = true
			h.scheduleAsk(out)
		}
	})
	h.openStalled(now)
}

// GiveUpOn says that dialling a peer again will not help. Its flows fail at the next review, which paces those who retry.
func (h *Host) GiveUpOn(peer coflow.Host, why error) {
	for _, out := range h.outbound.all {
		if out.Peer == peer {
			out.unreachable = why
		}
	}
}

// lostReceiver follows the loss of the link to a peer. The peer's flows back off together, for longer the longer it has
// been gone.
func (h *Host) lostReceiver(now coflow.Time, peer coflow.Host) {
	h.peer(peer).lostAt = now
	reopenAt := coflow.Time(0)
	for _, out := range h.outbound.all {
		if out.Peer != peer || !out.linked() {
			continue
		}
		if reopenAt == 0 {
			backoff := min(max(now-out.lostAt, minBackoff), maxBackoff)
			reopenAt = now + backoff/2 + time.Duration(h.jitter.Int64N(int64(backoff/2)))
		}
		h.unlinkOutbound(now, out, reopenAt)
	}
}

// unlinkOutbound voids a flow's credit, and has it opened again.
func (h *Host) unlinkOutbound(now coflow.Time, out *Outbound, reopenAt coflow.Time) {
	out.dropCredit()
	out.phase = backingOff
	out.stalled = false
	out.lostAt = min(out.lostAt, now)
	out.reopenAt = reopenAt
	h.nextReopen = min(h.nextReopen, reopenAt)
	h.gates[coflow.Egress].Seek(&out.gated, out.offset)
	h.refreshOutbound(now, out)
}

// reopen ends the back-offs that are over.
func (h *Host) reopen(now coflow.Time) {
	h.nextReopen = coflow.Never
	for _, out := range h.outbound.all {
		switch {
		case out.phase != backingOff:
		case out.reopenAt > now:
			h.nextReopen = min(h.nextReopen, out.reopenAt)
		default:
			out.phase = needsOpen
			h.scheduleAsk(out)
			h.refreshOutbound(now, out)
		}
	}
}

// failOutbound ends a flow with an error, and tells its receiver.
func (h *Host) failOutbound(now coflow.Time, out *Outbound, err error) {
	if !out.ended {
		h.tellAbort(now, out, err)
		h.endOutbound(now, out, err)
	}
}

func (h *Host) endOutbound(now coflow.Time, out *Outbound, err error) {
	h.closeOutboundLane(now, out)
	out.dropCredit()
	h.commit(out, 0, 0)
	h.outbound.remove(out)
	h.flowClosed(now, &out.flow, err)
	if err != nil {
		err = fmt.Errorf("%v: %w", out.Key, err)
	}
	h.shell.SendEnded(out, err)
}

// HadReader says that an earlier agent has sent bytes of the flow, so that its receiver must not wait long for a reader.
func (out *Outbound) HadReader() { out.hadReader = true }
