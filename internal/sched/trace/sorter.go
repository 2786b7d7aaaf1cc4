package trace

import (
	"cmp"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Sorter puts the events of one step in order of time. A core learns lane by lane what its kernel has done since the last.
type Sorter struct {
	To Sink

	step   []Event
	latest coflow.Time
}

// Trace implements Sink, but takes events in any order.
func (s *Sorter) Trace(e *Event) { s.step = append(s.step, *e) }

// Flush ends a step that began at some time. An event that is older than one of an earlier step gets that one's time.
// One from after the step began is kept for the next, which may learn of older ones on other lanes.
func (s *Sorter) Flush(began coflow.Time) {
	slices.SortStableFunc(s.step, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	n := 0
	for ; n < len(s.step) && s.step[n].At <= began; n++ {
		e := &s.step[n]
		s.latest = max(s.latest, e.At)
		e.At = s.latest
		s.To.Trace(e)
	}
	s.step = slices.Delete(s.step, 0, n)
}
