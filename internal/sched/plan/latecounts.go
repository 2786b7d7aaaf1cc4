package plan

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A host that is away at a coflow's end may be the only one that knows of some bytes. Only the coflow's watermarks can tell
// those from the bytes that are counted already, so they are kept until every host has been heard, or their room is needed.
// See journal/bugs/counts/a-returning-hosts-bytes-were-ignored.md.

const (
	// lateShare is the part of tenantMemory that all late counts may take together.
	lateShare = 4
	// lateCountSize is what one takes beside its watermarks, in bytes.
	lateCountSize = 600
)

// lateCounts are the final counts that wait for absent hosts. They cost no time until one rises.
type lateCounts struct {
	all, risen []*finalCount // The first is in the order of the ends.
	memory     int
}

func (l *lateCounts) add(c *finalCount) {
	l.all = append(l.all, c)
	l.weigh(c)
}

func (l *lateCounts) weigh(c *finalCount) {
	size := lateCountSize + c.size()
	l.memory += size - c.lateSize
	c.lateSize = size
}

// raiseFinalCount takes a watermark of a coflow that is not active, and reports whether that has ended. If the count cannot take it,
// it is ignored, and its receiver bills the bytes instead. See reopening.go.
func (s *coflowShard) raiseFinalCount(id coflow.ID, sink wire.Sink, markIn func(*marks) wire.Watermark) bool {
	f := &s.finalCounts
	c := s.countFor(id, sink)
	if c == nil {
		return s.early[id] == nil && s.stateOf(id).Ended()
	}
	if c.takes(sink) && c.marks.raise(markIn(&c.marks)) && c.lateSize > 0 && !c.risen {
		c.risen = true
		f.late.risen = append(f.late.risen, c)
	}
	return true
}

// reviewLateCounts lists those that have risen, and forgets the oldest if they will not rise again or have no room.
func (s *coflowShard) reviewLateCounts(facts *countFacts) {
	p, f, l := s.planner, &s.finalCounts, &s.finalCounts.late
	for _, c := range l.risen {
		c.risen = false
		l.weigh(c)
		if c.hasNews() {
			f.noteChange(c)
		}
	}
	l.risen = emptied(l.risen)
	room := p.config.tenantMemory / lateShare / len(p.coflowShards)
	for len(l.all) > 0 {
		c := l.all[0]
		allTold := p.isToldByAll(facts, c)
		if !allTold && l.memory <= room {
			break
		}
		c.settled, c.outrun, c.without, c.decidedWith = true, !allTold, nil, p.LastCheckpoint()
		if !allTold {
			f.cutShortUpTo = max(f.cutShortUpTo, c.coflow)
		}
		f.noteChange(c)
		f.forget(c)
		l.memory -= c.lateSize
		l.all[0], l.all = nil, l.all[1:]
	}
}
