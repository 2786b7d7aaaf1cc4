package host

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
)

// A coflow may end before this host has told all of its counts, and its flows may go on afterwards. Each byte must still reach
// the ledger once, so the leader alone decides how, for both ends. Its answer to each row of an ended coflow says whether it still
// counts the coflow, and it does not cease to while rows keep coming. See finalcounts.go in package plan.
//
//   - While it counts, the host tells watermarks as before, and keeps them until the log has them.
//   - Once it does not, it ignores all watermarks, and the receiver bills the tenant for all that it has received since it was
//     last told that the leader counts. The count has none of those, however long the host was away.

// A finalCount is an ended coflow whose watermarks and acknowledgements the leader may still need.
type finalCount struct {
	coflow  *hostCoflow
	toldAt  coflow.Time // of the first report that left none of them untold, or Never
	lacking bool        // See wire.Report.Uncounted.
}

// lateBytes is what a host knows of how an ended coflow's bytes are counted.
type lateBytes struct {
	final     *finalCount // or nil
	resetting bool        // It was cut short with connections in place, which send until their resets, or the rest of a released claim.
	rose      bool        // A watermark has risen since the end, and since the coflow's last row.
	asks      bool        // It needs the leader's word on the unbilled bytes, which a row brings.
	uncounted bool        // The leader has said that it counts the coflow no more.
	billed    bool        // Some have been billed since.
	retried   bool        // A late flow has moved here since the leader last said that it counts, perhaps under an earlier agent.
	unnamed   bool        // See Counts.MayBeUnnamed.
	toldLack  bool        // It has been told, or will be, that the count lacks bytes.

	awaitsAccount uint64 // Its count must not settle until the log has this account, unless it is 0. See package usage.

	// It has received these since it was last known to be counted, or was last billed.
	unbilled      coflow.Bytes
	unbilledSince coflow.Time
}

func (l *lateBytes) receive(now coflow.Time, n coflow.Bytes) {
	if l.unbilled == 0 {
		l.unbilledSince = now
	}
	l.unbilled += n
}

// outlivesItsEnd reports whether an ended coflow's count may rise by more than the leader has been told.
func (c *hostCoflow) outlivesItsEnd() bool {
	l := &c.late
	return l.asks || c.state.Ended() && (l.awaitsAccount != 0 || c.isCounted() && (c.open() > 0 || c.receiving() || c.holds > 0 || l.rose))
}

// askIfUnbilled reports whether an ended coflow has bytes that no leader has said how to count, and has the next report ask.
func (c *hostCoflow) askIfUnbilled() bool {
	c.late.asks = c.state.Ended() && (c.late.unbilled > 0 || c.late.retried || c.late.unnamed) && !c.late.uncounted
	return c.late.asks
}

// beginFinalCount follows the news of a coflow's end, and the failure of its flows.
func (rp *reporter) beginFinalCount(c *hostCoflow, wasOpen bool) {
	rp.acks.logs.Release(&c.acks)
	c.restored = nil
	c.counts.Hurry()
	rp.coflows.noteChanged(c)
	rp.retell(c).lacking = c.counts.InPlace() && wasOpen && !c.state.Finished() // A released claim's bytes may go on uncounted.
}

// retell has an ended coflow's counts kept until a further report is in the log.
func (rp *reporter) retell(c *hostCoflow) *finalCount {
	if c.late.final == nil {
		c.late.final = &finalCount{coflow: c}
		rp.coflows.finalCounts = append(rp.coflows.finalCounts, c.late.final)
	}
	c.late.final.toldAt = coflow.Never
	return c.late.final
}

