package gate

import (
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/policy"
)

// A Member is a coflow at a gate.
type Member struct {
	account *Account
	lanes   []*Lane
	index   int // in the gate's members, while it has lanes

	queue  uint8
	factor float64
	bytes  coflow.Bytes // through this port, with any that were inherited
	leaves coflow.Bytes // the count at which this port alone demotes it

	rate    coflow.Rate
	planned coflow.Bytes // what is left of its planned rate

	backlogged int // lanes
}

// NewMember starts a coflow in the top queue, unless it has inherited service.
func (g *Gate) NewMember(now coflow.Time, t coflow.Ticket) Member {
	m := Member{bytes: t.Inherited}
	g.Place(now, &m, 0, g.terms.Rules.Factor(policy.Shape{Ports: int(t.Width)}), 0)
	return m
}

// Queue is the lower of where the leader and this port's own count put the coflow.
func (m *Member) Queue() uint8 { return m.queue }

// ThrottledTo is the lower queue in which the coflow is served because its tenant has used its allowance, or else 0.
func (m *Member) ThrottledTo() uint8 {
	if m.account == nil || m.account.ranksAs[m.queue] <= m.queue {
		return 0
	}
	return m.account.ranksAs[m.queue]
}

// Backlogged is how many of the coflow's lanes have a part of the slice.
func (m *Member) Backlogged() int { return m.backlogged }

// Lanes are the coflow's flows at the gate.
func (m *Member) Lanes() []*Lane { return m.lanes }

// Place takes the leader's view of a coflow.
func (g *Gate) Place(now coflow.Time, m *Member, queue uint8, factor float64, rate coflow.Rate) {
	was, wasPlanned := m.queue, m.planned > 0
	m.queue, m.factor = min(queue, g.terms.Rules.Lowest()), max(factor, 1e-3)
	g.demote(m)
	if rate == 0 {
		m.planned = 0
	} else if m.rate == 0 {
		m.planned = rate.Over(planPeriod)
		g.nextPlan = min(g.nextPlan, now+planPeriod)
	}
	m.rate = rate
	if m.queue != was || wasPlanned != (m.planned > 0) {
		g.rerank(m)
	}
}

// demote acts on the port's own count, which needs no coordinator, and reports whether the coflow fell.
func (g *Gate) demote(m *Member) bool {
	was := m.queue
	m.queue = max(m.queue, g.terms.Rules.Queue(float64(m.bytes)*m.factor))
	m.leaves = coflow.Bytes(min(math.Ceil(g.terms.Rules.Threshold(m.queue)/m.factor), 1<<62))
	return m.queue != was
}

// A Lane is a flow at a gate.
type Lane struct {
	Flow any // its user's

	member   *Member
	rank     policy.Rank
	line     *Line // the one that it waits in, if any
	index    int   // in that line's heap, if queued
	standby  bool
	queued   bool
	resting  bool
	wakes    coflow.Time
	standing policy.Standing

	entitlement
}

// Joined reports whether the lane is at a gate.
func (l *Lane) Joined() bool { return l.member != nil }

// Join brings a flow to the gate, at an offset.
func (g *Gate) Join(l *Lane, m *Member, t coflow.Ticket, key coflow.FlowKey, offset coflow.Bytes) {
	if len(m.lanes) == 0 {
		m.account = g.account(t)
		m.index, g.members = len(g.members), append(g.members, m)
	}
	m.lanes = append(m.lanes, l)
	l.member, l.standing, l.moved = m, policy.Standing{Key: key, Passed: offset}, offset
	g.refresh(l)
}

// Leave takes a flow away.
func (g *Gate) Leave(now coflow.Time, l *Lane) {
	g.Backlog(now, l, Absent)
	g.Seek(l, l.standing.Passed)
	g.Wait(l, nil)
	m := l.member
	i := slices.Index(m.lanes, l)
	m.lanes, l.member = slices.Delete(m.lanes, i, i+1), nil
	if len(m.lanes) == 0 {
		m.account, m.rate, m.planned = nil, 0, 0
		last := len(g.members) - 1
		g.members[m.index], g.members[last].index = g.members[last], m.index
		g.members[last] = nil
		g.members = g.members[:last]
	}
}

// Seek tells the gate that a flow starts again from an offset.
func (g *Gate) Seek(l *Lane, offset coflow.Bytes) {
	l.standing.Passed, l.standing.Starving, l.moved, l.owedTo = offset, false, offset, 0
	g.refresh(l)
}

// Wait moves a lane to a line, or out of any.
func (g *Gate) Wait(l *Lane, line *Line) { l.wait(line, false) }

// Standby puts a lane in a line for only such times as the slice owes it or it starves.
func (g *Gate) Standby(l *Lane, line *Line) { l.wait(line, true) }

func (l *Lane) wait(line *Line, standby bool) {
	if l.line != line || l.standby != standby {
		l.dequeue()
		l.line, l.standby = line, standby
		l.enqueue()
	}
}

func (l *Lane) idle() bool { return l.standby && !l.standing.Owed && !l.standing.Starving }

// refresh gives a lane the place that its standing now deserves.
func (g *Gate) refresh(l *Lane) {
	m, s := l.member, &l.standing
	if m == nil {
		return
	}
	if owed := s.Passed < l.owedTo; owed != s.Owed {
		s.Owed = owed
		if owed {
			g.owed++
		} else {
			g.owed--
		}
	}
	s.Queue, s.RanksAs, s.Planned = m.queue, max(m.queue, m.account.ranksAs[m.queue]), m.planned > 0
	if rank := g.terms.Rules.Rank(s); rank != l.rank || l.resting || l.idle() {
		l.dequeue()
		l.rank = rank
	}
	l.enqueue()
}

func (g *Gate) rerank(m *Member) {
	for _, l := range m.lanes {
		g.refresh(l)
	}
}

func (l *Lane) enqueue() {
	if l.line != nil && !l.queued && !l.resting && !l.idle() {
		l.queued = true
		l.line.push(l)
	}
}

func (l *Lane) dequeue() {
	if l.queued {
		l.queued = false
		l.line.remove(l)
	}
}
