package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

const (
	rollbackLimit = time.Second
	// together is how long before the leader an agent may fail and still count as dying with it.
	together = 100 * time.Millisecond
)

// checkRollback checks service_rollback for one coflow: each count that was shown after a failover.
func (m *merge) checkRollback(s *story, t *tally) {
	if m.doubt == anySkew {
		return
	}
	var after []record.Call
	delivered := map[coflow.Time]coflow.Bytes{} // by failover
	for _, c := range s.calls {
		// An answer may be as old as its call, unless it is final.
		asOf := c.Start
		if c.State == coflow.Complete {
			asOf = c.End
		}
		failover := m.failoverBefore(asOf - m.doubt)
		if !showsService(c) || failover == always {
			continue
		}
		after = append(after, c)
		due, source := shownBy(s.calls, failover-rollbackLimit-m.doubt), "shown"
		// What arrives as a coflow is cancelled or fails need never be counted.
		if c.State <= coflow.Complete {
			if _, known := delivered[failover]; !known {
				delivered[failover] = m.deliveredInContact(s, failover)
			}
			if delivered[failover] > due {
				due, source = delivered[failover], "delivered"
			}
		}
		if due == 0 {
			continue
		}
		t.measure(float64(due) / float64(max(1, c.Service)))
		if c.Service < due {
			t.breach(c.End, "coflow %d was shown with %d bytes of service, but %d had been %s 1 s before the leader was lost at %.3f s",
				s.id, c.Service, due, source, failover.Seconds())
		}
	}
	if len(after) > 0 && len(s.flows) > 0 && m.missing == 0 {
		m.checkSent(s, after, t)
	}
}

func showsService(c record.Call) bool {
	return (c.Op == record.Get || c.Op == record.Wait) && c.Result == record.Answered && c.State >= coflow.Active && c.State < coflow.Forgotten
}

func shownBy(calls []record.Call, at coflow.Time) (most coflow.Bytes) {
	for _, c := range calls {
		if showsService(c) && c.End <= at {
			most = max(most, c.Service)
		}
	}
	return most
}

func (m *merge) failoverBefore(at coflow.Time) coflow.Time {
	for _, f := range slices.Backward(m.faults) {
		if f.Effect == record.LeaderLost && f.Start <= at {
			return f.Start
		}
	}
	return always
}

// deliveredInContact sums the bytes delivered a second or more before a failover that a leader could have heard of:
// either their agents were in contact with one for the second after, or they lived on and were in contact for the
// second before the failover.
func (m *merge) deliveredInContact(s *story, failover coflow.Time) (total coflow.Bytes) {
	deadline, lastWord := failover-rollbackLimit-m.doubt, failover-together-m.doubt
	for i := range s.flows {
		f := &s.flows[i]
		if f.in == nil || f.out == nil || f.in.opened > deadline {
			continue
		}
		apart := m.under(f, record.AgentKilled, record.AgentPaused, record.AgentCut, record.LeaderLost)
		killed := m.under(f, record.AgentKilled)
		heard := !apart.overlaps(span{deadline, lastWord})
		for mark := range f.in.taken.marks() {
			if mark.to > deadline {
				break
			}
			if heard && !killed.overlaps(span{mark.from, lastWord}) || !apart.overlaps(span{mark.from, mark.to + rollbackLimit}) {
				total += mark.bytes
			}
		}
	}
	return total
}

// checkSent checks that no count is more than had been sent when it was shown.
func (m *merge) checkSent(s *story, calls []record.Call, t *tally) {
	slices.SortStableFunc(calls, func(a, b record.Call) int { return cmp.Compare(a.End, b.End) })
	sentBefore := make([]coflow.Bytes, len(calls)+1) // each call, and after the one before
	count := func(c *curve) {
		for mark := range c.marks() {
			i, _ := slices.BinarySearchFunc(calls, mark.from-m.doubt, func(c record.Call, at coflow.Time) int { return cmp.Compare(c.End, at) })
			sentBefore[i] += mark.bytes
		}
	}
	for i := range s.flows {
		f := &s.flows[i]
		if f.out == nil {
			continue
		}
		count(&f.out.sent)
		// Where the gate's events are missing, all that was ready may have gone, and again after each fault.
		life := span{f.out.opened, f.out.ended}
		if d := m.digests[f.src]; d.grid != fineGrid || d.blind.overlaps(life) {
			for range 1 + len(m.under(f, record.AgentKilled).touching(life)) {
				count(&f.out.ready)
			}
		}
	}
	var sent coflow.Bytes
	for i, c := range calls {
		if sent += sentBefore[i]; c.Service > sent {
			t.breach(c.End, "coflow %d was shown with %d bytes of service when at most %d had been sent", s.id, c.Service, sent)
		}
	}
}
