package host

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// This file is to a lane what credit.go is to a stream.

// ReceiveOn gives a flow that has just got its reader its lane. The kernel may serve it if the reader's limit is lane.Unlimited.
func (h *Host) ReceiveOn(now coflow.Time, in *Inbound, l lane.Lane) {
	h.openLane(&in.flow, l)
	if in.fin {
		h.finishInboundLane(now, in, in.ready)
	}
	if in.opened() {
		h.LookIn(now, in)
	}
}

// Announced is how many bytes the sender has said were the flow's own. Once the flow is finished, that is its size.
func (in *Inbound) Announced() coflow.Bytes { return in.lane.announced }

// Foretold is how many bytes are known to be the flow's own, including those that have yet to be sent.
func (in *Inbound) Foretold() coflow.Bytes { return in.lane.foretold }

// Released reports whether Foretold is the flow's size.
func (in *Inbound) Released() bool { return in.lane.released }

// FinishReleased says that all bytes of a released flow have come, so that it need not wait for its sender to hear of that.
func (h *Host) FinishReleased(now coflow.Time, in *Inbound) {
	if in.usesLane() && in.lane.released {
		h.finishInboundLane(now, in, in.lane.foretold)
	}
}

// Arrived is the offset up to which the flow's bytes have come.
func (in *Inbound) Arrived() coflow.Bytes { return in.offset }

// LookIn must follow any change to an inbound flow's lane, before the next step.
func (h *Host) LookIn(now coflow.Time, in *Inbound) {
	if !in.usesLane() || !in.opened() {
		return
	}
	l := in.lane
	was := h.look(now, &in.flow)
	moved := l.Moved > was.Moved
	if moved || l.Limits[lane.Ask] != was.Limits[lane.Ask] {
		in.askedAt = now
	}
	live := in.credit
	if !moved && l.Returned == 0 {
		live = max(live-in.expired, 0)
	}
	if live > 0 {
		h.watchCredit(now, in)
	}
	h.countCredit(now, in, live)
	if moved || l.Returned > 0 || in.credit == 0 && !in.gated.Probed() {
		in.probing = false
	}
	if !l.InBand && in.linked() && l.mustRelay(lane.Credit) {
		h.relayCredit(now, in, wire.Ack, 0)
	}
	h.refreshInbound(now, in)
	if h.gates[coflow.Ingress].Yields(&in.gated) { // The kernel knows no pace.
		in.publishTerms(0)
	} else if in.limit >= lane.Unlimited {
		in.publishTerms(lane.Unlimited)
	}
}

// creditLane gives the first flow at the ingress gate its credit. If the port has no room, it returns when it will.
func (h *Host) creditLane(now coflow.Time, in *Inbound) (opens coflow.Time) {
	g, f := h.gates[coflow.Ingress], &in.gated
	most, probe := in.lane.Limits[lane.Ask], f.Probed()
	switch silence := in.peer.Silence(now); {
	case h.hoards(in.peer) && !f.InSlice() && !(probe && in.lane.probeDue && h.late < g.SpareRoom()):
		in.peer.withheld = true
		g.SetWaiting(f, gate.NeedGrant, false)
		return now
	case in.peer.late > 0 && silence > gate.ReviewPeriod: // More probes would only take the port's room. Each review tries again.
		g.SetWaiting(f, gate.NeedGrant, false)
		return now
	case probe:
		most = in.ready
	case silence > creditTTL+h.expectedRTT(&in.flow) && silence < now-in.askedAt:
		g.SetWaiting(f, gate.NeedGrant, false) // Its host may be gone. Each review tries again.
		return now
	case !h.windowLacks(in, min(g.Quota(f), in.want-in.offset-in.credit)):
	case f.Congested():
		g.PassOver(f.Path())
		return now
	default:
		return coflow.Never
	}
	opens = h.grantLane(now, &in.flow, min(most, max(in.limit, in.offset+in.least())))
	if opens > now {
		return opens
	}
	in.lane.probeDue = false
	probe = probe && in.probing
	h.LookIn(now, in)
	if probe {
		h.relayCredit(now, in, wire.Credit, wire.Probe)
	}
	return now
}

