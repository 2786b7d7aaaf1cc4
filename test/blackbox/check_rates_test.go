package blackbox

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"time"
)

const (
	// A tick is the resolution of every check of rates.
	tick = 10 * time.Millisecond
	// period is what limits on rates are stated for. A window of n periods may hold n times as much.
	period = 100 * time.Millisecond
	// bucket is the floor's tolerance in docs/guarantees.md, as a length of the port's time.
	bucket = 2 * time.Millisecond
)

var windows = []time.Duration{period, 10 * period, 100 * period}

// ticks yields the number and the start of each tick that begins within s.
func ticks(s span) iter.Seq2[int, moment] {
	return func(yield func(int, moment) bool) {
		for t := (max(s.from, 0) + tick - 1) / tick * tick; t <= s.to && yield(int(t/tick), t); t += tick {
		}
	}
}

// A series has a figure for each tick of the run.
type series[K comparable] map[K][]float64

func (s series[K]) of(k K, r *record) []float64 {
	if s[k] == nil {
		s[k] = make([]float64, r.length/tick+2)
	}
	return s[k]
}

// crossed counts the bytes that were both written and read within a window. Whatever the buffers on the way hold,
// these bytes passed both gates within it, so no allowance for buffering is needed.
func (f *flow) crossed(from moment, window time.Duration) float64 {
	return float64(max(0, f.read.at(from+window)-f.written.at(from)))
}

func (r *record) traffic(window time.Duration) series[port] {
	sums := series[port]{}
	for _, f := range r.flows {
		for _, p := range f.ports() {
			sum := sums.of(p, r)
			for i, t := range ticks(span{f.opened - window, f.receiver.at}) {
				sum[i] += f.crossed(t, window)
			}
		}
	}
	return sums
}

// A peak is the highest figure seen, and where.
type peak struct {
	value float64
	where any
	at    moment
}

func (p *peak) see(value float64, where any, at moment) {
	if value > p.value {
		*p = peak{value, where, at}
	}
}

func portCapacity(r *record) (v verdict) {
	for _, window := range windows {
		var use peak
		for p, sums := range r.traffic(window) {
			for i, t := range ticks(span{0, r.length - window}) {
				v.checked++
				use.see(100*sums[i]/(r.capacity*window.Seconds()), p, t)
			}
		}
		v.require(use.value <= 105, "%v carried %.1f%% of its capacity in the %v from %v", use.where, use.value, window, use.at)
		v.margin += fmt.Sprintf("%.1f%% in %v, ", use.value, window)
	}
	v.margin += "of 105%"
	return v
}

func floor(r *record) (v verdict) {
	for _, window := range windows {
		limit := func(part float64) float64 {
			return r.capacity * (part*window.Seconds() + bucket.Seconds()*float64(window/period))
		}
		var ports, flows peak
		traffic := r.traffic(window)
		for _, x := range r.faults {
			if x.effects&stopsLeases == 0 {
				continue
			}
			starts := span{x.sure.from + r.lease + period, x.sure.to - window}
			for p, sums := range traffic {
				for i, t := range ticks(starts) {
					if x.concerns(p.host) {
						v.checked++
						ports.see(100*sums[i]/limit(0.5), p, t)
					}
				}
			}
			for _, f := range r.flows {
				if x.concerns(f.src) || x.concerns(f.dst) {
					for _, t := range ticks(span{max(starts.from, f.opened-window), min(starts.to, f.receiver.at)}) {
						flows.see(100*f.crossed(t, window)/limit(2*r.slice), f, t)
					}
				}
			}
		}
		for _, p := range []peak{ports, flows} {
			v.require(p.value <= 100, "%v carried %.1f%% of the floor's limit in the %v from %v", p.where, p.value, window, p.at)
		}
		v.margin += fmt.Sprintf("port %.0f%% and flow %.0f%% in %v, ", ports.value, flows.value, window)
	}
	v.margin += "of the limit"
	return v
}

// A backlogState says whether a flow was backlogged during one tick.
type backlogState int

const (
	idle       backlogState = iota
	excused                 // by a fault of its own agents or path, or by a stall of the machine
	busy                    // backlogged for part of the tick: it counts when a port's share is divided, but is owed nothing
	backlogged              // from the tick's start to its end
)

func (r *record) backlogState(f *flow, t moment, excuses effect) backlogState {
	now := span{t, t + tick}
	life := f.life()
	resting := slices.ContainsFunc(f.rests, func(s span) bool { return s.from <= now.from && now.to <= s.to })
	switch {
	case resting || f.written.at(now.to) == f.read.at(now.from):
		return idle
	case r.suffered(f, now, excuses, time.Second) || slices.ContainsFunc(r.stalls, now.overlaps):
		return excused
	case now.to > life.to || slices.ContainsFunc(f.rests, now.overlaps) || f.written.at(now.from) <= f.read.at(now.from) || f.written.at(now.to) <= f.read.at(now.to):
		return busy
	}
	return backlogged
}

