package sim

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// A kernel is a model of budget.h in package clamp, and implements lane.Kernel. It outlives the agent.
type kernel struct {
	budgets [lane.Stages]lane.Budget // Room and Window are what is left.
	until   coflow.Time
	taken   [2][2]time.Duration // by side

	sockets [2]map[coflow.FlowKey]*socket // by side
	changed []*socket
	rung    bool
}

func (k *kernel) Taken(side coflow.Side) (by [2]time.Duration) {
	by, k.taken[side] = k.taken[side], by
	return by
}

// Withdraw has nothing to do, since no packet passes during a simulated step.
func (k *kernel) Withdraw(coflow.Side, coflow.Bytes) coflow.Bytes { return 0 }

func (k *kernel) Lend(_, until coflow.Time, budgets *[lane.Stages]lane.Budget) {
	k.until, k.budgets = until, *budgets
}

func outranks(a, b lane.Rank) bool {
	return a.Level < b.Level || a.Level == b.Level && a.Order < b.Order
}

// spend returns how many of n bytes a lane may have at a stage.
func (k *kernel) spend(now coflow.Time, s *socket, stage lane.Stage, n coflow.Bytes) coflow.Bytes {
	b, rank, urgency := &k.budgets[stage], s.terms.Rank, 0
	if s.terms.Urgent {
		urgency = 1
	}
	hasTurn := outranks(rank, b.Bar) || rank == b.Bar && (b.First == lane.Lane(s) || now > b.Due)
	if now >= k.until || !hasTurn || b.Window[urgency] < 0 {
		return 0
	}
	frame := max(b.Frame[urgency], segment)
	n = min(n, b.Window[urgency]+frame)
	if stage != lane.Ask {
		opensAt := max(b.FreeAt[0], now-b.Depth)
		if s.terms.Urgent {
			opensAt = max(opensAt-b.Stretch, b.FreeAt[1], now-b.Depth) - b.Lead
		}
		if n = min(n, frame+b.Rate.Over(now-opensAt)); opensAt > now || n > b.Room[urgency] {
			return 0
		}
		for i := range urgency + 1 {
			by := max(b.FreeAt[i], now-b.Depth) + b.Rate.Time(n) - b.FreeAt[i]
			b.FreeAt[i] += by
			k.taken[s.side][i] += by
		}
	}
	for i := range b.Room {
		b.Room[i] -= n
		b.Window[i] -= n
	}
	return n
}

// passed notes n new bytes on a port.
func (k *kernel) passed(side coflow.Side, n coflow.Bytes) {
	b := &k.budgets[[2]lane.Stage{coflow.Egress: lane.Ask, coflow.Ingress: lane.Credit}[side]]
	b.Window[0] += n
	b.Window[1] += n
}
