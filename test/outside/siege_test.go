package outside

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// In a siege three heavy tenants fill both ports of h0 with small coflows, and none of them is over its share. The victim's
// coflows have had the cluster to themselves until then, and have sunk, so they get what is promised and little more.
const (
	siegeBegins = 8 * time.Second
	victim      = "victim"
	neighbour   = "neighbour"
	wide        = 40 // flows
)

var (
	besiegers    = []string{"red", "green", "blue"}
	siegeWeights = map[string]float64{"red": 4, "green": 4, "blue": 4, victim: 1, neighbour: 1}
)

// A siege is what the victim does, and what befalls the cluster meanwhile.
type siege struct {
	load   func(*cluster, *load)
	rounds []round
}

var (
	peace    = []round{{nil, 72 * time.Second, ""}}
	cutOff   = after("cut-leases", "h0") // without any coordinator the besiegers could not register
	swinging = append([]round{{nil, 6 * time.Second, ""}}, slices.Repeat([]round{{[]string{"delay-300ms"}, 2 * time.Second, "h0"}}, 14)...)
	restless = []round{
		{nil, 8 * time.Second, ""},
		{[]string{"kill-agent"}, time.Second, "h0"}, {nil, 8 * time.Second, ""},
		{[]string{"kill-agent"}, time.Second, "h1"}, {nil, 8 * time.Second, ""},
		{[]string{"lose-frames"}, time.Second, "h1"}, {nil, 8 * time.Second, ""},
		{[]string{"damage-frames"}, time.Second, "h0"}, {nil, 8 * time.Second, ""},
		{[]string{"pause-agent", "kill-leader"}, time.Second, "h1"},
	}
)

// after lets the siege begin, and then has some harms last for the rest of it.
func after(harms, host string) []round {
	return []round{{nil, 6 * time.Second, ""}, {strings.Fields(harms), 64 * time.Second, host}}
}

var sieges = map[string]siege{
	"fan-in":            {shuffleOf(fanIn(wide), steady), peace},
	"fan-out":           {shuffleOf(fanOut(wide), steady), cutOff},
	"thousands":         {shuffleOf(append(fanIn(1000), fanOut(1000)...), steady), peace},
	"all-to-all":        {shuffleOf(append(fanIn(wide), fanOut(wide)...), steady), restless},
	"resting-in":        {shuffleOf(fanIn(wide), oneReads), peace},
	"resting-out":       {shuffleOf(fanOut(wide), oneReads), peace},
	"resting-few":       {shuffleOf(fanIn(8), oneReads), peace},
	"resting-restarts":  {shuffleOf(append(fanIn(wide), fanOut(wide)...), oneReads), restless},
	"in-turn":           {shuffleOf(fanIn(wide), inTurn), cutOff},
	"in-turn-out":       {shuffleOf(fanOut(wide), inTurn), restless},
	"resting-tenant":    {restingNeighbour, peace},
	"sipping":           {sipping, peace},
	"latecomers":        {latecomers, peace},
	"come-and-go":       {comeAndGo(1, 0, 1, 300), peace},
	"crowds":            {comeAndGo(wide, 1, 3000), cutOff},
	"impatient":         {impatient, peace},
	"swarm":             {swarm(transfer{size: 100}), peace},
	"drips":             {swarm(transfer{size: endless, drip: 200}), peace},
	"served-afar":       {servedAfar, peace},
	"metronome":         {metronome, peace},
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
	"far-again":         {coflowsOf(append(fromOne(wide), fanOut(wide)...)), swinging},
	"far-floor":         {coflowsOf(fromOne(2 * wide)), after("delay-300ms cut-leases", "h0")},
	"far-thousands":     {shuffleOf(fromOne(3000), oneReads), after("delay-300ms", "h1")},
	"pinched":           {coflowsOf(append(fanIn(wide), fanOut(wide)...)), after("pinch-agent", "h1")},
	"nudged":            {shuffleOf(append(fanIn(wide), fanOut(wide)...), steady), after("nudge-agent excuse", "h1")},
	"tunnels":           {tunnels(steady), peace},
	"tunnels-resting":   {tunnels(oneReads), peace},
}

