package workload

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestUplinksCountInTheIdealTime(t *testing.T) {
	const text = `{"hosts": 8, "link_mbps": 8, "tenants": {"a": 1}, "racks": %s}
{"id": "x", "tenant": "a", "at_ms": 0, "flows": [{"src": 0, "dst": 7, "bytes": 1000}, {"src": 1, "dst": 4, "bytes": 1000}, {"src": 2, "dst": 3, "bytes": 1000}]}`
	for racks, want := range map[string]time.Duration{
		`{"hosts": 4, "uplink_mbps": 4}`:  4 * time.Millisecond,
		`{"hosts": 3, "uplink_mbps": 4}`:  6 * time.Millisecond,
		`{"hosts": 4, "uplink_mbps": 32}`: time.Millisecond,
		`{"hosts": 8, "uplink_mbps": 1}`:  time.Millisecond,
	} {
		w := mustRead(t, fmt.Sprintf(text, racks))
		w.ScaleDown(10)
		if got := w.Ideal(&w.Coflows[0]); got != want || w.Oversubscribed() != (want > time.Millisecond) {
			t.Errorf("with %s the ideal time is %v, want %v; oversubscribed: %v", racks, got, want, w.Oversubscribed())
		}
	}
}

func TestRacksOffersItsUplinksTheirLoad(t *testing.T) {
	w, err := Read(written(t, "racks", Shape{Hosts: 48, Racks: RackShape{Hosts: 16, Oversubscription: 2.5, Load: 0.9}}))
	if err != nil || w.Racks != (Racks{16, 160_000 * coflow.Mbps}) {
		t.Fatal(w.Racks, err)
	}
	var offered coflow.Bytes
	for _, c := range w.Coflows {
		for _, f := range c.Flows {
			if w.Racks.Apart(f.Src, f.Dst) {
				offered += f.Bytes
			}
		}
	}
	if load := float64(offered) / float64(3*w.Racks.Uplink.Over(30*time.Second)); math.Abs(load-0.9) > 0.001 {
		t.Errorf("the load is %.3f", load)
	}
}
