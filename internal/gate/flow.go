package gate

import (
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
)

// A Coflow is what a gate knows of one coflow.
type Coflow struct {
	tenant *tenant // nil while the coflow has no flows here
	flows  []*Flow

	queue    uint8
	factor   float64      // the score that a byte through this port counts for
	bytes    coflow.Bytes // attained through this port, with any that were inherited
	busiest  coflow.Bytes // attained through any port, as peers have told it
	demoteAt coflow.Bytes // the count at which this port alone moves it to a lower queue

	rate    coflow.Rate  // as the leader has planned it
	planned coflow.Bytes // what is left of that rate
}

// NewCoflow starts a coflow in the top queue, unless it has inherited service.
func (g *Gate) NewCoflow(now coflow.Time, t coflow.Ticket) Coflow {
	c := Coflow{bytes: t.Inherited}
	g.Place(now, &c, 0, g.terms.Rules.Factor(policy.Shape{Ports: int(t.Width)}), 0)
	return c
}

// Queue is the lower of where the leader and this port's own count put the coflow.
func (c *Coflow) Queue() uint8 { return c.queue }

// ThrottledTo is the lower queue in which the coflow is served because its tenant has used its allowance, or else 0.
func (c *Coflow) ThrottledTo() uint8 {
	if c.tenant == nil || c.tenant.ranksAs[c.queue] <= c.queue {
		return 0
	}
	return c.tenant.ranksAs[c.queue]
}

// Flows are the coflow's flows at the gate.
func (c *Coflow) Flows() []*Flow { return c.flows }

// Place takes the leader's view of a coflow.
func (g *Gate) Place(now coflow.Time, c *Coflow, queue uint8, factor float64, rate coflow.Rate) {
	was, wasPlanned := c.queue, c.planned > 0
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

// HearBusiest takes what peers know of the service that a coflow has attained through its busiest port.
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

// demote acts on the attained service that the port has seen or heard of, which needs no coordinator.
func (g *Gate) demote(c *Coflow) {
	c.queue = max(c.queue, g.terms.Rules.Queue(float64(max(c.bytes, c.busiest))*c.factor))
	c.demoteAt = coflow.Bytes(min(math.Ceil(g.terms.Rules.Threshold(c.queue)/c.factor), 1<<62))
}

// A Need is what a flow can wait for. A gate has a priority queue for each.
type Need uint8

const (
	// NeedGrant is for room on the port: to give credit on an ingress port, and to use it on an egress port.
	NeedGrant Need = iota
	// NeedAsk is for a sender's turn to ask for credit.
	NeedAsk
	needs
)

// A Flow is what a gate knows of one flow.
type Flow struct {
	Owner any // its user's

	coflow   *Coflow
	granted  coflow.Bytes // the offset up to which it has had grants
	standing policy.Standing
	rank     policy.Rank
	entries  [needs]entry

	paused      bool // by the floor's limit on one flow
	pausedUntil coflow.Time

	reservation
}

// Joined reports whether the flow is at a gate.
func (f *Flow) Joined() bool { return f.coflow != nil }

// Join brings a flow to the gate, at an offset.
func (g *Gate) Join(f *Flow, c *Coflow, t coflow.Ticket, key coflow.FlowKey, offset coflow.Bytes) {
	if len(c.flows) == 0 {
		c.tenant = g.tenant(t)
		g.coflows = append(g.coflows, c)
	}
	c.flows = append(c.flows, f)
	f.coflow = c
	f.standing.Key = key
	g.Seek(f, offset)
}

// Leave takes a flow away.
func (g *Gate) Leave(now coflow.Time, f *Flow) {
	g.Backlog(now, f, Absent)
	for need := range needs {
		g.Wait(f, need, false)
	}
	c := f.coflow
	if f.moved < f.end {
		c.tenant.unpaid += max(f.deficit, 0)
	}
	f.coflow = nil
	c.flows = without(c.flows, f)
	if len(c.flows) == 0 {
		c.tenant = nil
		c.rate, c.planned = 0, 0
		g.coflows = without(g.coflows, c)
	}
}

// without searches from the end, because that is the order in which a cancelled coflow's flows leave.
func without[T comparable](all []T, one T) []T {
	i := len(all) - 1
	for all[i] != one {
		i--
	}
	return slices.Delete(all, i, i+1)
}

// Seek starts a flow again from an offset, with nothing reserved.
func (g *Gate) Seek(f *Flow, offset coflow.Bytes) {
	f.granted, f.moved = offset, offset
	f.ours, f.theirs = 0, 0
	f.standing.Probed = false
	g.refresh(f)
}

// Wait says whether a flow has a need.
func (g *Gate) Wait(f *Flow, need Need, waits bool) {
	if e := &f.entries[need]; e.waits != waits {
		e.flow = f
		e.waits = waits
		e.since = g.turn()
		g.requeue(f, need)
	}
}

// Probe puts a flow before all others for one tiny grant, so that its coflow makes progress. Probes go in the order of
// their peers, so that those to one peer leave in one packet.
func (g *Gate) Probe(f *Flow, peer coflow.Host) {
	f.standing.Peer = peer
	f.standing.Probed = true
	g.refresh(f)
}

// Queue is the one in which the flow is served.
func (f *Flow) Queue() uint8 { return f.standing.RanksAs }

// Probed reports whether a flow waits for that grant.
func (f *Flow) Probed() bool { return f.standing.Probed }

// A Class is a flow's rank in coarse steps.
type Class int

// Between TopClass and BulkClass, each of the top queues is a class.
const (
	OverdueClass Class = iota
	FaultyClass        // overdue too, but from or to a Faulty peer
	TopClass
	BulkClass = TopClass + policy.TopQueues
)

// Class returns a flow's.
func (g *Gate) Class(f *Flow) Class {
	switch {
	case !g.Urgent(f):
		return BulkClass
	case f.rank.Level == policy.Overdue && f.standing.Faulty:
		return FaultyClass
	case f.rank.Level == policy.Overdue:
		return OverdueClass
	}
	return TopClass + Class(f.standing.RanksAs)
}

// refresh gives a flow the rank that its standing now deserves.
func (g *Gate) refresh(f *Flow) {
	c, s := f.coflow, &f.standing
	s.Queue = c.queue
	s.RanksAs = max(c.queue, c.tenant.ranksAs[c.queue])
	s.Planned = c.planned > 0
	s.Passed = f.granted
	s.Reserved = f.granted < f.Reserved()
	s.Overdue = s.Overdue && s.Reserved
	s.Faulty = f.health < Suspect
	f.rank = g.terms.Rules.Rank(s)
	for need := range needs {
		g.requeue(f, need)
	}
}

func (g *Gate) rerank(c *Coflow) {
	for _, f := range c.flows {
		g.refresh(f)
	}
}

func (g *Gate) requeue(f *Flow, need Need) {
	e, rank := &f.entries[need], f.rank
	if g.side == coflow.Egress && need == NeedGrant && !g.Urgent(f) && !f.standing.Reserved {
		// A large coflow's rank has had its say when the flow asked. Its credit is used in order of arrival, because the
		// receiver has set its port aside, and credit that goes back still counts against the limit there.
		rank = policy.Rank{Level: rank.Level, Turn: e.since}
	}
	g.waiting[need].set(e, rank, e.waits && !f.paused)
}
