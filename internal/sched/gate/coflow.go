package gate

import (
	"math"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A Coflow is what a gate knows of one coflow.
type Coflow struct {
	tenant *tenant // nil while the coflow has no flows here
	flows  []*Flow

	queue    uint8
	urgency  coflow.Urgency
	factor   float64      // the score that a byte through this port counts for
	bytes    coflow.Bytes // attained through this port, with any that were inherited
	busiest  coflow.Bytes // attained through any port or buffered for it, as the host has heard
	demoteAt coflow.Bytes // the count at which this port alone moves it to a lower queue

	rate    coflow.Rate  // as the leader has planned it
	planned coflow.Bytes // the tokens that are left of that rate

	probes coflowProbes
}

// NewCoflow starts a coflow in the top queue, unless it has inherited service.
func (g *Gate) NewCoflow(now coflow.Time, t coflow.Ticket) Coflow {
	c := Coflow{bytes: t.Inherited}
	g.Place(now, &c, 0, g.terms.Rules.Factor(policy.Shape{Ports: int(t.Width)}), 0)
	return c
}

// Queue returns the coflow's queue: the leader's choice, or a lower one if this port knows of more attained service.
func (c *Coflow) Queue() uint8 { return c.queue }

// Attained is what the port has granted the coflow, with any service that it has inherited.
func (c *Coflow) Attained() coflow.Bytes { return c.bytes }

// ThrottledTo is the lower queue in which the coflow is served because its tenant has used its allowance, or else 0.
func (c *Coflow) ThrottledTo() uint8 {
	if c.tenant == nil || c.ranksAs() == c.queue {
		return 0
	}
	return c.ranksAs()
}

// Terms says what its tenant's terms and its urgency do to the coflow's rank, as policy.FlowState has that, and whether a cap binds.
func (c *Coflow) Terms(now coflow.Time) (behind, yieldsTo uint8, atCap bool) {
	if len(c.flows) == 0 {
		return 0, 0, false
	}
	s := &c.flows[0].state
	if s.AfterUrgent > 0 {
		yieldsTo = s.RanksAs
	}
	if s.RanksAs >= policy.TopQueues {
		behind = s.Behind
	}
	return behind, yieldsTo, c.tenant.isAtCap(now)
}

// Flows are the coflow's flows at the gate.
func (c *Coflow) Flows() []*Flow { return c.flows }

// Place takes the leader's terms for a coflow: its queue, its width factor and its planned rate, which may be 0.
func (g *Gate) Place(now coflow.Time, c *Coflow, queue uint8, factor float64, rate coflow.Rate) {
	was := c.queue
	wasPlanned := c.planned > 0
	c.queue = min(queue, g.terms.Rules.Lowest())
	c.factor = max(factor, 1e-3)
	g.demote(c)
	if rate == 0 {
		c.planned = 0
	} else if c.rate == 0 {
		c.planned = rate.Over(planPeriod)
	}
	if rate > 0 { // The payments stop while no coflow that has a rate has a flow here.
		g.nextPlan = min(g.nextPlan, now+planPeriod)
	}
	c.rate = rate
	if c.queue != was || wasPlanned != (c.planned > 0) {
		g.rerank(c)
	}
}

// A Count is what ranks a coflow that no leader places.
type Count struct {
	Attained, Busiest coflow.Bytes // through this port, and through any
	Factor            float64
	Arrival           coflow.Arrival
}

// Recount replaces all that the gate has counted of a coflow, which may then rise.
func (g *Gate) Recount(now coflow.Time, c *Coflow, n Count) {
	c.bytes, c.busiest = n.Attained, n.Busiest
	g.Place(now, c, 0, n.Factor, 0)
	if len(c.flows) > 0 && c.flows[0].state.Arrival != n.Arrival {
		for _, f := range c.flows {
			f.state.Arrival = n.Arrival
			g.refresh(f)
		}
	}
}

// Factor is the score that a byte through the port counts for.
func (c *Coflow) Factor() float64 { return c.factor }

// HearBusiest takes what is known of the bytes that a coflow's busiest port has carried or has waiting.
func (g *Gate) HearBusiest(c *Coflow, n coflow.Bytes) {
	c.busiest = n
	if n < c.demoteAt {
		return
	}
	was := c.queue
	g.demote(c)
	if c.queue != was {
		g.rerank(c)
	}
}

// demote lowers a coflow's queue by the attained service that the port has seen or heard of. That needs no coordinator.
func (g *Gate) demote(c *Coflow) {
	c.queue = max(c.queue, g.terms.Rules.Queue(float64(max(c.bytes, c.busiest))*c.factor))
	c.demoteAt = coflow.Bytes(min(math.Ceil(g.terms.Rules.Threshold(c.queue)/c.factor), 1<<62))
}