// hoards reports whether a sender holds much of the late credit, of which the port can keep room for little more. A sender
// keeps a segment for each probe until its own port has time for that. The rest of the room is for its slice, and for probes that it asks for.
func (h *Host) hoards(p *peer) bool {
	most := h.gates[coflow.Ingress].SpareRoom() / 2
	if p.withheld { // Putting its flows back takes a look at all flows.
		most -= most / 4
	}
	return p.late > 0 && h.late >= most && p.late >= h.late/8
}

func (h *Host) relayCredit(now coflow.Time, in *Inbound, kind wire.Kind, flags wire.Flags) {
	m := h.receiverState(in, kind)
	m.Flags |= flags
	m.Text = in.lane.relay(lane.Credit)
	h.transmit(now, in.Peer, in.peer, m, nil)
}

// repeatCredit follows the expiry of a lane's credit. The signal that gave it, or one that returned it, may have been lost.
func (h *Host) repeatCredit(now coflow.Time, in *Inbound) {
	if in.usesLane() && in.expired > 0 && in.linked() {
		flags := wire.Ping
		if in.probing { // A probe adds nothing to credit for all bytes.
			flags |= wire.Probe
		}
		in.peer.Await(now)
		h.relayCredit(now, in, wire.Ack, flags)
	}
}

// takeLaneState is the part of takeSenderState that differs for a lane.
func (h *Host) takeLaneState(now coflow.Time, in *Inbound, m *wire.Message) {
	l := in.lane
	if l.over {
		return
	}
	l.announced = max(l.announced, m.Offset)
	l.foretold = max(l.foretold, m.Ready)
	l.released = l.released || m.Flags&wire.Released != 0
	h.owe(&in.flow, 0)
	if m.Kind == wire.Ask && m.Text != "" {
		l.Hear(m.Text)
	}
	if m.Flags&wire.Probe != 0 {
		l.probeDue = true
	}
	relayed := l.relayed
	h.LookIn(now, in)
	if m.Text != "" && in.credit > 0 && in.linked() && l.relayed == relayed { // Its sender may have lost that credit, or returned it and asked again.
		h.relayCredit(now, in, wire.Ack, 0)
	}
	if m.Flags&wire.Fin != 0 {
		h.finishInboundLane(now, in, m.Ready)
	}
}

func (h *Host) finishInboundLane(now coflow.Time, in *Inbound, size coflow.Bytes) {
	h.closeInboundLane(now, in)
	h.addToShare(in, 0)
	in.lane.announced, in.lane.foretold = size, size
	in.offset, in.ready, in.want, in.reviewed, in.readTo = size, size, size, size, min(in.readTo, size)
	in.fin = true
	h.refreshInbound(now, in)
}

func (h *Host) closeInboundLane(now coflow.Time, in *Inbound) {
	if in.usesLane() {
		h.look(now, &in.flow)
		in.credit = 0 // The lane's next flow takes it over.
		h.countCredit(now, in, 0)
		h.closeLane(now, &in.flow)
	}
}

func (h *Host) reviewInboundLane(now coflow.Time, in *Inbound) {
	if now-in.movedAt > gate.ReviewPeriod { // The announcement has overtaken the bytes.
		h.owe(&in.flow, 0)
	}
	isDue := now-max(in.creditAt, in.inquiredAt) >= inquiryPeriod || in.probing && in.peer.Silence(now) < probeAfter
	if in.expired > 0 && isDue && in.linked() && h.spendSpare(now, wire.PeerHeader) {
		in.inquiredAt = now
		h.repeatCredit(now, in)
	}
	if h.reviewStanding(now, &in.flow) && in.linked() {
		h.relayCredit(now, in, wire.Ack, wire.Recall)
	}
}
