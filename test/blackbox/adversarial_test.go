package blackbox

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// In each adversarial workload, three heavy tenants fill both ports of h0 with small coflows after 8 s, and none of them
// is over its share. The victim's coflows have had the cluster to themselves until then, and have moved down to the low
// queues, so they get what is promised and little more.
const (
	floodBegins = 8 * time.Second
	victim      = "victim"
	neighbour   = "neighbour"
	wide        = 40 // flows
)

var (
	heavyTenants       = []string{"red", "green", "blue"}
	adversarialWeights = map[string]float64{"red": 4, "green": 4, "blue": 4, victim: 1, neighbour: 1}
)

// An adversarialWorkload is what the victim does, and the faults that are injected meanwhile.
type adversarialWorkload struct {
	load   func(*cluster, *load)
	rounds []round
}

var (
	noFaults       = []round{{nil, 72 * time.Second, ""}}
	withoutLeases  = after("cut-leases", "h0") // Without any coordinator, the heavy tenants could not register.
	alternatingRTT = append([]round{{nil, 6 * time.Second, ""}}, slices.Repeat([]round{{[]string{"delay-300ms"}, 2 * time.Second, "h0"}}, 14)...)
	mixedFaults    = []round{
		{nil, 8 * time.Second, ""},
		{[]string{"kill-agent"}, time.Second, "h0"}, {nil, 8 * time.Second, ""},
		{[]string{"kill-agent"}, time.Second, "h1"}, {nil, 8 * time.Second, ""},
		{[]string{"lose-frames"}, time.Second, "h1"}, {nil, 8 * time.Second, ""},
		{[]string{"damage-frames"}, time.Second, "h0"}, {nil, 8 * time.Second, ""},
		{[]string{"pause-agent", "kill-leader"}, time.Second, "h1"},
	}
)

// after returns rounds in which the flood begins, and then some faults last for the rest of the run.
func after(kinds, host string) []round {
	return []round{{nil, 6 * time.Second, ""}, {strings.Fields(kinds), 64 * time.Second, host}}
}

var adversarialWorkloads = map[string]adversarialWorkload{
	"fan-in":            {shuffleOf(fanIn(wide), steady), noFaults},
	"fan-out":           {shuffleOf(fanOut(wide), steady), withoutLeases},
	"thousands":         {shuffleOf(append(fanIn(1000), fanOut(1000)...), steady), noFaults},
	"all-to-all":        {shuffleOf(append(fanIn(wide), fanOut(wide)...), steady), mixedFaults},
	"resting-in":        {shuffleOf(fanIn(wide), oneReads), noFaults},
	"resting-out":       {shuffleOf(fanOut(wide), oneReads), noFaults},
	"resting-few":       {shuffleOf(fanIn(8), oneReads), noFaults},
	"resting-restarts":  {shuffleOf(append(fanIn(wide), fanOut(wide)...), oneReads), mixedFaults},
	"in-turn":           {shuffleOf(fanIn(wide), inTurn), withoutLeases},
	"in-turn-out":       {shuffleOf(fanOut(wide), inTurn), mixedFaults},
	"resting-tenant":    {restingNeighbour, noFaults},
	"sipping":           {sipping, noFaults},
	"latecomers":        {latecomers, noFaults},
	"come-and-go":       {comeAndGo(1, 0, 1, 300), noFaults},
	"crowds":            {comeAndGo(wide, 1, 3000), withoutLeases},
	"impatient":         {impatient, noFaults},
	"swarm":             {swarm(transfer{size: 100}), noFaults},
	"drips":             {swarm(transfer{size: endless, writeSize: 200}), noFaults},
	"served-afar":       {servedAfar, noFaults},
	"metronome":         {metronome, noFaults},
	"noisy":             {servedAfar, after("noisy-host", "h0")},
	"choked":            {shuffleOf(fanIn(wide), steady), after("choke-agent", "h1")},
	"distant":           {shuffleOf(fanIn(wide), inTurn), after("delay-300ms", "h0")},
	"distant-out":       {shuffleOf(fanOut(wide), inTurn), after("delay-300ms", "h0")},
	"distant-thousands": {shuffleOf(fanIn(3000), oneReads), after("delay-40ms", "h0")},
	"longer-in":         {shuffleOf(fanIn(wide), steady), after("delay-8ms", "h0")},
	"longer-out":        {shuffleOf(fanOut(wide), steady), after("delay-8ms", "h0")},
	"longer-one":        {shuffleOf(fromOne(wide), steady), after("delay-8ms", "h1")},
	"longer-floor":      {shuffleOf(append(fromOne(wide), fanOut(1)...), steady), after("delay-8ms cut-leases", "h0")},
	"longer-thousands":  {shuffleOf(append(fanIn(1000), fanOut(1000)...), steady), after("delay-8ms", "h0")},
	"longer-swarm":      {swarm(transfer{size: 100}), after("delay-8ms", "h0")},
	"longer-noisy":      {shuffleOf(fromOne(wide), steady), after("delay-8ms noisy-host", "h1")},
	"far-coflows":       {coflowsOf(append(fromOne(wide), fanOut(wide)...)), after("delay-300ms", "h0")},
	"far-again":         {coflowsOf(append(fromOne(wide), fanOut(wide)...)), alternatingRTT},
	"far-floor":         {coflowsOf(fromOne(2 * wide)), after("delay-300ms cut-leases", "h0")},
	"far-thousands":     {shuffleOf(fromOne(3000), oneReads), after("delay-300ms", "h1")},
	"pinched":           {coflowsOf(append(fanIn(wide), fanOut(wide)...)), after("pinch-agent", "h1")},
	"nudged":            {shuffleOf(append(fanIn(wide), fanOut(wide)...), steady), after("nudge-agent excuse", "h1")},
	"tunnels":           {tunnels(steady), noFaults},
	"tunnels-resting":   {tunnels(oneReads), noFaults},
}

