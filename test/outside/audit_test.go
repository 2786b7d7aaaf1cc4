package outside

import (
	"context"
	"flag"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	long     = flag.Bool("long", false, "run the long form, which takes four minutes")
	fast     = flag.Bool("fast", false, "give TestPromises ports of 4 Gbps, on which clients share memory with their agents; it needs 12 cores")
	seed     = flag.Uint64("seed", 1, "draw the load and the faults from this `number`")
	slice    = flag.Float64("slice", 0.1, "the reserved `part` of every port")
	keep     = flag.String("keep", "", "leave the cluster's files and logs in this new `directory`")
	sabotage = flag.String("sabotage", "", "run this `command` of shufflefair behind the checks' back, to see them fire")
)

func TestPromises(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*seed, 0))
	r := &record{terms: terms{capacity: 10e6 / 8, slice: *slice, lease: 2 * time.Second, weights: weights}}
	hosts, rounds := 5, []round{
		{[]string{"rewind-leader", "kill-agent"}, time.Second, ""},
		{[]string{"strand-leader", "lose-frames"}, 2 * time.Second, ""},
		{[]string{"forgetful-majority"}, 2 * time.Second, ""},
		{[]string{"damage-frames"}, time.Second, ""},
		{[]string{"pause-leader", "pause-agent"}, 2 * time.Second, ""},
		{[]string{"kill-all-wipe-one"}, 6 * time.Second, ""},
	}
	if *long {
		r.capacity, hosts, rounds = 20e6/8, 6, drawRounds(random)
	}
	if *fast {
		r.capacity = fastPort
	}
	dir := *keep
	if dir == "" {
		dir = t.TempDir()
	} else if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	c := startCluster(t, r.terms, hosts, dir)
	if *sabotage != "" {
		c.must(strings.Fields(*sabotage)...)
	}
	for _, n := range c.nodes() {
		n.remember()
	}
	exercise(c, r, rounds, random, (*load).start)
	judge(c, r)
}

// judge checks every promise. A long run must be evidence for each, except those that it is not about.
func judge(c *cluster, r *record, notAbout ...string) {
	t := c.t
	t.Logf("seed %d: %.0f s, %d faults, %d calls, %d flows, %d bytes damaged, %d stalls of the machine",
		*seed, r.length.Seconds(), len(r.faults), len(r.calls), len(r.flows), c.network.damaged.Load(), len(r.stalls))
	if trip := c.network.lagged.roundTrip(); trip > 0 {
		t.Logf("delays added %v to the mean round trip", trip)
	}
	for _, p := range checks {
		v := p.check(r)
		t.Logf("%-21s checked %7d, broken %d; %s", p.promise, v.checked, len(v.violations), v.margin)
		for _, violation := range v.violations[:min(8, len(v.violations))] {
			t.Errorf("%s: %s", p.promise, violation)
		}
		if *long && v.checked == 0 && !slices.Contains(notAbout, p.promise) {
			t.Errorf("%s: this run is no evidence", p.promise)
		}
	}
}

// drawRounds has every harm at least once, in pairs, and in the middle 70 s without coordinators.
func drawRounds(random *rand.Rand) []round {
	shuffled := func(harms map[string]harm) []string {
		names := slices.Sorted(maps.Keys(harms))
		random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		return names
	}
	first, second := shuffled(harmsToCoordinators), slices.Concat(shuffled(harmsToHosts), shuffled(harmsToHosts))
	var rounds []round
	for i := range second {
		harms := []string{second[i]}
		if i < len(first) {
			harms = []string{first[i], second[i]}
		}
		rounds = append(rounds, round{harms, time.Duration(200+random.IntN(6000)) * time.Millisecond, ""})
	}
	random.Shuffle(len(rounds), func(i, j int) { rounds[i], rounds[j] = rounds[j], rounds[i] })
	return slices.Insert(rounds, len(rounds)/2, round{[]string{"kill-all"}, 70 * time.Second, ""})
}

// exercise plays the faults under load and lets the jobs finish. Then it restarts every coordinator, so that the last
// look at each coflow is a look at their disks.
func exercise(c *cluster, r *record, rounds []round, random *rand.Rand, start func(*load)) {
	ctx, giveUp := context.WithCancel(c.t.Context())
	defer giveUp()
	l := &load{record: r, ctx: ctx, stop: make(chan struct{}), tenants: map[string]tenant{}, hosts: len(c.hosts), seed: *seed}
	for name := range r.weights {
		l.tenants[name] = c.connect(name)
	}
	r.began = time.Now()
	probing := make(chan struct{})
	go func() { probe(ctx, r); close(probing) }()
	start(l)
	c.play(r, rounds, random)
	time.Sleep(calm)
	if r.capacity >= fastPort {
		c.requireSharing(c.hosts...)
	}
	close(l.stop)
	defer time.AfterFunc(75*time.Second, giveUp).Stop()
	l.workers.Wait()
	c.play(r, []round{{harms: []string{"kill-all"}}}, random)
	l.sweep()
	giveUp()
	<-probing
	r.length = r.now()
}
