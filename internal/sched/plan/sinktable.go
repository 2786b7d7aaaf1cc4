package plan

import "github.com/shufflefair/shufflefair/internal/net/wire"

// A sinkTable holds one coflow's sinks in an open-addressed table without pointers. Half of what a large cluster reports
// are sums, and each finds its sink with one cache miss. A sink is never removed.
type sinkTable struct {
	slots    []sink // at most three quarters full
	count    int32
	expected int32 // how many to make room for at first
}

func (t *sinkTable) home(id wire.Sink) int { return homeAmong(len(t.slots), uint64(id)) }

// slotOf returns the sink, or the free slot that it would take. The table must have slots.
func (t *sinkTable) slotOf(id wire.Sink) *sink {
	for i := t.home(id); ; i++ {
		if i == len(t.slots) {
			i = 0
		}
		if s := &t.slots[i]; s.Sink == id || !s.used {
			return s
		}
	}
}

// findOrAdd returns a sink, which is valid until another is added.
func (t *sinkTable) findOrAdd(id wire.Sink) *sink {
	if t.count > 0 {
		if s := t.slotOf(id); s.used {
			return s
		}
	}
	t.count++
	if 4*int(t.count) > 3*len(t.slots) {
		t.grow()
	}
	s := t.slotOf(id)
	s.Sink, s.used = id, true
	return s
}

func (t *sinkTable) grow() {
	old := t.slots
	t.slots = make([]sink, max(2*len(old), int(t.expected)*3/2, 4))
	for _, s := range old {
		if s.used {
			*t.slotOf(s.Sink) = s
		}
	}
}
