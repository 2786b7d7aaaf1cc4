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
	c := h.coflowsByID[t.Coflow]
	if c == nil || c.state.Ended() || !c.sealedBehind || len(h.sealDelays) == 0 {
		return h.Hold(now, t)
	}
	c.holds++
	h.markRankChanged(now, c)
	return nil
}

// LoseOrder is Lose for an order that was refused, unless that came after the seal. It may go beyond the bound of
// AdmitCoflow, but only up to twice the pool. From there on, each tenant still has its reserve.
func (h *Host) LoseOrder(now coflow.Time, t coflow.Ticket, reason string) {
	if len(h.coflows) >= 2*coflowsPool && h.AdmitCoflow(t.Coflow, t.Tenant) != nil {
		return
	}
	if c := h.coflowFor(now, t); c.seal == nil || c.sealedBehind && len(h.sealDelays) > 0 {
		h.worsen(now, c, coflow.Lost, reason)
	}
}
