package workload

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// weakKinds are honest traffic on which least attained service is weakest, because what a coflow has sent says little of what
// it has left. All three have the neighbours of the attacks. journal/decisions/bytes-that-wait.md has the results.
var weakKinds = []Kind{
	{"stampede", "40 tenants start a large shuffle each in the same instant, and each gets a trip through the top queues", weakLength, stampede},
	{"siblings", "each query starts a small stage just after its own large one, on the same hosts", weakLength, siblings},
	{"blocks", "large shuffles that move as many waves of tiny blocks, so that they always look nearly finished", weakLength, blocks},
}

const weakLength = 20 * time.Second

func stampede(b *builder) {
	const period = 2 * time.Second
	s := b.neighbours(1)
	each := link.Over(period/2) * coflow.Bytes(len(s.mappers)) / usualTenants
	for at := time.Duration(0); at < b.length; at += period {
		for i := range usualTenants {
			b.add(at, usualTenant(i), "stampede", b.shuffle(geometric(each/2, 2*each, b.rng.Float64()), s, s.pairs(), even))
		}
		for range usualTenants / 2 {
			b.add(at+b.during(0, period/10), "latecomer", "late", b.mesh(10*coflow.MB, b.within(s, 4)))
		}
	}
}

func siblings(b *builder) {
	const low, high = coflow.GB, 8 * coflow.GB
	s := b.neighbours(1)
	for _, at := range b.poisson(0.4 * float64(link) * float64(len(s.mappers)) / logUniformMean(low, high)) {
		tenant, executors := b.anyTenant(), b.within(s, len(s.mappers))
		b.add(at, tenant, "large stage", b.mesh(geometric(low, high, b.rng.Float64()), executors))
		b.add(at+b.during(0, time.Millisecond), tenant, "small stage", b.mesh(geometric(10*coflow.MB, 100*coflow.MB, b.rng.Float64()), executors))
	}
}

func blocks(b *builder) {
	const block, waves = 2 * coflow.MB, 30
	s := b.neighbours(1)
	wave := block * coflow.Bytes(s.pairs())
	gap := (2 * link.Time(wave/coflow.Bytes(len(s.mappers)))).Round(time.Microsecond)
	for _, at := range b.poisson(0.5 * float64(link) * float64(len(s.mappers)) / float64(waves*wave)) {
		var flows []Flow
		for i := range waves {
			for _, f := range b.shuffle(wave, s, s.pairs(), even) {
				f.After = time.Duration(i) * gap
				flows = append(flows, f)
			}
		}
		b.add(at, b.anyTenant(), "blocks", flows)
	}
}
