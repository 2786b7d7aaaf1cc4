package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// randomLength leaves room for windows of 60 s.
const randomLength = 70 * time.Second

// randomKinds are the workloads that Brief draws from. Tests replay seeds that once broke a promise, and a change to
// this list would give each of them another run.
var randomKinds = []string{
	"steady", "peak", "hol", "mesh", "greedy", "squeeze", "honest", "chopped", "sliced", "padded", "understated", "busy",
	"heavy-flood", "light-flood", "siege", "twins", "incast",
}

// Brief draws a whole run on a small cluster from a seed: the workload, the settings, the network and the faults.
// Two in three play peak or greedy, and the rest any of randomKinds.
func Brief(seed uint64) (Config, error) { return brief(seed, "greedy") }

// brief plays the second kind of workload in one run of three.
func brief(seed uint64, second string) (Config, error) {
	dice := rand.New(rand.NewPCG(seed, 0x51))
	kind := []string{"peak", second, pick(dice, randomKinds...)}[seed%3]
	w, err := workload.Generate(kind, workload.Shape{Hosts: 4 + dice.IntN(5), Length: randomLength, Seed: seed})
	if err != nil {
		return Config{}, err
	}
	c := Config{
		Workload: w, Name: fmt.Sprintf("%s on %d hosts", kind, w.Hosts), Settings: coflow.DefaultSettings(), Seed: seed,
		RoundTrip: pick(dice, DefaultRoundTrip, DefaultRoundTrip, time.Millisecond/2, 2*time.Millisecond),
		Commit:    pick(dice, DefaultCommit, DefaultCommit, 20*time.Millisecond),
		Drift:     maxDrift, Chaos: true, Unstated: dice.IntN(4) == 0, Threads: 1,
	}
	c.Settings.Slice = pick(dice, 0.1, 0.1, 0.1, 0.01, 0.25, 0.4)
	list := pick(dice, "brief", "brief", "brief", "brief", "brief@0s+5s,kill-coordinators@6s+70s", "brief,cut-agent@3s+70s")
	c.Faults, err = fault.Parse(list, seed, Members, w)
	return c, err
}

// FirstSeedWithExtras is the first seed for which Harsh also draws what random_extras.go has. Lower ones keep their meaning,
// since tests and documents name them.
const FirstSeedWithExtras = 800_000

// FirstSeedWithRacks is the first seed for which Harsh also draws racks, and uplinks that fail.
const FirstSeedWithRacks = 2_000_000

// FirstSeedWithRelays is the same for the links and relays of a large cluster, which every even seed from there on has.
const FirstSeedWithRelays = 5_000_000

// FirstSeedWithFabrics is the same for switches that serve packets by their DSCP, and for racks that nobody declares.
const FirstSeedWithFabrics = 10_000_000

// Harsh draws the run that Brief does, with slow coflows added, and with faults of every kind and length.
func Harsh(seed uint64) (Config, error) {
	extras := seed >= FirstSeedWithExtras
	dice := rand.New(rand.NewPCG(seed, 0x53))
	second := "greedy"
	if extras { // Only where a coflow has little but the slice does it show whether that is paid.
		second = pick(dice, "greedy", "squeeze", "squeeze", "squeeze")
	}
	c, err := brief(seed, second)
	if err != nil {
		return c, err
	}
	addTrickles(c.Workload, rand.New(rand.NewPCG(seed, 0x52)))
	if seed >= FirstSeedWithRacks {
		addRacks(&c, rand.New(rand.NewPCG(seed, 0x54)))
	}
	c.Faults = fault.Random(seed, Members, c.Workload)
	if extras {
		addExtras(&c, dice)
	}
	c.Relays = seed >= FirstSeedWithRelays && seed%2 == 0
	if seed >= FirstSeedWithFabrics {
		varyFabric(&c, rand.New(rand.NewPCG(seed, 0x55)))
	}
	return c, nil
}

// addTrickles adds narrow coflows that move a little at a time for minutes, so that they are still alive and healthy
// when a time-out expires, and cost little to simulate.
func addTrickles(w *workload.Workload, dice *rand.Rand) {
	const gap = 3 * time.Second
	rate := w.Link / 2000
	for at := gap; at < randomLength; at += gap {
		c := workload.Coflow{ID: fmt.Sprint("trickle-", at), Tenant: dice.IntN(len(w.Tenants)), At: at, Class: "trickle"}
		length := pick(dice, 10*time.Second, 75*time.Second, 75*time.Second, 90*time.Second)
		for range pick(dice, 1, 1, 2) {
			hosts := dice.Perm(w.Hosts)
			c.Flows = append(c.Flows, workload.Flow{Src: coflow.Host(hosts[0]), Dst: coflow.Host(hosts[1]), Bytes: rate.Over(length), Produce: rate})
		}
		w.Coflows = append(w.Coflows, c)
	}
	slices.SortStableFunc(w.Coflows, func(a, b workload.Coflow) int { return cmp.Compare(a.At, b.At) })
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }
