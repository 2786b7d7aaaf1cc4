package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A host's answer to a seal holds only if the host takes no connection afterwards, even one that has never heard of the coflow.
// So from a question on, every lease of that host names the coflow, until a report shows that one of them has arrived.
// Whichever lease dates an answer, the host was then fenced before it answered.

// A fence is a sealed coflow of which a host may not have heard.
type fence struct {
	coflow *activeCoflow
	from   uint64 // the number of the first lease that names it
}

// fenceAskedHosts must come between a question and the next leases.
func (c *activeCoflow) fenceAskedHosts() {
	for _, id := range c.unfenced {
		if h := c.shard.planner.hosts[id]; h != nil {
			h.fences = append(h.fences, fence{c, h.leases + 1})
		}
	}
	c.unfenced = nil
}

func (h *host) addFences(l *wire.Lease) {
	for _, f := range h.fences {
		c := f.coflow
		l.Fenced = append(l.Fenced, c.ticket.Coflow)
		if c.revived && !c.seal.Tunnels {
			l.Revived = append(l.Revived, c.ticket.Coflow)
		}
	}
}

// dropFences forgets the fences of ended coflows, and those of a lease that the host has accepted.
func (h *host) dropFences(accepted uint64) {
	h.fences = slices.DeleteFunc(h.fences, func(f fence) bool { return f.from <= accepted || f.coflow.ended.Ended() })
}
