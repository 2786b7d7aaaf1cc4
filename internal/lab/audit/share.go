package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

const (
	shareWindow = time.Minute
	// allowedShortfall is how far a tenant may fall short in a window, as time at its largest share in that window.
	allowedShortfall = time.Second
)

// A portLoad is the flows that used one port, and how they shared it over time.
type portLoad struct {
	flows   []*flow // by tenant
	changes []change
	// reserved is, for each tenant that has a flow here, the slice in bytes a second times the tenant's weight.
	reserved map[int]timeline
	// Likewise, own is what the tenant is owed beside that, and most bounds the two together.
	own, most map[int]timeline
}

// A change is one flow's backlog starting or stopping on a port, or a tenant's new weight.
type change struct {
	at      coflow.Time
	weight  float64 // the new one, or 0
	weights float64 // of the tenants backlogged from then on
	tenant  int32
	flows   int32 // of that tenant, backlogged from then on
}

// Ports are numbered by side, first those of the hosts and then those of the racks.
func portOf(h coflow.Host, side coflow.Side) int { return 2*int(h) + int(side) }

// portsOf returns the ports that a flow passes.
func (m *merge) portsOf(f *flow) []int {
	ports := []int{portOf(f.src, coflow.Egress), portOf(f.dst, coflow.Ingress)}
	if racks, first := m.run.Racks, len(m.digests); racks.Apart(f.src, f.dst) {
		ports = append(ports, portOf(coflow.Host(first+racks.Of(f.src)), coflow.Egress), portOf(coflow.Host(first+racks.Of(f.dst)), coflow.Ingress))
	}
	return ports
}

// rackOf returns the rack that a port belongs to, or a negative number for a host's port.
func (m *merge) rackOf(port int) int { return port/2 - len(m.digests) }

func (m *merge) portName(port int) string {
	if rack := m.rackOf(port); rack >= 0 {
		return fmt.Sprintf("%s port of rack %d", [2]string{coflow.Egress: "up", coflow.Ingress: "down"}[port%2], rack)
	}
	return fmt.Sprintf("%v port of host %d", coflow.Side(port%2), port/2)
}

// checkShares checks tenant_share and the minimums on every port, and sums up what each tenant was owed of the slice, and got.
func (m *merge) checkShares() map[string]report.Share {
	for _, minimum := range m.minimumPromises() {
		m.checkPromise(minimum)
	}
	shares := m.checkPromise(m.slicePromise())
	if m.run.Until > 0 {
		clear(shares)
		for tenant, part := range m.partsOfFirstPort() {
			shares[tenant] = report.Share{Part: new(report.Round(part))}
		}
	}
	return shares
}

func (m *merge) checkPromise(promised promise) map[string]report.Share {
	loads := make([]portLoad, 2*(len(m.digests)+m.run.Racks.Count(len(m.digests))))
	for _, s := range m.coflows {
		for i := range s.flows {
			f := &s.flows[i]
			if f.in == nil || f.tenant < 0 || !promised.covers(f.tenant) {
				continue
			}
			for _, p := range m.portsOf(f) {
				if f.out != nil || coflow.Side(p%2) == coflow.Ingress {
					loads[p].flows = append(loads[p].flows, f)
				}
			}
		}
	}
	parallel(len(loads), func(p int) { loads[p].trace(m, promised, p) })

	shares := map[string]report.Share{}
	parallel(len(loads), func(p int) {
		l := ledger{merge: m, promise: promised.name, loads: loads, port: p}
		for flows := loads[p].flows; len(flows) > 0; {
			tenant := flows[0].tenant
			n, _ := slices.BinarySearchFunc(flows, tenant+1, func(f *flow, t int) int { return f.tenant - t })
			found, share := l.check(tenant, flows[:n])
			flows = flows[n:]

			m.mu.Lock()
			m.share.add(found)
			sum := shares[m.tenants[tenant]]
			if coflow.Side(p%2) == coflow.Ingress && m.rackOf(p) < 0 { // each byte passes just one such port
				sum.Entitled = sum.Entitled + share.Entitled
				sum.Delivered = sum.Delivered + share.Delivered
			}
			if share.Windows > 0 && (sum.Windows == 0 || share.Worst < sum.Worst) {
				sum.Worst = share.Worst
			}
			sum.Windows += share.Windows
			shares[m.tenants[tenant]] = sum
			m.mu.Unlock()
		}
	})
	return shares
}