func TestAdversarialWorkloads(t *testing.T) {
	for name, s := range adversarialWorkloads {
		t.Run(name, func(t *testing.T) {
			needStrainFlag(t)
			if strings.HasSuffix(name, "noisy") {
				needRealTime(t)
			}
			t.Parallel()
			r := &record{terms: terms{capacity: 40e6 / 8, slice: *slice, lease: 2 * time.Second, weights: adversarialWeights}}
			if *fast {
				r.capacity = fastPort
			}
			c := startCluster(t, r.terms, 5)
			exercise(c, r, s.rounds, rand.New(rand.NewPCG(*seed, 0)), func(l *load) {
				l.floodPorts()
				s.load(c, l)
			})
			checkPromises(c, r, s.notAbout()...)
		})
	}
}

// notAbout names the promises that none of the workload's faults puts to the test.
func (s adversarialWorkload) notAbout() (promises []string) {
	for promise, kind := range map[string]string{"floor": "cut-leases", "service_rollback": "kill-leader"} {
		if !slices.ContainsFunc(s.rounds, func(r round) bool { return slices.Contains(r.kinds, kind) }) {
			promises = append(promises, promise)
		}
	}
	return promises
}

// floodPorts starts the heavy tenants, whose small coflows fill both ports of h0.
func (l *load) floodPorts() {
	for i := range 24 {
		random := rand.New(rand.NewPCG(l.seed, uint64(i)))
		l.workers.Go(func() {
			for l.pause(max(floodBegins-l.now(), 0)) {
				j := l.newJob(heavyTenants[i%len(heavyTenants)], random)
				x := transfer{src: 1 + random.IntN(l.hosts-1), size: j.bytes(20*time.Millisecond, 60*time.Millisecond)}
				if i%2 == 0 {
					x.src, x.dst = x.dst, x.src
				}
				j.shuffle([]transfer{x}, true)
			}
		})
	}
}

func (l *load) portsFlooded() bool { return l.now() >= floodBegins && l.running() }

func fanIn(flows int) (transfers []transfer) {
	for i := range flows {
		transfers = append(transfers, transfer{src: 1 + i%4, size: endless})
	}
	return transfers
}

// fromOne has a single peer, so that all of the victim's credit counts against that one.
func fromOne(flows int) []transfer { return slices.Repeat(fanIn(1), flows) }

func fanOut(flows int) []transfer {
	transfers := fanIn(flows)
	for i, x := range transfers {
		transfers[i].src, transfers[i].dst = x.dst, x.src
	}
	return transfers
}

// A readPattern says whether the receiver of flow i of n reads at a moment of the flood.
type readPattern func(i, n int, t moment) bool

func steady(int, int, moment) bool     { return true }
func oneReads(i, n int, _ moment) bool { return i == n-1 }
func inTurn(i, n int, t moment) bool   { return int(t/(1300*time.Millisecond))*7%n == i }

func (h readPattern) on(transfers []transfer) (with []transfer) {
	for i, x := range transfers {
		x.reads = func(t moment) bool { return t < floodBegins || h(i, len(transfers), t) }
		with = append(with, x)
	}
	return with
}

func shuffleOf(transfers []transfer, h readPattern) func(*cluster, *load) {
	return func(_ *cluster, l *load) {
		l.workers.Go(func() { l.newJob(victim, nil).shuffle(h.on(transfers), true) })
	}
}

// coflowsOf makes each flow a coflow, so that each is promised progress.
func coflowsOf(transfers []transfer) func(*cluster, *load) {
	return func(_ *cluster, l *load) {
		for i, x := range transfers {
			l.workers.Go(func() {
				time.Sleep(time.Duration(i) * tick)
				l.newJob(victim, nil).shuffle([]transfer{x}, true)
			})
		}
	}
}

// restingNeighbour adds a tenant that does not read. That tenant is not backlogged, so its part of the slice is the others'.
func restingNeighbour(c *cluster, l *load) {
	shuffleOf(fanIn(1), steady)(c, l)
	never := readPattern(func(int, int, moment) bool { return false })
	l.workers.Go(func() { l.newJob(neighbour, nil).shuffle(never.on(fanIn(wide)), true) })
}

