package ahead

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const bytePerMillisecond coflow.Rate = 1000

// The naive way charges each byte to every other coflow that is held just then.
func TestWaitsAreThoseOfChargingEachByte(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const coflows, tenants = 6, 3
		var port Port
		var all [coflows]Coflow
		var held [coflows]int
		var want [coflows][tenants]time.Duration
		var now coflow.Time
		for range rapid.IntRange(1, 100).Draw(t, "steps") {
			i := rapid.IntRange(0, coflows-1).Draw(t, "coflow")
			switch step := rapid.IntRange(0, 3).Draw(t, "step"); {
			case step == 0:
				held[i]++
				port.Hold(now, &all[i])
			case step == 1 && held[i] > 0:
				held[i]--
				port.Release(now, &all[i], bytePerMillisecond)
			default:
				now += time.Millisecond
				port.Passed(&all[i], coflow.Tenant(i%tenants), 1)
				for other := range all {
					if other != i && held[other] > 0 {
						want[other][i%tenants] += time.Millisecond
					}
				}
			}
		}
		for i := range all {
			port.AppendWaits(nil, now, &all[i], bytePerMillisecond, wire.Wait{})
			var got [tenants]time.Duration
			for _, w := range all[i].waits {
				got[w.Tenant] = w.Time
			}
			if got != want[i] {
				t.Fatalf("coflow %d has waited %v, want %v", i, got, want[i])
			}
		}
	})
}

func TestALumpOfBytesCountsForNoLongerThanTheHold(t *testing.T) {
	var port Port
	var waiting, other Coflow
	port.Hold(0, &waiting)
	port.Passed(&other, 7, 1000)
	port.Release(5*time.Millisecond, &waiting, bytePerMillisecond)
	if got := port.AppendWaits(nil, time.Second, &waiting, bytePerMillisecond, wire.Wait{Coflow: 1}); len(got) != 1 || got[0] != (wire.Wait{Coflow: 1, Tenant: 7, Time: 5 * time.Millisecond}) {
		t.Errorf("got %v", got)
	}
}

func TestAPortOutlivesAnyNumberOfTenants(t *testing.T) {
	var port Port
	var waiting Coflow
	for tenant := range coflow.Tenant(10 * maxTenants) {
		port.Passed(new(Coflow), tenant, 1)
	}
	port.Hold(0, &waiting)
	port.Passed(new(Coflow), 1, 10)
	got := port.AppendWaits(nil, time.Second, &waiting, bytePerMillisecond, wire.Wait{})
	if len(port.tenants) > maxTenants || len(got) != 1 || got[0].Tenant != 1 {
		t.Errorf("it keeps %d tenants, and blames %v", len(port.tenants), got)
	}
}

// One frame on a port of 40 tenants, for which a coflow has waited.
func BenchmarkAFrameAndAHold(b *testing.B) {
	var port Port
	var all [40]Coflow
	for i := 0; b.Loop(); i++ {
		port.Hold(coflow.Time(i), &all[0])
		port.Passed(&all[i%len(all)], coflow.Tenant(i%len(all)), 1000)
		port.Release(coflow.Time(i+1), &all[0], bytePerMillisecond)
	}
}