func TestSieges(t *testing.T) {
	for name, s := range sieges {
		t.Run(name, func(t *testing.T) {
			if needStrain(t); strings.HasSuffix(name, "noisy") {
				needRealTime(t)
			}
			t.Parallel()
			r := &record{terms: terms{capacity: 40e6 / 8, slice: *slice, lease: 2 * time.Second, weights: siegeWeights}}
			if *fast {
				r.capacity = fastPort
			}
			c := startCluster(t, r.terms, 5, t.TempDir())
			exercise(c, r, s.rounds, rand.New(rand.NewPCG(*seed, 0)), func(l *load) {
				l.besiege()
				s.load(c, l)
			})
			judge(c, r, s.notAbout()...)
		})
	}
}

// notAbout names the promises that none of its faults puts to the test.
func (s siege) notAbout() (promises []string) {
	for promise, harm := range map[string]string{"floor": "cut-leases", "service_rollback": "kill-leader"} {
		if !slices.ContainsFunc(s.rounds, func(r round) bool { return slices.Contains(r.harms, harm) }) {
			promises = append(promises, promise)
		}
	}
	return promises
}

func (l *load) besiege() {
	for i := range 24 {
		random := rand.New(rand.NewPCG(l.seed, uint64(i)))
		l.workers.Go(func() {
			for l.pause(max(siegeBegins-l.now(), 0)) {
				j := l.newJob(besiegers[i%len(besiegers)], random)
				x := transfer{src: 1 + random.IntN(l.hosts-1), size: j.bytes(20*time.Millisecond, 60*time.Millisecond)}
				if i%2 == 0 {
					x.src, x.dst = x.dst, x.src
				}
				j.shuffle([]transfer{x}, true)
			}
		})
	}
}

func (l *load) besieged() bool { return l.now() >= siegeBegins && l.running() }

func fanIn(flows int) (transfers []transfer) {
	for i := range flows {
		transfers = append(transfers, transfer{src: 1 + i%4, size: endless})
	}
	return transfers
}

// fromOne has a single peer, so that all of the victim's credit counts against it.
func fromOne(flows int) []transfer { return slices.Repeat(fanIn(1), flows) }

func fanOut(flows int) []transfer {
	transfers := fanIn(flows)
	for i, x := range transfers {
		transfers[i].src, transfers[i].dst = x.dst, x.src
	}
	return transfers
}

// A habit says whether the receiver of flow i of n reads at a moment of the siege.
type habit func(i, n int, t moment) bool

func steady(int, int, moment) bool     { return true }
func oneReads(i, n int, _ moment) bool { return i == n-1 }
func inTurn(i, n int, t moment) bool   { return int(t/(1300*time.Millisecond))*7%n == i }

func (h habit) on(transfers []transfer) (with []transfer) {
	for i, x := range transfers {
		x.reads = func(t moment) bool { return t < siegeBegins || h(i, len(transfers), t) }
		with = append(with, x)
	}
	return with
}