// sipping has one giant flow that is read, and others that are read a byte at a time, with a rest after each byte.
func sipping(_ *cluster, l *load) {
	transfers := fanIn(wide / 2)
	for i := range transfers[1:] {
		var next moment
		transfers[i].readSize = 1
		transfers[i].reads = func(t moment) bool {
			if t > floodBegins && t < next {
				return false
			}
			next = t + 80*time.Millisecond
			return true
		}
	}
	l.workers.Go(func() { l.newJob(victim, nil).shuffle(transfers, true) })
}

// latecomers has one giant flow that is read, and keeps adding flows that are never read and are soon given up.
func latecomers(_ *cluster, l *load) {
	l.waves(fanIn(1)[0], 300*time.Millisecond, 8, func(i int) transfer {
		return transfer{src: 1 + i%4, size: 100e3, lifetime: 550 * time.Millisecond, reads: func(moment) bool { return false }}
	})
}

// comeAndGo adds to a giant, every 300 ms, a crowd of flows whose sizes take turns. The smallest are read a byte at a time.
func comeAndGo(crowd int, sizes ...int64) func(*cluster, *load) {
	return func(_ *cluster, l *load) {
		l.waves(fanIn(1)[0], 300*time.Millisecond, crowd, func(i int) transfer {
			x := transfer{src: 1 + i%4, size: sizes[i%len(sizes)]}
			if x.size <= 300 {
				x.readSize = 1
			}
			return x
		})
	}
}

// impatient gives each flow up after a quarter of a second, and opens another in its place.
func impatient(_ *cluster, l *load) {
	l.waves(l.demotingFlow(), 200*time.Millisecond, 1, func(int) transfer {
		return transfer{src: 1, size: int64(l.capacity), lifetime: 250 * time.Millisecond}
	})
}

// swarm keeps 600 flows open, into h0 and out of it, of which none has the bytes to make up much of the victim's deficit.
func swarm(like transfer) func(*cluster, *load) {
	return func(_ *cluster, l *load) {
		l.waves(l.demotingFlow(), 200*time.Millisecond, 300, func(i int) transfer {
			x := like
			x.src = 1 + i/2%4
			if i%2 == 0 {
				x.src, x.dst = x.dst, x.src
			}
			return x
		})
	}
}

// demotingFlow is a flow that takes its coflow down the queues, and ends before the flood.
func (l *load) demotingFlow() transfer {
	return transfer{src: 1, size: int64(l.capacity * (floodBegins - time.Second).Seconds())}
}

// waves is one coflow of the victim, with a first flow and then, through the flood, a crowd in every period.
func (l *load) waves(first transfer, period time.Duration, crowd int, next func(i int) transfer) {
	l.workers.Go(func() {
		j := l.newJob(victim, nil)
		if !j.admit(0) {
			return
		}
		var flows sync.WaitGroup
		flows.Go(func() { j.deliver(0, first) })
		turns := make(chan struct{}, 2*crowd+1)
		for n := 1; l.pause(max(floodBegins-l.now(), period)); {
			for range min(crowd, cap(turns)-len(turns)) {
				id := client.Flow{ID: uint64(n)}
				x := next(n)
				n++
				turns <- struct{}{}
				flows.Go(func() { j.attempt(id, x); <-turns })
			}
		}
		flows.Wait()
		j.cancel(j.ctx)
	})
}

// servedAfar gives the victim a giant from h1 that is starved at h0, and small coflows that also leave h1. Those serve the
// victim's share of h1's port, so only h0 sees a deficit. They come in crowds, so the giant's entitlement keeps changing.
func servedAfar(c *cluster, l *load) {
	shuffleOf(fanIn(1), steady)(c, l)
	l.workers.Go(func() {
		for l.pause(max(floodBegins-l.now(), 150*time.Millisecond)) {
			crowd := make([]transfer, wide)
			for i := range crowd {
				crowd[i] = transfer{src: 1, dst: 2 + i%3, size: int64(l.capacity / 10 / wide)}
			}
			l.newJob(victim, nil).shuffle(crowd, true)
		}
	})
}

// metronome is like servedAfar, but the crowds come at regular intervals, so a gate that samples at regular intervals may
// find a crowd every time.
func metronome(c *cluster, l *load) {
	const beat = 100 * time.Millisecond
	shuffleOf(fanOut(1), steady)(c, l)
	l.workers.Go(func() {
		turns := make(chan struct{}, maxQueued) // On a machine that falls behind, more might rightly be refused.
		for l.pause(max(floodBegins-l.now(), beat-l.now()%beat)) {
			turns <- struct{}{}
			crowd := make([]transfer, wide/2)
			for i := range crowd {
				crowd[i] = transfer{src: 2 + i%3, dst: 1, size: int64(l.capacity * beat.Seconds() / wide)}
			}
			l.workers.Go(func() { l.newJob(victim, nil).shuffle(crowd, true); <-turns })
		}
	})
}
