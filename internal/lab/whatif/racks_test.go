package whatif

import (
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// OG3. The flow takes 250 ms of a port, and 1,000 of an uplink. Rack c has none declared.
func TestAFlowIsPlayedThroughTheUplinksThatItCrossed(t *testing.T) {
	for racks, want := range map[string]float64{"a b a b": 1000, "b a a a": 1000, "c a c c": 1000, "b b a b": 250, "c c a b": 250, "a a a a": 250} {
		flow := workload.Flow{Dst: 1, Bytes: 12_500 * coflow.KB}
		status, record := observe(&workload.Workload{
			Hosts: 4, Link: 400 * coflow.Mbps, Tenants: []workload.Tenant{{Name: "ann", Weight: 1}},
			Coflows: []workload.Coflow{{Flows: []workload.Flow{flow}}},
		})
		status.Settings.Scale = new(20.0)
		status.Racks = []*apiv1.Rack{{Name: "a", UplinkMbps: 100}, {Name: "b", UplinkMbps: 100}, {Name: "c"}}
		for h, rack := range strings.Fields(racks) {
			status.Hosts[h].Rack = rack
		}
		if got := must(must(New(status, record)).Play(t.Context(), 1)).All.Enforced.Mean; got < want || got > 1.2*want {
			t.Errorf("with hosts in the racks %s it takes %g ms, want %g", racks, got, want)
		}
	}
}
