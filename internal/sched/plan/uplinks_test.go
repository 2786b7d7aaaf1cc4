package plan

import (
	"reflect"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestAnUplinksSliceIsDividedByWeightAndThenByFlow(t *testing.T) {
	settings := coflow.DefaultSettings()
	settings.Slice = 0.25 // With the margin, that is half of the uplink.
	p := New(0, Config{})
	p.Configure(0, Cluster{
		Settings: settings, Weights: map[coflow.Tenant]float64{0: 3, 1: 1, 2: 4}, Hosts: map[coflow.Host]coflow.Rate{0: 1, 1: 1, 2: 1},
		Racks: []Rack{{Uplink: 1600, Hosts: []coflow.Host{0, 1}}},
	})
	report := func(now coflow.Time, id coflow.Host, crossings ...wire.Crossing) {
		h := p.hosts[id]
		h.inContact, h.heardAt, h.crossings = true, now, crossings
	}
	check := func(now coflow.Time, id coflow.Host, want ...wire.UplinkShare) {
		t.Helper()
		p.countCrossings(now)
		if got := p.appendUplinkShares(nil, p.hosts[id]); !reflect.DeepEqual(got, want) {
			t.Errorf("at %v host %d is told %v, want %v", now, id, got, want)
		}
	}
	one := wire.Crossing{Tenant: 0, Flows: [2]uint32{1, 0}}
	report(0, 0, one, wire.Crossing{Tenant: 2})
	report(0, 1, wire.Crossing{Tenant: 0, Flows: [2]uint32{2, 0}}, wire.Crossing{Tenant: 1, Flows: [2]uint32{5, 1}})
	report(0, 2, one)
	check(0, 0, wire.UplinkShare{Tenant: 0, PerFlow: [2]coflow.Rate{200, 600}}, wire.UplinkShare{Tenant: 2, PerFlow: [2]coflow.Rate{400, 640}})
	check(0, 2)

	report(time.Second, 0, one) // The other host has fallen silent.
	check(time.Second, 0, wire.UplinkShare{Tenant: 0, PerFlow: [2]coflow.Rate{800, 800}})
}
