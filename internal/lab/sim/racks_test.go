package sim

import (
	"reflect"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

const rackLink = 100 * coflow.Mbps

// inTwoRacks plays coflows on hosts 0 to 7 and 8 to 15, whose uplinks are oversubscribed 4:1.
func inTwoRacks(transports Transports, coflows ...workload.Coflow) Config {
	return Config{Seed: 1, Threads: 1, Transports: transports, Workload: &workload.Workload{
		Hosts: 16, Link: rackLink, Racks: workload.Racks{Hosts: 8, Uplink: 2 * rackLink}, Scale: 250,
		Tenants: []workload.Tenant{{Name: "a", Weight: 1}, {Name: "b", Weight: 1}}, Coflows: coflows,
	}}
}

// across has so many hosts send to their counterparts in the other rack. Together they need the uplink for some time.
func across(class string, at time.Duration, first, hosts coflow.Host, takes time.Duration) workload.Coflow {
	c := workload.Coflow{ID: class + at.String(), Class: class, At: at}
	for h := first; h < first+hosts; h++ {
		c.Flows = append(c.Flows, workload.Flow{Src: h, Dst: h + 8, Bytes: (2 * rackLink).Over(takes) / coflow.Bytes(hosts)})
	}
	return c
}

func TestAnUplinkIsFilledAndNotExceeded(t *testing.T) {
	for _, transports := range []Transports{Streams, InPlace} {
		for halvings, want := range []float64{2000, 4000} {
			c := inTwoRacks(transports, across("large", 0, 0, 8, 2*time.Second))
			c.Faults = []fault.Fault{{Kind: fault.HalveUplink, Target: 1}}[:halvings]
			if got := play(t, c).Sizes["all"].CCT.Mean; got < want || got > want/0.95 {
				t.Errorf("%v, %d halvings: it took %g ms, and the uplink needs %g", transports, halvings, got, want)
			}
		}
	}
}

func TestRacksGiveOneResultOnAnyThreads(t *testing.T) {
	c := scenario(t, "racks", 8, 2*time.Second, 1, "halve-uplink@500ms+1s")
	c.Workload.ScaleDown(250)
	c.Chaos, c.Transports = true, BothTransports
	one := play(t, c)
	c.Threads, c.eager = 3, true
	if three := play(t, c); !reflect.DeepEqual(one.Outcomes, three.Outcomes) {
		t.Error("three threads gave another result")
	}
}
