package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// Credit counts towards the receiver's limit whether or not it is used, so a sender asks only for what it will use.
// It commits its port to its best flows, a frame at a time and up to sendWindow, and uses the credit that they get even
// if better flows have come meanwhile. Small coflows do not wait behind those commitments, since each gate.Class counts
// only the commitments of its own and higher classes.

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

// credited is the state after credit has come.
func (s askState) credited() askState {
	if s == blocked {
		return trying
	}
	return streaming
}

// A commitment is a flow's part of its sender's window.
type commitment struct {
	askState askState
	askedAt  coflow.Time  // since when it has waited for credit
	amount   coflow.Bytes // its part of sender.committed
	class    gate.Class
	queue    uint8
	path     gate.Path // as amount was counted
	timed    bool      // the flow is in sender.timed
}

// asked is the offset up to which a flow has credit or has asked for it.
func (out *Outbound) asked() coflow.Bytes { return max(out.want, out.offset+out.credit) }

// awaiting reports whether a flow expects credit soon.
func (out *Outbound) awaiting() bool {
	return out.askState != blocked && out.want > out.offset+out.credit
}

// refreshOutbound follows any change to a flow. It brings the flow's commitment and its places at the gate up to date.
func (h *Host) refreshOutbound(now coflow.Time, out *Outbound) {
	g := h.gates[coflow.Egress]
	f := &out.gated
	h.setBuffered(now, &out.flow, out.unsent())
	h.setBacklogged(now, &out.flow, out.ready > out.offset && !out.stalled && out.lostAt == coflow.Never)
	h.watchPath(now, &out.flow)
	pending := out.credit
	if out.awaiting() {
		pending = out.asked() - out.offset
	}
	if out.isStuck() {
		pending = 0
	}
	if pending > 0 && f.Short() && !f.InSlice() && !f.Probed() {
		pending = g.Frame(f) // Its agent will fetch that much once it is served, and has no memory to do so for thousands.
	}
	h.commit(out, h.windowCharge(&out.flow, pending, sendWindow), g.Class(f))
	if pending > 0 {
		h.nextTimeout = min(h.nextTimeout, h.deadline(out))
		if !out.timed {
			out.timed = true
			h.timed = append(h.timed, out)
		}
	}
	g.SetWaiting(f, gate.NeedGrant, out.hasUngrantedCredit())
	mayAsk := out.askState != blocked && out.phase != backingOff && !out.isStuck()
	g.SetWaiting(f, gate.NeedAsk, mayAsk && out.asked() < min(out.ready, out.offset+h.askWindow(out), f.RankEnds()))
}

// commit replaces a flow's part of the sender's commitments.
func (h *Host) commit(out *Outbound, amount coflow.Bytes, class gate.Class) {
	h.countCommitment(&out.commitment, -out.amount)
	out.amount = amount
	out.class = class
	out.path = out.gated.Path()
	out.queue = bulkQueueOf(&out.gated)
	h.countCommitment(&out.commitment, out.amount)
}

// bulkQueueOf is a flow's index in bulkCommitted. Some baselines have more queues than that.
func bulkQueueOf(f *gate.Flow) uint8 { return min(f.Queue(), policy.MaxQueues-1) }

func (h *Host) countCommitment(c *commitment, n coflow.Bytes) {
	h.committed[c.class][c.path] += n
	if c.class == gate.BulkClass {
		h.bulkCommitted[c.queue][c.path] += n
	}
}

// askWindow is the most that a flow may have asked for and not sent.
func (h *Host) askWindow(out *Outbound) coflow.Bytes {
	g := h.gates[coflow.Egress]
	f := &out.gated
	span := time.Duration(0)
	if g.Class(f) < gate.TopClass+quickQueues || h.observing { // The flow cannot spare a round trip to try its receiver.
		span = sendWindow + out.RTT()
	} else if out.askState == streaming || f.InSlice() {
		span = flowWindow + out.RTT()
	}
	return h.spanOfFlow(out, span)
}

