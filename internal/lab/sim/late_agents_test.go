//go:build !race

package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// stopsOfAgents stops each agent for 5 to 90 ms at a time, and lets it run for up to some time in between.
func stopsOfAgents(hosts int, runs, until time.Duration) (stops []fault.Fault) {
	dice := rand.New(rand.NewPCG(1, 1))
	for host := range hosts {
		for at := time.Second / 2; at < until; at += ms + time.Duration(dice.Int64N(int64(runs))) {
			stops = append(stops, fault.Fault{Kind: fault.PauseAgent, Target: host, Start: at, Length: 5*ms + time.Duration(dice.Int64N(int64(85*ms)))})
			at = stops[len(stops)-1].End()
		}
	}
	slices.SortFunc(stops, func(a, b fault.Fault) int { return cmp.Compare(a.Start, b.Start) })
	return stops
}

// Every port is full both ways, with three coflows. The agents stand still for half of the time.
func TestPortsStayNearlyFullWhileTheirAgentsAreLate(t *testing.T) {
	t.Parallel()
	const hosts, link, length = 4, 400 * coflow.Mbps, 3 * time.Second
	c := inPlace(hosts, link)
	c.clockedFlows = 32
	for i := range 3 {
		mesh := workload.Coflow{ID: string(rune('a' + i)), Tenant: i % 2}
		for src := range coflow.Host(hosts) {
			for hop := range coflow.Host(hosts - 1) {
				mesh.Flows = append(mesh.Flows, workload.Flow{Src: src, Dst: (src + 1 + hop) % hosts, Bytes: link.Over(length) / 3 / (hosts - 1)})
			}
		}
		c.Workload.Coflows = append(c.Workload.Coflows, mesh)
	}
	onTime := play(t, c).MakespanMS
	c.Faults = stopsOfAgents(hosts, 100*ms, 2*length)
	late := play(t, c).MakespanMS
	t.Logf("%.0f ms on time, and %.0f ms late", onTime, late)
	if late > 1.1*onTime {
		t.Error("that is over a tenth longer")
	}
}
