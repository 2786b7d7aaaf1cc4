package host

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// DelaySeals says that programs have given orders which the agent has yet to read, and which may open connections in any
// coflow. Until ResumeSeals is called with the result, the leader takes no later lease as answered.
func (cn *Connections) DelaySeals() wire.Fence {
	return cn.unread.Add(cn.terms.Fence())
}

// ResumeSeals undoes one DelaySeals.
func (cn *Connections) ResumeSeals(now coflow.Time, delay wire.Fence) {
	last := cn.unread.Remove(delay)
	if last {
		cn.timer.ReportUrgently(now)
	}
}

// HoldForOrder is Hold for an order, which may have been given before a seal that the host has heard of since.
func (cn *Connections) HoldForOrder(now coflow.Time, t coflow.Ticket) error {
	if err := cn.coflows.Admit(t.Coflow, t.Tenant); err != nil {
		return err
	}
	c := cn.coflows.forTicket(now, t)
	if c.state.Ended() || !cn.isFenced(c) || !cn.takesOrders(c) {
		return cn.Hold(now, t)
	}
	c.holds++
	cn.coflows.noteRankChanged(now, c)
	return nil
}

// LoseOrder is Lose for an order that was refused, unless that came after the seal.
func (cn *Connections) LoseOrder(now coflow.Time, t coflow.Ticket, reason string) {
	if c := cn.coflowForOrder(now, t); c != nil {
		cn.worsen(now, c, coflow.Lost, reason)
	}
}

// coflowForOrder returns nil if an order comes too late for its coflow. It may go beyond the bound of Coflows.Admit, but only
// up to twice the pool. From there on, each tenant still has its reserve.
func (cn *Connections) coflowForOrder(now coflow.Time, t coflow.Ticket) *hostCoflow {
	if len(cn.coflows.all) >= 2*coflowsPool && cn.coflows.Admit(t.Coflow, t.Tenant) != nil {
		return nil
	}
	if c := cn.coflows.forTicket(now, t); cn.takesOrders(c) {
		return c
	}
	return nil
}

// takesOrders reports whether an order that is read now may have been given before the coflow's seal.
func (cn *Connections) takesOrders(c *hostCoflow) bool {
	fencedBehind, _ := cn.Fences.all.Find(c.id)
	return !cn.isFenced(c) || c.awaitedOrders > 0 || (c.sealedBehind || fencedBehind) && cn.unread.Any()
}

// AwaitOrder does for one coflow what DelaySeals does for all. If it returns true, OrderApplied must follow.
func (cn *Connections) AwaitOrder(now coflow.Time, t coflow.Ticket) bool {
	c := cn.coflowForOrder(now, t)
	if c == nil || c.state.Ended() {
		return false
	}
	c.awaitedOrders++
	c.holds++
	cn.coflows.noteRankChanged(now, c)
	return true
}

// OrderApplied undoes AwaitOrder.
func (cn *Connections) OrderApplied(now coflow.Time, id coflow.ID) {
	if c := cn.coflows.byID[id]; c != nil && c.awaitedOrders > 0 {
		c.awaitedOrders--
	}
	cn.Release(now, id)
}

// DoubtOrder is Doubt for a move whose ticket cannot be verified. It counts only if the coflow is the tenant's.
func (cn *Connections) DoubtOrder(now coflow.Time, id coflow.ID, tenant coflow.Tenant) {
	if !cn.refused.Has(tenant, id) {
		cn.refused.Add(tenant, id)
		cn.timer.ReportUrgently(now)
	}
}
