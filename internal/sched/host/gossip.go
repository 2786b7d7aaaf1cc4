package host

import "github.com/shufflefair/shufflefair/internal/coflow"

// A coflow's queue follows its busiest port. Every message carries the most that its author knows any port to have
// carried, so both ends of a flow agree on the queue within a round trip, and the leader need not hurry to tell them.
// For an inferred coflow the figure is its author's score; see inferred.go.

// busiest is the most of a coflow's bytes that this host knows to have passed through one port.
func (c *hostCoflow) busiest() coflow.Bytes {
	if c.burst != nil {
		return c.ownScore()
	}
	return max(c.busiestHeard, c.ports[coflow.Egress].Bytes, c.ports[coflow.Ingress].Bytes)
}

// hearBusiest takes a peer's figure for a coflow's busiest port.
func (h *Host) hearBusiest(c *hostCoflow, n coflow.Bytes) {
	if c.burst != nil {
		if c.burst.Hear(n) {
			for side, g := range h.gates {
				gated := &c.ports[side].gated
				g.HearBusiest(gated, coflow.Bytes(float64(n)/gated.Factor()))
			}
		}
		return
	}
	if !c.ticketed || n <= c.busiestHeard {
		return
	}
	c.busiestHeard = n
	for side, g := range h.gates {
		g.HearBusiest(&c.ports[side].gated, c.ticket.Inherited+n)
	}
}
