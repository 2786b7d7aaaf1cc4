package host

import (
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// DelaySeals says that programs have given orders which the agent has yet to read, and which may open connections in any
// coflow. Until ResumeSeals is called with the result, the leader takes no later lease as answered.
func (h *Host) DelaySeals() wire.Fence {
	if h.sealDelays == nil {
		h.sealDelays = map[wire.Fence]int{}
	}
	next := h.fence
	next.Seq++
	h.sealDelays[next]++
	return next
}

// ResumeSeals undoes one DelaySeals.
func (h *Host) ResumeSeals(now coflow.Time, delay wire.Fence) {
	h.sealDelays[delay]--
	if h.sealDelays[delay] <= 0 {
		delete(h.sealDelays, delay)
		h.answerHomes(now)
		h.reportBy(h.pace.Urgent(now))
	}
}

func (h *Host) oldestSealDelay() wire.Fence {
	if len(h.sealDelays) == 0 {
		return wire.Fence{}
	}
	return slices.MinFunc(slices.Collect(maps.Keys(h.sealDelays)), wire.Fence.Compare)
}

// HoldForOrder is Hold for an order, which may have been given before a seal that the host has heard of since.
func (h *Host) HoldForOrder(now coflow.Time, t coflow.Ticket) error {
	if h.coflowsByID[t.Coflow] == nil {
		return h.Hold(now, t)
	}
	c := h.coflowFor(now, t)
	if c.state.Ended() || !c.isClosed() || !h.takesOrders(c) {
		return h.Hold(now, t)
	}
	c.holds++
	h.markRankChanged(now, c)
	return nil
}

// LoseOrder is Lose for an order that was refused, unless that came after the seal.
func (h *Host) LoseOrder(now coflow.Time, t coflow.Ticket, reason string) {
	if c := h.coflowForOrder(now, t); c != nil {
		h.worsen(now, c, coflow.Lost, reason)
	}
}

// coflowForOrder returns nil if an order comes too late for its coflow. It may go beyond the bound of AdmitCoflow, but only
// up to twice the pool. From there on, each tenant still has its reserve.
func (h *Host) coflowForOrder(now coflow.Time, t coflow.Ticket) *hostCoflow {
	if len(h.coflows) >= 2*coflowsPool && h.AdmitCoflow(t.Coflow, t.Tenant) != nil {
		return nil
	}
	if c := h.coflowFor(now, t); h.takesOrders(c) {
		return c
	}
	return nil
}

// takesOrders reports whether an order that is read now may have been given before the coflow's seal.
func (h *Host) takesOrders(c *hostCoflow) bool {
	return !c.isClosed() || c.awaitedOrders > 0 || c.sealedBehind && len(h.sealDelays) > 0
}

// AwaitOrder does for one coflow what DelaySeals does for all. If it returns true, OrderApplied must follow.
func (h *Host) AwaitOrder(now coflow.Time, t coflow.Ticket) bool {
	c := h.coflowForOrder(now, t)
	if c == nil || c.state.Ended() {
		return false
	}
	c.awaitedOrders++
	c.holds++
	h.markRankChanged(now, c)
	return true
}

// OrderApplied undoes AwaitOrder.
func (h *Host) OrderApplied(now coflow.Time, id coflow.ID) {
	if c := h.coflowsByID[id]; c != nil && c.awaitedOrders > 0 {
		c.awaitedOrders--
	}
	h.Release(now, id)
}

// maxRefusedMoves bounds the refusedMoves of one tenant. Beyond it the oldest are forgotten.
const maxRefusedMoves = 1 << 10

// refusedMoves are the coflows that one tenant's bad tickets have named. They may not exist, so the host keeps no other state of them.
type refusedMoves struct {
	coflows []coflow.ID // the oldest first
	untold  int         // how many of the last
}

// DoubtOrder is Doubt for a move whose ticket cannot be verified. It counts only if the coflow is the tenant's.
func (h *Host) DoubtOrder(now coflow.Time, id coflow.ID, tenant coflow.Tenant) {
	if h.refusedMoves == nil {
		h.refusedMoves = map[coflow.Tenant]*refusedMoves{}
	}
	if h.refusedMoves[tenant] == nil {
		h.refusedMoves[tenant] = new(refusedMoves)
	}
	if m := h.refusedMoves[tenant]; !slices.Contains(m.coflows, id) {
		m.coflows = append(m.coflows[max(len(m.coflows)+1-maxRefusedMoves, 0):], id)
		m.untold = min(m.untold+1, len(m.coflows))
		h.reportBy(h.pace.Urgent(now))
	}
}

func (h *Host) takeRefusedMoves(full bool) (due []wire.RefusedMove) {
	if len(h.refusedMoves) == 0 {
		return nil
	}
	for _, tenant := range slices.Sorted(maps.Keys(h.refusedMoves)) {
		m := h.refusedMoves[tenant]
		if full {
			m.untold = len(m.coflows)
		}
		for _, id := range m.coflows[len(m.coflows)-m.untold:] {
			due = append(due, wire.RefusedMove{Coflow: id, Tenant: tenant})
		}
		m.untold = 0
	}
	return due
}
