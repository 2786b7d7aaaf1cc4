package load

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// inboundCoflows know what a host's applications are waiting for.
type inboundCoflows struct {
	mu  sync.Mutex
	all map[coflow.ID]*inboundCoflow
}

// An inboundCoflow is one coflow's open flows into a host.
type inboundCoflow struct {
	senders map[coflow.Host]int
	moved   atomic.Int64 // when the first was opened, or any last delivered
}

// begin enters a flow, until end is called.
func (s *inboundCoflows) begin(id coflow.ID, from coflow.Host) (in *inboundCoflow, end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	in = s.all[id]
	if in == nil {
		in = &inboundCoflow{senders: map[coflow.Host]int{}}
		s.all[id] = in
		in.move()
	}
	in.senders[from]++
	return in, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		in.senders[from]--
		if in.senders[from] == 0 {
			delete(in.senders, from)
		}
		if len(in.senders) == 0 {
			delete(s.all, id)
		}
	}
}

func (in *inboundCoflow) move() { in.moved.Store(int64(clock.Now())) }

// stillSince lists the senders of each coflow that has delivered nothing since then.
func (s *inboundCoflows) stillSince(then coflow.Time) (still [][]coflow.Host) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, in := range s.all {
		if coflow.Time(in.moved.Load()) < then {
			still = append(still, slices.Collect(maps.Keys(in.senders)))
		}
	}
	return still
}