// hearIfCounted takes the leader's word on an ended coflow.
func (rp *reporter) hearIfCounted(c *hostCoflow, word wire.Counting) {
	l := &c.late
	if l.uncounted || word == wire.Undecided {
		c.askIfUnbilled()
		return
	}
	counted := word == wire.Counted
	l.uncounted, l.asks = !counted, false
	l.retried, l.unnamed = l.retried && !counted, l.unnamed && !counted
	if !counted && (l.unbilled > 0 || l.retried) {
		rp.tellLack(c)
	}
	forgoes := word == wire.CutShort && (rp.full || l.unbilledSince <= rp.fullAt) // The count may have them, and too little is the better error.
	if forgoes && (l.unbilled > 0 || l.retried) {
		rp.usage.NoteLoss()
	}
	if counted || forgoes {
		l.unbilled = 0
	}
	if counted || word == wire.CutShort && l.unbilled == 0 {
		rp.coflows.noteCounted(c)
	} else {
		rp.usage.AnswerInherited(c.id, word == wire.Billed)
	}
}

func (rp *reporter) tellLack(c *hostCoflow) {
	if !c.late.toldLack {
		c.late.toldLack, rp.retell(c).lacking = true, true
	}
}

// findOutliving comes before a report's watermarks are taken. It has the rest of each such coflow's counts go into the report.
func (rp *reporter) findOutliving() {
	for _, c := range rp.coflows.all {
		if c.late.uncounted && (c.late.billed || c.late.retried) {
			rp.tellLack(c)
		}
		if c.late.awaitsAccount != 0 && rp.usage.HasLogged(c.late.awaitsAccount) {
			c.late.awaitsAccount = 0
		}
		if c.outlivesItsEnd() {
			rp.retell(c)
			c.counts.Hurry()
			rp.coflows.noteChanged(c)
		}
	}
}

// tellOutliving adds the row of an ended coflow, if it needs one. A row that must wait for its tenant's rate keeps all of that
// tenant's counts from settling.
func (rp *reporter) tellOutliving(now coflow.Time, r *wire.Report, c *hostCoflow) {
	if c.outlivesItsEnd() && rp.quota.AllowsRows(c.ticket.Tenant) {
		rp.quota.SpendRows(c.ticket.Tenant, 1)
		c.tellRow(now, r, false)
		c.late.rose, c.late.asks = false, false
	}
}

// tellFinalCounts comes last in the making of a report.
func (rp *reporter) tellFinalCounts(r *wire.Report) {
	for _, f := range rp.coflows.finalCounts {
		if r.Full {
			f.toldAt = coflow.Never
			if rp.coflows.isForgotten(f.coflow) {
				r.Marks = rp.counts.keeper.AppendSums(r.Marks, &f.coflow.counts, true, true)
			}
		}
		if f.toldAt == coflow.Never && !slices.Contains(r.MoreAcks, f.coflow.ticket.Tenant) {
			f.toldAt = r.SentAt
			if f.lacking {
				r.Uncounted = append(r.Uncounted, f.coflow.id)
			}
		}
	}
}

// isForgotten reports whether nothing but its final count is left of a coflow.
func (cs *Coflows) isForgotten(c *hostCoflow) bool { return cs.byID[c.id] != c }

// kept yields every coflow that may have counts which the log lacks.
func (cs *Coflows) kept(yield func(*hostCoflow) bool) {
	for _, c := range cs.all {
		if !yield(c) {
			return
		}
	}
	for _, f := range cs.finalCounts {
		if cs.isForgotten(f.coflow) && !yield(f.coflow) {
			return
		}
	}
}

// dropFinalCounts forgets those that the log has, or that the leader has read and has no use for. Only leases bring more, so they
// do not pile up in an outage. Those of a tenant that always has more to tell would, so they go once a leader has long been saving.
func (rp *reporter) dropFinalCounts(savedUpTo coflow.Time) {
	rp.coflows.finalCounts = slices.DeleteFunc(rp.coflows.finalCounts, func(f *finalCount) bool {
		c, upTo := f.coflow, savedUpTo
		if c.late.uncounted && !f.lacking {
			upTo = rp.answeredAt
		}
		if c.outlivesItsEnd() || upTo < min(f.toldAt, max(c.endedAt, c.stirredAt, rp.fullAt)+counts.KeptFor) {
			return false
		}
		rp.drop(c)
		if f.lacking {
			rp.usage.ForgetBilled(c.id)
		}
		c.late.final = nil
		return true
	})
}
