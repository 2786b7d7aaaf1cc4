//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// docs/guarantees.md shows that no scheduler can pass these together with their twins, which are named here.

// Its twin is TestATenantWithOnlyANoisyHost with -slice 0.4, where the same stops are no fault.
func TestBriefStopsThatAreAFaultAtTheFloorWithTheWidestSlice(t *testing.T) {
	testenv.Long(t)
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "G34", Symptom: "tenant_share +BROKEN", Parallel: true}) {
		return
	}
	playScriptWithSlice(t, 0.4, testbed{6, 100 * coflow.Mbps, mixedWeights, []round{{"kill-all noisy-host excuse", 65 * time.Second, 1}}}, mixedLoad)
}

// Its twin is the same run without lower-capacity, in which the agent must serve its share.
func TestAnEmptyDiskWithNobodyToTellOfALoweredCapacity(t *testing.T) {
	testenv.Long(t)
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "G35", Symptom: "port_capacity +BROKEN", Parallel: true}) {
		return
	}
	t.Parallel()
	c := scenario(t, "peak", 4, 20*time.Second, 1,
		"cut-agent:1@5s+20s,cut-agent:2@5s+20s,cut-agent:3@5s+20s,lower-capacity:0@6s+18s,cut-agent:0@8s+15s,wipe-agent:0@9s")
	c.Workload.ScaleDown(250)
	play(t, c)
}
