package host

import (
	"slices"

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

// Close takes a home's message of that kind. As before a lease, DelaySeals must have been called for any unread orders.
func (h *Host) Close(now coflow.Time, home coflow.Host, m *wire.Message) {
	id := m.Key.Coflow
	if id.Standing() || h.AdmitCoflow(id, m.Tenant) != nil {
		return
	}
	c := h.coflowOf(now, id)
	c.hearTenant(m.Tenant)
	if c.ticketed && !c.hasHome(home) || c.closing.stage != closeUnasked && c.closing.by != home {
		return
	}
	h.noteUnreadOrders(c)
	c.closing = closing{closeAsked, home}
	h.shell.Sealed(id, coflow.Seal{Tunnels: true})
	h.answerHome(now, c)
}

// noteUnreadOrders comes before a seal or a Close. Only the first of those sets the time by which an order must have been given.
func (h *Host) noteUnreadOrders(c *hostCoflow) {
	if !c.isClosed() {
		c.sealedBehind = len(h.sealDelays) > 0
	}
}

func (h *Host) answerHome(now coflow.Time, c *hostCoflow) {
	if c.closing.stage != closeAsked || c.holds > 0 || c.tally.open > 0 {
		return
	}
	if c.sealedBehind && len(h.sealDelays) > 0 {
		h.closingsWait = true
		return
	}
	c.closing.stage, c.sealedBehind = closeAnswered, false
	refused := h.refusedMoves[c.ticket.Tenant]
	if c.keepsTally() && c.tally.Outcome == coflow.Clean && (refused == nil || !slices.Contains(refused.coflows, c.id)) {
		h.tellHome(c.closing.by, wire.ClearedAfter(c.ticket.Tenant, c.id, now-max(h.startedAt, c.tally.wholeSince)))
	}
}

// answerHomes follows the reading of the last unread order.
func (h *Host) answerHomes(now coflow.Time) {
	if h.closingsWait && len(h.sealDelays) == 0 {
		h.closingsWait = false
		for _, c := range h.coflows {
			h.answerHome(now, c)
		}
	}
}

// announceEntrance lets the home wait for a host that the seal leaves out, as the leader does.
func (h *Host) announceEntrance(c *hostCoflow) {
	if origin := c.ticket.Origin; origin.Quota != 0 {
		h.tellHome(origin.Home, wire.Message{Kind: wire.Entered, Key: coflow.FlowKey{Coflow: c.id}, Tenant: c.ticket.Tenant})
	}
}

func (h *Host) tellHome(home coflow.Host, m wire.Message) {
	h.message = m
	h.headers += wire.PeerHeader
	h.shell.Send(home, &h.message, nil)
}