// spanOfFlow is what a flow can send in some time, and at least a frame.
func (h *Host) spanOfFlow(out *Outbound, span time.Duration) coflow.Bytes {
	g := h.gates[coflow.Egress]
	return max(g.Frame(&out.gated), g.ScaleToPath(&out.gated, g.FlowRate().Over(span+g.Stretch())))
}

// hasRoom reports whether the port can commit to more for a flow.
func (h *Host) hasRoom(f *gate.Flow) bool {
	out, class := f.Owner.(*Outbound), h.gates[coflow.Egress].Class(f)
	room := h.askRoom(class, f.Path(), h.isUnbraked(&out.flow))
	// A lane's credit is used in order of rank. So that of lower queues lies idle while this flow sends, and must not shut it out.
	if class == gate.BulkClass && out.lane != nil {
		for _, lower := range h.bulkCommitted[bulkQueueOf(f)+1:] {
			room += lower[f.Path()]
		}
	}
	return room >= 0
}

// askRoom is what is left of the port's window for a class. Commitments to lower classes do not count.
func (h *Host) askRoom(class gate.Class, path gate.Path, unbraked bool) coflow.Bytes {
	g := h.gates[coflow.Egress]
	room := g.Rate().Over(h.windowFor(coflow.Egress, class, unbraked, sendWindow+g.Stretch()))
	for above := range class + 1 {
		room -= h.committed[above][path]
	}
	return room
}

// askForCredit has the best flows ask for more, for as long as the port has room to commit.
func (h *Host) askForCredit(now coflow.Time) {
	g := h.gates[coflow.Egress]
	g.PassOverNone()
	for f := g.First(gate.NeedAsk); f != nil; f = g.First(gate.NeedAsk) {
		switch {
		case h.hasRoom(f):
			h.askFrame(now, f.Owner.(*Outbound))
		case f.Congested():
			g.PassOver(f.Path())
		default:
			return
		}
	}
}

// askFrame has a flow ask for one more frame.
func (h *Host) askFrame(now coflow.Time, out *Outbound) {
	g := h.gates[coflow.Egress]
	f := &out.gated
	if !out.awaiting() {
		out.askedAt = now
	}
	want := min(out.asked()+g.Frame(f), out.ready, f.RankEnds())
	g.Asked(f)
	if out.lane != nil {
		h.askOnLane(now, out, want)
		return
	}
	out.want = want
	if out.credit == 0 { // Otherwise the ask travels with the flow's next frame.
		h.scheduleAsk(out)
	}
	h.refreshOutbound(now, out)
}

// advertise tells a receiver what this port has reserved. A flow that has asked for nothing leaves an ask for those
// bytes too, so that credit can be the answer.
func (h *Host) advertise(now coflow.Time, out *Outbound) {
	reserved, _ := h.gates[coflow.Egress].Advertise(&out.gated)
	if out.gated.Unmatched() {
		out.peer.Await(now)
		out.pingDue = out.pingDue || out.lane != nil // No message with credit will answer.
	}
	if want := min(out.ready, reserved); out.asked() == out.offset && reserved > out.offset {
		out.want = want
		if out.usesLane() {
			h.askOnLane(now, out, want)
		}
		out.askState = blocked
	}
	h.scheduleAsk(out)
	h.refreshOutbound(now, out)
}

// takeCredit takes a Credit message. A probe's credit says nothing of how the flow's ask fares.
func (h *Host) takeCredit(now coflow.Time, out *Outbound, m *wire.Message) {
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
	if out.askState == blocked {
		out.want = out.offset + out.credit
	}
	out.askState = out.askState.credited()
}

// sendFrames asks and sends for as long as the port has room, and returns when it will have room again.
func (h *Host) sendFrames(now coflow.Time) coflow.Time {
	g := h.gates[coflow.Egress]
	h.askForCredit(now)
	for f := g.First(gate.NeedGrant); f != nil; f = g.First(gate.NeedGrant) {
		out := f.Owner.(*Outbound)
		if out.lane != nil {
			if opens := h.sendOnLane(now, out); opens > now {
				return opens
			}
			continue
		}
		n := min(out.credit, out.ready-out.offset, g.Quota(f))
		if opens := h.opensAt(now, &out.flow, n); opens > now {
			return opens
		}
		h.sendFrame(now, out, n)
	}
	return coflow.Never
}

