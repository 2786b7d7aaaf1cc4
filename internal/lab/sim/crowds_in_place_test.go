//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func inPlace(hosts int, link coflow.Rate, coflows ...workload.Coflow) Config {
	tenants := []workload.Tenant{{Name: "a", Weight: 1}, {Name: "b", Weight: 1}}
	w := &workload.Workload{Hosts: hosts, Link: link, Scale: float64(25_000 * coflow.Mbps / link), Tenants: tenants, Coflows: coflows}
	return Config{Workload: w, Settings: coflow.DefaultSettings(), Seed: 1, Transports: InPlace}
}

// toHostZero has a flow from each of so many other hosts, which together take some time of a port.
func toHostZero(senders int, link coflow.Rate, length time.Duration) workload.Coflow {
	c := workload.Coflow{ID: "incast"}
	for src := range coflow.Host(senders) {
		c.Flows = append(c.Flows, workload.Flow{Src: 1 + src, Bytes: link.Over(length) / coflow.Bytes(senders)})
	}
	return c
}

// The senders' agents all stop for so long that their credit expires, and all come back together.
func TestManySendersInPlaceWhoseCreditHasExpired(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	const senders, link = 1500, 25_000 * coflow.Mbps
	for _, length := range []time.Duration{60 * time.Millisecond, 400 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second} {
		t.Run(length.String(), func(t *testing.T) {
			t.Parallel()
			c := inPlace(1+senders, link, toHostZero(senders, link, length+2*time.Second))
			for sender := range senders {
				c.Faults = append(c.Faults, fault.Fault{Kind: fault.PauseAgent, Target: 1 + sender, Start: time.Second, Length: length})
			}
			play(t, c)
		})
	}
}

func TestManyStarvedCoflowsInPlaceOnASlowPort(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	for _, starved := range []int{100, 1000} {
		for _, slice := range []float64{0.1, 0.4} {
			for _, faults := range [][]fault.Fault{nil, {{Kind: fault.KillCoordinators, Start: 3 * time.Second, Length: 8 * time.Second}}} {
				t.Run(fmt.Sprint(starved, slice, faults), func(t *testing.T) {
					t.Parallel()
					c := inPlace(5, slowLink, toHostZero(4, slowLink, 10*time.Second))
					for i := range starved {
						flow := workload.Flow{Src: coflow.Host(1 + i%4), Bytes: slowLink.Over(10*time.Second) / coflow.Bytes(starved)}
						at := time.Second + time.Duration(i)*time.Millisecond
						c.Workload.Coflows = append(c.Workload.Coflows, workload.Coflow{ID: fmt.Sprint(i), Tenant: 1, At: at, Flows: []workload.Flow{flow}})
					}
					c.Settings.Slice, c.Faults = slice, faults
					play(t, c)
				})
			}
		}
	}
}

func TestTheWidestSliceInPlace(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	for _, faults := range []string{"", "kill-coordinators@3s+70s"} {
		t.Run(faults, func(t *testing.T) {
			t.Parallel()
			c := scenario(t, "squeeze", 4, randomLength, 1, faults)
			c.Workload.ScaleDown(250)
			c.Settings.Slice, c.Transports = 0.4, InPlace
			if play(t, c).Promises["tenant_share"].Checked == 0 {
				t.Error("no share was checked")
			}
		})
	}
}

// On these ports a segment is larger than a frame, and on the slowest it is more than a flow may have in 100 ms.
func TestOneFlowInPlaceKeepsToTheFloorOfASlowPort(t *testing.T) {
	t.Parallel()
	for _, link := range []coflow.Rate{2.5, 4, 10, 25, 40} {
		for _, slice := range []float64{0.01, 0.1, 0.23} {
			t.Run(fmt.Sprint(link*coflow.Mbps, slice), func(t *testing.T) {
				t.Parallel()
				c := inPlace(2, link*coflow.Mbps, toHostZero(1, link*coflow.Mbps, 12*time.Second))
				c.Settings.Slice = slice
				c.Faults = []fault.Fault{{Kind: fault.KillCoordinators, Start: time.Second, Length: 8 * time.Second}}
				if play(t, c).Promises["floor"].Checked == 0 {
					t.Error("the floor was not checked")
				}
			})
		}
	}
}

