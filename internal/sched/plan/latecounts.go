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
	// Both are in the order of the ends. The settled ones began after the absent hosts had left, and are forgotten first.
	unsettled, settled []*finalCount
	risen              []*finalCount
	memory             int
}

func (l *lateCounts) add(c *finalCount) {
	if c.settled {
		l.settled = append(l.settled, c)
	} else {
		l.unsettled = append(l.unsettled, c)
	}
	l.weigh(c)
}

func (l *lateCounts) weigh(c *finalCount) {
	size := lateCountSize + c.size()
	l.memory += size - c.lateSize
	c.lateSize = size
}

// raiseFinalCount takes a watermark of a coflow that is not active, and reports whether that has ended. Once the coflow's other
// watermarks are gone it is ignored, and its receiver bills the bytes instead. See wire.Ended.
func (s *coflowShard) raiseFinalCount(id coflow.ID, markIn func(*marks) wire.Watermark) bool {
	f := &s.finalCounts
	c := f.byID[id]
	if c == nil {
		return s.early[id] == nil && s.stateOf(id).Ended()
	}
	if c.marks.raise(markIn(&c.marks)) && c.lateSize > 0 && !c.risen {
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
	for _, queue := range []*[]*finalCount{&l.settled, &l.unsettled} {
		for len(*queue) > 0 && (l.memory > room || p.isToldBy(facts.allHeardSince, (*queue)[0])) {
			c := (*queue)[0]
			if !c.settled {
				c.settled = true
				f.noteChange(c)
			}
			l.memory -= c.lateSize
			delete(f.byID, c.coflow)
			(*queue)[0], *queue = nil, (*queue)[1:]
		}
	}
}
