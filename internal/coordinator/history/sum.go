package history

import (
	"cmp"
	"time"
)

// A Sum adds records up. Its zero value is empty.
type Sum struct {
	Coflows                     int
	Bytes                       int64
	BeganAt, EndedAt            int64 // of the first and the last
	Took, Queued, Alone, Waited time.Duration
	Ahead                       map[string]time.Duration
	BytesAreLowerBound          bool
	Recovered                   bool
}

// Add takes in one record.
func (s *Sum) Add(r *Record) {
	if s.Coflows == 0 {
		s.BeganAt = r.BeganAt
	}
	s.BeganAt, s.EndedAt = min(s.BeganAt, r.BeganAt), max(s.EndedAt, r.EndedAt)
	s.Coflows += int(cmp.Or(r.Summed, 1))
	s.Bytes += r.Bytes
	s.Took += Took(r)
	s.Queued += time.Duration(r.Queued)
	s.Alone += time.Duration(r.Alone)
	s.Waited += time.Duration(r.Waited)
	s.BytesAreLowerBound = s.BytesAreLowerBound || r.BytesAreLowerBound
	s.Recovered = s.Recovered || r.Recovered
	for _, w := range r.Ahead {
		if s.Ahead == nil {
			s.Ahead = map[string]time.Duration{}
		}
		s.Ahead[w.Tenant] += time.Duration(w.Time)
	}
}

// Took is a coflow's lifetime, or the sum of several.
func Took(r *Record) time.Duration {
	if r.Summed > 0 {
		return time.Duration(r.SummedTime)
	}
	return time.Duration(max(r.EndedAt-r.BeganAt, 0))
}
