package whatif

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// playInTwoRacks returns how long one coflow would take. Each flow needs 250 ms of a port, or 1,000 of an uplink.
func playInTwoRacks(t *testing.T, racks string, pairs ...[2]coflow.Host) float64 {
	var flows []workload.Flow
	for _, p := range pairs {
		flows = append(flows, workload.Flow{Src: p[0], Dst: p[1], Bytes: 12_500 * coflow.KB})
	}
	status, record := observe(&workload.Workload{
		Hosts: 4, Link: 400 * coflow.Mbps, Tenants: []workload.Tenant{{Name: "ann", Weight: 1}}, Coflows: []workload.Coflow{{Flows: flows}},
	})
	status.Settings.Scale = new(20.0)
	status.Racks = []*apiv1.Rack{{Name: "a", UplinkMbps: 100}, {Name: "b", UplinkMbps: 100}, {Name: "c"}}
	for h, rack := range strings.Fields(racks) {
		status.Hosts[h].Rack = rack
	}
	observeCrossings(status, record.Coflows[0], flows)
	return must(must(New(status, record)).Play(t.Context(), 1)).All.Enforced.Mean
}

// observeCrossings adds what agents report of the bytes that leave a rack.
func observeCrossings(status *apiv1.GetStatusResponse, c *apiv1.ObservedCoflow, flows []workload.Flow) {
	for _, f := range flows {
		if status.Hosts[f.Src].Rack == status.Hosts[f.Dst].Rack {
			continue
		}
		for host, ports := range map[coflow.Host][]*apiv1.ObservedPort{f.Src: c.Senders, f.Dst: c.Receivers} {
			ports[slices.IndexFunc(ports, func(p *apiv1.ObservedPort) bool { return p.Host == uint32(host) })].CrossedBytes += int64(f.Carried())
		}
	}
}

func TestMadeUpFlowsLoadEveryUplinkAsTheRealOnesDid(t *testing.T) {
	totals := func(flows []workload.Flow) (all [2][4]coflow.Bytes) {
		for _, f := range flows {
			if f.Src/8 != f.Dst/8 {
				all[coflow.Egress][f.Src/8] += f.Carried()
				all[coflow.Ingress][f.Dst/8] += f.Carried()
			}
		}
		return all
	}
	for _, kind := range []string{"peak", "alltoall", "crowded", "habits"} {
		real := must(workload.Generate(kind, workload.Shape{Hosts: 32, Length: 2 * time.Second, Stretch: 1, Seed: 2}))
		status, record := observe(real)
		for i, h := range status.Hosts {
			h.Rack = fmt.Sprint(i / 8) // The hosts keep their numbers.
			status.Racks = append(status.Racks, &apiv1.Rack{Name: h.Rack, UplinkMbps: 100})
		}
		for i, c := range real.Coflows {
			observeCrossings(status, record.Coflows[i], c.Flows)
		}
		for i, made := range must(New(status, record)).Workload.Coflows {
			if got, want := totals(made.Flows), totals(real.Coflows[i].Flows); got != want {
				t.Fatalf("%s: coflow %d loads the uplinks with %v, want %v", kind, i, got, want)
			}
		}
	}
}

// OJ5
func TestFlowsWithinRacksAreNotPlayedThroughUplinks(t *testing.T) {
	if got := playInTwoRacks(t, "a b b a", [2]coflow.Host{0, 3}, [2]coflow.Host{1, 2}); got < 250 || got > 300 {
		t.Errorf("it takes %g ms, want 250", got)
	}
}

func TestFlowsThatCrossUplinksBothWaysArePlayedThroughThem(t *testing.T) {
	if got := playInTwoRacks(t, "a b b a", [2]coflow.Host{0, 2}, [2]coflow.Host{1, 3}); got < 1000 || got > 1200 {
		t.Errorf("it takes %g ms, want 1000", got)
	}
}

// OG3. The flow takes 250 ms of a port, and 1,000 of an uplink. Rack c has none declared.
func TestAFlowIsPlayedThroughTheUplinksThatItCrossed(t *testing.T) {
	for racks, want := range map[string]float64{"a b a b": 1000, "b a a a": 1000, "c a c c": 1000, "b b a b": 250, "c c a b": 250, "a a a a": 250} {
		if got := playInTwoRacks(t, racks, [2]coflow.Host{0, 1}); got < want || got > 1.2*want {
			t.Errorf("with hosts in the racks %s it takes %g ms, want %g", racks, got, want)
		}
	}
}
