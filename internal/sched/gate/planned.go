package gate

import "github.com/shufflefair/shufflefair/internal/coflow"

// The leader plans rates for large coflows, so that all of a coflow's ports finish together. A planned rate is not a
// limit. It fills the coflow's token bucket, Coflow.planned, and the coflow ranks higher while that has tokens.

// payPlans adds one period of each coflow's planned rate to its tokens, which hold two periods at most.
func (g *Gate) payPlans(now coflow.Time) {
	g.nextPlan = coflow.Never
	for _, c := range g.coflows {
		if c.rate == 0 {
			continue
		}
		g.nextPlan = now + planPeriod
		pay := c.rate.Over(planPeriod)
		was := c.planned > 0
		c.planned = min(c.planned+pay, 2*pay)
		if was != (c.planned > 0) {
			g.rerank(c)
		}
	}
}
