package host

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A coflow's home asks its entrances what the leader will ask after the seal's commit, so that it can say delivered sooner:
//
//	entrance                                       home
//	Entered  my first connection has begun   ->
//	                                         <-    Close  the job has sealed
//	Cleared  none is open, and none may open ->
//
// Cleared is sent only if every connection was read to its end. Everything else is for the leader to judge.

// A closing is what a coflow's home has asked of this host.
type closing struct {
	stage closingStage
	by    coflow.Host
}

type closingStage uint8

const (
	closeUnasked closingStage = iota
	closeAsked
	closeAnswered
)

// isClosed reports whether the coflow takes no more connections here. A Close may come before the ticket that names the home.
func (c *hostCoflow) isClosed() bool {
	return c.seal != nil || c.closing.stage != closeUnasked && c.hasHome(c.closing.by)
}

func (c *hostCoflow) hasHome(h coflow.Host) bool {
	return c.ticket.Origin.Quota != 0 && c.ticket.Origin.Home == h
}

// HearClose takes a home's message of that kind. As before a lease, DelaySeals must have been called for any unread orders.
func (cn *Connections) HearClose(now coflow.Time, home coflow.Host, m *wire.Message) {
	id := m.Key.Coflow
	if id.Standing() || cn.coflows.Admit(id, m.Tenant) != nil {
		return
	}
	c := cn.coflows.of(now, id)
	c.hearTenant(m.Tenant)
	if c.ticketed && !c.hasHome(home) || c.closing.stage != closeUnasked && c.closing.by != home {
		return
	}
	cn.noteUnreadOrders(c)
	c.closing = closing{closeAsked, home}
	cn.sealed(id, coflow.Seal{Tunnels: true})
	cn.answerHome(now, c)
}

// noteUnreadOrders comes before a seal or a Close. Only the first of those sets the time by which an order must have been given.
func (cn *Connections) noteUnreadOrders(c *hostCoflow) {
	if !c.isClosed() {
		c.sealedBehind = cn.unread.Any()
	}
}

func (cn *Connections) answerHome(now coflow.Time, c *hostCoflow) {
	if c.closing.stage != closeAsked || c.holds > 0 || c.tally.Open() > 0 {
		return
	}
	if c.sealedBehind && cn.unread.Any() {
		cn.closingsWait = true
		return
	}
	c.closing.stage, c.sealedBehind = closeAnswered, false
	if c.keepsTally() && c.tally.IsClean() && !cn.refused.Has(c.ticket.Tenant, c.id) {
		cn.net.tellHome(c.closing.by, wire.ClearedAfter(c.ticket.Tenant, c.id, now-max(cn.startedAt, c.tally.WholeSince())))
	}
}

// answerHomes follows the reading of the last unread order.
func (cn *Connections) answerHomes(now coflow.Time) {
	if cn.closingsWait && !cn.unread.Any() {
		cn.closingsWait = false
		for _, c := range cn.coflows.all {
			cn.answerHome(now, c)
		}
	}
}

// announceEntrance lets the home wait for a host that the seal leaves out, as the leader does.
func (cn *Connections) announceEntrance(c *hostCoflow) {
	if origin := c.ticket.Origin; origin.Quota != 0 {
		cn.net.tellHome(origin.Home, wire.Message{Kind: wire.Entered, Key: coflow.FlowKey{Coflow: c.id}, Tenant: c.ticket.Tenant})
	}
}
