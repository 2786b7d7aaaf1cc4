package gate

// Urgency only ever lowers a rank: below the top queues, a coflow goes just behind its tenant's more urgent ones that wait here.
// So it reorders one tenant's coflows, and a tenant that marks all of them urgent gains nothing.

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// SetUrgency changes a coflow's. The tenant's other coflows follow at the next review.
func (g *Gate) SetUrgency(c *Coflow, u coflow.Urgency) {
	if u != c.urgency {
		c.urgency = u
		g.rerank(c)
	}
}

// reviewUrgencies finds, for each tenant and urgency, the lowest queue in which a more urgent coflow waits.
func (g *Gate) reviewUrgencies() {
	lowest := map[*tenant][coflow.Urgencies]uint8{}
	if slices.ContainsFunc(g.coflows, func(c *Coflow) bool { return c.urgency != coflow.Normal }) {
		for _, c := range g.coflows {
			if queue := c.ranksAs(); queue >= policy.TopQueues && c.isBacklogged() {
				queues := lowest[c.tenant]
				for place := c.urgency.Place() + 1; place < len(queues); place++ {
					queues[place] = max(queues[place], queue)
				}
				lowest[c.tenant] = queues
			}
		}
	}
	for _, t := range g.tenants {
		if queues := lowest[t]; queues != t.yieldsTo {
			t.yieldsTo = queues
			g.rerankTenant(t)
		}
	}
}

// yieldToUrgent lowers the queue of a flow that ranks in one below the top.
func (c *Coflow) yieldToUrgent(s *policy.FlowState) {
	place := c.urgency.Place()
	if queue := c.tenant.yieldsTo[place]; queue >= s.RanksAs {
		s.RanksAs, s.AfterUrgent = queue, uint8(place)
	}
}
