//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// isExpectedToBreak marks a test in which an open bug breaks a promise.
func isExpectedToBreak(t *testing.T, bug, promise string) bool {
	return testenv.ExpectedToFail(t, testenv.Bug{ID: bug, Symptom: "promises broken: .*" + promise, Parallel: true})
}

// crowdToHostZero has coflows of one flow each, from two tenants and so many other hosts in turn.
func crowdToHostZero(coflows, senders int, size coflow.Bytes) (crowd []workload.Coflow) {
	for i := range coflows {
		flow := workload.Flow{Src: coflow.Host(1 + i%senders), Bytes: size}
		crowd = append(crowd, workload.Coflow{ID: fmt.Sprint(i), Tenant: i % 2, Flows: []workload.Flow{flow}})
	}
	return crowd
}

func TestSharesBehindAnUndeclaredUplinkThatTheSlicesOverfill(t *testing.T) {
	if isExpectedToBreak(t, "G83", "tenant_share") {
		return
	}
	c := floodedUplink(Streams, 0.2)
	c.portsOnly = true
	play(t, c)
}

// One host's tenant is due nine tenths of the uplink's slice, and seven other hosts are busy.
func TestTheShareOfADeclaredUplinkWithNoLeader(t *testing.T) {
	if isExpectedToBreak(t, "U34", "tenant_share") {
		return
	}
	coflows := []workload.Coflow{across("giant", 0, 0, 1, 8*time.Second)}
	for at := time.Duration(0); at < 10*time.Second; at += time.Second / 8 {
		flood := across("flood", at, 1, 7, 180*ms)
		flood.Tenant = 1
		coflows = append(coflows, flood)
	}
	c := inTwoRacks(Streams, coflows...)
	c.Workload.Racks.Uplink, c.Workload.Tenants[0].Weight = 0.4*rackLink, 9
	c.Settings = coflow.DefaultSettings()
	c.Settings.Slice = 0.4
	c.Faults = []fault.Fault{{Kind: fault.KillCoordinators, Start: 11 * time.Second, Length: 70 * time.Second}}
	play(t, c)
}

func TestABurstOfCoflowsOnAHostThatLacksProcessorTime(t *testing.T) {
	if isExpectedToBreak(t, "U33", "progress") {
		return
	}
	c := inPlace(6, slowLink, crowdToHostZero(1700, 5, 10*coflow.KB)...)
	for i := range c.Workload.Coflows {
		c.Workload.Coflows[i].At = time.Second
	}
	c.Transports, c.SlowHosts, c.Threads = Streams, 0.2, 1
	play(t, c)
}

// About one seed in eight broke it while a gate and its kernel could both pay a lane.
func TestASlowPortInPlaceKeepsToTheFloorWhenItsLinksBreak(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := inPlace(4, 10*coflow.Mbps, crowdToHostZero(18, 3, 500*coflow.KB)...)
			c.Seed, c.Threads = seed, 1
			c.Faults = []fault.Fault{
				{Kind: fault.KillCoordinators, Start: time.Second, Length: 8 * time.Second},
				{Kind: fault.BreakLinks, Start: 4 * time.Second, Length: 47 * ms},
			}
			play(t, c)
		})
	}
}

// These are the first seconds of torture's seed 940010. The stall depends on just when the port is cut, so many moments are played.
func TestACrowdInPlaceMovesWheneverItsPortIsCut(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	const until = 4 * time.Second
	for later := 200 * ms; later > -200*ms; later -= 4 * ms {
		t.Run(later.String(), func(t *testing.T) {
			t.Parallel()
			c, err := Harsh(940010)
			if err != nil {
				t.Fatal(err)
			}
			c.Transports, c.Threads = InPlace, 1
			c.Workload.ScaleDown(250)
			c.Workload.Coflows = slices.DeleteFunc(c.Workload.Coflows, func(cf workload.Coflow) bool { return cf.At > until })
			c.Faults = slices.DeleteFunc(c.Faults, func(f fault.Fault) bool { return f.Start > until })
			c.Faults[slices.IndexFunc(c.Faults, func(f fault.Fault) bool { return f.Kind == fault.LowerCapacity })].Start += later
			play(t, c)
		})
	}
}

// The cut leaves 250 coflows for each Mbps, beside the widest slice. They stall for 1.6 s, whatever the dice.
func TestACrowdInPlaceMovesOnAPortThatIsCutFarBelowItsNeed(t *testing.T) {
	if isExpectedToBreak(t, "T91", "progress") {
		return
	}
	c := crowdBesideASlice(4*coflow.Mbps, 1)
	c.Settings.Slice, c.Threads = 0.4, 1
	c.Faults = []fault.Fault{{Kind: fault.LowerCapacity, Start: 4 * time.Second, Length: 5 * time.Second}}
	play(t, c)
}

// RY1. The count settles while both hosts of a connection are muted. The connection runs on, and the leader changes.
func TestACountThatSettledWithoutItsHostsGoesOnAfterAFailover(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	playHarshWith(t, InPlace, 1586018)
}

// The receiver's agent is dead, and its sender has no lease.
func TestAGateWithoutALeaseAddsNothingToTheKernelsFloor(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	play(t, harsh(t, InPlace, 1586005))
}

// This seed has shown RY2, which is open. Any change to a core draws another run, so a pass does not show that the bug is gone.
func TestTheShareOfALightTenantOnASlowPathThatFills(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	play(t, harsh(t, Streams, 3585053))
}

// SH1
func TestACrowdOfUnitProbesMoves(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	play(t, harsh(t, InPlace, 7586016))
}

// In an outage, a receiver reboots and its sender then loses its disk.
func TestACountOutlivesARebootAndALostDiskInAnOutage(t *testing.T) {
	if isExpectedToBreak(t, "SD1", "service_rollback") {
		return
	}
	play(t, harsh(t, InPlace, 7710002))
}

// The port has 2,040 coflows.
func TestACrowdInPlaceMovesAfterItsReceiversAgentRestarts(t *testing.T) {
	if isExpectedToBreak(t, "SD2", "progress") {
		return
	}
	play(t, harsh(t, InPlace, 7710016))
}

func TestAnIngressPortWithoutALeaseKeepsToTheFloor(t *testing.T) {
	if isExpectedToBreak(t, "SD3", "floor") {
		return
	}
	play(t, harsh(t, InPlace, 5510002))
}
