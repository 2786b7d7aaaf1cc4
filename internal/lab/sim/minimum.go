package sim

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// This file follows minimum.h in package clamp, and its functions have the same names. Change both together.

const (
	minimumAfter = 190 * time.Millisecond
	minimumRetry = 100 * time.Millisecond
	minimumGap   = 150 * time.Millisecond
	minimumPart  = 4
	minimumDepth = 300 * time.Millisecond
	// The agent shuts the window of a connection that has waited for 100 ms, and TCP then starts its persist timer.
	firstWindowProbe = 100*time.Millisecond + lane.PersistTime
)

// A stand is a sender's wait with bytes ready and none under way.
type stand struct {
	standsSince, probesAt coflow.Time
	hasTurn, backsOff     bool
}

// minimumTurns are one port's.
type minimumTurns struct {
	paidAt coflow.Time
	last   map[coflow.ID]coflow.Time
}

type turn uint8

const (
	noRoom turn = iota
	notNeeded
	turnTaken
)

func (s *socket) minimumEnd() coflow.Bytes { return min(s.ready, s.moved+segment) }
func (s *socket) awaitsMinimum() bool      { return s.hasTurn && s.minimumEnd() > s.limits[lane.Credit] }

func (m *machine) lacksMinimum(s *socket) bool {
	if s.side == coflow.Ingress || s.moved != s.acked || s.ready <= s.moved {
		s.stand = stand{}
		return false
	}
	if s.standsSince == 0 {
		s.stand = stand{standsSince: m.local, probesAt: m.local + firstWindowProbe}
	}
	return m.local >= s.standsSince+minimumAfter && s.minimumEnd() > s.limits[lane.Send] && (s.terms.Minimum || m.isAtFloor(s))
}

func (m *machine) takeTurn(s *socket, n coflow.Bytes) turn {
	k := &m.kernel
	turns := &k.minimums[s.side]
	if at, had := turns.last[s.key.Coflow]; had && m.local < at+minimumGap {
		return notNeeded
	}
	next := max(turns.paidAt, m.local-minimumDepth) + coflow.Time(n)*minimumPart*lane.FloorWindow/coflow.Time(max(k.floor.Port, 1))
	if n > k.floor.Flow || next > m.local {
		return noRoom
	}
	if turns.last == nil {
		turns.last = map[coflow.ID]coflow.Time{}
	}
	turns.paidAt, turns.last[s.key.Coflow] = next, m.local
	return turnTaken
}

func (m *machine) payFromFloor(s *socket, n coflow.Bytes) bool {
	f := &s.floor
	if f.tally == nil {
		f.tally = make(floorTally, laneTicks)
	}
	wholeCap, _, roomInCaps := m.leastOfCaps(s)
	if n > min(m.kernel.floor.Flow-f.tally.paidLately(m.local), roomInCaps) || wholeCap < noCap && !m.isAtFloor(s) || m.takeFloor(s.side, n, n) == 0 {
		return false
	}
	f.tally.add(n, m.local)
	f.lastPaidAt = m.local
	m.noteTurn(s, n, false)
	return true
}

func (m *machine) payMinimum(s *socket, stage lane.Stage, to coflow.Bytes) {
	n := to - max(s.limits[stage], s.moved)
	isLent := m.local < m.kernel.lendsUntil && !m.isAtFloor(s) && s.terms.Minimum
	switch {
	case isLent && m.kernel.budgets[stage].grant(s, stage, 1, n, m.local) > 0:
		m.raiseFromBudget(s, stage, to, n)
	case m.payFromFloor(s, n):
		m.raise(s, stage, to)
	}
}

func (m *machine) sendMinimum(s *socket) signalFlags {
	if !m.lacksMinimum(s) {
		return 0
	}
	to := s.minimumEnd()
	lacksCredit := to > s.limits[lane.Credit]
	if (lacksCredit || !s.hasTurn) && m.local >= s.triedAt+minimumRetry {
		s.triedAt, s.hasTurn = m.local, m.takeTurn(s, to-s.moved) == turnTaken
		if !s.hasTurn {
			return 0
		}
		s.limits[lane.Ask] = max(s.limits[lane.Ask], to)
		if lacksCredit {
			return starved
		}
	}
	if s.hasTurn && !lacksCredit {
		m.payMinimum(s, lane.Send, to)
	}
	return 0
}

func (m *machine) creditMinimum(s *socket) (answers bool) {
	to := min(s.limits[lane.Ask], s.moved+segment)
	if s.terms.RefusesMinimum || to <= max(s.limits[lane.Credit], s.moved) {
		return !s.terms.RefusesMinimum
	}
	turn := m.takeTurn(s, to-s.moved)
	if turn == turnTaken {
		m.payMinimum(s, lane.Credit, to)
	}
	return turn != notNeeded
}

func (m *machine) keepProbing(s *socket) {
	if s.backsOff && s.terms.Minimum && m.lacksMinimum(s) {
		s.backsOff, s.probesAt = false, m.local+lane.PersistTime
	}
}

// probeShutWindow is TCP's probe of a window that its own kernel has shut. Those of a lane that gets no minimum do nothing, and are left out.
func (m *machine) probeShutWindow(s *socket) {
	if s.standsSince == 0 || m.local < s.probesAt || s.gone {
		return
	}
	hadBackedOff := s.backsOff
	s.backsOff, s.probesAt = true, coflow.Never
	if s.terms.Minimum {
		s.probesAt = m.local + 2*lane.PersistTime
		m.pump(s, 0)
		if hadBackedOff || !s.awaitsMinimum() {
			m.keepProbing(s)
		}
		m.transmit(s)
	}
}
