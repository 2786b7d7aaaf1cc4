package sim

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// This file follows lane.h and budget.h in package clamp, and its functions have the same names. Change both together.

const (
	mostReach = 32 << 20
	soon      = 1500 * time.Microsecond
	wakeUp    = 20 * time.Microsecond // from the kernel's call until its agent runs
)

// A kernel is the part of a machine that goes on while its agent is dead or paused. It implements lane.Kernel.
type kernel struct {
	sockets  []*socket
	accepted map[coflow.FlowKey]*socket // the receiving ones
	changed  []*socket                  // since the agent last collected them
	prompted []*socket                  // in this step

	budgets                 [lane.Stages]budget
	lendsUntil              coflow.Time
	expires                 coflow.Time // The agent counts as absent from then on.
	floor                   lane.Floor
	floorPorts, cappedPorts [2]floorPort
	capBuckets              map[capKey]*floorPort
	setup                   host.Setup // An agent that has had connections leaves this to the next.

	connections    int
	use            lane.FloorUse
	busy, wereBusy int // of those at the floor, in this sweep and the last
	minimums       [2]minimumTurns

	passed [2]tally // by side
}

// A budget is what has been lent for one stage, and what has become of it since.
type budget struct {
	lane.Budget
	spent, passed coflow.Bytes
	takenUpTo     [2]coflow.Time
}

func (k *kernel) Taken(side coflow.Side) (by [2]time.Duration) {
	b := &k.budgets[lane.Granting(side)]
	by = [2]time.Duration{b.FreeAt[0] - b.takenUpTo[0], b.FreeAt[1] - b.takenUpTo[1]}
	b.takenUpTo = b.FreeAt
	return by
}

// Withdraw has nothing to do, since a step takes no time here.
func (*kernel) Withdraw(coflow.Side, coflow.Bytes) coflow.Bytes { return 0 }

func (k *kernel) Lend(_, until coflow.Time, budgets *[lane.Stages]lane.Budget) {
	for stage := range budgets {
		k.budgets[stage] = budget{Budget: budgets[stage], takenUpTo: budgets[stage].FreeAt}
	}
	k.lendsUntil = until
}

func (k *kernel) Passed(side coflow.Side) lane.Tally { return &k.passed[side] }

// A tally implements lane.Tally.
type tally struct {
	newest int64
	ticks  [lane.Ticks]struct {
		number int64
		bytes  coflow.Bytes
	}
}

func (t *tally) add(now coflow.Time, n coflow.Bytes) {
	t.newest = int64(now / lane.Tick)
	tick := &t.ticks[t.newest%lane.Ticks]
	if tick.number != t.newest {
		tick.number, tick.bytes = t.newest, 0
	}
	tick.bytes += n
}

func (t *tally) Newest() int64 { return t.newest }

func (t *tally) Take(number int64, n coflow.Bytes) coflow.Bytes {
	tick := &t.ticks[number%lane.Ticks]
	if tick.number != number {
		return 0
	}
	n = min(n, tick.bytes)
	tick.bytes -= n
	return n
}

func outranks(a, b lane.Rank) bool {
	return a.Level < b.Level || a.Level == b.Level && a.Order < b.Order
}

// rankAt is that of the lane's next grant at a stage.
func (s *socket) rankAt(stage lane.Stage) (rank lane.Rank, urgent bool) {
	return s.terms.RankAt(max(s.limits[stage], s.moved))
}

func (b *budget) hasTurn(s *socket, rank lane.Rank, now coflow.Time) bool {
	if rank != b.Bar {
		return outranks(rank, b.Bar)
	}
	first, _ := b.First.(*tenure)
	return first != nil && first.socket == s || now > b.Due
}

func (b *budget) tokens(urgent bool, frame coflow.Bytes, now coflow.Time) coflow.Bytes {
	opensAt := max(b.FreeAt[0], now-b.Depth)
	if urgent {
		opensAt = max(opensAt-b.Stretch, b.FreeAt[1], now-b.Depth) - b.Lead
	}
	if opensAt > now {
		return 0
	}
	return frame + b.Rate.Over(now-opensAt)
}

// spend returns how many of n bytes the budget gives a lane.
func (b *budget) spend(s *socket, stage lane.Stage, n coflow.Bytes, now coflow.Time) coflow.Bytes {
	rank, urgent := s.rankAt(stage)
	urgency := 0
	if urgent {
		urgency = 1
	}
	frame := max(b.Frame[urgency], s.segment)
	room := b.Window[urgency] - (b.spent - b.passed)
	n = min(n, room+frame)
	if stage != lane.Ask {
		n = min(n, b.tokens(urgent, frame, now))
	}
	if s.terms.Capped || !b.hasTurn(s, rank, now) || room < 0 || n <= 0 {
		return 0
	}
	return b.grant(s, stage, urgency, n, now)
}

