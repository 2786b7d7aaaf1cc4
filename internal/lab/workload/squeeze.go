package workload

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// squeeze tests the promises progress and tenant_share. Ordinary traffic gives a tenant many times its guarantee, and so cannot show
// whether the slice works; here the slice is all that some coflows get. The seed also draws the tenants, weights and sizes.
func squeeze(b *builder) {
	clear(b.weights)
	tenants := oneOf(b, 2, 3, 8, 20, usualTenants)
	for i := range tenants {
		b.weights[usualTenant(i)] = oneOf(b, 1.0, 1, 1, 2, 3, 10, 50)
	}
	other := func() coflow.Host { return coflow.Host(b.between(1, b.hosts-1)) }

	for range b.between(1, 6) {
		flows := make([]Flow, oneOf(b, 1, 1, 3, 20, 100))
		for i := range flows {
			f := Flow{Dst: other(), Bytes: link.Over(b.during(b.length/20, b.length/6)) / coflow.Bytes(len(flows))}
			if src := other(); b.rng.IntN(2) == 0 {
				f.Src = src
				if f.Dst == src {
					f.Dst = 0
				}
			}
			if b.rng.IntN(7) == 0 {
				f.Produce = coflow.Rate(float64(f.Bytes) / b.during(b.length/3, b.length).Seconds())
			}
			flows[i] = f
		}
		b.add(b.during(0, min(3*time.Second, b.length)), usualTenant(b.rng.IntN(tenants)), "squeezed", flows)
	}

	size := oneOf(b, 30*coflow.MB, 100*coflow.MB, 300*coflow.MB)
	smallTenants := oneOf(b, 1, (tenants+1)/2, tenants)
	for _, inward := range oneOf(b, []bool{false}, []bool{true}, []bool{false, true}) {
		for _, at := range b.poisson(b.uniform(0.9, 1.15) * float64(link) / float64(size)) {
			f := Flow{Dst: other(), Bytes: coflow.Bytes(float64(size) * b.uniform(0.5, 1.5))}
			if inward {
				f.Src, f.Dst = f.Dst, f.Src
			}
			b.add(at, usualTenant(b.rng.IntN(smallTenants)), "small", []Flow{f})
		}
	}
}

func oneOf[T any](b *builder, choices ...T) T { return choices[b.rng.IntN(len(choices))] }
