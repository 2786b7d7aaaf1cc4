package report

import (
	"math"
	"sync/atomic"
	"time"
)

// Buckets grow by 1% from a microsecond to some minutes.
const (
	bucketGrowth = 1.01
	buckets      = 2000
)

// A Histogram counts durations, of which a run has tens of millions. Only Add is safe for concurrent use.
type Histogram [buckets]uint64

// Add counts one duration.
func (h *Histogram) Add(d time.Duration) {
	microseconds := max(float64(d)/float64(time.Microsecond), 1)
	atomic.AddUint64(&h[min(int(math.Ceil(math.Log(microseconds)/math.Log(bucketGrowth))), buckets-1)], 1)
}

// Merge adds the counts of another histogram.
func (h *Histogram) Merge(other *Histogram) {
	for i, n := range other {
		h[i] += n
	}
}

// Count is the number of durations.
func (h *Histogram) Count() (total uint64) {
	for _, n := range h {
		total += n
	}
	return total
}

// Summary is in milliseconds. It takes the upper edge of each bucket, so it is up to 1% too high.
func (h *Histogram) Summary() (s Summary) {
	total := float64(h.Count())
	seen := 0.0
	for i, n := range h {
		if n == 0 {
			continue
		}
		ms := math.Pow(bucketGrowth, float64(i)) / 1000
		for rank, p := range map[float64]*float64{0.5: &s.P50, 0.95: &s.P95, 0.99: &s.P99} {
			if seen < rank*total {
				*p = Round(ms)
			}
		}
		s.Mean += ms * float64(n) / total
		seen += float64(n)
	}
	s.Mean = Round(s.Mean)
	return s
}
