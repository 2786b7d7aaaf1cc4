package spark

import (
	"flag"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

var (
	// This checks Spark's results under random faults. It is off because it is too slow for every run. Turn it on after a
	// change to connections or counts. No gain was measured, and no journal entry covers it.
	havocFor  = flag.Duration("havoc", 0, "how long TestResultsUnderRandomFaults injects faults; it is skipped without this")
	havocSeed = flag.Uint64("havoc-seed", 1, "draws those faults")
)

// TestResultsUnderRandomFaults is a search that takes minutes, for audits. TestFaultsMidShuffle is what CI runs.
func TestResultsUnderRandomFaults(t *testing.T) {
	if *havocFor == 0 {
		t.Skip("give -havoc a duration")
	}
	eachVersion(t, func(t *testing.T, version string) {
		t.Run("tunnels", func(t *testing.T) {
			compareUnderFaults(start(t, version, cluster.Options{Hosts: 4, Capacity: 200 * coflow.Mbps, Faulty: true}, nil))
		})
		t.Run("in place", func(t *testing.T) {
			o := cluster.Options{Hosts: 4, Capacity: 200 * coflow.Mbps, Faulty: true}
			o.Network = network(t, o.Hosts)
			inPlace, err := cluster.InPlaceOn(o.Network)
			if err != nil {
				testenv.Missing(t, err)
			}
			o.Edit = func(c *config.Cluster) { c.InPlace = inPlace }
			compareUnderFaults(start(t, version, o, nil))
		})
	})
}

func compareUnderFaults(r rig) {
	jobs := []Job{{"aggregate", 30_000, 6}, {"sort", 30_000, 6}, {"skewed_join", 30_000, 6}, {"joins", 100_000, 6}, {"large_blocks", 20_000, 6}, {"queries_at_once", 8_000, 6}}
	want := map[Job]string{}
	stock := r.submit("stock", demanding)
	for _, job := range jobs {
		want[job] = r.run(stock, job)
	}
	stock.Close()

	app := r.submit("tormented", demanding.with(r.Plugin(tenant)))
	for h := range r.Workers {
		if err := r.KeepAgentDisk(h); err != nil {
			r.Error(err)
		}
	}
	until := time.Now().Add(*havocFor)
	var lanes sync.WaitGroup
	defer lanes.Wait()
	for lane, kinds := range [][]fault.Kind{
		{fault.KillLeader, fault.PauseLeader, fault.CutLeader, fault.KillCoordinators, fault.CutLeaderAgents},
		{fault.KillAgent, fault.PauseAgent, fault.CutAgent, fault.WipeAgent, fault.RewindAgent, fault.BreakLinks},
	} {
		lanes.Go(func() { r.havoc(rand.New(rand.NewPCG(*havocSeed, uint64(lane))), kinds, until) })
	}
	var results int
	for ; time.Now().Before(until); results++ {
		job := jobs[results%len(jobs)]
		if got := r.run(app, job); got != want[job] {
			r.Errorf("%s gave %s, and stock Spark %s", job.Name, got, want[job])
		}
	}
	lanes.Wait()

	var all []client.Coflow
	r.await("every coflow's end", func() bool {
		all = must(r.Admin.List(r.ctx, client.Filter{}))(r)
		for _, cf := range all {
			if !cf.State.Ended() {
				return false
			}
		}
		return true
	})
	for _, cf := range all {
		if cf.State != client.Complete {
			r.Errorf("coflow %q is %v: %s", cf.Name, cf.State, cf.Reason)
		}
	}
	stats := must(app.Stats(r.ctx))(r)
	if stats.FailedTasks+stats.StageRetries != 0 {
		r.Error("Spark noticed a fault")
	}
	r.Logf("%d results, %d coflows, %+v", results, len(all), stats)
}

// havoc injects one fault after another.
func (r rig) havoc(random *rand.Rand, kinds []fault.Kind, until time.Time) {
	injected, err := r.Havoc(r.ctx, random, kinds, r.Workers, func() bool { return !time.Now().Before(until) })
	if err != nil {
		r.Error(err)
	}
	r.Log("faults:", injected)
}