// sendFrame sends n bytes of a flow, for which both ports have room.
func (h *Host) sendFrame(now coflow.Time, out *Outbound, n coflow.Bytes) {
	h.traceBytes(now, trace.Granted, coflow.Egress, &out.flow, 0, n)
	h.traceBytes(now, trace.Sent, coflow.Egress, &out.flow, out.offset, n)
	h.grant(now, &out.flow, n)
	h.advance(now, &out.flow, n)
	if out.offset > out.furthest {
		out.coflow.addService(coflow.Egress, min(n, out.offset-out.furthest))
		out.furthest = out.offset
	}
	h.refreshOutbound(now, out)
	// The frame has made room for another ask. If its own flow gets that, the ask travels with it.
	if h.gates[coflow.Egress].KeepsTurn(&out.gated) && h.hasRoom(&out.gated) {
		h.askFrame(now, out)
	}
	h.askForCredit(now)
	h.sendState(now, out, wire.Data, n)
	if out.asked() == out.offset && out.askState == streaming {
		out.askState = trying
		h.refreshOutbound(now, out)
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
	return out.askedAt + h.expectedRTT(&out.flow) + askTimeout + h.gates[coflow.Egress].Stretch()
}

func (h *Host) creditDeadline(out *Outbound) coflow.Time {
	if out.credit == 0 || out.isStuck() {
		return coflow.Never
	}
	if out.lane != nil && out.lane.unsent > 0 { // Its TCP may be waiting for ACKs.
		return out.creditAt + creditHold + h.expectedRTT(&out.flow) + 2*h.gates[coflow.Egress].Stretch()
	}
	return out.creditAt + creditHold + 2*h.gates[coflow.Egress].Stretch()
}

// expireDeadlines acts on the deadlines that have passed.
func (h *Host) expireDeadlines(now coflow.Time) {
	h.nextTimeout = coflow.Never
	h.timed = slices.DeleteFunc(h.timed, func(out *Outbound) bool {
		if now >= h.creditDeadline(out) {
			h.returnCredit(now, out)
		} else if now >= h.askDeadline(out) {
			out.askState = blocked
			h.refreshOutbound(now, out)
		}
		h.nextTimeout = min(h.nextTimeout, h.deadline(out))
		out.timed = h.deadline(out) != coflow.Never
		return !out.timed
	})
}

// returnCredit hands a flow's credit back. A flow that has not moved for a while keeps enough for a probe, because its
// receiver cannot send one while the flow has credit for all its bytes.
func (h *Host) returnCredit(now coflow.Time, out *Outbound) {
	if out.lane != nil {
		h.returnLaneCredit(now, out)
		return
	}
	g := h.gates[coflow.Egress]
	n := out.credit
	out.dropCredit()
	if out.gated.Probed() || now-out.movedAt >= probeAllAfter {
		g.Probe(&out.gated, out.Peer)
		out.credit = min(n, g.Quota(&out.gated), out.ready-out.offset)
		out.creditAt = now
	}
	if n > out.credit {
		h.sendState(now, out, wire.Return, n-out.credit)
	}
	h.refreshOutbound(now, out)
}

// dropCredit voids a flow's credit and its ask.
func (out *Outbound) dropCredit() {
	out.credit = 0
	out.want = out.offset
	out.askState = trying
}

// Reserved is how much more of a flow will be served from the slice.
func (out *Outbound) Reserved() coflow.Bytes { return max(out.gated.Reserved()-out.offset, 0) }

// Outranks reports whether this host would send from a before b by more than a turn, as things stand.
func (h *Host) Outranks(a, b *Outbound) bool {
	return h.gates[coflow.Egress].Outranks(&a.gated, &b.gated)
}

// IsNarrowAndNew reports whether a flow's coflow is in the quickQueues, and has at most so many flows from this host.
func (out *Outbound) IsNarrowAndNew(flows int) bool {
	return out.gated.Queue() < quickQueues && len(out.coflow.ports[coflow.Egress].gated.Flows()) <= flows
}
