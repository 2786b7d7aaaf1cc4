package audit

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

const (
	rollbackLimit = time.Second
	// diesWithin is how long before the leader an agent may fail and still count as dying with it.
	diesWithin = 100 * time.Millisecond
)

// checkRollback checks service_rollback for one coflow: each count that was shown after a failover.
func (m *merge) checkRollback(s *coflowRecord, t *tally) {
	s.checkFinalCount(t)
	if m.clockError == anySkew {
		return
	}
	m.checkExactCounts(s, t)
	m.checkWithheld(s, t)
	var after []record.Call
	shown := shownIn(s.calls)
	delivered := map[coflow.Time]bounds{} // by failover
	for _, c := range s.calls {
		// An answer may be as old as its call, unless it is final.
		asOf := c.Start
		if c.State.Ended() {
			asOf = c.End
		}
		failovers := m.failoversBefore(asOf - m.clockError)
		if !showsService(c) || len(failovers) == 0 {
			continue
		}
		after = append(after, c)
		m.compareCount(c, failovers, t, "shown", func(coflow.Time) bounds { return bounds{shown, shown} })
		m.compareCount(c, failovers, t, "delivered", func(failover coflow.Time) bounds {
			if _, ok := delivered[failover]; !ok {
				delivered[failover] = m.deliveredInContact(s, failover)
			}
			return delivered[failover]
		})
	}
	if len(after) > 0 && len(s.flows) > 0 && m.missing == 0 {
		m.checkSent(s, after, t)
	}
}

// checkFinalCount checks that a complete coflow shows at least the sizes of the flows in its seal. The job's word can end it
// before any host has told those, and then only an exact count must have them.
func (s *coflowRecord) checkFinalCount(t *tally) {
	sealed := slices.IndexFunc(s.calls, func(c record.Call) bool { return c.Op == record.Seal && c.Result == record.Answered })
	vouched := s.word().Start != coflow.Never
	shown := slices.IndexFunc(s.calls, func(c record.Call) bool {
		return c.State == coflow.Complete && showsService(c) && (c.Exact || !vouched)
	})
	if sealed < 0 || shown < 0 {
		return
	}
	sizes := map[coflow.FlowID]coflow.Bytes{} // Any one of a flow's whole attempts may have completed the coflow.
	for i := range s.flows {
		f := &s.flows[i]
		if f.in == nil || !f.in.clean || f.key.Flow >= coflow.FlowID(s.calls[sealed].Flows) || f.key.Attempt < s.calls[sealed].Attempts[f.key.Flow] {
			continue
		}
		if size, known := sizes[f.key.Flow]; !known || f.in.taken.total < size {
			sizes[f.key.Flow] = f.in.taken.total
		}
	}
	var total coflow.Bytes
	for _, size := range sizes {
		total += size
	}
	if c := s.calls[shown]; c.Service < total {
		t.breach(c.End, "coflow %d was shown complete with %d bytes of service, and its flows had %d", s.id, c.Service, total)
	}
}

// checkExactCounts checks that a count which is shown as exact has all that was delivered on the flows that began before the end.
func (m *merge) checkExactCounts(s *coflowRecord, t *tally) {
	first := slices.IndexFunc(s.calls, func(c record.Call) bool { return c.Exact })
	if first < 0 {
		return
	}
	exact := s.calls[first]
	live := lastSeenLive(s.calls)
	if at := s.completableAt(); exact.State == coflow.Complete && at != coflow.Never {
		live = max(live, at)
	}
	attempts := map[coflow.FlowKey]coflow.Bytes{} // One that starts again counts once.
	for i := range s.flows {
		if f := &s.flows[i]; f.in != nil && f.in.opened+m.clockError < live {
			attempts[f.key] = max(attempts[f.key], f.in.taken.total)
		}
	}
	var due coflow.Bytes
	for _, n := range attempts {
		due += n
	}
	due = max(due, shownIn(s.calls).by(coflow.Never))
	if exact.Service < due {
		t.breach(exact.End, "coflow %d was shown with exactly %d bytes of service, and had %d", s.id, exact.Service, due)
	}
}

// compareCount sets an answer's count beside what was known before each failover. A later failover, in which fewer
// agents were in contact, does not forgive what an earlier one had to keep.
func (m *merge) compareCount(c record.Call, failovers []coflow.Time, t *tally, source string, knownAt func(failover coflow.Time) bounds) {
	var due, mayBeDue coflow.Bytes
	var lost, rolledBack coflow.Time
	for _, failover := range failovers {
		known := knownAt(failover)
		deadline := failover - rollbackLimit - m.clockError
		mayBeDue = max(mayBeDue, known.most.by(deadline-1))
		if n := known.least.by(deadline); n > 0 {
			rolledBack = max(rolledBack, failover-m.clockError-known.least.passes(c.Service))
			if n >= due {
				due = n
				lost = failover
			}
		}
	}
	if due > 0 {
		t.measure(rolledBack.Seconds())
	}
	switch {
	case c.Service < due:
		t.breach(c.End, "coflow %d was shown with %d bytes of service, but %d had been %s 1 s before the leader was lost at %.3f s",
			c.Coflow, c.Service, due, source, lost.Seconds())
	case c.Service < mayBeDue:
		t.undecided++
	}
}

// bounds enclose a count that the record knows only by steps of its grid.
type bounds struct{ least, most risingCount }

// A risingCount is a count that only rises, in order of time.
type risingCount []level

type level struct {
	at    coflow.Time
	bytes coflow.Bytes
}

