package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Kind is a family of workloads.
type Kind struct {
	Name   string
	About  string
	Length time.Duration // the usual one
	fill   func(*builder)
}

// A Shape picks one workload of a kind. The same shape always gives the same workload.
type Shape struct {
	Hosts  int
	Length time.Duration // 0 for the kind's usual one
	Seed   uint64
	// Stretch, if not 0, multiplies the times of arrival, and so divides the load.
	Stretch float64
	Racks   RackShape
}

// Generate makes a workload of the named kind, on 25 Gbps ports.
func Generate(name string, s Shape) (*Workload, error) {
	i := slices.IndexFunc(Kinds, func(k Kind) bool { return k.Name == name })
	switch {
	case i < 0:
		return nil, fmt.Errorf("unknown kind of workload %q: `shufflefair workload` alone lists them", name)
	case s.Hosts < 4 || s.Hosts > maxHosts:
		return nil, fmt.Errorf("%d hosts: give 4 to %d", s.Hosts, maxHosts)
	case s.Length < 0 || !(s.Stretch >= 0 && s.Stretch <= 1e4):
		return nil, fmt.Errorf("a length of %v stretched by %g: give a positive length, and a factor up to 10000", s.Length, s.Stretch)
	}
	if err := s.Racks.validate(name, s.Hosts); err != nil {
		return nil, err
	}
	b := newBuilder(s.Hosts, cmp.Or(s.Length, Kinds[i].Length), s.Seed)
	b.rackShape = s.Racks
	Kinds[i].fill(b)
	for i, c := range b.coflows {
		b.coflows[i].At = time.Duration(float64(c.At) * cmp.Or(s.Stretch, 1))
	}
	return b.finish(), nil
}

const (
	fullHosts    = 2000 // the cluster that rates and widths are stated for
	fullWidth    = 1500
	usualTenants = 40
	link         = 25_000 * coflow.Mbps
)

// A builder collects coflows in any order.
type builder struct {
	rng      *rand.Rand
	hosts    int
	length   time.Duration
	weights  map[string]float64
	coflows  []Coflow
	owners   []string      // each coflow's tenant, by name, since the indexes are known only once all tenants are
	hostPool []coflow.Host // to draw hosts from; a busy host is in it three times, and every other host twice

	rackShape RackShape
	racks     Racks
}

func newBuilder(hosts int, length time.Duration, seed uint64) *builder {
	b := &builder{rng: rand.New(rand.NewPCG(seed, 0x5f)), hosts: hosts, length: length, weights: map[string]float64{}}
	for i := range usualTenants {
		b.weights[usualTenant(i)] = float64(b.between(1, 8))
	}
	for rank, h := range b.rng.Perm(hosts) {
		b.hostPool = append(b.hostPool, coflow.Host(h), coflow.Host(h))
		if rank < hosts/10 {
			b.hostPool = append(b.hostPool, coflow.Host(h))
		}
	}
	return b
}

func usualTenant(i int) string { return fmt.Sprintf("t%02d", i) }

// anyTenant draws one of the usual tenants. The n-th is n times less active than the first.
func (b *builder) anyTenant() string {
	for {
		if i := b.rng.IntN(usualTenants); b.rng.IntN(i+1) == 0 {
			return usualTenant(i)
		}
	}
}

// add appends a coflow. A tenant that has no weight yet gets 1.
func (b *builder) add(at time.Duration, tenant, class string, flows []Flow) {
	b.weights[tenant] = cmp.Or(b.weights[tenant], 1)
	sortWaves(flows)
	b.coflows = append(b.coflows, Coflow{At: at.Round(time.Microsecond), Class: class, Flows: flows})
	b.owners = append(b.owners, tenant)
}

