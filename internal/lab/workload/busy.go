package workload

import (
	"math"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// busyKinds keep their ports busy, so that any capacity that a scheduler loses shows as a delay. In all but the last,
// each host of a shuffle sends to all the others, as a Spark executor does.
var busyKinds = []Kind{
	{"alltoall", "one shuffle alone, in which each of up to 38 hosts sends 3 GB evenly to the others", time.Second, allToAll},
	{"crowded", "all-to-all shuffles of 10 MB to 4 GB among 3 to 8 hosts, at 90% of the capacity", 30 * time.Second, crowded},
	{"habits", "all-to-all shuffles of eight tenants that each repeat one size of 300 to 900 MB, at 80% of the capacity", 30 * time.Second, habits},
	{"lone", "one flow from host 0 to host 1 that needs 2 s of the port, to measure beside outside traffic", 2 * time.Second, lone},
}

func lone(b *builder) {
	b.add(giantArrives, usualTenant(0), "", []Flow{{Src: 0, Dst: 1, Bytes: link.Over(b.length)}})
}

func allToAll(b *builder) {
	members := min(38, b.hosts)
	b.add(giantArrives, usualTenant(0), "", b.exchange(3*coflow.GB*coflow.Bytes(members), members, 0))
}

func crowded(b *builder) {
	const low, high = 10 * coflow.MB, 4 * coflow.GB
	for _, at := range b.arrivalsAtLoad(0.9, logUniformMean(low, high)) {
		b.add(at, b.anyTenant(), "", b.smallExchange(geometric(low, high, b.rng.Float64())))
	}
}

func habits(b *builder) {
	var usual [8]coflow.Bytes // by tenant
	var mean float64
	for i := range usual {
		usual[i] = coflow.Bytes(b.uniform(300, 900) * float64(coflow.MB))
		mean += float64(usual[i]) / float64(len(usual))
	}
	for _, at := range b.arrivalsAtLoad(0.8, mean) {
		tenant := b.rng.IntN(len(usual))
		b.add(at, usualTenant(tenant), "", b.smallExchange(usual[tenant]))
	}
}

// arrivalsAtLoad draws the times at which coflows of a mean size offer the whole cluster a part of its capacity.
func (b *builder) arrivalsAtLoad(load, meanBytes float64) []time.Duration {
	return b.poisson(load * float64(link) * float64(b.hosts) / meanBytes)
}

func (b *builder) smallExchange(size coflow.Bytes) []Flow {
	return b.exchange(size, b.between(3, min(8, b.hosts)), 0.2)
}

// exchange draws so many hosts, all equally likely, and cuts size into a flow from each to each other. A flow differs
// from the mean by up to the part that spread gives.
func (b *builder) exchange(size coflow.Bytes, members int, spread float64) (flows []Flow) {
	hosts := b.rng.Perm(b.hosts)[:members]
	each := float64(size) / float64(members*(members-1))
	for _, src := range hosts {
		for _, dst := range hosts {
			if src != dst {
				bytes := math.Ceil(each * b.uniform(1-spread, 1+spread))
				flows = append(flows, Flow{Src: coflow.Host(src), Dst: coflow.Host(dst), Bytes: coflow.Bytes(bytes)})
			}
		}
	}
	return flows
}
