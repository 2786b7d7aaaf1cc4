package host

import "github.com/shufflefair/shufflefair/internal/coflow"

// A coflow's queue follows its busiest port. Every message carries the most that its author knows any port to have
// carried, so both ends of a flow agree on the queue within a round trip, and the leader need not hurry to tell them.

// busiest is the most of a coflow's bytes that this host knows to have passed through one port.
func (u *use) busiest() coflow.Bytes {
	return max(u.busiestHeard, u.ports[coflow.Egress].Bytes, u.ports[coflow.Ingress].Bytes)
}

// hearBusiest takes a peer's figure for that.
func (h *Host) hearBusiest(u *use, n coflow.Bytes) {
	if !u.ticketed || n <= u.busiestHeard {
		return
	}
	u.busiestHeard = n
	for side, g := range h.gates {
		g.HearBusiest(&u.ports[side].gated, u.ticket.Inherited+n)
	}
}
