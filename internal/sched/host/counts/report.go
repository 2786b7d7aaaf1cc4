package counts

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/quota"
)

// A markDue says which report must carry a watermark. Marks are most of what the leader reads, so most wait for a heartbeat.
type markDue uint8

const (
	told markDue = iota
	withSentCounts
	withReceivedCounts
	withNextReport
)

func (k *Keeper) queueMark(m *watermark, due markDue) {
	if m.due == told {
		k.untold = append(k.untold, m)
	}
	m.due = max(m.due, due)
}

// BeginFullReport comes before a Repeat of each coflow.
func (k *Keeper) BeginFullReport(seq uint64) {
	k.subtotalID = uint64(markNumber(agentID(k.host, k.incarnation), seq))
}

// Repeat makes all of a coflow's watermarks due.
func (k *Keeper) Repeat(c *Coflow) {
	c.subtotal, c.members = sum{}, 0
	for _, m := range c.all {
		m.inSubtotal = false
		m.pressing = m.pressing || m.due == told // The last leader may have needed it, and not have saved it.
		k.queueMark(m, withNextReport)
	}
}

// Hurry has the coflow's untold watermarks wait for no heartbeat.
func (c *Coflow) Hurry() {
	for _, m := range c.all {
		if m.due != told {
			m.due = withNextReport
		}
	}
}

// A Round describes the report that is being made.
type Round struct {
	At        coflow.Time
	Crowded   bool                 // See IsCrowded.
	Received  bool                 // The report carries the counts that have merely grown.
	Sent      func(coflow.ID) bool // It then also carries this coflow's count of sent bytes.
	Postponed func(coflow.ID)      // hears of each coflow whose sums must go along, since a watermark of it has had to wait
}

// Take returns the watermarks that are due and that their tenants' rates allow, and whether some did not fit one report.
func (k *Keeper) Take(r Round, rates *quota.Buckets) (watermarks []wire.Watermark, more bool) {
	k.untold = slices.DeleteFunc(k.untold, func(m *watermark) bool {
		if m.forgotten {
			return true
		}
		if r.Crowded && k.withholdMark(m) {
			return false
		}
		if m.due != withNextReport && !m.pressing && (!r.Received || m.due == withSentCounts && !r.Sent(m.Coflow)) {
			return false
		}
		fits := len(watermarks) < PerReport
		if !fits || !rates.TakeMark(m.tenant) {
			more = more || !fits
			m.due, m.pressing = withNextReport, true
			m.needSum()
			rates.NoteWaiting(m.tenant)
			r.Postponed(m.Coflow)
			return false
		}
		news := m.Watermark
		if r.Crowded {
			news.Subtotal = k.enrolMark(m)
		}
		watermarks = append(watermarks, news)
		m.due, m.toldAt = told, r.At
		m.pressing, m.arriving = false, false
		return true
	})
	return watermarks, more
}
