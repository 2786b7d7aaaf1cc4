package sim

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// This file follows clock.h and winding.h in package clamp, and its functions have the same names. Change both together.

const (
	tickRounds   = 6
	shortestTick = 100 * time.Microsecond
	longestTick  = 3 * time.Millisecond
)

// A clock is the part of a kernel that serves the lanes that wait.
type clock struct {
	listed  []*socket   // These have had bytes ready since the last tick.
	ticksAt coflow.Time // in true time, or 0 if it has stopped
}

func (c *clock) nextTick() coflow.Time {
	if c.ticksAt == 0 {
		return coflow.Never
	}
	return c.ticksAt
}

func (b *budget) lagged(now coflow.Time) coflow.Time {
	if now >= b.ClockFrom {
		return now - b.Lag
	}
	return now
}

func (m *machine) isBacklogged(s *socket) bool {
	return s.terms.Window > 0 && !s.terms.Capped && s.ready > s.moved && s.inBand && !s.gone && !m.isAtFloor(s)
}

func (m *machine) enlist(s *socket) {
	if !s.isListed && m.isBacklogged(s) {
		s.isListed = true
		m.kernel.listed = append(m.kernel.listed, s)
	}
	m.wind()
}

func (m *machine) isLentToClock() bool {
	k := &m.kernel
	return m.local < k.lendsUntil && min(k.budgets[lane.Credit].ClockFrom, k.budgets[lane.Send].ClockFrom) != coflow.Never
}

// wind starts a clock that has stopped.
func (m *machine) wind() {
	if m.kernel.ticksAt == 0 && len(m.kernel.listed) > 0 && m.isLentToClock() {
		m.kernel.ticksAt = m.now + shortestTick
	}
}

func comesBefore(a, b *socket, stage lane.Stage) bool {
	if b == nil {
		return true
	}
	rank, _ := a.rankAt(stage)
	other, _ := b.rankAt(stage)
	return outranks(rank, other) || rank == other && a.servedAt[stage] < b.servedAt[stage]
}

// findFirsts sets each budget's bar by the best lane that waits, and renews the window for asks.
func (m *machine) findFirsts() (firsts [lane.Stages]*socket) {
	k := &m.kernel
	asks := &k.budgets[lane.Ask]
	var committed [2]coflow.Bytes
	k.listed = slices.DeleteFunc(k.listed, func(s *socket) bool {
		s.isListed = m.isBacklogged(s)
		if !s.isListed {
			return true
		}
		for stage := range lane.Stages {
			if (stage == lane.Credit) != (s.side == coflow.Ingress) {
				continue
			}
			if from, to := m.goal(s, stage); min(to, s.ready)-from >= max(min(segment, s.ready-from), 1) && comesBefore(s, firsts[stage], stage) {
				firsts[stage] = s
			}
		}
		if s.side == coflow.Egress {
			end := s.limits[lane.Ask]
			if end > s.limits[lane.Credit] && m.local > s.toldAt+asks.Patience {
				end = s.limits[lane.Credit]
			}
			if n := min(end, s.ready) - s.moved; n >= min(segment, s.ready-s.moved) {
				committed[0] += n
				if _, urgent := s.rankAt(lane.Send); urgent {
					committed[1] += n
				}
			}
		}
		return false
	})
	for stage, s := range firsts {
		b := &k.budgets[stage]
		if m.local < b.ClockFrom {
			firsts[stage] = nil
			continue
		}
		b.Bar, b.First, b.firstIsUrgent = lane.Last, nil, false
		if s != nil {
			b.Bar, b.firstIsUrgent = s.rankAt(lane.Stage(stage))
			b.First = s.flow
		}
	}
	if m.local >= asks.ClockFrom {
		for urgency, n := range committed {
			asks.Window[urgency] = asks.spent - asks.passed + asks.Commitment - n
		}
	}
	return firsts
}

// tick serves the lanes that wait for as long as their ports are open, and sets the next tick.
func (m *machine) tick() {
	k := &m.kernel
	if !m.isLentToClock() {
		k.ticksAt = 0
		return
	}
	for round, raised := 0, true; round < tickRounds && raised; round++ {
		raised = false
		for stage, s := range m.findFirsts() {
			if s != nil {
				was := s.limits[stage]
				m.pump(s, 0)
				m.transmit(s)
				raised = raised || s.limits[stage] != was
			}
		}
	}
	next := coflow.Never
	for _, stage := range [...]lane.Stage{lane.Credit, lane.Send} {
		next = min(next, k.budgets[stage].needsTickAt(m.local))
	}
	k.ticksAt = 0
	if len(k.listed) > 0 {
		k.ticksAt = m.now + min(max(next-m.local, shortestTick), longestTick) + time.Microsecond
	}
}

func (b *budget) needsTickAt(now coflow.Time) coflow.Time {
	frameEnds := now + b.Rate.Time(b.Frame[0])
	if now < b.ClockFrom {
		return max(min(b.ClockFrom, now+time.Millisecond), frameEnds)
	}
	opens := b.FreeAt[0]
	if b.firstIsUrgent {
		opens = max(opens-b.Stretch, b.FreeAt[1]) - b.Lead
	}
	opens += b.Lag
	if opens > now {
		return opens
	}
	return frameEnds
}
