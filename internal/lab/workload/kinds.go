package workload

import (
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Kinds lists the workloads that Generate makes. Rates, counts and the largest sizes follow the number of hosts, so that
// a port is about as busy in a cluster of any size.
var Kinds = append([]Kind{
	{"steady", "ordinary jobs of 40 tenants, from 10 MB to 40 TB and 1 to 1,500 flows, at half of the capacity", 30 * time.Second, steady},
	{"peak", "steady, with a burst of scheduled jobs for a tenth of the time; load 0.7 on average", 30 * time.Second, peak},
	{"hol", "10 MB shuffles behind a giant that has two flows on each of up to 1,500 ports", 15 * time.Second, headOfLine},
	{"mesh", "10 MB shuffles behind a giant full mesh of up to 38 by 38 hosts", 20 * time.Second, behindMesh},
	{"greedy", "one tenant of weight 1 floods a few ports with small coflows, which others need too", 70 * time.Second, greedy},
	{"squeeze", "small coflows overfill the ports of host 0, where a few large ones have only the slice to live on", 70 * time.Second, squeeze},
	{"racks", "ordinary jobs of up to 1 TB, in racks whose oversubscribed uplinks are busy", 30 * time.Second, inRacks},
}, slices.Concat(attacks, weakKinds, busyKinds)...)

// A band is a range of sizes, and how many such jobs the full cluster gets in a second.
type band struct {
	low, high coflow.Bytes
	perSecond float64
}

var everyday = []band{
	{10 * coflow.MB, 100 * coflow.MB, 700}, {100 * coflow.MB, coflow.GB, 300}, {coflow.GB, 10 * coflow.GB, 80},
	{10 * coflow.GB, 100 * coflow.GB, 12}, {100 * coflow.GB, coflow.TB, 1.3},
	{coflow.TB, 10 * coflow.TB, 0.1}, {40 * coflow.TB, 40 * coflow.TB, 1.0 / 30},
}

func steady(b *builder) {
	for _, band := range everyday {
		b.jobs(band, 0, b.length)
	}
}

func peak(b *builder) {
	steady(b)
	b.jobs(band{10 * coflow.MB, coflow.GB, 1000}, b.length*2/5, b.length/2)
	b.jobs(band{coflow.GB, 32 * coflow.GB, 4000.0 / 3}, b.length*2/5, b.length/2)
}

// jobs adds a band's arrivals. Each takes its size from its own stratum, so the load hardly depends on the seed.
func (b *builder) jobs(band band, from, to time.Duration) {
	onFull := band.perSecond * (to - from).Seconds()
	due := onFull * float64(b.hosts) / fullHosts
	count := max(round(due), min(round(onFull), 3), 1)
	if band.low >= coflow.TB {
		to -= min(20*time.Second, (to-from)*2/3) // giants come early enough to meet the others
	}
	for i := range count {
		size := geometric(band.low, band.high, (float64(i)+b.rng.Float64())/float64(count))
		size = coflow.Bytes(float64(size) * due / float64(count)) // a small cluster gets smaller giants, not none
		b.add(b.during(from, to), b.anyTenant(), "", b.job(max(10*coflow.MB, size)))
	}
}

// job makes an ordinary job's flows: some come in waves, some are produced slowly, and a few tasks are retried.
func (b *builder) job(size coflow.Bytes) []Flow { return b.jobWithin(size, 15*time.Second) }

// jobWithin spreads the job out until a port carries it for no longer than some time.
func (b *builder) jobWithin(size coflow.Bytes, longest time.Duration) []Flow {
	s, width := b.layOut(size, longest)
	flows := b.shuffle(size, s, width, skewed)
	takes := float64(link.Time(size)) / float64(min(len(s.mappers), len(s.reducers)))
	switch draw := b.rng.Float64(); {
	case draw < 0.1:
		mappers := len(s.mappers)
		waves := min(b.between(2, 3), mappers)
		gap := min(5*time.Second, time.Duration(takes*b.uniform(0.5, 1.5)))
		for i := range flows {
			flows[i].After = gap.Round(time.Microsecond) * time.Duration(i%mappers*waves/mappers)
		}
	case draw < 0.18:
		seconds := takes * b.uniform(1, 2.5) / 1e9
		for i, f := range flows {
			flows[i].Produce = coflow.Rate(math.Ceil(float64(f.Bytes)/seconds/125) * 125) // whole kilobits a second
		}
	}
	for i, f := range flows {
		if b.rng.IntN(200) == 0 {
			flows[i].RetryAt = 1 + coflow.Bytes(float64(f.Bytes-1)*b.uniform(0.1, 0.5))
		}
	}
	return flows
}

// layOut picks a job's hosts and its number of flows, which follows its size only loosely.
func (b *builder) layOut(size coflow.Bytes, longest time.Duration) (site, int) {
	width := round(4 * math.Pow(float64(size)/float64(10*coflow.MB), 0.4) * b.logNormal(1.1))
	switch draw := b.rng.Float64(); {
	case draw < 0.02:
		width = geometric(max(1, b.widest()/8), b.widest(), b.rng.Float64())
	case draw < 0.08:
		width = b.between(1, 4)
	}
	width = max(1, min(width, b.widest()))
	mappers := geometric(1, width, (b.rng.Float64()+b.rng.Float64())/2)
	reducers := width / mappers
	width = mappers * reducers

	least := 1 + int(size/link.Over(longest)) // hosts a side
	if b.rng.IntN(10) == 0 {                  // The job's data is partitioned, so a reducer needs few mappers.
		least = max(least, width/b.between(2, 4))
	}
	mappers = min(max(mappers, least), b.hosts/2)
	reducers = min(max(reducers, least), b.hosts/2)
	return b.place(mappers, reducers), min(b.widest(), max(width, mappers, reducers, 2*least-1))
}

const giantArrives = 100 * time.Millisecond

func headOfLine(b *builder) {
	side := max(2, b.widest()/2)
	s := b.place(side, side)
	size := link.Over(b.length*8/7) * coflow.Bytes(side) // about 40 TB at full size
	b.add(giantArrives, usualTenant(0), "giant", b.shuffle(size, s, 2*side, even))
	b.smallShuffles(s, 4, max(10, b.part(200)), 50*time.Millisecond, time.Second, b.length)
}

func behindMesh(b *builder) {
	side := min(38, b.hosts/2)
	s := b.place(side, side)
	b.add(giantArrives, usualTenant(0), "giant", b.shuffle(link.Over(b.length)*coflow.Bytes(side), s, s.pairs(), even))
	b.smallShuffles(s, 2, round(200*float64(side)/38), 200*time.Millisecond, 2*time.Second, b.length*3/4)
}

// smallShuffles adds count shuffles of 10 MB for each window. Every window begins when the giant arrives.
func (b *builder) smallShuffles(s site, most, count int, windows ...time.Duration) {
	for _, window := range windows {
		for range count {
			at := giantArrives + b.during(100*time.Microsecond, min(window, b.length))
			b.add(at, usualTenant(b.between(1, usualTenants-1)), "small", b.mesh(10*coflow.MB, b.within(s, most)))
		}
	}
}

func greedy(b *builder) {
	side := max(2, b.part(8))
	s := b.place(side, side)
	b.offer(s, 2, 1.15, 20*coflow.MB, 200*coflow.MB, "flood", only("greedy"))
	b.offer(s, 4, 0.05, 10*coflow.MB, 200*coflow.MB, "small", b.anyTenant)
	b.offer(s, 4, 0.15, 2*coflow.GB, 20*coflow.GB, "mid", b.anyTenant)
	for i := range 3 {
		b.add(time.Duration(i)*time.Second, usualTenant(i), "huge", b.mesh(link.Over(b.length*3/35)*coflow.Bytes(side), s))
	}
}

// offer loads a site's ports to a fraction of their capacity, with meshes of at most so many hosts a side.
func (b *builder) offer(s site, most int, load float64, low, high coflow.Bytes, class string, tenant func() string) {
	for _, at := range b.poisson(load * float64(link) * float64(len(s.mappers)) / logUniformMean(low, high)) {
		b.add(at, tenant(), class, b.mesh(geometric(low, high, b.rng.Float64()), b.within(s, most)))
	}
}

// logUniformMean is the mean of sizes that are drawn evenly on a logarithmic axis.
func logUniformMean(low, high coflow.Bytes) float64 {
	return float64(high-low) / math.Log(float64(high)/float64(low))
}
