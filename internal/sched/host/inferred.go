package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// No leader places an inferred coflow. Each host ranks it by its own count and width, and by its peers' scores. A host
// tells only its own score: one that it had merely heard would pass back and forth, and outlive its burst.

// stuckAfter is longer than a starved coflow may go without progress.
const stuckAfter = 1500 * time.Millisecond

// isStarved reports whether a flow has long waited for its turn. One that no longer moves at all is stuck for some other
// reason, and must not keep its source's burst going for ever.
func (f *flow) isStarved(now coflow.Time) bool {
	return f.backlogged() && now-f.backloggedAt >= gate.ReviewPeriod/2 && now-max(f.movedAt, f.backloggedAt) < stuckAfter
}

// attained is a coflow's service by side. A grant may come back after its burst has ended.
func (c *hostCoflow) attained() [2]coflow.Bytes {
	return [2]coflow.Bytes{max(c.ports[coflow.Egress].gated.Attained(), 0), max(c.ports[coflow.Ingress].gated.Attained(), 0)}
}

// ownBusiest is the most that one of this host's ports has carried of a coflow, or has waiting.
func (c *hostCoflow) ownBusiest(attained [2]coflow.Bytes) coflow.Bytes {
	return max(attained[coflow.Egress]+c.ports[coflow.Egress].Buffered, attained[coflow.Ingress]+c.ports[coflow.Ingress].Buffered)
}

// ownScore is an inferred coflow's score by what this host has seen.
func (c *hostCoflow) ownScore() coflow.Bytes {
	return coflow.Bytes(float64(c.ownBusiest(c.attained())) * c.ports[coflow.Egress].gated.Factor())
}

// demoteInferred follows a rise in what a coflow has waiting, or in what has been heard of it.
func (cs *Coflows) demoteInferred(c *hostCoflow) {
	score := max(c.ownScore(), c.burst.Heard())
	for side, g := range cs.gates {
		gated := &c.ports[side].gated
		g.HearBusiest(gated, coflow.Bytes(float64(score)/gated.Factor()))
	}
}

// placeInferred ranks a coflow anew, with so much attained service.
func (cs *Coflows) placeInferred(now coflow.Time, c *hostCoflow, attained [2]coflow.Bytes) {
	c.ticket.Arrival = c.burst.Arrival(c.id)
	factor := cs.terms.Rules().Factor(policy.Shape{Ports: c.burst.Ports()})
	busiest := max(c.ownBusiest(attained), coflow.Bytes(float64(c.burst.Heard())/factor))
	for side, g := range cs.gates {
		g.Recount(now, &c.ports[side].gated, gate.Count{Attained: attained[side], Busiest: busiest, Factor: factor, Arrival: c.ticket.Arrival})
	}
}

func (cs *Coflows) reviewInferred(now coflow.Time, c *hostCoflow) {
	told, capacity := c.ownScore(), cs.terms.Capacity().Over(gate.ReviewPeriod)
	if ended, ok := c.burst.Record(now, capacity, c.reportedPorts(now)); ok {
		ended.Waits = cs.takeWaits(now, c)
		cs.usage.AddBurst(c.source, ended)
	}
	c.burst.Ranked(max(c.ports[coflow.Egress].gated.Queue(), c.ports[coflow.Ingress].gated.Queue()), max(told, c.burst.Heard()))
	cs.placeInferred(now, c, c.burst.Review(now, capacity, c.attained()))
	if c.ownScore() >= told {
		return
	}
	for side := range c.ports { // An idle lane's first signal would carry the old score.
		for _, gated := range c.ports[side].gated.Flows() {
			if f := gated.Owner.(end).common(); f.usesLane() && f.lane.terms.Busiest > 0 {
				f.publishTerms(f.lane.terms.Window)
			}
		}
	}
}

// NameSource says whose an inferred coflow's ticket is, so that the leader can show its bursts, and how urgent that is.
func (cs *Coflows) NameSource(now coflow.Time, t coflow.Ticket, s coflow.Source, urgency coflow.Urgency) {
	c := cs.forTicket(now, t)
	c.source = s
	for side, g := range cs.gates {
		g.SetUrgency(&c.ports[side].gated, urgency)
	}
}

func (cs *Coflows) takeBursts(running bool) []wire.Burst {
	if running {
		for _, c := range cs.all {
			if c.burst == nil {
				continue
			}
			if b, ok := c.burst.Running(); ok {
				cs.usage.AddBurst(c.source, b)
			}
		}
	}
	return cs.usage.TakeBursts()
}

// HasInferredFlows reports whether any connection that nobody claims is scheduled here.
func (cs *Coflows) HasInferredFlows() bool {
	return slices.ContainsFunc(cs.all, func(c *hostCoflow) bool { return c.burst != nil && c.open() > 0 })
}
