package host

import (
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// FallBehind says that a tenant's program has given orders which the agent has yet to read, and which may open connections
// in any of the tenant's coflows. Until DrawLevel has undone each call, the host's reports answer none of that tenant's seals.
func (h *Host) FallBehind(tenant coflow.Tenant) {
	if h.behind == nil {
		h.behind = map[coflow.Tenant]int{}
	}
	h.behind[tenant]++
}

// DrawLevel undoes one FallBehind.
func (h *Host) DrawLevel(now coflow.Time, tenant coflow.Tenant) {
	h.behind[tenant]--
	if h.behind[tenant] <= 0 {
		delete(h.behind, tenant)
		h.reportBy(h.pace.Urgent(now))
	}
}

// BeginSearch says that programs have given orders of which the agent does not know yet which tenants they concern. It must
// call FallBehind for those, and then EndSearch with the result. Until then the leader takes no later lease as answered.
func (h *Host) BeginSearch() wire.Fence {
	if h.searches == nil {
		h.searches = map[wire.Fence]int{}
	}
	next := h.fence
	next.Seq++
	h.searches[next]++
	return next
}

// EndSearch undoes one BeginSearch.
func (h *Host) EndSearch(now coflow.Time, search wire.Fence) {
	h.searches[search]--
	if h.searches[search] <= 0 {
		delete(h.searches, search)
		h.reportBy(h.pace.Urgent(now))
	}
}

func (h *Host) oldestSearch() wire.Fence {
	if len(h.searches) == 0 {
		return wire.Fence{}
	}
	return slices.MinFunc(slices.Collect(maps.Keys(h.searches)), wire.Fence.Compare)
}

// HoldForOrder is Hold for an order, which may have been given before a seal that the host has heard of since.
func (h *Host) HoldForOrder(now coflow.Time, t coflow.Ticket) error {
	c := h.coflowsByID[t.Coflow]
	if c == nil || c.state.Ended() || !c.sealedBehind || len(h.searches) == 0 {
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
	if c := h.coflowFor(now, t); c.seal == nil || c.sealedBehind && len(h.searches) > 0 {
		h.lose(now, c, reason)
	}
}

func (h *Host) tenantsBehind() []coflow.Tenant {
	if len(h.behind) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(h.behind))
}

// TallyOf returns the present state of the tally that counts a connection, if the connection is at stake.
func (h *Host) TallyOf(c *Connection) (_ SavedTally, atStake bool) {
	if !c.AtStake() {
		return SavedTally{}, false
	}
	return SavedTally{h.life, c.tally.CoflowTally}, true
}

// SettlePorts ends ports of a dead agent that are known to have held no connection. Each is given as a state of its tally
// that counts all connections which were taken from it. No port may be given twice, even to another agent.
func (h *Host) SettlePorts(now coflow.Time, ports []SavedTally) {
	h.RestoreTallies(now, ports, h.recordsBegin)
	for _, port := range ports {
		if port.Life.Differs(h.life) {
			continue
		}
		if tally := h.keepTally(h.coflowOf(now, port.Coflow), port.CoflowTally); tally != nil {
			tally.Over++
			tally.Unused++
			h.tallyChanged(tally)
		}
	}
}
