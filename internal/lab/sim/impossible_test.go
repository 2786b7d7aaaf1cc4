//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// journal/decisions/limits-of-the-promises.md shows that no scheduler can keep every promise both in these and in their twins, which are named here.
// So each may break only the promises that the document names, and only as far as it says.

// Its twin is TestATenantWithOnlyANoisyHost with -slice 0.4, where the same stops are no fault.
func TestBriefStopsThatAreAFaultAtTheFloorWithTheWidestSlice(t *testing.T) {
	testenv.Long(t)
	r := runScript(t, scriptSettings(0.4), testbed{6, 100 * coflow.Mbps, mixedWeights, []round{{"kill-all noisy-host excuse", 65 * time.Second, 1}}}, mixedLoad)
	expectAtWorst(t, r, map[string]float64{report.TenantShare: 15}) // in seconds: the tenant keeps three quarters of its share
}

// Its twin is the same run without lower-capacity, in which the agent must serve its share.
func TestAnEmptyDiskWithNobodyToTellOfALoweredCapacity(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	// The agent keeps to the floor of its former capacity, which is half of that and a bucket.
	expectAtWorst(t, missALoweredCapacity(t, Streams), map[string]float64{report.PortCapacity: 0.55 / fault.LoweredTo, report.Floor: 1 / fault.LoweredTo})
}

func TestAnEmptyDiskKeepsToALoweredCapacity(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "G35", Symptom: report.Floor + ": ", Parallel: true}) {
		return
	}
	expectAtWorst(t, missALoweredCapacity(t, Streams), nil)
}

func missALoweredCapacity(t *testing.T, transports Transports) *report.Report {
	c := scenario(t, "peak", 4, 20*time.Second, 1,
		"cut-agent:1@5s+20s,cut-agent:2@5s+20s,cut-agent:3@5s+20s,lower-capacity:0@6s+18s,cut-agent:0@8s+15s,wipe-agent:0@9s")
	c.Transports = transports
	c.Workload.ScaleDown(250)
	r, err := Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// expectAtWorst demands that all coflows finish, and that every promise holds but for those with a limit here.
func expectAtWorst(t *testing.T, r *report.Report, limits map[string]float64) {
	t.Helper()
	if r.Unfinished > 0 {
		t.Errorf("%d coflows did not finish", r.Unfinished)
	}
	for promise, verdict := range r.Promises {
		if limit, limited := limits[promise]; verdict.Void || verdict.Fails() && (!limited || verdict.Worst > limit) {
			t.Errorf("%s: %+v", promise, verdict)
		}
	}
}
