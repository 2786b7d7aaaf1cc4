package registry

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// A Reading is a time on the monotonic clock of that name. See clock.Name.
type Reading struct {
	Clock uint64
	At    coflow.Time
}

// Asked returns that field of an unfinished coflow's Register, and the wall time of its entry.
func (r *Registry) Asked(id coflow.ID) (asked []Reading, registeredAt coflow.Time) {
	if c := r.live[id]; c != nil {
		return c.live.asked, c.RegisteredAt
	}
	return nil, 0
}

// AllAsked yields the same for each unfinished coflow, in no order.
func (r *Registry) AllAsked(yield func([]Reading, coflow.Time) bool) {
	for _, c := range r.live {
		if !yield(c.live.asked, c.RegisteredAt) {
			return
		}
	}
}

func encodeReading(r Reading) *storev1.Reading {
	return &storev1.Reading{Clock: r.Clock, At: int64(r.At)}
}

func decodeReading(r *storev1.Reading) Reading { return Reading{r.Clock, coflow.Time(r.At)} }