// Each connection's floor is far less than a segment, so they draw lots for whole ones, and several can win together.
// By the time that their sender's agent is back, many hold credit.
func TestACrowdAtTheKernelsFloorKeepsToAFullPort(t *testing.T) {
	t.Parallel()
	const connections = 100
	crowd := workload.Coflow{ID: "crowd", Tenant: 1, Flows: slices.Repeat([]workload.Flow{{Src: 9, Bytes: 10 * coflow.KB}}, connections)}
	for _, link := range []coflow.Rate{2 * coflow.Mbps, 4 * coflow.Mbps} {
		for _, slice := range []float64{0.01, 0.03} {
			t.Run(fmt.Sprint(link, slice), func(t *testing.T) {
				t.Parallel()
				c := inPlace(10, link, toHostZero(8, link, time.Minute), crowd)
				c.Settings.Slice = slice
				c.Faults = []fault.Fault{{Kind: fault.KillAgent, Target: 9, Start: 500 * time.Millisecond, Length: 50 * time.Second}}
				play(t, c)
			})
		}
	}
}

// crowdSize is about as many coflows as a tenant is admitted for one host.
const crowdSize = 250

// crowdBesideASlice starves crowdSize coflows of a light tenant on host 0's egress port, beside one coflow that is due nearly the whole slice.
func crowdBesideASlice(link coflow.Rate, width int) Config {
	const length = 10 * time.Second
	c := inPlace(4, link, workload.Coflow{ID: "heavy", Class: "heavy", At: time.Second, Flows: []workload.Flow{{Dst: 1, Bytes: link.Over(length)}}})
	c.Workload.Tenants[0].Weight = 99
	for i := range crowdSize {
		crowd := workload.Coflow{ID: fmt.Sprint(i), Tenant: 1, At: time.Second + time.Duration(i)*5*time.Millisecond}
		for j := range width {
			crowd.Flows = append(crowd.Flows, workload.Flow{Dst: coflow.Host(1 + (i+j)%3), Bytes: link.Over(3*length) / coflow.Bytes(crowdSize*width)})
		}
		c.Workload.Coflows = append(c.Workload.Coflows, crowd)
	}
	return c
}

// A segment a second for each coflow takes 29% of the port, or 145% of the slower one.
func TestEachCoflowOfACrowdMovesBesideASlice(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	outage := []fault.Fault{{Kind: fault.KillCoordinators, Start: 5 * time.Second, Length: 8 * time.Second}}
	ports := map[string]struct {
		link          coflow.Rate
		wholeSegments bool
	}{"segments": {10 * coflow.Mbps, true}, "units": {10 * coflow.Mbps, false}, "a slower port": {2 * coflow.Mbps, false}}
	for name, test := range map[string]struct {
		width  int
		slice  float64
		faults []fault.Fault
	}{
		"the widest slice":         {1, 0.4, nil},
		"no lease":                 {1, 0.1, outage},
		"coflows to each receiver": {4, 0.1, nil},
	} {
		for kind, port := range ports {
			t.Run(name+", "+kind, func(t *testing.T) {
				t.Parallel()
				c := crowdBesideASlice(port.link, test.width)
				c.Settings.Slice, c.Faults, c.wholeSegments = test.slice, test.faults, port.wholeSegments
				t.Logf("the longest stall took %.2f s", play(t, c).Promises[report.Progress].Worst)
			})
		}
	}
}

