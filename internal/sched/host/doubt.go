package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/lease"
	"github.com/shufflefair/shufflefair/internal/sched/host/pace"
)

// A ticket outlasts its coflow, and the leader tells a host of an ending only if that host has reported the coflow.
// Telling every host of every ending would let one tenant load them all. So leases carry one Arrival for each tenant: the
// latest among its coflows that have ended. A newer coflow starts at once. An older one that is new to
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

	terms *lease.Terms
	timer *pace.Timer
}

func (d *doubter) forgetLife() { *d = doubter{terms: d.terms, timer: d.timer} }

func (d *doubter) isInDoubt(c *hostCoflow) bool {
	return c.since >= d.answered && c.ticket.Order() <= max(d.closedUpTo, d.closedOf[c.ticket.Tenant]) && !c.id.Standing() && !c.state.Ended()
}

// withhold reports whether a flow must wait before it opens, and if so asks the leader about its coflow.
func (d *doubter) withhold(now coflow.Time, out *Outbound) bool {
	c := out.coflow
	if d.terms.AtFloor() || d.leaderIsSlow || !d.isInDoubt(c) {
		return false
	}
	if c.doubtedUntil == 0 {
		c.doubtedUntil = now + doubtPatience
		d.unasked = true
		d.timer.ReportUrgently(now + 1) // Only a report from after this moment is sure to name the coflow.
	}
	if now >= c.doubtedUntil {
		d.leaderIsSlow = true
		return false
	}
	out.phase = backingOff
	out.reopenAt = c.doubtedUntil
	d.withheld = append(d.withheld, out)
	return true
}

func (out *Outbound) isWithheld() bool {
	return !out.ended && out.phase == backingOff && out.reopenAt == out.coflow.doubtedUntil
}

// needsAnswer reports whether the next report must be answered at once. It must even if the flows that waited are gone,
// or their coflow's patience would run out, and the leader would pass for slow.
func (d *doubter) needsAnswer() bool {
	unasked := d.unasked
	d.unasked = false
	d.withheld = slices.DeleteFunc(d.withheld, func(out *Outbound) bool { return !out.isWithheld() })
	return unasked || len(d.withheld) > 0
}

// settle follows a lease's news, which has failed the flows of the coflows that have ended. The others may open,
// and it reports whether any that waited now does.
func (d *doubter) settle(now coflow.Time, l *wire.Lease, answersAll bool) (released bool) {
	d.closedUpTo = max(d.closedUpTo, l.ClosedUpTo)
	for _, closed := range l.Closed {
		if d.closedOf == nil {
			d.closedOf = map[coflow.Tenant]coflow.Arrival{}
		}
		d.closedOf[closed.Tenant] = max(d.closedOf[closed.Tenant], closed.UpTo)
	}
	if !answersAll { // A report or a lease has been lost.
		return false
	}
	d.answered = max(d.answered, l.Answers)
	late := now-l.Answers > promptAnswer
	d.leaderIsSlow = d.leaderIsSlow && late
	d.withheld = slices.DeleteFunc(d.withheld, func(out *Outbound) bool {
		if out.coflow.since >= d.answered {
			return false
		}
		if out.isWithheld() {
			d.leaderIsSlow = late
			out.reopenAt = now
			released = true
		}
		return true
	})
	return released
}
