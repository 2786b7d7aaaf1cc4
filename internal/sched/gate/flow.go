package gate

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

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
	Owner any // for the gate's user

	coflow  *Coflow      // nil unless the flow is joined
	granted coflow.Bytes // the offset up to which it has had grants
	state   policy.FlowState
	rank    policy.Rank  // Invariant: while the flow is joined, refresh has followed every change to state.
	entries [needs]entry // its places in the gate's priority queues

	probeEntry entry        // its place among its tenant's large probes
	probeBytes coflow.Bytes // the most that the latest probe may carry

	follower Follower     // nil unless the flow is a lane's
	segment  coflow.Bytes // the least grant that such a flow can use

	firstTierUpTo coflow.Bytes // see Gate.Tier

	kernelsUntil   coflow.Time // See LeaveToKernel.
	behindOnUplink bool        // its tenant is, on one of the two that it crosses

	paused      bool // by the floor's limit on one flow
	pausedUntil coflow.Time

	route
	reservation
	newFlow
}

// Joined reports whether the flow is at a gate.
func (f *Flow) Joined() bool { return f.coflow != nil }

// Join brings a flow to the gate, at an offset.
func (g *Gate) Join(f *Flow, c *Coflow, t coflow.Ticket, key coflow.FlowKey, offset coflow.Bytes) {
	if len(c.flows) == 0 {
		c.tenant = g.tenant(t)
		// The policy and its thresholds may have changed while the coflow had no flows here.
		c.queue = min(c.queue, g.terms.Rules.Lowest())
		g.demote(c)
		g.coflows = append(g.coflows, c)
	}
	c.flows = append(c.flows, f)
	f.coflow = c
	f.state.Key = key
	f.state.Arrival = t.Arrival
	g.Seek(f, offset)
}

// Leave takes a flow away from the gate. If the flow was given up, its deficit goes to its tenant's other flows.
func (g *Gate) Leave(now coflow.Time, f *Flow) {
	g.SetBacklog(now, f, Absent)
	for need := range needs {
		g.SetWaiting(f, need, false)
	}
	g.SetPath(f, Clear, 0)
	c := f.coflow
	if f.moved < f.end {
		c.tenant.carriedOver += max(f.deficit+float64(max(f.ours-f.moved, 0)), 0)
	}
	f.coflow = nil
	c.flows = without(c.flows, f)
	if len(c.flows) == 0 {
		c.tenant = nil
		c.rate = 0
		c.planned = 0
		g.coflows = without(g.coflows, c)
	}
}

// without removes one element. It searches from the end, because that is the order in which a cancelled coflow's flows
// leave.
func without[T comparable](all []T, one T) []T {
	i := len(all) - 1
	for all[i] != one {
		i--
	}
	return slices.Delete(all, i, i+1)
}

// Seek starts a flow again from an offset, with nothing reserved.
func (g *Gate) Seek(f *Flow, offset coflow.Bytes) {
	f.granted = offset
	f.moved = offset
	f.ours = 0
	f.told = 0
	f.theirs = 0
	f.state.Probed = false
	g.refresh(f)
}

// SetWaiting says whether a flow has a need, and so whether First may return it.
func (g *Gate) SetWaiting(f *Flow, need Need, waits bool) {
	if e := &f.entries[need]; e.waits != waits {
		e.flow = f
		e.waits = waits
		e.since = g.nextTurn()
		g.requeue(f, need)
	}
}

// Probe puts a flow before all others for one tiny grant, so that its coflow makes progress. Probes go in the order of
// their peers, so that those to one peer leave in one packet.
func (g *Gate) Probe(f *Flow, peer coflow.Host) { g.ProbeFor(0, f, peer, ProbeSize) }