func (b *budget) grant(s *socket, stage lane.Stage, urgency int, n coflow.Bytes, now coflow.Time) coflow.Bytes {
	if b.spent+n > b.Room[urgency] {
		return 0
	}
	b.spent += n
	if stage != lane.Ask {
		s.spent += n
		for i := range urgency + 1 {
			b.FreeAt[i] = max(b.FreeAt[i], now-b.Depth) + b.Rate.Time(n)
		}
	}
	return n
}

func (m *machine) countPassed(s *socket, stage lane.Stage, n coflow.Bytes) {
	m.kernel.passed[s.side].add(m.local, n)
	if s.terms.Window > 0 {
		m.kernel.budgets[stage].passed += n
	}
}

// serve raises one limit as far as the stage before it allows, if the budget or the floor has the bytes.
func (m *machine) serve(s *socket, stage lane.Stage) {
	if m.isAtFloor(s) {
		m.payFloor(s, stage)
		return
	}
	if s.terms.Window == 0 {
		return
	}
	b := &m.kernel.budgets[stage]
	from, to := m.goal(s, stage)
	if to <= from {
		return
	}
	if m.local < m.kernel.lendsUntil {
		if n := b.spend(s, stage, to-from, m.local); n > 0 {
			m.raiseFromBudget(s, stage, from+n, n)
			from += n
		}
	}
	if min(s.ready, to) <= from || from-s.moved >= segment {
		return
	}
	rank, _ := s.rankAt(stage)
	isFirst, canWait := outranks(rank, b.Bar), !s.terms.Urgent && b.Due < m.local+soon
	if isFirst && !canWait {
		m.wakeAgent(s)
	}
}

// goal returns between which offsets a lane wants a limit raised.
func (m *machine) goal(s *socket, stage lane.Stage) (from, to coflow.Bytes) {
	from = max(s.limits[stage], s.moved)
	if stage == lane.Ask {
		to = m.askGoal(s, from)
	} else {
		to = min(s.ready+s.terms.Standing, s.limits[stage-1])
	}
	if from < s.terms.Favour.To {
		to = min(to, max(s.terms.Favour.To, from+segment))
	}
	return from, to
}

func (m *machine) askGoal(s *socket, from coflow.Bytes) coflow.Bytes {
	window, frame := s.terms.Window, m.kernel.budgets[lane.Ask].Frame[0]
	isSmall := s.terms.Urgent || from < s.terms.Favour.To
	if !isSmall {
		window = min(window, max(s.limits[lane.Credit]-s.moved, 0)+max(frame, segment))
	}
	to := min(s.ready+s.terms.Standing, s.moved+window)
	isScrap := !isSmall && from-s.moved >= segment && to < s.ready && to-from < s.terms.LeastAsk
	hasHalf := s.terms.RenewsOften && 2*(from-s.ready) > s.terms.Standing
	if isScrap || hasHalf || !isWorthASignal(to-from, from-s.moved) {
		return from
	}
	return to
}

func (m *machine) raiseFromBudget(s *socket, stage lane.Stage, to, n coflow.Bytes) {
	if stage != lane.Ask {
		s.grants = append(s.grants, lane.Dated{At: m.local, Bytes: n})
	}
	m.raise(s, stage, to)
}

// pump does all that a lane can do when one of its packets passes.
func (m *machine) pump(s *socket, flags signalFlags) {
	if !s.paired { // It has no bytes yet, and without an agent it would have no slot.
		return
	}
	if s.side == coflow.Ingress {
		m.serve(s, lane.Credit)
	} else {
		s.ready = max(s.ready, min(s.written, s.edge, s.moved+min(leastReach+m.Workload.Link.Over(reachTime+2*m.distance(m.id, s.peer)), mostReach)))
		m.expireGrants(s)
		m.serve(s, lane.Ask)
		m.serve(s, lane.Send)
		flags |= m.sendMinimum(s)
	}
	m.markChanged(s)
	m.tell(s, flags)
}

func (m *machine) markChanged(s *socket) {
	if !s.changed {
		s.changed = true
		m.kernel.changed = append(m.kernel.changed, s)
	}
}

func (m *machine) wakeAgent(s *socket) {
	m.markChanged(s)
	m.wake = min(m.wake, m.now+wakeUp)
}

// raise moves a limit, for the kernel or for the core.
func (m *machine) raise(s *socket, stage lane.Stage, to coflow.Bytes) {
	if stage != lane.Ask {
		m.traceLane(s, trace.Granted, to-max(s.limits[stage], s.moved))
	}
	s.limits[stage] = to
}

// traceLane tells the audit what happens to a lane when it happens, the floor included. The core hears of that only later, or never.
func (m *machine) traceLane(s *socket, kind trace.Kind, n coflow.Bytes) {
	if n > 0 {
		m.traced = trace.Event{At: m.local, Kind: kind, Side: s.side, Peer: s.peer, Flow: s.key, Offset: s.moved, Bytes: n}
		m.sink.Trace(&m.traced)
	}
}

// withoutLanes drops the core's own account of its lanes.
type withoutLanes struct{ trace.Sink }

func (w withoutLanes) Trace(e *trace.Event) {
	if e.Flow.Flow < firstLaneFlow {
		w.Sink.Trace(e)
	}
}
