package host

import "github.com/shufflefair/shufflefair/internal/coflow"

// An agent dies with counts that it has not reported. Its successor learns from readers' receipts all that they have
// had, and the leader adds to that what earlier agents have called spent. So no byte may ever be both.

// Handed says that a flow's next n bytes will reach its reader even if this agent dies now. Only then do they count: a
// successor goes on from what the reader holds, and the leader adds their counts up. The flow may have ended since.
func (h *Host) Handed(now coflow.Time, in *Inbound, n coflow.Bytes) {
	if n = min(n, in.transit); n == 0 {
		return
	}
	in.transit -= n
	h.ackVersion++
	if in.use.count(coflow.Ingress, n); in.proven {
		in.provable += n
	} else {
		in.use.spent += n
	}
	if in.ended { // its coflow may be about to complete
		h.touch(in.use)
		h.reportBy(h.pace.Urgent(now))
	}
}

// Proven says that a reader which has just been attached did get what it holds from this host, and will get receipts
// for the rest. The agent that gave it those bytes may have died before it could report them.
func (h *Host) Proven(in *Inbound) {
	in.proven = in.Key.Flow < coflow.FirstTunnelFlow // a tunnel's reader dies with its agent
	in.provable = h.inherit(in.use, in.held)
}

// inherit takes in what predecessors delivered of a flow that has had no reader here, and returns how much it took.
// Once outcomes have been forgotten, any flow may have had one, and so have been counted.
func (h *Host) inherit(u *use, n coflow.Bytes) coflow.Bytes {
	if n == 0 || u.forgetful {
		return 0
	}
	u.earlier += n
	h.touch(u)
	return n
}

// Provable is how much of its coflow's counts the flow's reader could prove to a successor.
func (in *Inbound) Provable() coflow.Bytes { return in.provable }

// Spend says that n of a coflow's provable bytes will certainly never be proved again.
func (h *Host) Spend(id coflow.ID, n coflow.Bytes) {
	if u := h.uses[id]; u != nil && n > 0 {
		u.spent += n
		h.ackVersion++
		h.touch(u)
	}
}