func shuffleOf(transfers []transfer, h habit) func(*cluster, *load) {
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

// The neighbour does not read, so it is not backlogged, and its part of the slice is the others'.
func restingNeighbour(c *cluster, l *load) {
	shuffleOf(fanIn(1), steady)(c, l)
	never := habit(func(int, int, moment) bool { return false })
	l.workers.Go(func() { l.newJob(neighbour, nil).shuffle(never.on(fanIn(wide)), true) })
}

// Beside a giant that is read, others are read a byte at a time, with a rest after each.
func sipping(_ *cluster, l *load) {
	transfers := fanIn(wide / 2)
	for i := range transfers[1:] {
		var next moment
		transfers[i].sip, transfers[i].reads = 1, func(t moment) bool {
			if t > siegeBegins && t < next {
				return false
			}
			next = t + 80*time.Millisecond
			return true
		}
	}
	l.workers.Go(func() { l.newJob(victim, nil).shuffle(transfers, true) })
}

// Beside a giant that is read, flows keep coming whose readers never begin, and are soon given up.
func latecomers(_ *cluster, l *load) {
	l.waves(fanIn(1)[0], 300*time.Millisecond, 8, func(i int) transfer {
		return transfer{src: 1 + i%4, size: 100e3, lifetime: 550 * time.Millisecond, reads: func(moment) bool { return false }}
	})
}

// comeAndGo adds to a giant, every 300 ms, a crowd of flows whose sizes take turns. The least are read a byte at a time.
func comeAndGo(crowd int, sizes ...int64) func(*cluster, *load) {
	return func(_ *cluster, l *load) {
		l.waves(fanIn(1)[0], 300*time.Millisecond, crowd, func(i int) transfer {
			x := transfer{src: 1 + i%4, size: sizes[i%len(sizes)]}
			if x.size <= 300 {
				x.sip = 1
			}
			return x
		})
	}
}

// The victim's flows are given up after a quarter of a second, and others take their place.
func impatient(_ *cluster, l *load) {
	l.waves(l.sinker(), 200*time.Millisecond, 1, func(int) transfer {
		return transfer{src: 1, size: int64(l.capacity), lifetime: 250 * time.Millisecond}
	})
}

// swarm keeps 600 flows open, into h0 and out of it, of which none has the bytes to take much of the victim's debt.
func swarm(like transfer) func(*cluster, *load) {
	return func(_ *cluster, l *load) {
		l.waves(l.sinker(), 200*time.Millisecond, 300, func(i int) transfer {
			x := like
			if x.src = 1 + i/2%4; i%2 == 0 {
				x.src, x.dst = x.dst, x.src
			}
			return x
		})
	}
}

// sinker is a flow that takes its coflow down the queues, and ends before the siege.
func (l *load) sinker() transfer {
	return transfer{src: 1, size: int64(l.capacity * (siegeBegins - time.Second).Seconds())}
}

// waves is one coflow of the victim, with a first flow and then, through the siege, a crowd in every period.
func (l *load) waves(first transfer, period time.Duration, crowd int, next func(i int) transfer) {
	l.workers.Go(func() {
		j := l.newJob(victim, nil)
		if !j.admit(0) {
			return
		}
		var flows sync.WaitGroup
		flows.Go(func() { j.deliver(0, first) })
		turns := make(chan struct{}, 2*crowd+1)
		for n := 1; l.pause(max(siegeBegins-l.now(), period)); {
			for range min(crowd, cap(turns)-len(turns)) {
				id, x := client.Flow{ID: uint64(n)}, next(n)
				n++
				turns <- struct{}{}
				flows.Go(func() { j.attempt(id, x); <-turns })
			}
		}
		flows.Wait()
		j.cancel(j.ctx)
	})
}

// The victim's port on h1 has no debt, for its small coflows leave by it. They also come in crowds, and so shake the due of
// its giant, which is squeezed on h0.
func servedAfar(c *cluster, l *load) {
	shuffleOf(fanIn(1), steady)(c, l)
	l.workers.Go(func() {
		for l.pause(max(siegeBegins-l.now(), 150*time.Millisecond)) {
			crowd := make([]transfer, wide)
			for i := range crowd {
				crowd[i] = transfer{src: 1, dst: 2 + i%3, size: int64(l.capacity / 10 / wide)}
			}
			l.newJob(victim, nil).shuffle(crowd, true)
		}
	})
}

// Like servedAfar, but the crowds keep time, so a gate that looks at regular intervals may always find one.
func metronome(c *cluster, l *load) {
	const beat = 100 * time.Millisecond
	shuffleOf(fanOut(1), steady)(c, l)
	l.workers.Go(func() {
		turns := make(chan struct{}, maxQueued) // on a machine that falls behind, more might rightly be refused
		for l.pause(max(siegeBegins-l.now(), beat-l.now()%beat)) {
			turns <- struct{}{}
			crowd := make([]transfer, wide/2)
			for i := range crowd {
				crowd[i] = transfer{src: 2 + i%3, dst: 1, size: int64(l.capacity * beat.Seconds() / wide)}
			}
			l.workers.Go(func() { l.newJob(victim, nil).shuffle(crowd, true); <-turns })
		}
	})
}
