package host

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// The two directions of a connection end together, so the Done of the first would leave beside the Fin of the second, on the
// other link. If the second is the first one's twin, its Fin says both. So does its Open, if it has had no bytes.
//
// Invariant: a Done that a twin carries is as sure as one of its own. Each later message of the twin repeats it, also on a new
// link, and the Done is sent by itself if the twin fails.

// TwinOf returns the key for the flow that goes back to a brief lane's sender.
func TwinOf(key coflow.FlowKey) coflow.FlowKey {
	key.Flow ^= 1
	return key
}

// IsBrief reports whether the flow is on its first link, so that no earlier agent can have opened a twin for it.
func (in *Inbound) IsBrief() bool { return in.isBrief && !in.reopened }

// AwaitTwin says that this host will soon confirm the lane's twin. Its Fin waits for that, until the next review at most.
func (out *Outbound) AwaitTwin() { out.lane.awaitsTwin = true }

// ConfirmLane is Receiver.Confirm for a flow that may have a twin.
func (h *Host) ConfirmLane(now coflow.Time, in *Inbound) {
	out := h.Sender.Sending(TwinOf(in.Key))
	if out != nil && out.lane != nil && out.Peer == in.Peer && out.fin && !out.finSent && out.phase != backingOff && in.finished && !in.ended {
		out.lane.confirmsTwin, in.twinConfirms = true, true
		h.Sender.sched.scheduleAsk(out)
	}
	h.Receiver.Confirm(now, in)
}

// hearTwin takes any message from a sender.
func (s *Sender) hearTwin(now coflow.Time, peer coflow.Host, m *wire.Message) {
	if m.Flags&wire.Confirms == 0 {
		return
	}
	if out := s.Sending(TwinOf(m.Key)); out != nil && out.lane != nil && out.Peer == peer && out.linked() {
		s.hearDone(now, out, 0)
	}
}

// confirmTwinAlone follows the end of a flow, whose last message may not have left or arrived.
func (s *Sender) confirmTwinAlone(now coflow.Time, out *Outbound, err error) {
	if out.lane != nil && out.lane.confirmsTwin && (err != nil || !out.finSent) {
		s.net.tell(now, out.Peer, wire.Message{Key: TwinOf(out.Key), Kind: wire.Done})
	}
}