// ProbeFor is Probe for a grant of up to n bytes. One that is larger than ProbeSize takes its turn; see probes.go.
func (g *Gate) ProbeFor(now coflow.Time, f *Flow, peer coflow.Host, n coflow.Bytes) {
	f.probeBytes = n
	if n > ProbeSize && !f.AwaitsLargeProbe() {
		f.state.LargeProbeAt = now
	}
	if n <= ProbeSize { // A slow port must have room to probe all its coflows, a few times in a second.
		f.state.LargeProbeAt = 0
		f.probeBytes = min(ProbeSize, max(g.bucket.rate.Over(ReviewPeriod)/coflow.Bytes(len(g.coflows)), 1))
	}
	f.state.Peer = peer
	f.state.Probed = true
	g.refresh(f)
}

// Queue returns the queue in which the flow is served.
func (f *Flow) Queue() uint8 { return f.state.RanksAs }

// BulkPlace orders the flows of BulkClass as their ranks do, but coarsely. It is below policy.MaxQueues.
func (f *Flow) BulkPlace() uint8 {
	if f.state.Behind > 0 { // No flow of that class is in a top queue, so those places are free.
		return min(f.state.Behind, policy.TopQueues) - 1
	}
	return min(f.state.RanksAs, policy.MaxQueues-1)
}

// Probed reports whether the flow waits for a probe's grant.
func (f *Flow) Probed() bool { return f.state.Probed }

// A Class is a flow's rank in coarse steps. A sender keeps a window for each class, so that a flow never waits for
// what has been committed to a lower one.
type Class int

// Between TopClass and BulkClass, each of the top queues is a class.
const (
	OverdueClass Class = iota
	FaultyClass        // overdue too, but from or to a Faulty peer
	ProbeClass         // large probes, whose credit comes unasked, and can fill any window
	TopClass
	BulkClass = TopClass + policy.TopQueues
)

// Class returns the class of a flow.
func (g *Gate) Class(f *Flow) Class {
	switch {
	case !g.Urgent(f):
		return BulkClass
	case f.rank.Level == policy.Overdue && g.ranksAsLargeProbe(f):
		return ProbeClass
	case f.rank.Level == policy.Overdue && f.health < Suspect:
		return FaultyClass
	case f.rank.Level == policy.Overdue:
		return OverdueClass
	}
	return TopClass + Class(f.state.RanksAs)
}

// refresh brings a flow's state, its rank and its places in the priority queues up to date.
func (g *Gate) refresh(f *Flow) {
	c := f.coflow
	s := &f.state
	s.Queue = c.queue
	s.RanksAs, s.Behind, s.AfterUrgent = c.ranksAs(), c.tenant.behind, 0
	if s.Behind == 0 && f.behindOnUplink {
		s.Behind = policy.BehindLevels
	}
	if s.RanksAs >= policy.TopQueues {
		c.yieldToUrgent(s)
	}
	s.Planned = c.planned > 0
	s.Passed = f.granted
	s.Reserved = f.granted < f.Reserved()
	s.Overdue = s.Overdue && s.Reserved
	// Doubt about a peer may be wrong, and a flow that goes last can get nothing. So a Faulty flow yields only on a port
	// that has no room for both its share and the healthier flows'.
	s.Yields = f.health < Suspect && g.tight()
	f.rank = g.terms.Rules.Rank(s)
	if f.follower != nil {
		g.tellFollower(f)
	}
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
	e := &f.entries[need]
	rank := f.rank
	if g.side == coflow.Egress && need == NeedGrant && !g.Urgent(f) && !f.state.Reserved {
		// The flow's turn within its large coflow has already decided when it could ask. The coflow's credit is used in order of
		// arrival, because each receiver has set its port aside, and credit that goes back still counts against the limit there.
		rank.Turn = e.since
	}
	queued := e.waits && !f.paused && !g.isHeld(f, need)
	if need == NeedGrant {
		g.requeueProbe(f, queued)
		queued = queued && !g.ranksAsLargeProbe(f)
	}
	g.queueOf(f, need).set(e, rank, queued)
}