// newRisingCount reuses levels. Combine gives the count after a level from the count before it.
func newRisingCount(levels []level, combine func(before, level coflow.Bytes) coflow.Bytes) risingCount {
	slices.SortFunc(levels, func(a, b level) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(levels); i++ {
		levels[i].bytes = combine(levels[i-1].bytes, levels[i].bytes)
	}
	return levels
}

func (c risingCount) by(at coflow.Time) coflow.Bytes {
	if i := sort.Search(len(c), func(i int) bool { return c[i].at > at }); i > 0 {
		return c[i-1].bytes
	}
	return 0
}

// passes is when the count first exceeded n, or coflow.Never.
func (c risingCount) passes(n coflow.Bytes) coflow.Time {
	if i := sort.Search(len(c), func(i int) bool { return c[i].bytes > n }); i < len(c) {
		return c[i].at
	}
	return coflow.Never
}

func showsService(c record.Call) bool {
	return (c.Op == record.Get || c.Op == record.Wait) && c.Result == record.Answered && c.State >= coflow.Active && c.State < coflow.Forgotten && !c.Withheld
}

func shownIn(calls []record.Call) risingCount {
	var levels []level
	for _, c := range calls {
		if showsService(c) {
			levels = append(levels, level{c.End, c.Service})
		}
	}
	return newRisingCount(levels, func(a, b coflow.Bytes) coflow.Bytes { return max(a, b) })
}

func (m *merge) failoversBefore(at coflow.Time) (starts []coflow.Time) {
	for _, f := range m.faults {
		if f.Effect == record.LeaderLost && f.Start <= at {
			starts = append(starts, f.Start)
		}
	}
	return starts
}

// deliveredInContact counts the bytes delivered before a failover that a leader could have heard of:
// either their agents were in contact with one for the second after, or they were for the second before the
// failover.
func (m *merge) deliveredInContact(s *coflowRecord, failover coflow.Time) bounds {
	var least, most []level
	deadline := failover - rollbackLimit - m.clockError
	lastWord := failover - diesWithin - m.clockError
	counted := m.countedUntil(s)
	for i := range s.flows {
		f := &s.flows[i]
		if f.in == nil || f.out == nil || f.in.opened > deadline {
			continue
		}
		apart := m.outOfContact(f)
		heard := !apart.overlaps(span{deadline, lastWord})
		until := min(failover, counted(f))
		for mark := range f.in.taken.marks() {
			if mark.to > until {
				break
			}
			if !apart.overlaps(span{mark.from, mark.to + rollbackLimit}) || heard {
				least = append(least, level{mark.to, mark.bytes})
				most = append(most, level{mark.from, mark.bytes})
			}
		}
	}
	add := func(a, b coflow.Bytes) coflow.Bytes { return a + b }
	return bounds{newRisingCount(least, add), newRisingCount(most, add)}
}

// countedUntil tells, for each flow of a coflow, up to when its bytes belong in the count. A cancel or a failure makes
// the count final at once, so what arrived in the second before need not be in it. No record has that moment. It came
// after the coflow was last seen live, and no sooner than the flow's last byte unless a client had seen it by then.
func (m *merge) countedUntil(s *coflowRecord) func(*flow) coflow.Time {
	cutShort := func(state coflow.State) bool { return state == coflow.Cancelled || state == coflow.Failed }
	seen := firstSeen(s.calls, cutShort)
	live := lastSeenLive(s.calls)
	completable := s.completableAt()
	return func(f *flow) coflow.Time {
		if seen == coflow.Never && f.key.Attempt > 0 { // A retry may outlive the completion, which makes the count final too.
			return max(completable, live-rollbackLimit-m.clockError)
		}
		if seen == coflow.Never {
			return coflow.Never
		}
		return max(live, min(seen, f.in.taken.last()), 0) - rollbackLimit - m.clockError
	}
}

// outOfContact is when one of a flow's agents may have had no leader to report to.
func (m *merge) outOfContact(f *flow) spans {
	return m.under(f, record.AgentKilled, record.AgentPaused, record.AgentCut, record.LeaderLost, record.LeaderIsolated)
}

// checkSent checks that no count is more than had been sent when it was shown. A byte that was sent again counts once.
func (m *merge) checkSent(s *coflowRecord, calls []record.Call, t *tally) {
	slices.SortStableFunc(calls, func(a, b record.Call) int { return cmp.Compare(a.End, b.End) })
	sentBefore := make([]coflow.Bytes, len(calls)+1) // each call, and after the one before
	count := func(c *curve) {
		for mark := range c.marks() {
			i, _ := slices.BinarySearchFunc(calls, mark.from-m.clockError, func(c record.Call, at coflow.Time) int { return cmp.Compare(c.End, at) })
			sentBefore[i] += mark.bytes
		}
	}
	for i := range s.flows {
		f := &s.flows[i]
		if f.out == nil {
			continue
		}
		if m.hiddenTunnel(f) {
			return
		}
		// Where the gate's events are missing, all that was ready may have gone.
		d := m.digests[f.src]
		blind := d.grid == compactGrid || d.blind.overlaps(span{f.out.opened, f.out.ended})
		if blind {
			count(&f.out.ready)
		}
		if !blind || f.out.sent.total > f.out.ready.total { // the application's last events may be missing too
			count(&f.out.sent)
		}
	}
	var sent coflow.Bytes
	for i, c := range calls {
		sent += sentBefore[i]
		if c.Service > sent {
			t.breach(c.End, "coflow %d was shown with %d bytes of service when at most %d had been sent", s.id, c.Service, sent)
		}
	}
}
