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
	// Both are in the order of the ends. The likely ones had begun by the time that some host left, and are forgotten last.
	likely, others []*finalCount
	risen          []*finalCount
	memory         int
}

func (l *lateCounts) add(c *finalCount, likely bool) {
	if likely {
		l.likely = append(l.likely, c)
	} else {
		l.others = append(l.others, c)
	}
	l.weigh(c)
}

func (l *lateCounts) weigh(c *finalCount) {
	size := lateCountSize + c.size()
	l.memory += size - c.lateSize
	c.lateSize = size
}

// raiseFinalCount takes a watermark of a coflow that is not active, and reports whether that has ended. If the coflow's other
// watermarks are gone, those that come from now on are added up afresh, and the log keeps the higher sum.
func (s *coflowShard) raiseFinalCount(id coflow.ID, markIn func(*marks) wire.Watermark) bool {
	f := &s.finalCounts
	c := f.byID[id]
	if c == nil {
		if s.early[id] != nil {
			return false
		}
		if state := s.stateOf(id); !state.Ended() || state == coflow.Forgotten {
			return state.Ended()
		}
		c = &finalCount{coflow: id, lastRowAt: s.planner.plannedAt}
		f.index(c)
		f.late.add(c, false)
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
		if service := c.marks.withSums(); service > c.saved {
			c.saved = service
			f.changed = append(f.changed, c)
		}
	}
	l.risen = emptied(l.risen)
	room := p.config.tenantMemory / lateShare / len(p.coflowShards)
	for _, queue := range []*[]*finalCount{&l.others, &l.likely} {
		for len(*queue) > 0 && (l.memory > room || p.isAllTold((*queue)[0], facts)) {
			l.memory -= (*queue)[0].lateSize
			delete(f.byID, (*queue)[0].coflow)
			(*queue)[0], *queue = nil, (*queue)[1:]
		}
	}
}
