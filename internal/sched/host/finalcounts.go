package host

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
)

// A coflow may end before this host has told all of its counts. The next reports then have the rest, and the host keeps
// them until the leader has read those reports. See finalcounts.go in package plan.

// A finalCount is an ended coflow whose watermarks and acknowledgements the leader may still need.
type finalCount struct {
	coflow    *hostCoflow
	toldAt    coflow.Time // of the first report that left none of them untold, or Never
	uncounted bool        // See wire.Report.Uncounted.
}

// beginFinalCount follows the news of a coflow's end, and the failure of its flows.
func (rp *reporter) beginFinalCount(c *hostCoflow, wasOpen bool) {
	rp.acks.logs.Release(&c.acks)
	c.restored = nil
	c.counts.Hurry()
	rp.coflows.noteChanged(c)
	cutShort := c.counts.InPlace() && wasOpen && c.state != coflow.Complete // The kernel may be ahead of the watermarks.
	rp.finalCounts = append(rp.finalCounts, finalCount{c, coflow.Never, c.outlived || cutShort})
}

// tellFinalCounts comes last in the making of a report.
func (rp *reporter) tellFinalCounts(r *wire.Report) {
	for i := range rp.finalCounts {
		f := &rp.finalCounts[i]
		if r.Full {
			f.toldAt = coflow.Never
			if rp.isForgotten(f.coflow) {
				r.Marks = rp.counts.keeper.AppendSums(r.Marks, &f.coflow.counts, true, true)
			}
		}
		if f.toldAt == coflow.Never && !slices.Contains(r.MoreAcks, f.coflow.ticket.Tenant) {
			f.toldAt = r.SentAt
			if f.uncounted {
				r.Uncounted = append(r.Uncounted, f.coflow.id)
			}
		}
	}
}

// isForgotten reports whether nothing but its final count is left of a coflow.
func (rp *reporter) isForgotten(c *hostCoflow) bool { return rp.coflows.byID[c.id] != c }

// dropFinalCounts forgets those that the leader has read. Only leases bring more, so they do not pile up in an outage.
// Those of a tenant that always has more to tell would, so they go once a leader has long been reading.
func (rp *reporter) dropFinalCounts() {
	rp.finalCounts = slices.DeleteFunc(rp.finalCounts, func(f finalCount) bool {
		c := f.coflow
		if rp.answeredAt < min(f.toldAt, max(c.endedAt, rp.fullAt)+counts.KeptFor) {
			return false
		}
		rp.drop(c)
		return true
	})
}
