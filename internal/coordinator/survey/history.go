package survey

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// A History has a sample for each SamplePeriod of the last HistorySpan.
const (
	SamplePeriod = 10 * time.Second
	HistorySpan  = time.Hour
)

// A Sample sums up the summaries of one period. It never changes.
type Sample struct {
	At      coflow.Time // of the period's end
	Moved   coflow.Rate // into all hosts, on average
	Silent  int         // the most hosts that were silent at once
	Floor   int
	All     Work
	Tenants map[coflow.Tenant]Work

	hosts []HostSample // sorted, and compact since there are 720,000 for 2,000 hosts
}

// Work is what a tenant, or all of them, did in a period.
type Work struct {
	Active             int     // the most coflows at once
	SmallP50, SmallP99 float64 // slowdowns, or 0 if no small coflow completed
}

// A HostSample is one host's ports in a period in which it was live.
type HostSample struct {
	host  coflow.Host
	Moved [2]uint8 // by side, in percent of its capacity
}

// Host returns what a host did, unless it was silent throughout.
func (s Sample) Host(id coflow.Host) (HostSample, bool) {
	i, found := slices.BinarySearchFunc(s.hosts, id, func(h HostSample, id coflow.Host) int { return cmp.Compare(h.host, id) })
	if !found {
		return HostSample{}, false
	}
	return s.hosts[i], true
}

// WorkOf is the part that a caller may see.
func (s Sample) WorkOf(by registry.Caller) Work {
	if by.Admin {
		return s.All
	}
	return s.Tenants[by.Tenant]
}

// A History gathers summaries into samples. The zero value is ready.
type History struct {
	samples []Sample

	// The remaining fields are of the period that is under way.
	summaries []*Summary
	small     map[coflow.Tenant][]float64
	active    map[coflow.Tenant]int
	all       int
}

// Add takes a round's summary, the completions that are new in it, and each tenant's active coflows. It returns the
// samples, oldest first, in a slice that never changes.
func (h *History) Add(p *Summary, fresh []Completion, active map[coflow.Tenant]int) []Sample {
	if len(h.summaries) == 0 {
		*h = History{samples: h.samples, small: map[coflow.Tenant][]float64{}, active: map[coflow.Tenant]int{}}
	}
	h.summaries = append(h.summaries, p)
	for _, c := range fresh {
		if c.Small {
			h.small[c.Tenant] = append(h.small[c.Tenant], c.Slowdown)
		}
	}
	all := 0
	for t, n := range active {
		h.active[t] = max(h.active[t], n)
		all += n
	}
	h.all = max(h.all, all)
	if len(h.summaries) == int(SamplePeriod/Period) {
		kept := slices.DeleteFunc(slices.Clone(h.samples), func(s Sample) bool { return p.At-s.At >= HistorySpan })
		h.samples = append(kept, h.sample(p.At))
		h.summaries = nil
	}
	return h.samples
}

func (h *History) sample(now coflow.Time) Sample {
	s := Sample{At: now, Tenants: map[coflow.Tenant]Work{}}
	var small []float64
	for t, active := range h.active {
		s.Tenants[t] = workOf(active, h.small[t])
		small = append(small, h.small[t]...)
	}
	s.All = workOf(h.all, small)

	parts := map[coflow.Host][2]float64{}
	rounds := float64(len(h.summaries))
	for _, p := range h.summaries {
		silent := 0
		floor := 0
		for id, host := range p.Hosts {
			if !host.Live {
				silent++
				continue
			}
			if host.Floor {
				floor++
			}
			part := parts[id]
			for side, moved := range host.Moved {
				part[side] += float64(moved/max(host.Capacity, 1)) / rounds
			}
			parts[id] = part
			s.Moved += host.Moved[coflow.Ingress] / coflow.Rate(rounds)
		}
		s.Silent = max(s.Silent, silent)
		s.Floor = max(s.Floor, floor)
	}
	percent := func(part float64) uint8 { return uint8(min(math.Round(100*part), math.MaxUint8)) }
	s.hosts = make([]HostSample, 0, len(parts))
	for id, part := range parts {
		s.hosts = append(s.hosts, HostSample{id, [2]uint8{percent(part[0]), percent(part[1])}})
	}
	slices.SortFunc(s.hosts, func(a, b HostSample) int { return cmp.Compare(a.host, b.host) })
	return s
}

func workOf(active int, slowdowns []float64) Work {
	w := Work{Active: active}
	w.SmallP50, w.SmallP99 = Percentiles(slowdowns)
	return w
}

// Percentiles sorts values, and returns their median and 99th percentile, or zeros if there are none.
func Percentiles(values []float64) (p50, p99 float64) {
	if len(values) == 0 {
		return 0, 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2], values[len(values)-1-len(values)/100]
}