// trace works out the port's changes from its flows' backlogs and from the operator's changes.
func (c *portLoad) trace(m *merge, promised promise, port int) {
	slices.SortStableFunc(c.flows, func(a, b *flow) int { return a.tenant - b.tenant })
	hosts, shared := promised.on(port)
	c.reserved, c.own, c.most = map[int]timeline{}, map[int]timeline{}, map[int]timeline{}
	weights := make([]float64, len(m.weights))
	for _, f := range c.flows {
		if c.reserved[f.tenant] == nil {
			c.reserved[f.tenant] = shared.times(promised.weigh(hosts, f.tenant, slices.Min))
			c.own[f.tenant], c.most[f.tenant] = promised.own(f.tenant, port), m.mostOwed(f.tenant, port)
			heaviest := promised.weigh(hosts, f.tenant, slices.Max)
			weights[f.tenant] = heaviest[0].value
			for _, s := range heaviest[1:] {
				c.changes = append(c.changes, change{at: s.from, tenant: int32(f.tenant), weight: s.value})
			}
		}
		for _, x := range f.present {
			c.changes = append(c.changes, change{at: x.from, tenant: int32(f.tenant), flows: 1}, change{at: x.to, tenant: int32(f.tenant), flows: -1})
		}
	}
	slices.SortStableFunc(c.changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	backlogged := make([]int32, len(weights))
	sum := 0.0
	for i := range c.changes {
		x := &c.changes[i]
		if x.weight > 0 {
			sum += float64(min(backlogged[x.tenant], 1)) * (x.weight - weights[x.tenant])
			weights[x.tenant] = x.weight
		}
		backlogged[x.tenant] += x.flows
		if n := backlogged[x.tenant]; n == 0 || n == 1 && x.flows > 0 {
			sum += float64(x.flows) * weights[x.tenant]
		}
		x.flows = backlogged[x.tenant]
		x.weights = sum
	}
}

// A cursor follows one tenant through a port's changes.
type cursor struct {
	ahead               []change
	reserved, own, most timeline
	tenant              int32
	weights, flows      float64
}

// cursor starts at a time when the tenant is backlogged on the port.
func (c *portLoad) cursor(tenant int, at coflow.Time) cursor {
	past, _ := slices.BinarySearchFunc(c.changes, at+1, func(x change, t coflow.Time) int { return cmp.Compare(x.at, t) })
	k := cursor{ahead: c.changes[past:], reserved: c.reserved[tenant].since(at), tenant: int32(tenant), weights: 1, flows: 1}
	k.own, k.most = c.own[tenant].since(at), c.most[tenant].since(at)
	for _, x := range slices.Backward(c.changes[:past]) {
		if x.tenant == k.tenant {
			k.weights = c.changes[past-1].weights
			k.flows = float64(x.flows)
			break
		}
	}
	return k
}

// advance moves to a time, and returns that of the next change.
func (k *cursor) advance(to coflow.Time) coflow.Time {
	k.reserved, k.own, k.most = k.reserved.since(to), k.own.since(to), k.most.since(to)
	next := min(k.reserved.end(0), k.own.end(0), k.most.end(0))
	for ; len(k.ahead) > 0; k.ahead = k.ahead[1:] {
		x := &k.ahead[0]
		if x.at > to {
			return min(x.at, next)
		}
		k.weights = x.weights
		if x.tenant == k.tenant {
			k.flows = float64(x.flows)
		}
	}
	return next
}

// share is the tenant's, in bytes a second.
func (k *cursor) share() float64 {
	return min(k.own[0].value+k.reserved[0].value/k.weights, k.most[0].value)
}

// A ledger holds one tenant's account on one port, by step of the grid.
type ledger struct {
	*merge
	promise string
	loads   []portLoad
	port    int

	owed, delivered, largest []float64 // bytes, bytes, and the largest share in bytes a second
	unready                  []float64 // of what accrued in the window that begins after the step, the bytes that never waited in it
	accrued                  []float64 // by one flow up to each step, counted from its first
	overdrawn                []float64 // likewise, what that flow has accrued less its ready offset
}

// check compares what one tenant was owed on the ledger's port with what it got, in every window.
func (l *ledger) check(tenant int, flows []*flow) (t tally, share report.Share) {
	steps := int(l.length/l.grid) + 1
	for _, column := range []*[]float64{&l.owed, &l.delivered, &l.largest, &l.unready} {
		*column = append((*column)[:0], make([]float64, steps)...)
	}
	for _, f := range flows {
		spread(&f.in.taken, l.grid, l.delivered)
		l.accrue(f)
	}
	for i := 1; i < steps; i++ {
		l.owed[i] += l.owed[i-1]
		l.delivered[i] += l.delivered[i-1]
	}
	share.Entitled = coflow.Bytes(l.owed[steps-1])
	share.Delivered = coflow.Bytes(l.delivered[steps-1])

	width := int(shareWindow / l.grid)
	margin := int((l.clockError + l.grid - 1) / l.grid)
	largestShare := slidingMax{values: l.largest}
	complained := -width
	for last := range steps - 1 {
		owed := between(l.owed, last-width, last)
		if last >= width {
			owed -= l.unready[last-width]
		}
		if last < width-1 || owed <= 0 {
			continue
		}
		got := between(l.delivered, last-width-margin, last+margin)
		largest := largestShare.over(last-width, last)
		short := (owed - got) / largest
		t.measure(short)
		if owed > largest*allowedShortfall.Seconds() {
			share.Windows++
			if share.Windows == 1 || got/owed < share.Worst {
				share.Worst = report.Round(got / owed)
			}
		}
		if short <= allowedShortfall.Seconds() && l.mayFallShort(last-width, last, margin, largest) {
			t.undecided++
		}
		if short > allowedShortfall.Seconds() && last >= complained+width {
			complained = last
			t.breach(coflow.Time(last+1)*l.grid, "in the 60 s until then, tenant %s got %.0f bytes through the %s and was owed %.0f: %.2f s of its %s short",
				l.tenants[tenant], got, l.portName(l.port), owed, short, l.promise)
		}
	}
	return t, share
}

// mayFallShort reports whether some window that starts within a step before the given one's start could be a breach.
// Such a window has all the steps between the two edges, and one step's worth of time from the edges themselves.
// A larger share at an edge cannot make a breach: it adds a step of that share to the debt, and forgives a whole second.
func (l *ledger) mayFallShort(before, last, margin int, largest float64) bool {
	if before < 0 {
		return false
	}
	edges := between(l.owed, before-1, before) + between(l.owed, last-1, last)
	owed := between(l.owed, before, last-1) + min(edges, largest*l.grid.Seconds())
	owed -= l.unready[before] // A window that starts earlier has fewer of those only by what it sees delivered.
	return owed-between(l.delivered, before-margin, last-1+margin) > largest*allowedShortfall.Seconds()
}

// between takes a running sum, and returns what was added after step before and up to step last.
func between(sums []float64, before, last int) float64 {
	if before < 0 {
		return sums[min(last, len(sums)-1)]
	}
	return sums[min(last, len(sums)-1)] - sums[before]
}

// accrue adds a flow's due, the smallest over its ports of its tenant's share over its tenant's flows.
func (l *ledger) accrue(f *flow) {
	if len(f.claims) == 0 {
		return
	}
	supply := slices.Collect(f.out.ready.marks())
	first := max(f.claims[0].wait.from, 0) / l.grid
	l.accrued = append(l.accrued[:0], make([]float64, f.claims[len(f.claims)-1].to/l.grid-first+1)...)
	path := l.portsOf(f)
	ports := make([]cursor, len(path))
	here := &ports[slices.Index(path, l.port)]
	var current *wait
	var ready, accrued float64 // the offsets up to which it has bytes, and has a claim
	for _, c := range f.claims {
		if c.wait != current {
			current = c.wait
			accrued = float64(c.wait.base)
		}
		for i, p := range path {
			ports[i] = l.loads[p].cursor(f.tenant, c.from)
		}
		for now := c.from; now < c.to; {
			step := now / l.grid
			due := 0.0
			largest := here.share()
			for end := min(c.to, (step+1)*l.grid); now < end; {
				next, rate := end, math.Inf(1)
				for i := range ports {
					next = min(next, ports[i].advance(now))
					rate = min(rate, ports[i].share()/ports[i].flows)
				}
				due += float64(next-now) * rate
				now = next
				largest = max(largest, here.share())
			}
			for ; len(supply) > 0 && supply[0].from < now; supply = supply[1:] {
				ready += float64(supply[0].bytes)
			}
			due = max(0, min(due/float64(time.Second), min(ready, float64(current.top))-accrued))
			accrued += due
			l.owed[step] += due
			l.largest[step] = max(l.largest[step], largest)
			l.accrued[step-first] += due
		}
	}
	l.capByReadyBytes(f, first)
}

// capByReadyBytes sees to it that at no time in a window has a flow accrued more than the bytes that it has had ready
// in that window. A flow that was served ahead of its due would otherwise be owed bytes that it had delivered before.
func (l *ledger) capByReadyBytes(f *flow, firstStep coflow.Time) {
	supply := slices.Collect(f.out.ready.marks())
	deliveries := slices.Collect(f.in.taken.marks())
	var ready, delivered coflow.Bytes
	var sum float64
	l.overdrawn = l.overdrawn[:0]
	for i, due := range l.accrued {
		stepEnd := (firstStep + coflow.Time(i) + 1) * l.grid
		for ; len(supply) > 0 && supply[0].from < stepEnd+l.clockError; supply = supply[1:] {
			ready += supply[0].bytes
		}
		sum += due
		l.accrued[i] = sum
		l.overdrawn = append(l.overdrawn, sum-float64(ready))
	}
	width := int(shareWindow / l.grid)
	worst := slidingMax{values: l.overdrawn}
	for i := range len(l.accrued) - 1 {
		step := firstStep + coflow.Time(i)
		for ; len(deliveries) > 0 && deliveries[0].to <= (step+1)*l.grid-l.clockError; deliveries = deliveries[1:] {
			delivered += deliveries[0].bytes
		}
		ahead := float64(delivered) - l.accrued[i]
		l.unready[step] += max(ahead+worst.over(i, min(i+width, len(l.accrued)-1)), 0)
	}
}

// A slidingMax finds the largest of some values in a window that only moves forward.
type slidingMax struct {
	values []float64
	peaks  []int // the indices in the window whose values are larger than all after them
	next   int
}

// over returns the largest value after index before and up to index last.
func (s *slidingMax) over(before, last int) float64 {
	for ; s.next <= last; s.next++ {
		for len(s.peaks) > 0 && s.values[s.peaks[len(s.peaks)-1]] <= s.values[s.next] {
			s.peaks = s.peaks[:len(s.peaks)-1]
		}
		s.peaks = append(s.peaks, s.next)
	}
	for s.peaks[0] <= before {
		s.peaks = s.peaks[1:]
	}
	return s.values[s.peaks[0]]
}
