//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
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

// floodedUplink has a giant on two pairs of hosts, and on two others a tenant whose small coflows would fill the uplink for over a minute.
// The slices of those four ports come to 0.4 of one.
func floodedUplink(transports Transports, ports float64) Config {
	takes := func(d time.Duration) time.Duration { return time.Duration(float64(d) * ports / 2) }
	coflows := []workload.Coflow{across("giant", 0, 0, 2, takes(32*time.Second))}
	for at := time.Duration(0); at < 40*time.Second; at += time.Second / 2 {
		flood := across("flood", at, 2, 2, takes(time.Second*3/4))
		flood.Tenant = 1
		coflows = append(coflows, flood)
	}
	c := inTwoRacks(transports, coflows...)
	c.Undeclared, c.Workload.Racks.Uplink = true, rackLink*coflow.Rate(ports)
	return c
}

func TestSharesBehindAnUndeclaredUplink(t *testing.T) {
	t.Parallel()
	for _, transports := range []Transports{Streams, InPlace} {
		t.Run("are those of the ports if they fit, "+transports.String(), func(t *testing.T) {
			t.Parallel()
			c := floodedUplink(transports, 0.5)
			c.portsOnly = true
			play(t, c)
		})
		t.Run("are otherwise those of a declared one, "+transports.String(), func(t *testing.T) {
			t.Parallel()
			const needed = 32 + 60
			atMost(t, "the makespan in seconds", play(t, floodedUplink(transports, 0.05)).MakespanMS/1000, needed/0.95)
		})
	}
}
