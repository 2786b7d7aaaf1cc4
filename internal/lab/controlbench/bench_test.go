package controlbench

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

func TestMain(m *testing.M) {
	cluster.RunChild()
	RunChild()
	os.Exit(m.Run())
}

func TestEveryCoflowCompletesThroughAFailover(t *testing.T) {
	r, err := Run(t.Context(), Options{
		Agents: 20, Coflows: 30, Churn: 1, Wide: 1, RegisterRate: 10, Failover: true, Duration: 2 * time.Second, Seed: 1,
	}, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	r.Print(t.Output())
	if r.Unfinished > 0 {
		t.Error(r.Err())
	}
	for name, figure := range map[string]float64{
		"messages": r.MessagesPerS, "leases": r.LeasesPerS, "registrations": r.RegistrationsPerS, "cores": r.LeaderCores,
		"memory": r.LeaderRSSMB, "plan": r.Plan.P50, "staleness": r.Staleness.P50, "complete": r.Complete.P50, "failover": r.FailoverMS,
		"unsaved": r.Unsaved.P50,
	} {
		if !(figure > 0) {
			t.Errorf("%s is %v", name, figure)
		}
	}
}

func TestTrafficHasTheWantedCoflows(t *testing.T) {
	const length = 10 * time.Second
	for _, want := range []int{0, 40, 600} {
		traffic, err := newTraffic(Options{Agents: 400, Coflows: want, Churn: 1, Duration: length, Seed: 1})
		if err != nil {
			t.Fatal(err)
		}
		if got := meanActive(traffic.arrivals, length) + float64(len(traffic.standing)); math.Abs(got-float64(want)) > 0.2*float64(want) {
			t.Errorf("%.0f coflows are active on average, want %d", got, want)
		}
	}
}
