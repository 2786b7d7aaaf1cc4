package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// TCP cannot send just a few bytes, so a port can keep only so many coflows in place moving. Beyond that it takes no new one.
// See journal/decisions/the-kernel-pays-a-minimum.md.

// longestRound is how long a turn for each of them may take of what the slice leaves.
const longestRound = 800 * time.Millisecond

// IsOvercrowded reports whether a coflow's claim must be refused. That spares coflows that already wait here, and tenants with
// less than an equal part of the crowd.
func (h *Host) IsOvercrowded(t coflow.Ticket) bool {
	return h.Sender.sched.lanes.isOvercrowded(t) || h.Receiver.sched.lanes.isOvercrowded(t)
}

func (p *lanePort) isOvercrowded(t coflow.Ticket) bool {
	backlogged, room := p.gate.ProbeRoom(longestRound)
	if !p.terms.Rules().Promises() || coflow.Bytes(backlogged)*p.book.largestSegment < room {
		return false
	}
	var all coflow.Bytes
	byTenant := map[coflow.Tenant]coflow.Bytes{t.Tenant: 0}
	for _, c := range p.coflows.all {
		if turn := p.turnOf(c); turn > 0 && c.id == t.Coflow {
			return false
		} else if turn > 0 {
			all += turn
			byTenant[c.ticket.Tenant] += turn
		}
	}
	return all >= room && byTenant[t.Tenant]*coflow.Bytes(len(byTenant)) >= room
}

// turnOf is what a probe of a coflow's lanes takes of the port, or 0 if none is backlogged.
func (p *lanePort) turnOf(c *hostCoflow) coflow.Bytes {
	for _, gated := range c.ports[p.side].gated.Flows() {
		switch f := gated.Owner.(end).common(); {
		case !f.usesLane() || !f.backlogged() || f.readerState == resting:
		case f.hasSmallUnit():
			return (1 + unitCost) * f.lane.Unit // Its headers are about as large.
		default:
			return f.least()
		}
	}
	return 0
}
