package plan

import "github.com/shufflefair/shufflefair/internal/net/wire"

// A sinkTable finds one coflow's sinks. Nearly every row of a large cluster comes with a sum, and a map took four cache misses
// to find its sink, one after the other. This takes two, which prefetchMarks overlaps with those of other sums.
// A sink never moves, and is never removed.
type sinkTable struct {
	slots []sinkSlot // at most half full
	count int
	spare []sink
}

type sinkSlot struct {
	id   wire.Sink
	sink *sink // nil if the slot is free
}

// home is the slot at which the search for a sink begins.
func (t *sinkTable) home(id wire.Sink) int {
	return int(uint64(id) * 0x9e3779b97f4a7c15 >> 32 * uint64(len(t.slots)) >> 32)
}

// slotOf returns the sink's slot, or the free one that it would take. The table must have slots.
func (t *sinkTable) slotOf(id wire.Sink) *sinkSlot {
	for i := t.home(id); ; i++ {
		if i == len(t.slots) {
			i = 0
		}
		if s := &t.slots[i]; s.sink == nil || s.id == id {
			return s
		}
	}
}

func (t *sinkTable) find(id wire.Sink) *sink {
	if t.count == 0 {
		return nil
	}
	return t.slotOf(id).sink
}

func (t *sinkTable) findOrAdd(id wire.Sink) *sink {
	if s := t.find(id); s != nil {
		return s
	}
	if len(t.spare) == 0 {
		t.grow()
	}
	s := &t.spare[0]
	t.spare = t.spare[1:]
	t.count++
	s.Sink = id
	*t.slotOf(id) = sinkSlot{id, s}
	return s
}

func (t *sinkTable) grow() {
	t.spare = make([]sink, max(t.count, 4))
	old := t.slots
	t.slots = make([]sinkSlot, 2*(t.count+len(t.spare)))
	for _, s := range old {
		if s.sink != nil {
			*t.slotOf(s.id) = s
		}
	}
}