func (b *builder) finish() *Workload {
	w := &Workload{Hosts: b.hosts, Link: link, Racks: b.racks, Scale: 1, Tenants: sortedTenants(b.weights), Coflows: b.coflows}
	for i, name := range b.owners {
		w.Coflows[i].Tenant, _ = w.tenantIndex(name)
	}
	slices.SortStableFunc(w.Coflows, func(a, b Coflow) int { return cmp.Compare(a.At, b.At) })
	for i := range w.Coflows {
		w.Coflows[i].ID = "c" + strconv.Itoa(i)
	}
	return w
}

// part scales a count that is stated for the full cluster down to this one.
func (b *builder) part(count float64) int { return round(count * float64(b.hosts) / fullHosts) }

func (b *builder) widest() int { return min(fullWidth, b.part(fullWidth)) }

func round(x float64) int { return int(math.Round(x)) }

func (b *builder) between(low, high int) int { return low + b.rng.IntN(high-low+1) }

func (b *builder) uniform(low, high float64) float64 { return low + (high-low)*b.rng.Float64() }

func (b *builder) logNormal(sigma float64) float64 { return math.Exp(sigma * b.rng.NormFloat64()) }

func (b *builder) during(from, to time.Duration) time.Duration {
	return time.Duration(b.uniform(float64(from), float64(to)))
}

// geometric is the point that lies a fraction of the way from low to high on a logarithmic axis.
func geometric[N ~int | ~int64](low, high N, fraction float64) N {
	return N(math.Round(float64(low) * math.Pow(float64(high)/float64(low), fraction)))
}

// poisson yields arrival times over the whole length.
func (b *builder) poisson(perSecond float64) (times []time.Duration) {
	for at := time.Duration(0); ; {
		at += time.Duration(b.rng.ExpFloat64() / perSecond * 1e9)
		if at >= b.length {
			return times
		}
		times = append(times, at)
	}
}

// A site is where a shuffle runs. No host is on both sides.
type site struct{ mappers, reducers []coflow.Host }

func (s site) pairs() int { return len(s.mappers) * len(s.reducers) }

// place draws a site from the whole cluster.
func (b *builder) place(mappers, reducers int) site {
	var hosts []coflow.Host
	for taken := map[coflow.Host]bool{}; len(hosts) < mappers+reducers; {
		if h := b.hostPool[b.rng.IntN(len(b.hostPool))]; !taken[h] {
			taken[h] = true
			hosts = append(hosts, h)
		}
	}
	return site{hosts[:mappers], hosts[mappers:]}
}

// within draws a site of at most so many hosts a side from a larger one.
func (b *builder) within(s site, most int) site {
	some := func(hosts []coflow.Host) (picked []coflow.Host) {
		for _, i := range b.rng.Perm(len(hosts))[:b.between(1, min(most, len(hosts)))] {
			picked = append(picked, hosts[i])
		}
		return picked
	}
	return site{some(s.mappers), some(s.reducers)}
}

// These skews say how unevenly a shuffle's bytes fall on its reducers.
const (
	even   = 0.1
	skewed = 0.5
)

// shuffle cuts size into so many flows, which are a full mesh if there is one for each of the site's pairs.
func (b *builder) shuffle(size coflow.Bytes, s site, width int, skew float64) []Flow {
	reducerWeights := make([]float64, len(s.reducers))
	for i := range reducerWeights {
		reducerWeights[i] = min(2.5, b.logNormal(skew))
	}
	flows := make([]Flow, width)
	shares := make([]float64, width)
	total := 0.0
	for i := range flows {
		reducer := i * len(s.reducers) / width
		flows[i] = Flow{Src: s.mappers[i%len(s.mappers)], Dst: s.reducers[reducer]}
		shares[i] = reducerWeights[reducer] * b.uniform(1-skew/2, 1+skew/2)
		total += shares[i]
	}
	for i := range flows {
		flows[i].Bytes = coflow.Bytes(math.Ceil(float64(size) * shares[i] / total))
	}
	return flows
}

// mesh is a shuffle with a flow between every pair.
func (b *builder) mesh(size coflow.Bytes, s site) []Flow {
	return b.shuffle(size, s, s.pairs(), skewed)
}
