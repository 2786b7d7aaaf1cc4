package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A ticket outlasts its coflow, and the leader tells a host of an ending only if that host has reported the coflow.
// Telling every host of every cancellation would let one tenant load them all. So leases carry one Arrival for each tenant: the
// latest among its coflows that were cancelled or have failed. A newer coflow starts at once. An older one that is new to
// this host is in doubt, and its flows open only when the leader has answered a report that names it.
//
// A host that hears no leader must go on serving. So nothing waits at the floor, or once the leader has proved slow.

const (
	// doubtPatience is the longest that a coflow waits for the leader's word. A connection's two ends wait one after
	// the other, and a probe must still fit into the second that progress allows.
	doubtPatience = 200 * time.Millisecond
	// promptAnswer is how soon a leader must answer for later coflows to wait for it.
	promptAnswer = 100 * time.Millisecond
)

// A doubter holds back the flows of coflows that may have ended.
type doubter struct {
	closedUpTo   coflow.Arrival                   // for all tenants; see wire.Lease
	closedOf     map[coflow.Tenant]coflow.Arrival // for each tenant
	answered     coflow.Time                      // The leader has said if a coflow that came here before this time has ended.
	withheld     []*Outbound
	unasked      bool // A doubt has arisen since the last report.
	leaderIsSlow bool
}

func (h *Host) isInDoubt(c *hostCoflow) bool {
	return c.since >= h.answered && c.ticket.Order() <= max(h.closedUpTo, h.closedOf[c.ticket.Tenant]) && !c.id.Standing() && !c.state.Ended()
}

// withhold reports whether a flow must wait before it opens, and if so asks the leader about its coflow.
func (h *Host) withhold(now coflow.Time, out *Outbound) bool {
	c := out.coflow
	if h.terms.Floor || h.leaderIsSlow || !h.isInDoubt(c) {
		return false
	}
	if c.doubtedUntil == 0 {
		c.doubtedUntil = now + doubtPatience
		h.unasked = true
		h.reportBy(h.pace.Urgent(now + 1)) // Only a report from after this moment is sure to name the coflow.
	}
	if now >= c.doubtedUntil {
		h.leaderIsSlow = true
		return false
	}
	out.phase = backingOff
	out.reopenAt = c.doubtedUntil
	h.nextReopen = min(h.nextReopen, out.reopenAt)
	h.withheld = append(h.withheld, out)
	return true
}

func (out *Outbound) isWithheld() bool {
	return !out.ended && out.phase == backingOff && out.reopenAt == out.coflow.doubtedUntil
}

// hasDoubts reports whether the next report must be answered at once. It must even if the flows that waited are gone,
// or their coflow's patience would run out, and the leader would pass for slow.
func (h *Host) hasDoubts() bool {
	unasked := h.unasked
	h.unasked = false
	h.withheld = slices.DeleteFunc(h.withheld, func(out *Outbound) bool { return !out.isWithheld() })
	return unasked || len(h.withheld) > 0
}

// settleDoubts follows a lease's news, which has failed the flows of the coflows that have ended. The others may open.
func (h *Host) settleDoubts(now coflow.Time, l *wire.Lease) {
	h.closedUpTo = max(h.closedUpTo, l.ClosedUpTo)
	for _, closed := range l.Closed {
		if h.closedOf == nil {
			h.closedOf = map[coflow.Tenant]coflow.Arrival{}
		}
		h.closedOf[closed.Tenant] = max(h.closedOf[closed.Tenant], closed.UpTo)
	}
	if l.Resync || h.full || l.Answers < h.fullAt { // A report or a lease has been lost.
		return
	}
	h.answered = max(h.answered, l.Answers)
	late := now-l.Answers > promptAnswer
	h.leaderIsSlow = h.leaderIsSlow && late
	h.withheld = slices.DeleteFunc(h.withheld, func(out *Outbound) bool {
		if out.coflow.since >= h.answered {
			return false
		}
		if out.isWithheld() {
			h.leaderIsSlow = late
			out.reopenAt = now
			h.nextReopen = now
		}
		return true
	})
}
