package controlbench

import (
	"math"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestMain(m *testing.M) {
	cluster.RunChild()
	RunChild()
	os.Exit(m.Run())
}

func TestEveryCoflowCompletesThroughAFailover(t *testing.T) { completeThroughAFailover(t, false) }

func TestEveryCoflowOfConnectionsCompletesThroughAFailover(t *testing.T) {
	testenv.Long(t)
	completeThroughAFailover(t, true)
}

func completeThroughAFailover(t *testing.T, inPlace bool) {
	r, err := Run(t.Context(), Options{
		InPlace: inPlace, Agents: 20, Coflows: 30, Churn: 1, Wide: 1, RegisterRate: 10, Failover: true, Duration: 2 * time.Second, Seed: 1,
	}, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	r.Print(t.Output())
	if r.Unfinished > 0 || r.Rollback.Broken > 0 {
		t.Error(r.Err())
	}
	for name, figure := range map[string]float64{
		"messages": r.MessagesPerS, "leases": r.LeasesPerS, "registrations": r.RegistrationsPerS, "cores": r.LeaderCores,
		"memory": r.LeaderRSSMB, "plan": r.Plan.P50, "staleness": r.Staleness.P50, "complete": r.Complete.P50, "failover": r.FailoverMS,
		"unsaved": r.Unsaved.P50, "counts checked": float64(r.Rollback.Checked),
	} {
		if !(figure > 0) {
			t.Errorf("%s is %v", name, figure)
		}
	}
}

func TestPartsOnSeveralMachinesAddUp(t *testing.T) {
	testenv.Long(t)
	o := Options{Agents: 20, Coflows: 30, Churn: 1, RegisterRate: 20, Duration: time.Second, Seed: 1}
	c, err := startCoordinators(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	start := time.Now().Add(8 * time.Second)
	parts := make([]Part, 2)
	var machines errgroup.Group
	for i := range parts {
		machines.Go(func() error {
			part, err := Play(t.Context(), o, c.Layout, Share{i, len(parts)}, start, t.Output())
			if err == nil {
				parts[i] = *part
			}
			return err
		})
	}
	if err := machines.Wait(); err != nil {
		t.Fatal(err)
	}
	r, err := Merge(parts...)
	if err != nil {
		t.Fatal(err)
	}
	if r.Unfinished > 0 || r.ActiveCoflows < 24 || r.LeasesPerS == 0 {
		t.Errorf("the parts came to %+v", r)
	}
	if _, err := Merge(parts[0], parts[0]); err == nil {
		t.Error("a part was counted twice")
	}
}

func TestAPreparedClusterIsValid(t *testing.T) {
	dir := t.TempDir()
	if err := Prepare(dir, 50, []string{"10.0.0.1:7400"}); err != nil {
		t.Fatal(err)
	}
	c, err := config.Load(config.Layout(dir).File())
	if err != nil {
		t.Fatal(err)
	}
	if len(c.Hosts) != 50 || c.Coordinators[0].Agents != "10.0.0.1:7402" {
		t.Errorf("it has %d hosts and the coordinators %+v", len(c.Hosts), c.Coordinators)
	}
}

func TestTrafficHasTheWantedCoflows(t *testing.T) {
	const length = 10 * time.Second
	for _, want := range []int{0, 40, 600} {
		traffic, err := newTraffic(Options{Agents: 400, Coflows: want, Churn: 1, Duration: length, Seed: 1})
		if err != nil {
			t.Fatal(err)
		}
		if got := meanActive(traffic.arrivals, length) + float64(len(traffic.longLived)); math.Abs(got-float64(want)) > 0.2*float64(want) {
			t.Errorf("%.0f coflows are active on average, want %d", got, want)
		}
	}
}
