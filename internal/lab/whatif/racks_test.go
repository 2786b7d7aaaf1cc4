package whatif

import (
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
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
	return must(must(New(status, record)).Play(t.Context(), 1)).All.Enforced.Mean
}

// OJ5
func TestFlowsWithinRacksAreNotPlayedThroughUplinks(t *testing.T) {
	if got := playInTwoRacks(t, "a b b a", [2]coflow.Host{0, 3}, [2]coflow.Host{1, 2}); got < 250 || got > 300 {
		t.Errorf("it takes %g ms, want 250", got)
	}
}

func TestFlowsThatCrossUplinksBothWaysArePlayedThroughThem(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "OG3", Symptom: "want 1000"}) {
		return
	}
	if got := playInTwoRacks(t, "a b b a", [2]coflow.Host{0, 2}, [2]coflow.Host{1, 3}); got < 1000 {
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
