package sim

import (
	"reflect"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/report"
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
	t.Parallel()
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
	t.Parallel()
	c := scenario(t, "racks", 8, 2*time.Second, 1, "halve-uplink@500ms+1s")
	c.Workload.ScaleDown(250)
	c.Chaos, c.Transports = true, BothTransports
	one := play(t, c)
	c.Threads, c.eager = 3, true
	if three := play(t, c); !reflect.DeepEqual(one.Outcomes, three.Outcomes) {
		t.Error("three threads gave another result")
	}
}

// inEveryWay runs a test by streams and in place.
func inEveryWay(t *testing.T, test func(t *testing.T, play func(...workload.Coflow) *report.Report)) {
	for _, transports := range []Transports{Streams, InPlace} {
		t.Run(transports.String(), func(t *testing.T) {
			test(t, func(coflows ...workload.Coflow) *report.Report { return play(t, inTwoRacks(transports, coflows...)) })
		})
	}
}

func TestASmallerCoflowGoesFirstOnAFullUplink(t *testing.T) {
	t.Parallel()
	inEveryWay(t, func(t *testing.T, play func(...workload.Coflow) *report.Report) {
		// They share no host, and would get a sixth and a third of the uplink if it were shared by flow.
		small, medium := across("small", 5*time.Second, 6, 1, 20*time.Millisecond), across("medium", 6*time.Second, 6, 2, 300*time.Millisecond)
		r := play(across("large", 0, 0, 6, 8*time.Second), small, medium)
		if small, medium := r.Classes["small"].Slowdown.Mean, r.Classes["medium"].Slowdown.Mean; small > 1.5 || medium > 1.5 {
			t.Errorf("the slowdowns are %g and %g", small, medium)
		}
	})
}

func TestACongestedPathSlowsNoOther(t *testing.T) {
	t.Parallel()
	inEveryWay(t, func(t *testing.T, play func(...workload.Coflow) *report.Report) {
		within := func(class string, src, dst coflow.Host) workload.Coflow {
			return workload.Coflow{ID: class, Class: class, Flows: []workload.Flow{{Src: src, Dst: dst, Bytes: rackLink.Over(2 * time.Second)}}}
		}
		coflows := []workload.Coflow{within("in", 15, 8), within("out", 1, 7)}
		for at := time.Duration(0); at < 4*time.Second; at += 100 * time.Millisecond {
			coflows = append(coflows, across("flood", at, 0, 7, 110*time.Millisecond))
		}
		r := play(coflows...)
		const leftOver = 2000 / (1 - 2.0/7) // Smaller coflows take two sevenths of both ports.
		if in, out := r.Classes["in"].CCT.Mean, r.Classes["out"].CCT.Mean; max(in, out) > 1.25*leftOver {
			t.Errorf("flows within the racks took %g and %g ms, and their ports need %.0f", in, out, leftOver)
		}
	})
}