// A segment a second for each coflow would take 145% of the port, so no order of whole segments can keep the promise (T91).
// docs/in-place.md says what holds instead.
func TestACrowdThatNoOrderCanServeTakesTurnsAndHarmsNobodyElse(t *testing.T) {
	t.Parallel()
	const link = 2 * coflow.Mbps
	c := crowdBesideASlice(link, 1)
	c.wholeSegments = true
	r, err := Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	if broken := r.Broken(); !slices.Equal(broken, []string{report.Progress}) {
		t.Errorf("%v broke, want only progress", broken)
	}
	turn := (link * 2 / 3).Time(crowdSize * segment)
	t.Logf("the longest stall took %.2f s", r.Promises[report.Progress].Worst)
	if r.Promises[report.Progress].Worst > turn.Seconds() {
		t.Errorf("that is more than %v, in which two thirds of the port carry a segment for each", turn)
	}
	if stall := r.Classes["heavy"].MaxStallMS; stall >= 1000 {
		t.Errorf("the other tenant stood still for %.0f ms", stall)
	}
}

// The kernel goes on paying its floor for a moment after the gate has taken a connection back.
func TestAFlowInPlaceKeepsToTheFloorWhenAnAgentIsBack(t *testing.T) {
	t.Parallel()
	for _, connections := range []int{1, 2, 6} {
		t.Run(fmt.Sprint(connections), func(t *testing.T) {
			t.Parallel()
			c := inPlace(2, slowLink, toHostZero(1, slowLink, 8*time.Second))
			slow := workload.Flow{Src: 1, Bytes: 30 * coflow.KB, Produce: 1000}
			for i := range connections - 1 {
				c.Workload.Coflows = append(c.Workload.Coflows, workload.Coflow{ID: fmt.Sprint(i), Flows: []workload.Flow{slow}})
			}
			c.Faults = []fault.Fault{{Kind: fault.KillCoordinators, Start: time.Second, Length: 25 * time.Second}}
			for i := range time.Duration(10) {
				c.Faults = append(c.Faults, fault.Fault{Kind: fault.KillAgent, Target: int(i % 2), Start: (4 + 2*i) * time.Second, Length: (150 + 37*i) * time.Millisecond})
			}
			t.Logf("%.3f of the floor", play(t, c).Promises["floor"].Worst)
		})
	}
}

// The crowd's late credit once had the receiver withhold all credit from their common sender. Each new flow also lends to the probes.
func TestATenantOfShortFlowsHasItsShareBesideACrowd(t *testing.T) {
	t.Parallel()
	t.Run("segments", func(t *testing.T) { playShortFlowsBesideACrowd(t, true) })
	t.Run("units", func(t *testing.T) { playShortFlowsBesideACrowd(t, false) })
}

func playShortFlowsBesideACrowd(t *testing.T, wholeSegments bool) {
	t.Parallel()
	const link, flows, period = 2 * coflow.Mbps, 22, 3 * time.Second
	c := crowdBesideASlice(link, 1)
	c.wholeSegments = wholeSegments
	w := c.Workload
	w.Coflows = w.Coflows[1:]
	for i := range w.Coflows {
		w.Coflows[i].Flows[0].Bytes *= 3
	}
	for i := range time.Duration(flows) {
		flow := workload.Flow{Dst: 1, Bytes: link.Over(period / 20)}
		w.Coflows = append(w.Coflows, workload.Coflow{ID: fmt.Sprint("short", i), At: (1 + i) * period, Flows: []workload.Flow{flow}})
	}
	r, err := Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	share := r.Promises[report.TenantShare]
	t.Logf("the tenant was %.2f s short", share.Worst)
	if share.Checked == 0 || slices.Contains(r.Broken(), report.TenantShare) {
		t.Error("its share was not checked, or not paid")
	}
}

// RT1. With no leader, each host's slice takes more of the uplink than its probes may.
func TestCoflowsInPlaceMoveBesideAWideSliceOfASlowUplinkWithNoLeader(t *testing.T) {
	t.Parallel()
	for _, ports := range []float64{0.05, 0.02} {
		t.Run(fmt.Sprint(ports), func(t *testing.T) {
			c := floodedUplink(InPlace, ports)
			c.Undeclared, c.Settings = false, coflow.DefaultSettings()
			c.Settings.Slice = 0.4
			c.Faults = []fault.Fault{{Kind: fault.KillCoordinators, Start: 20 * time.Second, Length: 70 * time.Second}}
			play(t, c)
		})
	}
}
