package workload

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestMoreDriversShareATenantsCoflows(t *testing.T) {
	w, err := Generate("steady", Shape{Hosts: 250, Length: 10 * time.Second, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	busiest := func() int {
		driven := map[coflow.Host]int{}
		for i := range w.Coflows {
			c := &w.Coflows[i]
			h := w.DriverOf(c)
			if int(h) >= w.Hosts || w.Drivers <= 1 && h != w.Driver(c.Tenant) {
				t.Fatalf("with %d drivers, host %d drives %s", w.Drivers, h, c.ID)
			}
			driven[h]++
		}
		return slices.Max(slices.Collect(maps.Values(driven)))
	}
	alone := busiest()
	for _, w.Drivers = range []int{5, w.Hosts} {
		if shared := busiest(); shared > alone/3 {
			t.Errorf("the busiest host drives %d coflows with %d drivers for each tenant, and %d with one", shared, w.Drivers, alone)
		}
	}
}
