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
	testenv.Long(t)
	const senders, link = 1500, 25_000 * coflow.Mbps
	for _, length := range []time.Duration{60 * time.Millisecond, 400 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second} {
		t.Run(length.String(), func(t *testing.T) {
			c := inPlace(1+senders, link, toHostZero(senders, link, length+2*time.Second))
			for sender := range senders {
				c.Faults = append(c.Faults, fault.Fault{Kind: fault.PauseAgent, Target: 1 + sender, Start: time.Second, Length: length})
			}
			play(t, c)
		})
	}
}

func TestManyStarvedCoflowsInPlaceOnASlowPort(t *testing.T) {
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
