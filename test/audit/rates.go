//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

type span struct{ from, to int64 }

type spans []span

func (list spans) merged() (out spans) {
	slices.SortFunc(list, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, x := range list {
		if n := len(out); n > 0 && x.from <= out[n-1].to {
			out[n-1].to = max(out[n-1].to, x.to)
		} else if x.from < x.to {
			out = append(out, x)
		}
	}
	return out
}

// outside calls f for the parts of from..to that a merged list leaves free.
func (list spans) outside(from, to int64, f func(from, to int64)) {
	for i := sort.Search(len(list), func(i int) bool { return list[i].to > from }); i < len(list) && list[i].from < to; i++ {
		if list[i].from > from {
			f(from, list[i].from)
		}
		from = list[i].to
	}
	if from < to {
		f(from, to)
	}
}

func (list spans) overlap(from, to int64) int64 {
	n := max(0, to-from)
	list.outside(from, to, func(a, b int64) { n -= b - a })
	return n
}

// excused is the time that the documents leave out of fairness: a fault of the flow's own agents or path and 1 s after,
// an application that is not running, and a machine that stalls for over 100 ms.
func (v *verdict) excused(a *attempt) spans {
	key := [2]string{a.Send.Worker, a.Recv.Worker}
	if list, ok := v.excuses[key]; ok {
		return list
	}
	var list spans
	for _, f := range v.Faults {
		if a.ownAgents(f) || a.ownPath(f) {
			list = append(list, span{f.From, f.To + sec})
		} else if slices.Contains(f.Workers, key[0]) || slices.Contains(f.Workers, key[1]) {
			list = append(list, span{f.From, f.To})
		}
	}
	for _, w := range key {
		for _, e := range v.Stalls[w] {
			if e.To-e.From > 100*ms {
				list = append(list, span{e.From, e.To})
			}
		}
	}
	v.excuses[key] = list.merged()
	return v.excuses[key]
}

// lateness is when a worker's probe was over 3 ms late in waking.
func (v *verdict) lateness(worker string) (list spans) {
	for _, e := range v.Stalls[worker] {
		list = append(list, span{e.From, e.To})
	}
	return list
}

// waits calls f for each time that the reader was inside Read while its next byte had been given to Write.
func (v *verdict) waits(a *attempt, f func(from, to int64)) {
	until := never
	if a.Send.Err != "" {
		until = a.Send.Finished
	} else if a.connection() && a.Recv.Err != "" { // the writer had left, and its bytes died with its agent, its host or its socket
		for _, f := range v.Faults {
			if f.From > a.Send.Started && slices.Contains(f.Agents, a.Src) || f.To > a.Send.Started && a.resetInPlace(f) {
				until = min(until, f.From)
			}
		}
		for _, at := range v.Deaths[a.Src] { // a fault that began before the attempt may kill the agent later
			if at > a.Send.Started {
				until = min(until, at)
			}
		}
	}
	for _, e := range a.Reads {
		if from, to := max(e.From, a.readyAt(e.Off)), min(e.To, until); from < to {
			f(from, to)
		}
	}
}

const step = 10 * ms

func (v *verdict) steps() int { return int((v.last-v.Start)/step) + 2 }

// A meter has two lower bounds for the bytes that crossed a port in the window that starts at each step.
type meter struct {
	// through counts bytes that were both written and read within the window. No buffer and no stall can inflate it.
	through []int64
	// read counts what readers that never rest read within the window, some of which may have arrived a little earlier.
	read []int64
	// held is how long before each step bytes may have been held up: an application was stalled, or a fault had just ended.
	held spans
}

func (v *verdict) measure(window int64, flows []*attempt) meter {
	m := meter{through: make([]int64, v.steps()+1), read: make([]int64, v.steps()+1)}
	add := func(to []int64, first, last, n int64) { // to the windows that start from first to last
		i, j := max(0, (first-v.Start+step-1)/step), min((last-v.Start)/step, int64(len(to)-2))
		if i <= j {
			to[i] += n
			to[j+1] -= n
		}
	}
	workers := map[string]bool{}
	for _, a := range flows {
		eager := a.Reader != "slow" && a.Reader != "last" && !a.Mortal && !a.connection() && !a.Listen
		if eager && !workers[a.Recv.Worker] {
			workers[a.Recv.Worker] = true
			m.held = append(m.held, v.lateness(a.Recv.Worker)...)
		}
		for _, e := range a.Reads {
			if e.N == 0 {
				continue
			}
			add(m.through, e.To-window, a.readyAt(e.Off), e.N)
			// What arrives as a fault ends was granted before or during it.
			if eager && v.excused(a).overlap(e.To-1, e.To) == 0 {
				add(m.read, e.To-window, e.To, e.N)
			}
		}
	}
	for i := 1; i < len(m.read); i++ {
		m.read[i], m.through[i] = m.read[i]+m.read[i-1], m.through[i]+m.through[i-1]
	}
	m.held = m.held.merged()
	return m
}

// buffering is how much earlier than its read a byte may have been granted, on a machine that keeps up.
const buffering = 20 * ms

// limit holds flows to a part of a port in every window within when, and returns the highest rates that it saw.
func (v *verdict) limit(p, what string, flows []*attempt, part, bucket float64, when spans, worst *[3]float64) {
	port := v.Plan.port()
	for w, window := range []int64{100 * ms, sec} {
		m, quiet := v.measure(window, flows), int64(0)
		for i := range v.steps() {
			from := v.Start + int64(i)*step
			if when.overlap(from-buffering, from+window) < window+buffering {
				continue
			}
			v.checked[p]++
			held := m.held.overlap(from-200*ms, from+step)
			if held == 0 {
				worst[w] = max(worst[w], float64(m.read[i])/port/s(window))
			}
			worst[2] = max(worst[2], float64(m.through[i])/port/s(window))
			if from > quiet && (float64(m.through[i]) > port*(part*s(window)+bucket) || float64(m.read[i]) > port*(part*s(window+buffering+held)+bucket)) {
				quiet = from + window
				v.fail(p, from, "%s: in %d ms %.3f of a port was read, and %.3f both written and read; the limit is %.2f, and readers stalled for %d ms",
					what, window/ms, float64(m.read[i])/port/s(window), float64(m.through[i])/port/s(window), part, held/ms)
			}
		}
	}
}

func (v *verdict) ports(f func(name string, host int, flows []*attempt)) {
	for h := range v.Plan.Hosts {
		var in, out []*attempt
		for _, a := range v.Attempts {
			if a.Dst == h {
				in = append(in, a)
			}
			if a.Src == h {
				out = append(out, a)
			}
		}
		f(hostName(h)+" in", h, in)
		f(hostName(h)+" out", h, out)
	}
}

func (v *verdict) capacity(p string) {
	var worst [3]float64
	v.ports(func(name string, _ int, flows []*attempt) {
		v.limit(p, name, flows, 1.05, 0, spans{{0, never}}, &worst)
	})
	v.peak[p] = worst[1] / 1.05
	v.worst[p] = fmt.Sprintf("read at most %.3f of a port in 100 ms and %.3f in 1 s; %.3f both written and read", worst[0], worst[1], worst[2])
}

func (v *verdict) floor(p string) {
	const lease, bucket = 2 * sec, 0.002
	leaseless := func(hosts ...int) (when spans) {
		for _, f := range v.Faults {
			if slices.ContainsFunc(hosts, func(h int) bool { return slices.Contains(f.Leaseless, h) }) {
				when = append(when, span{f.From + lease + 100*ms, f.To})
			}
		}
		return when.merged()
	}
	var port, flow [3]float64
	v.ports(func(name string, h int, flows []*attempt) { v.limit(p, name, flows, 0.5, bucket, leaseless(h), &port) })
	for _, a := range v.Attempts {
		if a.Until != 0 {
			v.limit(p, a.String(), []*attempt{a}, 2*v.Plan.Slice, bucket, leaseless(a.Src, a.Dst), &flow)
		}
	}
	// A planted second is 8% over this. With a slice of under 2%, the bucket that the promise allows would cover that.
	base := func(part float64) float64 { return max(part, (1.03*part+bucket)/1.08) }
	v.peak[p] = max(port[1]/base(0.5), flow[1]/base(2*v.Plan.Slice))
	v.worst[p] = fmt.Sprintf("in 100 ms and 1 s, a port at most %.3f and %.3f, a flow %.3f and %.3f", port[0], port[1], flow[0], flow[1])
}

func (v *verdict) progress(p string) {
	var worst, worstFlow, late int64
	var whose string
	for name, flows := range v.attempts {
		var backlogged, counted spans
		var moved []int64
		for _, a := range flows {
			v.waits(a, func(from, to int64) {
				backlogged = append(backlogged, span{from, to})
				still := int64(0)
				v.excused(a).outside(from, to, func(from, to int64) { counted, still = append(counted, span{from, to}), still+to-from })
				worstFlow = max(worstFlow, still)
				if still > 10*sec {
					v.fail(p, from, "%v got no byte for %.2f s", a, s(still))
				}
			})
			for _, e := range a.Reads {
				if e.N > 0 {
					moved = append(moved, e.To)
				}
			}
		}
		slices.Sort(moved)
		counted = counted.merged()
		for _, b := range backlogged.merged() {
			for i := sort.Search(len(moved), func(i int) bool { return moved[i] > b.from }); b.from < b.to; i++ {
				to := b.to
				if i < len(moved) {
					to = min(to, moved[i])
				}
				v.checked[p]++
				still := counted.overlap(b.from, to)
				if still > worst {
					worst, whose = still, fmt.Sprintf("%s at %.2f s", name, s(b.from-v.Start))
				}
				if still > sec {
					waiting := slices.DeleteFunc(slices.Clone(flows), func(a *attempt) bool { return a.Recv.Started > to || a.Recv.Finished < to-step })
					v.fail(p, b.from, "%s got no byte for %.3f s, %.3f s of it with no excuse, and its reader waited %.3f s for a core: %v",
						name, s(to-b.from), s(still), s(v.lateness(flows[0].Recv.Worker).overlap(b.from, to)), waiting[:min(3, len(waiting))])
				}
				b.from = to
			}
		}
	}
	for h := range v.Plan.Hosts {
		stalled := int64(0)
		for _, e := range v.Stalls[workerName(h, false)] {
			late += (e.To - e.From) / int64(v.Plan.Hosts)
			if e.To-e.From > 100*ms {
				stalled += e.To - e.From
			}
		}
		v.starved = max(v.starved, float64(stalled)/float64(v.last-v.Start))
	}
	v.worst[p] = fmt.Sprintf("a coflow stood still for at most %.3f s (%s), a flow for %.2f s; applications waited for a core for %.1f%% of the run",
		s(worst), whose, s(worstFlow), 100*float64(late)/float64(v.last-v.Start))
}

// share computes the dues of the endless flows step by step. Every other flow that is open dilutes them.
func (v *verdict) share(p string) {
	type key struct {
		port   int // twice the host, and one more for ingress
		tenant string
	}
	n := v.steps()
	at := func(t int64) int { return int(max(0, min((t-v.Start)/step, int64(n-1)))) }
	open, due, got, largest := map[key][]float64{}, map[key][]float64{}, map[key][]float64{}, map[key][]float64{}
	for port := range 2 * v.Plan.Hosts {
		for tenant := range weights {
			for _, m := range []map[key][]float64{open, due, got, largest} {
				m[key{port, tenant}] = make([]float64, n+1)
			}
		}
	}
	keys := func(a *attempt) [2]key { return [2]key{{2 * a.Src, a.Tenant}, {2*a.Dst + 1, a.Tenant}} }
	for _, a := range v.Attempts {
		if len(a.Writes) == 0 {
			continue
		}
		for _, k := range keys(a) {
			flows, bytes := open[k], got[k]
			v.excused(a).outside(a.Writes[0].From, cmp.Or(a.Recv.Finished, v.last), func(from, to int64) {
				for i := at(from); i <= at(to); i++ {
					flows[i]++
				}
			})
			for _, e := range a.Reads {
				bytes[at(e.To)] += float64(e.N)
			}
		}
	}
	for port := range 2 * v.Plan.Hosts {
		sum := make([]float64, n)
		for tenant, weight := range weights {
			for i, flows := range open[key{port, tenant}][:n] {
				sum[i] += weight * min(1, flows)
			}
		}
		for tenant, weight := range weights {
			share := largest[key{port, tenant}]
			for i, flows := range open[key{port, tenant}][:n] {
				if flows > 0 {
					share[i] = v.Plan.Slice * v.Plan.port() * weight / sum[i]
				}
			}
		}
	}
	for _, a := range v.Attempts {
		if a.Until == 0 || a.Reader != "" || a.Waves || len(a.Writes) == 0 || len(a.Reads) == 0 {
			continue
		}
		k := keys(a)
		v.excused(a).outside(max(a.Writes[0].From, a.Reads[0].From)+2*step, min(a.Until, cmp.Or(a.Send.Finished, never), cmp.Or(a.Recv.Finished, never)), func(from, to int64) {
			for i := at(from) + 1; i < at(to); i++ {
				owed := min(largest[k[0]][i]/open[k[0]][i], largest[k[1]][i]/open[k[1]][i]) * s(step)
				due[k[0]][i] += owed
				due[k[1]][i] += owed
			}
		})
	}
	const window = int(60 * sec / step)
	least, short := 1e9, -60.0
	for k, owed := range due {
		for from := 0; from+window <= n; from += 25 {
			var d, g float64
			paid := got[k]
			for i := from; i < from+window; i++ {
				d, g = d+owed[i], g+paid[i]
			}
			if d == 0 {
				continue
			}
			v.checked[p]++
			second := slices.Max(largest[k][from : from+window])
			short = max(short, (d-g)/second)
			if d > 10*second {
				least = min(least, g/d)
			}
			if g < d-second {
				v.fail(p, v.Start+int64(from)*step, "%s got %.0f bytes in 60 s on h%d %s, and was due %.0f", k.tenant, g, k.port/2, []string{"out", "in"}[k.port%2], d)
				from += window / 2
			}
		}
	}
	if v.checked[p] > 0 {
		v.worst[p] = fmt.Sprintf("a tenant got at least %.2f times its due, and was at most %.2f s short", least, max(0, short))
	}
}
