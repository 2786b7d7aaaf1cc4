package engines

import (
	"flag"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

var (
	// This checks results under random faults. It is off because it takes about half an hour. Turn it on, with `make soak`, after a
	// change to connections or connectors. See journal/measurements/a-soak-of-the-engines.md.
	soakShuffles = flag.Int("soak", 0, "how many shuffles TestSoak runs for each engine and way; it is skipped without this")
	soakSeed     = flag.Uint64("soak-seed", 1, "draws its faults")
)

const skewedJob = "6 skewed"

func TestSoak(t *testing.T) {
	if *soakShuffles == 0 {
		t.Skip("run 'make soak'")
	}
	againstStock(t, skewedJob, (*story).soak, func(r *rig) {
		r.flinkRestarts = 1000                                                       // The faults never end.
		r.flinkSettings = "execution.batch.adaptive.auto-parallelism.enabled: false" // So small a job would get one reader.
	})
}

func (s *story) soak() {
	var lanes sync.WaitGroup
	var enough atomic.Bool
	calm := func() {
		enough.Store(true)
		lanes.Wait()
	}
	defer calm()
	for lane, kinds := range [][]fault.Kind{{fault.KillLeader, fault.PauseLeader, fault.KillCoordinators}, {fault.KillAgent, fault.PauseAgent}} {
		lanes.Go(func() {
			injected, err := s.Havoc(s.Context(), rand.New(rand.NewPCG(*soakSeed, uint64(lane))), kinds, hosts, enough.Load)
			s.Log("faults:", injected)
			if err != nil {
				s.Error(err)
			}
		})
	}
	for n := range *soakShuffles {
		if result := s.run(skewedJob, nil); result != s.stock {
			s.Errorf("shuffle %d gave %s, and the stock engine %s", n, result, s.stock)
		}
	}
	calm()
	states := map[client.State]int{}
	for _, cf := range s.ends() {
		states[cf.State]++
		if cf.State != client.Complete && cf.Reason != "it was not admitted in time" {
			s.Errorf("coflow %s is %v: %s", cf.Name, cf.State, cf.Reason)
		}
	}
	s.Logf("%d shuffles; the coflows that are still retained: %v", *soakShuffles, states)
}
