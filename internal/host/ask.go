package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/trace"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// Credit counts towards the receiver's limit whether or not it is used, so a sender asks only for what it will use.
// It commits its port to its best flows, a frame at a time and up to sendWindow, and uses the credit that they get even
// if better flows have come meanwhile. Only small coflows do not wait for that.

// An askState says how a flow's asks for credit have fared.
//
//	trying    -> streaming  when credit comes in time
//	streaming -> trying     when it has sent all that it asked for
//	either    -> blocked    when no credit comes in time
//	blocked   -> trying     when credit comes at last
type askState uint8

const (
	// A flow that is trying asks for one frame, since its receiver may be busy.
	trying askState = iota
	// A streaming flow asks for a window.
	streaming
	// A blocked flow leaves its ask with its receiver, makes no other, and is no longer one of the sender's commitments.
	blocked
)

// A commitment is a flow's part of its sender's window.
type commitment struct {
	state   askState
	askedAt coflow.Time  // since when it has waited for credit
	amount  coflow.Bytes // as counted in its class's total
	class   gate.Class
	timed   bool // it is among the sender's timed flows
}

// asked is the offset up to which a flow has credit or has asked for it.
func (out *Outbound) asked() coflow.Bytes { return max(out.want, out.offset+out.credit) }

// awaiting reports whether a flow expects credit soon.
func (out *Outbound) awaiting() bool { return out.state != blocked && out.want > out.offset+out.credit }

// placeOutbound follows any change to a flow. It brings the flow's commitment and its places at the gate up to date.
func (h *Host) placeOutbound(now coflow.Time, out *Outbound) {
	g, f := h.gates[coflow.Egress], &out.gated
	h.backlog(now, &out.flow, out.ready > out.offset && !out.stalled && out.lostAt == coflow.Never)
	pending := out.credit
	if out.awaiting() {
		pending = out.asked() - out.offset
	}
	if pending > 0 && f.Short() && !f.InSlice() && !f.Probed() {
		pending = g.Frame(f) // Its agent will fetch that much once it is served, and has no memory to do so for thousands.
	}
	h.commit(out, h.discount(&out.flow, pending, sendWindow), g.Class(f))
	if pending > 0 {
		h.nextTimeout = min(h.nextTimeout, h.deadline(out))
		if !out.timed {
			out.timed = true
			h.timed = append(h.timed, out)
		}
	}
	g.Wait(f, gate.NeedGrant, out.credit > 0 && out.ready > out.offset)
	g.Wait(f, gate.NeedAsk, out.state != blocked && out.reopenAt == 0 && out.asked() < min(out.ready, out.offset+h.window(out), f.RankEnds()))
}

func (h *Host) commit(out *Outbound, amount coflow.Bytes, class gate.Class) {
	h.committed[out.class] -= out.amount
	out.amount, out.class = amount, class
	h.committed[out.class] += out.amount
}

// window is the most that a flow may have asked for and not sent.
func (h *Host) window(out *Outbound) coflow.Bytes {
	g, f := h.gates[coflow.Egress], &out.gated
	span := time.Duration(0)
	if g.Class(f) <= gate.TopClass || h.observing { // It cannot spare the round trip to try its receiver.
		span = sendWindow + out.RTT()
	} else if out.state == streaming || f.InSlice() {
		span = flowWindow + out.RTT()
	}
	return max(g.Frame(f), g.FlowRate().Over(span+g.Stretch()))
}

// hasRoom reports whether the port can commit to more for a flow. Commitments to lower classes do not count.
func (h *Host) hasRoom(f *gate.Flow) bool {
	g := h.gates[coflow.Egress]
	var total coflow.Bytes
	for _, n := range h.committed[:g.Class(f)+1] {
		total += n
	}
	return total <= g.Rate().Over(h.portWindow(coflow.Egress, g.Class(f), sendWindow+g.Stretch()))
}

// ask has the best flows ask for more, for as long as the port has room to commit.
func (h *Host) ask(now coflow.Time) {
	g := h.gates[coflow.Egress]
	for f := g.First(gate.NeedAsk); f != nil && h.hasRoom(f); f = g.First(gate.NeedAsk) {
		h.askFrame(now, f.Owner.(*Outbound))
	}
}

func (h *Host) askFrame(now coflow.Time, out *Outbound) {
	g, f := h.gates[coflow.Egress], &out.gated
	if !out.awaiting() {
		out.askedAt = now
	}
	out.want = min(out.asked()+g.Frame(f), out.ready, f.RankEnds())
	g.Asked(f)
	if out.credit == 0 { // Otherwise the ask travels with the flow's next frame.
		h.note(out)
	}
	h.placeOutbound(now, out)
}

