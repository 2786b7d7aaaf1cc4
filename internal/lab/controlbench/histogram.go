package controlbench

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/report"
)

// Buckets grow by 1% from a microsecond to some minutes.
const (
	bucketGrowth = 1.01
	buckets      = 2000
)

// A histogram counts spans, of which a run has tens of millions. Only add is safe for concurrent use.
type histogram [buckets]uint64

func (h *histogram) add(d time.Duration) {
	microseconds := max(float64(d)/float64(time.Microsecond), 1)
	atomic.AddUint64(&h[min(int(math.Ceil(math.Log(microseconds)/math.Log(bucketGrowth))), buckets-1)], 1)
}

func (h *histogram) merge(other *histogram) {
	for i, n := range other {
		h[i] += n
	}
}

func (h *histogram) count() (total uint64) {
	for _, n := range h {
		total += n
	}
	return total
}

// summary is in milliseconds, and errs upwards.
func (h *histogram) summary() (s report.Summary) {
	total, seen := float64(h.count()), 0.0
	for i, n := range h {
		if n == 0 {
			continue
		}
		ms := math.Pow(bucketGrowth, float64(i)) / 1000
		for rank, p := range map[float64]*float64{0.5: &s.P50, 0.95: &s.P95, 0.99: &s.P99} {
			if seen < rank*total {
				*p = report.Round(ms)
			}
		}
		s.Mean, seen = s.Mean+ms*float64(n)/total, seen+float64(n)
	}
	s.Mean = report.Round(s.Mean)
	return s
}
