package load

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// intakes know what a host's applications are waiting for.
type intakes struct {
	mu  sync.Mutex
	all map[coflow.ID]*intake
}

// An intake is one coflow's open flows into a host.
type intake struct {
	senders map[coflow.Host]int
	moved   atomic.Int64 // when the first was opened, or any last delivered
}

// begin enters a flow, until end is called.
func (s *intakes) begin(id coflow.ID, from coflow.Host) (in *intake, end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if in = s.all[id]; in == nil {
		in = &intake{senders: map[coflow.Host]int{}}
		s.all[id] = in
		in.move()
	}
	in.senders[from]++
	return in, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if in.senders[from]--; in.senders[from] == 0 {
			delete(in.senders, from)
		}
		if len(in.senders) == 0 {
			delete(s.all, id)
		}
	}
}

func (in *intake) move() { in.moved.Store(int64(clock.Now())) }

// stillSince lists the senders of each coflow that has delivered nothing since then.
func (s *intakes) stillSince(then coflow.Time) (still [][]coflow.Host) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, in := range s.all {
		if coflow.Time(in.moved.Load()) < then {
			still = append(still, slices.Collect(maps.Keys(in.senders)))
		}
	}
	return still
}
