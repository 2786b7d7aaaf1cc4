package host

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// The kernels pay each coflow a minimum, with no lease and no step of either agent. That takes a TCP that keeps probing its window,
// so a sender leaves only one waiting lane of each coflow eligible. An idle lane is eligible in advance, since the agent may be late
// to see its next bytes. The probes of progress.go cover crowded ports, resting readers and paths that pass no signals.
//
// See journal/decisions/progress-needs-no-agent.md.

// reviewMinimum follows any change to an outbound flow. It prefers the lane that moved last, which needs no minimum while its coflow
// moves. An heir of a lane that has run dry may have to wait for findMinimum.
func (s *sendScheduler) reviewMinimum(out *Outbound) {
	c := out.coflow
	isEligible := out.usesLane() && s.terms.Rules().Promises() && out.readerState != resting && !out.isStuck() && !s.gate.IsCrowded(&out.gated)
	switch chosen := c.minimumOn; {
	case !isEligible || !out.backlogged():
		if chosen == out {
			c.minimumOn = nil
		}
	case chosen == nil:
		c.minimumOn = out
	case out.movedAt > chosen.movedAt+gate.ReviewPeriod/2:
		c.minimumOn = out
		chosen.allowMinimum(false)
	default:
		isEligible = chosen == out
	}
	if out.lane != nil {
		out.allowMinimum(isEligible)
	}
}

// findMinimum is a coflow's part of a review.
func (s *sendScheduler) findMinimum(c *hostCoflow) {
	if c.minimumOn != nil {
		s.reviewMinimum(c.minimumOn)
	}
	if c.ports[coflow.Egress].Backlogged == 0 || s.backlogs[laneBacklog] == 0 {
		return
	}
	for _, f := range c.ports[coflow.Egress].gated.Flows() {
		if c.minimumOn != nil {
			return
		}
		if out, is := f.Owner.(*Outbound); is {
			s.reviewMinimum(out)
		}
	}
}

func (f *flow) allowMinimum(allowed bool) {
	terms := f.lane.terms
	terms.Minimum, terms.RefusesMinimum = allowed, !allowed && f.side == coflow.Ingress
	f.lane.setTerms(terms)
}

// reviewMinimum follows any change to an inbound flow. The kernel knows neither a reader's limit, nor a path's pace, nor a crowd's turns.
func (s *creditScheduler) reviewMinimum(in *Inbound) {
	if in.usesLane() {
		in.allowMinimum(s.terms.Rules().Promises() && in.limit >= lane.Unlimited && !s.gate.Yields(&in.gated) && !s.gate.IsCrowded(&in.gated))
	}
}

// fundsMinimums reports whether the port's minimums come out of the floor's funds, since a host with no lease lends nothing.
func (p *lanePort) fundsMinimums() bool {
	return p.terms.GatesAtFloor() && p.terms.Rules().Promises() && p.backlogs[laneBacklog] > 0 && !p.gate.HasCrowd()
}