// void explains why the run says nothing of progress and shares, if the machine stalled for over 5% of it.
func (r *record) void() (reason string, void bool) {
	var stalled time.Duration
	for _, s := range r.stalls {
		stalled += s.to - s.from
	}
	return fmt.Sprintf("VOID: the machine stalled for %v", stalled), stalled > r.length/20
}

func progress(r *record) (v verdict) {
	if reason, void := r.void(); void {
		return verdict{margin: reason}
	}
	var worst time.Duration
	total := map[backlogState]time.Duration{}
	for k, h := range r.histories() {
		states := map[int]backlogState{}
		delivered := map[int]bool{}
		whole := span{never, 0}
		for _, f := range h.flows {
			life := span{f.opened, min(f.life().to, h.asked(cancel))}
			whole = span{min(whole.from, life.from), max(whole.to, life.to)}
			for i, t := range ticks(life) {
				states[i] = max(states[i], r.backlogState(f, t, stopsData))
			}
			for _, p := range f.read {
				delivered[int(p.at/tick)] = true
			}
		}
		var stall time.Duration
		var longest peak
		for i, t := range ticks(whole) {
			total[states[i]] += tick
			if delivered[i] || states[i] == idle {
				stall = 0
			} else if states[i] == backlogged {
				stall += tick
				longest.see(float64(stall), k, t)
			}
		}
		if len(h.flows) > 0 {
			v.checked++
		}
		worst = max(worst, time.Duration(longest.value))
		v.require(longest.value < float64(time.Second), "%v got nothing for %v, until %v", k, time.Duration(longest.value), longest.at)
	}
	v.margin = fmt.Sprintf("longest stall %v, of 1s; coflows were backlogged for %.0f s and excused for %.0f s", worst, total[backlogged].Seconds(), total[excused].Seconds())
	return v
}

// A tenantPort names one tenant on one port.
type tenantPort struct {
	tenant string
	port   port
}

// shares returns how many flows each tenant on each port had backlogged in each tick, and its share in bytes a second.
func (r *record) shares() (flows, shares series[tenantPort]) {
	flows = series[tenantPort]{}
	shares = series[tenantPort]{}
	weight := series[port]{}
	for _, f := range r.flows {
		for i, t := range ticks(span{f.opened - tick, f.life().to}) {
			if r.backlogState(f, t, stopsData|slowsData) < busy {
				continue
			}
			for _, p := range f.ports() {
				count := flows.of(tenantPort{f.coflow.tenant, p}, r)
				count[i]++
				if count[i] == 1 {
					weight.of(p, r)[i] += r.weights[f.coflow.tenant]
				}
			}
		}
	}
	for a, counts := range flows {
		share := shares.of(a, r)
		for i, count := range counts {
			if count > 0 {
				share[i] = r.slice * r.capacity * r.weights[a.tenant] / weight[a.port][i]
			}
		}
	}
	return flows, shares
}

func tenantShare(r *record) (v verdict) {
	if reason, void := r.void(); void {
		return verdict{margin: reason}
	}
	const (
		window = int(time.Minute / tick)
		warmUp = 3 // ticks: 10 ms, and two of the longest round trips that the promise covers
	)
	flows, shares := r.shares()
	due := series[tenantPort]{}
	got := series[tenantPort]{}
	for _, f := range r.flows {
		ports := f.ports()
		tenantPorts := []tenantPort{{f.coflow.tenant, ports[0]}, {f.coflow.tenant, ports[1]}}
		unbroken := 0
		left := float64(f.size)
		for i, t := range ticks(span{f.opened - tick, f.receiver.at}) {
			unbroken++
			if r.backlogState(f, t, stopsData|slowsData) != backlogged {
				unbroken = 0
			}
			var owed float64
			if unbroken > warmUp {
				owed = left
				for _, a := range tenantPorts {
					owed = min(owed, shares[a][i]/flows[a][i]*tick.Seconds())
				}
			}
			left -= owed
			for _, a := range tenantPorts {
				due.of(a, r)[i] += owed
				got.of(a, r)[i] += float64(f.read.at(t+tick) - f.read.at(t))
			}
		}
	}
	worst := 0.0
	leanest := math.Inf(1)
	for a := range due {
		var owed, received float64
		var short peak
		for i, t := range ticks(span{0, r.length - tick}) {
			owed += due[a][i]
			received += got[a][i]
			if i >= window {
				owed -= due[a][i-window]
				received -= got[a][i-window]
			}
			if i < window-1 || owed < 1 {
				continue
			}
			v.checked++
			if owed > r.slice*r.capacity {
				leanest = min(leanest, received/owed)
			}
			if received < owed {
				short.see((owed-received)/slices.Max(shares[a][i-window+1:i+1]), a, t)
			}
		}
		worst = max(worst, short.value)
		v.require(short.value <= 1, "%v fell short by %.1f s of its share in the minute to %v", a, short.value, short.at)
	}
	v.margin = fmt.Sprintf("at worst %.2f s of a share short, of 1 s; the leanest busy minute had %.2f times its due", worst, leanest)
	if v.checked == 0 {
		v.margin = "the run was shorter than a minute"
	}
	return v
}
