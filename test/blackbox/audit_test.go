package blackbox

import (
	"context"
	"flag"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	// This adds long outages and more faults. It is off because it is too slow for every run. Turn it on before a release, as
	// `make test-stress` does. No gain was measured. See journal/decisions/quick-tests.md.
	long = flag.Bool("long", false, "run the long form, which takes four minutes")
	// This covers the path through shared memory. It is off because of the cores that it needs. Turn it on after a change to
	// that path. No gain was measured. See journal/decisions/lending-memory.md.
	fast     = flag.Bool("fast", false, "give TestPromises ports of 4 Gbps, on which clients share memory with their agents; it needs 12 cores")
	seed     = flag.Uint64("seed", 1, "draw the load and the faults from this `number`")
	slice    = flag.Float64("slice", 0.1, "the reserved `part` of every port")
	sabotage = flag.String("sabotage", "", "run this `command` of shufflefair behind the checks' back, to see them fire")
)

func TestPromises(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*seed, 0))
	r := &record{terms: terms{capacity: 10e6 / 8, slice: *slice, lease: 2 * time.Second, weights: weights}}
	hosts := 5
	rounds := []round{
		{[]string{"rewind-leader", "kill-agent"}, time.Second, ""},
		{[]string{"strand-leader", "lose-frames"}, 2 * time.Second, ""},
		{[]string{"forgetful-majority"}, 2 * time.Second, ""},
		{[]string{"damage-frames"}, time.Second, ""},
		{[]string{"pause-leader", "pause-agent"}, 2 * time.Second, ""},
		{[]string{"kill-all-wipe-one"}, 6 * time.Second, ""},
	}
	if *long {
		r.capacity = 20e6 / 8
		hosts = 6
		rounds = drawRounds(random)
	}
	if *fast {
		r.capacity = fastPort
	}
	c := startCluster(t, r.terms, hosts)
	if *sabotage != "" {
		c.must(strings.Fields(*sabotage)...)
	}
	for _, n := range c.nodes() {
		n.saveDisk()
	}
	exercise(c, r, rounds, random, (*load).start)
	checkPromises(c, r)
}

// checkPromises checks every promise. A long run must be evidence for each, except those that it is not about.
func checkPromises(c *cluster, r *record, notAbout ...string) {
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

// drawRounds has every kind of fault at least once, in pairs, and in the middle 70 s without coordinators.
func drawRounds(random *rand.Rand) []round {
	shuffled := func(kinds map[string]faultKind) []string {
		names := slices.Sorted(maps.Keys(kinds))
		random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		return names
	}
	first := shuffled(coordinatorFaults)
	second := slices.Concat(shuffled(hostFaults), shuffled(hostFaults))
	var rounds []round
	for i := range second {
		kinds := []string{second[i]}
		if i < len(first) {
			kinds = []string{first[i], second[i]}
		}
		rounds = append(rounds, round{kinds, time.Duration(200+random.IntN(6000)) * time.Millisecond, ""})
	}
	random.Shuffle(len(rounds), func(i, j int) { rounds[i], rounds[j] = rounds[j], rounds[i] })
	return slices.Insert(rounds, len(rounds)/2, round{[]string{"kill-all"}, 70 * time.Second, ""})
}

// exercise plays the faults under load and lets the jobs finish. Then it restarts every coordinator, so that the last
// look-up of each coflow shows what is on their disks.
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
	time.Sleep(settleTime)
	if r.capacity >= fastPort {
		c.requireSharing(c.hosts...)
	}
	close(l.stop)
	defer time.AfterFunc(75*time.Second, giveUp).Stop()
	l.workers.Wait()
	c.play(r, []round{{kinds: []string{"kill-all"}}}, random)
	l.sweep()
	giveUp()
	<-probing
	r.length = r.now()
	c.noteElections(r)
}

var leading = regexp.MustCompile(`time=(\S+) level=INFO msg=leading `)

func (c *cluster) noteElections(r *record) {
	for _, n := range c.coordinators {
		for _, line := range leading.FindAllSubmatch(c.site.Read(n.LogFile), -1) {
			at, err := time.Parse(time.RFC3339, string(line[1]))
			n.must(err)
			if at.After(r.began) {
				r.elections = append(r.elections, at.Sub(r.began))
			}
		}
	}
	slices.Sort(r.elections)
	c.t.Logf("members began to lead at %v", r.elections)
}
