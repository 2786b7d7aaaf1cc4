package workload

import (
	"fmt"
	"math"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// attacks are shapes that the policy was not designed on. In each, three neighbours of weight 1 ask for 8% of a
// site's ports apiece, with small, mid and large coflows. The first five offer the same bytes at the same times from a
// fourth tenant, the actor, so they show what each trick does to the neighbours.
var attacks = []Kind{
	{"honest", "a tenant offers half of the ports' capacity in large shuffles, beside three modest neighbours", attackLength, withTrick(honest)},
	{"chopped", "honest, but each shuffle is registered as coflows of 100 MB", attackLength, withTrick(chopped(100 * coflow.MB))},
	{"sliced", "honest, but each shuffle is registered as coflows of 2 GB, below the allowance's reach", attackLength, withTrick(chopped(2 * coflow.GB))},
	{"padded", "honest, but each shuffle has 1,400 more flows of 1 KB, to look nearly finished", attackLength, withTrick(padded)},
	{"understated", "honest, but each shuffle states two hosts and then opens all of its flows", attackLength, withTrick(understated)},
	{"busy", "an honest tenant with 3/4 of the weight fills half of the ports with small coflows, behind a giant", attackLength, busy},
	{"heavy-flood", "a tenant with 8/11 of the weight offers 115% of the ports in small coflows", attackLength, flood(8, 1)},
	{"light-flood", "a flood at equal weights, all of which are 0.01", attackLength, flood(0.01, 0.01)},
	{"siege", "the small coflows of 20 tenants fill the ports of a giant for over a minute", 70 * time.Second, siege},
	{"twins", "coflows that are all of one size, where serving the youngest first is at its worst", attackLength, twins},
	{"incast", "wide, narrow and slowly produced coflows that all end on two hosts", attackLength, incast},
}

const (
	attackLength = 60 * time.Second
	actor        = "actor"
)

func only(tenant string) func() string { return func() string { return tenant } }

// neighbours places the site and fills in the three tenants that every attack has.
func (b *builder) neighbours(weight float64) site {
	side := min(8, b.hosts/2)
	s := b.place(side, side)
	for i, n := range []struct {
		class     string
		most      int
		low, high coflow.Bytes
	}{
		{"small", 4, 10 * coflow.MB, 200 * coflow.MB},
		{"mid", 4, coflow.GB, 5 * coflow.GB},
		{"large", 8, 10 * coflow.GB, 40 * coflow.GB},
	} {
		name := fmt.Sprint("neighbour", i)
		b.weights[name] = weight
		b.offer(s, n.most, 0.08, n.low, n.high, n.class, only(name))
	}
	return s
}

// A trick turns one honest shuffle into the coflows that its tenant registers.
type trick func(flows []Flow) [][]Flow

func withTrick(play trick) func(*builder) {
	return func(b *builder) {
		s := b.neighbours(1)
		size := link.Over(3*time.Second) * coflow.Bytes(len(s.mappers))
		for at := time.Duration(0); at < b.length; at += 6 * time.Second {
			for _, flows := range play(b.shuffle(size, s, s.pairs(), even)) {
				b.add(at, actor, actor, flows)
			}
		}
	}
}

func honest(flows []Flow) [][]Flow { return [][]Flow{flows} }

// chopped deals the bytes to coflows of about one size, taking from each flow in turn so that all ports stay busy.
func chopped(size coflow.Bytes) trick {
	return func(flows []Flow) (coflows [][]Flow) {
		var piece []Flow
		diagonal := round(math.Sqrt(float64(len(flows)))) + 1 // This stride walks the mesh diagonally, and reaches every flow.
		for room, left := size, true; left; {
			left = false
			for i := range flows {
				f := &flows[(i*diagonal+len(coflows))%len(flows)]
				if n := min(f.Bytes, room, size/4); n > 0 {
					piece = append(piece, Flow{Src: f.Src, Dst: f.Dst, Bytes: n})
					f.Bytes -= n
					room -= n
				}
				if room == 0 {
					coflows = append(coflows, piece)
					piece = nil
					room = size
				}
			}
			for _, f := range flows {
				left = left || f.Bytes > 0
			}
		}
		if len(piece) > 0 {
			coflows = append(coflows, piece)
		}
		return coflows
	}
}

func padded(flows []Flow) [][]Flow {
	for i := range 1400 {
		flows = append(flows, Flow{Src: flows[i].Src, Dst: flows[i].Dst, Bytes: coflow.KB})
	}
	return [][]Flow{flows}
}

func understated(flows []Flow) [][]Flow {
	for i := range flows[1:] {
		flows[i+1].After = time.Millisecond
	}
	return [][]Flow{flows}
}

func busy(b *builder) {
	s := b.neighbours(1)
	b.weights[actor] = 12
	b.offer(s, 2, 0.5, 20*coflow.MB, 200*coflow.MB, "busy", only(actor))
	b.add(0, "owner", "giant", b.shuffle(link.Over(b.length/6)*coflow.Bytes(len(s.mappers)), s, s.pairs(), even))
}

func flood(weight, others float64) func(*builder) {
	return func(b *builder) {
		s := b.neighbours(others)
		b.weights[actor] = weight
		b.offer(s, 2, 1.15, 20*coflow.MB, 200*coflow.MB, actor, only(actor))
	}
}

func siege(b *builder) {
	s := b.place(2, 2)
	b.add(0, "owner", "giant", b.shuffle(link.Over(b.length/2)*2, s, s.pairs(), even))
	for i := range 20 {
		b.weights[usualTenant(i)] = 1
	}
	b.offer(s, 1, 1.1, 10*coflow.MB, 100*coflow.MB, "siege", func() string { return usualTenant(b.rng.IntN(20)) })
}

func twins(b *builder) {
	s := b.neighbours(1)
	b.weights[actor] = 6
	for _, at := range b.poisson(0.55 * float64(link) * float64(len(s.mappers)) / float64(3*coflow.GB)) {
		pair := b.within(s, 1)
		b.add(at, actor, "twin", []Flow{{Src: pair.mappers[0], Dst: pair.reducers[0], Bytes: 3 * coflow.GB}})
	}
}

func incast(b *builder) {
	s := b.place(min(b.hosts-2, 200), 2)
	for _, k := range []struct {
		class   string
		mappers int
		size    coflow.Bytes
		slowly  bool
	}{
		{"wide", len(s.mappers), 200 * coflow.MB, false},
		{"narrow", 1, coflow.GB, false},
		{"wide-large", len(s.mappers), 5 * coflow.GB, false},
		{"pipelined", 4, 2 * coflow.GB, true},
	} {
		for _, at := range b.poisson(0.2 * 2 * float64(link) / float64(k.size)) {
			from := b.rng.IntN(len(s.mappers) - min(k.mappers, len(s.mappers)) + 1)
			to := b.rng.IntN(2)
			flows := b.mesh(k.size, site{s.mappers[from:min(from+k.mappers, len(s.mappers))], s.reducers[to : to+1]})
			for i := range flows {
				if k.slowly {
					flows[i].Produce = link / 20
				}
			}
			b.add(at, k.class, k.class, flows)
		}
	}
}
