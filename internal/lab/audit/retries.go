package audit

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// wasLeftBehind reports whether a fault had struck an attempt's hosts by some time, and a higher attempt had delivered its flow.
// That one satisfies the seal, whatever the lower one's reader does when its host returns.
func (m *merge) wasLeftBehind(s *coflowRecord, f *flow, by coflow.Time) bool {
	return m.outOfContact(f).overlaps(span{f.in.opened, by}) && slices.ContainsFunc(s.flows, func(next flow) bool {
		return next.key.Flow == f.key.Flow && next.key.Attempt > f.key.Attempt && next.wholeAt() <= by+m.clockError
	})
}

// excuseHeldRetries leaves out the time in which a retry that needs a leader had none, and so had not begun (C160).
// See journal/decisions/which-retries-need-a-leader.md.
func (m *merge) excuseHeldRetries(s *coflowRecord) {
	for i := range s.flows {
		f := &s.flows[i]
		if !f.key.IsRetry() || f.out == nil || f.in == nil || m.replacesAll(f, s.flows[:i]) {
			continue
		}
		in := *f.in
		leaderless := union(slices.Concat(m.outOfContact(f), m.mayLackCommits()))
		in.reading = in.reading.minus(leaderless.minus(spans{{in.opened, coflow.Never}}))
		f.in = &in
	}
}

// mayLackCommits is when a member's disk was full, or two faults of the coordinators overlapped. A leader may outlast either.
func (m *merge) mayLackCommits() (lacking spans) {
	until := always
	for _, f := range m.faults { // They are in order of their starts.
		if f.Effect != record.Coordinators {
			continue
		}
		x := span{f.Start, f.End + recovery}.grow(m.clockError)
		if f.Name == string(fault.FullDisk) {
			lacking.push(x)
		}
		lacking.push(span{x.from, min(x.to, until)})
		until = max(until, x.to)
	}
	return lacking
}

// replacesAll reports whether the agent of a retry's sender has seen every earlier attempt fail between its first byte and its close.
func (m *merge) replacesAll(f *flow, before []flow) bool {
	first := len(before) - int(f.key.Attempt)
	if first < 0 {
		return false
	}
	for attempt, e := range before[first:] {
		if e.key.Flow != f.key.Flow || int(e.key.Attempt) != attempt || e.out == nil || e.src != f.src || e.out.size >= 0 || e.taken() == 0 || e.out.ended > f.out.opened {
			return false
		}
	}
	return !m.under(&flow{src: f.src, dst: f.src}, record.AgentKilled).overlaps(span{before[first].out.opened, f.in.opened})
}
