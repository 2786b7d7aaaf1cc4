package survey

import (
	"math"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

func TestAHistoryKeepsAnHourAndATenantSeesItsOwn(t *testing.T) {
	var h History
	var samples []Sample
	for now := time.Second; now <= 2*time.Hour; now += time.Second {
		busy := Host{Live: true, Capacity: 1000}
		if now%(2*time.Second) == 0 {
			busy.Moved = [2]coflow.Rate{1000, 500}
		}
		p := &Summary{At: now, Hosts: map[coflow.Host]Host{7: busy, 3: {}}}
		fresh := []Completion{{Tenant: 1, Small: true, Slowdown: 2}, {Tenant: 2, Small: true, Slowdown: 9}, {Tenant: 1, Slowdown: 100}}
		samples = h.Add(p, fresh, map[coflow.Tenant]int{1: 4, 2: 6})
	}
	last := samples[len(samples)-1]
	if len(samples) != 360 || last.At != 2*time.Hour || math.Abs(float64(last.Moved)-250) > 1e-6 || last.Silent != 1 {
		t.Errorf("%d samples, of which the last is %+v", len(samples), last)
	}
	if all, own := last.WorkOf(registry.Caller{Admin: true}), last.WorkOf(registry.Caller{Tenant: 1}); all != (Work{10, 2, 9}) || own != (Work{4, 2, 2}) {
		t.Errorf("an administrator sees %+v, and a tenant %+v", all, own)
	}
	busy, _ := last.Host(7)
	if _, live := last.Host(3); live || busy.Moved != [2]uint8{50, 25} {
		t.Errorf("the silent host is live: %v; the busy one moved %v", live, busy.Moved)
	}
}
