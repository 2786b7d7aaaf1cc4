package host

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// This file tells package ahead when a port holds a flow, and gives the leader what comes of that, with a coflow's last row.

// setHeld follows setBacklogged. A flow lacks a turn if this port's order keeps it waiting, and not its other end's.
// A port that only observes has no order, and all that pass it share one queue.
func (p *hostPort) setHeld(now coflow.Time, f *flow, lacksTurn bool) {
	pc := f.portCoflow()
	held := f.backlogged() && !pc.AtCap && (lacksTurn && !f.gated.Congested() || p.terms.Observing())
	if held == f.held {
		return
	}
	f.held = held
	if held {
		p.coflows.passed[p.side].Hold(now, &pc.waited)
	} else {
		p.coflows.passed[p.side].Release(now, &pc.waited, p.terms.Capacity())
	}
}

// lacksTurn reports whether a backlogged flow waits to ask, or to use its credit.
func (out *Outbound) lacksTurn() bool { return out.asked() == out.offset || out.hasUngrantedCredit() }

// appendWaits appends a coflow's on both ports, under some ID.
func (cs *Coflows) appendWaits(all []wire.Wait, now coflow.Time, c *hostCoflow, as coflow.ID) []wire.Wait {
	for side := range c.ports {
		all = cs.passed[side].AppendWaits(all, now, &c.ports[side].waited, cs.terms.Capacity(), wire.Wait{Coflow: as, Egress: coflow.Side(side) == coflow.Egress})
	}
	return all
}

// takeWaits returns those of an inferred coflow's burst, which has ended.
func (cs *Coflows) takeWaits(now coflow.Time, c *hostCoflow) []wire.Wait {
	waits := cs.appendWaits(nil, now, c, 0)
	c.ports[coflow.Egress].waited.Forget()
	c.ports[coflow.Ingress].waited.Forget()
	return waits
}
