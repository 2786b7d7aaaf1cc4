package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// randomLength leaves room for windows of 60 s.
const randomLength = 70 * time.Second

// randomKinds are the workloads that Random draws from. Tests replay seeds that once broke a promise, and a change to
// this list would give each of them another run.
var randomKinds = []string{
	"steady", "peak", "hol", "mesh", "greedy", "squeeze", "honest", "chopped", "sliced", "padded", "understated", "busy",
	"heavy-flood", "light-flood", "siege", "twins", "incast",
}

// Random draws a whole run on a small cluster from a seed: the workload, the settings, the network and the faults.
// Two in three play peak or greedy, and the rest any of randomKinds.
func Random(seed uint64) (Config, error) {
	dice := rand.New(rand.NewPCG(seed, 0x51))
	kind := []string{"peak", "greedy", pick(dice, randomKinds...)}[seed%3]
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
	list := pick(dice, "random", "random", "random", "random", "random@0s+5s,kill-coordinators@6s+70s", "random,cut-agent@3s+70s")
	c.Faults, err = fault.Parse(list, seed, Members, w)
	return c, err
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }
