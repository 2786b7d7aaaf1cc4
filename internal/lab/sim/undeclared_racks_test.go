//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

func busyRacks(t *testing.T) Config {
	w, err := workload.Generate("racks", workload.Shape{Hosts: 48, Length: 6 * time.Second, Seed: 1, Racks: workload.RackShape{Hosts: 16, Load: 1.5}})
	if err != nil {
		t.Fatal(err)
	}
	w.ScaleDown(250)
	return Config{Seed: 1, Threads: 1, Workload: w}
}

// The median is about 1.8, and 2.1 if nothing yields.
func TestLargeCoflowsYieldOnUplinksThatNobodyHasDeclared(t *testing.T) {
	t.Parallel()
	c := busyRacks(t)
	c.Undeclared = true
	atMost(t, "the median small slowdown", play(t, c).Sizes["small"].Slowdown.P50, 1.95)
}