// advertise tells a receiver what this port has reserved. A flow that has asked for nothing leaves an ask for those
// bytes too, so that credit can be the answer.
func (h *Host) advertise(now coflow.Time, out *Outbound) {
	reserved, _ := h.gates[coflow.Egress].Advertise(&out.gated)
	if out.gated.Unmatched() {
		out.peer.await(now)
	}
	if out.asked() == out.offset && reserved > out.offset {
		out.want = min(out.ready, reserved)
		out.state = blocked
	}
	h.note(out)
	h.placeOutbound(now, out)
}

// fund takes credit. A probe's says nothing of how the flow's ask fares.
func (h *Host) fund(now coflow.Time, out *Outbound, m *wire.Message) {
	if out.credit == 0 {
		out.creditAt = now
	}
	out.credit += m.Bytes
	if m.Flags&wire.Probe != 0 {
		h.gates[coflow.Egress].Probe(&out.gated, out.Peer)
		if out.want > out.offset+out.credit {
			return
		}
	}
	out.askedAt = now
	if out.state == blocked {
		out.state = trying
		out.want = out.offset + out.credit
	} else {
		out.state = streaming
	}
}

// serve asks and sends for as long as the port has room, and returns when it will have room again.
func (h *Host) serve(now coflow.Time) coflow.Time {
	g := h.gates[coflow.Egress]
	h.ask(now)
	for f := g.First(gate.NeedGrant); f != nil; f = g.First(gate.NeedGrant) {
		out := f.Owner.(*Outbound)
		n := min(out.credit, out.ready-out.offset, g.Quota(f))
		if opens := g.Opens(now, f, n, 0); opens > now {
			return opens
		}
		h.send(now, out, n)
	}
	return coflow.Never
}

func (h *Host) send(now coflow.Time, out *Outbound, n coflow.Bytes) {
	h.traceBytes(now, trace.Granted, coflow.Egress, &out.flow, 0, n)
	h.traceBytes(now, trace.Sent, coflow.Egress, &out.flow, out.offset, n)
	h.grant(now, &out.flow, n)
	h.move(now, &out.flow, n)
	if out.offset > out.furthest && !out.Uncounted {
		out.use.count(coflow.Egress, min(n, out.offset-out.furthest))
		out.furthest = out.offset
	}
	h.placeOutbound(now, out)
	// The frame has made room for another ask. If its own flow gets that, the ask travels with it.
	if h.gates[coflow.Egress].KeepsTurn(&out.gated) && h.hasRoom(&out.gated) {
		h.askFrame(now, out)
	}
	h.ask(now)
	h.tell(now, out, wire.Data, n)
	if out.asked() == out.offset && out.state == streaming {
		out.state = trying
		h.placeOutbound(now, out)
	}
}

// deadline is when a flow's ask is blocked or its credit goes back, whichever comes first.
func (h *Host) deadline(out *Outbound) coflow.Time {
	return min(h.askDeadline(out), h.creditDeadline(out))
}

func (h *Host) askDeadline(out *Outbound) coflow.Time {
	if !out.awaiting() {
		return coflow.Never
	}
	return out.askedAt + h.expectedRTT(&out.flow) + askPatience + h.gates[coflow.Egress].Stretch()
}

func (h *Host) creditDeadline(out *Outbound) coflow.Time {
	if out.credit == 0 {
		return coflow.Never
	}
	return out.creditAt + creditHold + 2*h.gates[coflow.Egress].Stretch()
}

// timeOut acts on the deadlines that have passed.
func (h *Host) timeOut(now coflow.Time) {
	h.nextTimeout = coflow.Never
	h.timed = slices.DeleteFunc(h.timed, func(out *Outbound) bool {
		if now >= h.creditDeadline(out) {
			h.returnCredit(now, out)
		} else if now >= h.askDeadline(out) {
			out.state = blocked
			h.placeOutbound(now, out)
		}
		h.nextTimeout = min(h.nextTimeout, h.deadline(out))
		out.timed = h.deadline(out) != coflow.Never
		return !out.timed
	})
}

// returnCredit hands a flow's credit back. One that has been still keeps enough for a probe, because its receiver
// cannot send one while the flow has credit for all its bytes.
func (h *Host) returnCredit(now coflow.Time, out *Outbound) {
	g, n := h.gates[coflow.Egress], out.credit
	out.dropCredit()
	if out.gated.Probed() || now-out.movedAt >= secondProbe {
		g.Probe(&out.gated, out.Peer)
		out.credit = min(n, g.Quota(&out.gated), out.ready-out.offset)
		out.creditAt = now
	}
	if n > out.credit {
		h.tell(now, out, wire.Return, n-out.credit)
	}
	h.placeOutbound(now, out)
}

func (out *Outbound) dropCredit() {
	out.credit = 0
	out.want = out.offset
	out.state = trying
}

// Reserved is how much more of a flow will be served from the slice.
func (out *Outbound) Reserved() coflow.Bytes { return max(out.gated.Reserved()-out.offset, 0) }

// Outranks reports whether this host would send from a before b by more than a turn, as things stand.
func (h *Host) Outranks(a, b *Outbound) bool {
	return h.gates[coflow.Egress].Outranks(&a.gated, &b.gated)
}
