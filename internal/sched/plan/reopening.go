package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A count does not wait for a host that left before its coflow began, or one dead host would put every coflow's watermarks into
// the log. That host may only be cut off, and have received some of the coflow. Each byte must still reach the ledger once.
//
// The invariant: a settled count has no byte for a receiver that was not heard. The log names those hosts in the coflow's record.
// If one of them brings bytes, any leader reopens the count: it is then the settled sum plus the watermarks of those receivers alone.
// Every other receiver has been told up to when its bytes were counted, and bills the later ones. So does a named one once the
// record is gone. A host is told which of the two holds only when the log says the same, so no later leader can contradict that.
//
// See journal/decisions/a-count-settles.md.

// maxWithout bounds the hosts that a record names. While more are absent it names none, and they bill.
const maxWithout = 32

// settledSink holds the sum with which a reopened count had settled. It is no host's.
const settledSink = wire.Sink(1<<31 - 1)

// settleWithoutAbsent takes a count of which the hosts in contact have told all, and reports whether that settles it.
// A count waits if an absent host may stand in for an agent that has restarted.
func (c *finalCount) settleWithoutAbsent(facts *countFacts) bool {
	if c.beganAt < facts.lastLeft || facts.presentTurnover > c.birth || c.without != nil ||
		c.marks.withSums() < c.saved || c.marks.mayHaveBytesFor(facts.absent) {
		return false
	}
	if len(facts.absent) <= maxWithout {
		c.without = facts.absent
	}
	return true
}

// mayHaveBytesFor takes hosts that are in order. Tallies and sources do not say where their bytes went.
func (m *marks) mayHaveBytesFor(hosts []coflow.Host) bool {
	return max(m.fromSources, m.tallied) > m.intoTunnelSinks || slices.ContainsFunc(m.sinks.slots, func(s sink) bool {
		_, found := slices.BinarySearch(hosts, s.Sink.Host())
		return found && s.used && !s.Sink.IsSource()
	})
}

// takes reports whether a count is open to a sink's bytes, or would reopen for them.
func (c *finalCount) takes(sink wire.Sink) bool {
	return c.without == nil && !c.settled || !sink.IsSource() && slices.Contains(c.without, sink.Host())
}

// countFor returns an ended coflow's count, or nil if that is settled for good. If a sink's bytes reopen it, it does that first.
func (s *coflowShard) countFor(id coflow.ID, sink wire.Sink) *finalCount {
	p, f := s.planner, &s.finalCounts
	c := f.byID[id]
	if c == nil && id != f.lastShut && f.closing[id] <= p.savedUpTo && p.config.SettledWithout != nil && s.stateOf(id).Ended() {
		if logged := p.config.SettledWithout(id); logged != nil {
			f.inherit(p.plannedAt, logged)
			c = f.byID[id]
		} else {
			f.lastShut = id
		}
	}
	if c == nil || c.without == nil || !c.takes(sink) {
		return c
	}
	if p.config.StateOf(id) == coflow.Forgotten { // The record has gone before any checkpoint could reopen it.
		c.settled, c.reopens, c.without = true, false, nil
	}
	if !c.settled || c.without == nil {
		return c
	}
	c.busiest, c.marks = max(c.busiest, c.marks.busiestSink()), marks{lacking: true}
	c.marks.raiseSum(c.marks.sinkOf(settledSink), c.saved)
	c.settled, c.reopens, c.savesMarks, c.lastRowAt = false, true, true, p.plannedAt
	return c
}

// announce notes that a host is about to be told of a coflow's end, and returns what it is to be told of the count.
func (s *coflowShard) announce(now coflow.Time, id coflow.ID, to coflow.Host) wire.Counting {
	p, f := s.planner, &s.finalCounts
	c := s.countFor(id, wire.HostSink(to))
	counted := c != nil && c.takes(wire.HostSink(to))
	if c != nil {
		c.noteRow(now)
	}
	switch {
	case p.savedUpTo < f.closing[id], c != nil && (c.reopens || p.savedUpTo < c.decidedWith):
		return wire.Undecided
	case counted:
		return wire.Counted
	case id <= max(p.config.CutShortUpTo, f.cutShortUpTo):
		return wire.CutShort
	}
	return wire.Billed
}

func (c *finalCount) noteRow(now coflow.Time) { c.endedAt, c.lastRowAt = min(c.endedAt, now), now }

// forget lets go of a settled count.
func (f *finalCounts) forget(c *finalCount) {
	if f.closing == nil {
		f.closing = map[coflow.ID]CheckpointNumber{}
	}
	f.closing[c.coflow] = c.decidedWith
	delete(f.byID, c.coflow)
}
