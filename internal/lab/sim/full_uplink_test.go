//go:build !race

package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const fullUplinkFor = 6 * time.Second

// fullUplink has three racks of 6 hosts. Wide shuffles offer the first rack's uplink some rate in each direction. Hosts that they
// leave alone carry one long transfer of a heavy tenant, and small coflows.
func fullUplink(transports Transports, uplink, offered coflow.Rate) Config {
	w := &workload.Workload{
		Hosts: 18, Link: rackLink, Racks: workload.Racks{Hosts: 6, Uplink: uplink}, Scale: 250,
		Tenants: []workload.Tenant{{Name: "bulk", Weight: 1}, {Name: "heavy", Weight: 6}, {Name: "small", Weight: 1}},
	}
	add := func(tenant int, at time.Duration, flows ...workload.Flow) {
		w.Coflows = append(w.Coflows, workload.Coflow{ID: fmt.Sprint(len(w.Coflows)), Tenant: tenant, Class: w.Tenants[tenant].Name, At: at, Flows: flows})
	}
	bothWays := func(a, b coflow.Host, n coflow.Bytes) []workload.Flow {
		return []workload.Flow{{Src: a, Dst: b, Bytes: n}, {Src: b, Dst: a, Bytes: n}}
	}
	dice := rand.New(rand.NewPCG(1, 1))
	for at := time.Duration(0); at < fullUplinkFor; at += 400 * ms {
		var flows []workload.Flow
		for near := range coflow.Host(4) {
			for _, far := range dice.Perm(10)[:5] {
				flows = append(flows, bothWays(near, 7+coflow.Host(far), offered.Over(400*ms)/20)...)
			}
		}
		add(0, at+time.Duration(dice.Int64N(int64(200*ms))), flows...)
	}
	due := (uplink * 0.1 * 6 / 8).Over(fullUplinkFor - time.Second)
	add(1, time.Second, slices.Concat(bothWays(4, 6, due/2), bothWays(5, 17, due/2))...)
	for at := time.Second; at < fullUplinkFor; at += 100 * ms {
		size := coflow.Bytes(60_000 + dice.IntN(100_000))
		add(2, at+time.Duration(dice.Int64N(int64(100*ms))), slices.Concat(bothWays(4, 17, size), bothWays(5, 6, size))[dice.IntN(4)])
	}
	slices.SortStableFunc(w.Coflows, func(a, b workload.Coflow) int { return cmp.Compare(a.At, b.At) })
	return Config{Seed: 1, Threads: 1, Transports: transports, Workload: w}
}

// Credit then waits in one direction's queue while the other runs dry, and comes all at once.
func TestAnUplinkThatIsFullBothWaysKeepsTheOrderAndTheShares(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	const uplink = 1.2 * rackLink
	for _, transports := range []Transports{Streams, InPlace} {
		c := fullUplink(transports, uplink, uplink)
		r := play(t, c)
		if small := r.Classes["small"].Slowdown.P95; small > 10 {
			t.Errorf("%v: the small coflows' p95 slowdown is %.1f", transports, small)
		}
		if took, most := r.Classes["heavy"].CCT.Mean, report.MS(fullUplinkFor-time.Second); took > most {
			t.Errorf("%v: the heavy tenant took %.0f ms, and its share alone needs %.0f", transports, took, most)
		}
		var bothWays coflow.Bytes
		for i := range c.Workload.Coflows {
			bothWays += c.Workload.Coflows[i].Bytes()
		}
		if least := report.MS(uplink.Time(bothWays / 2)); r.MakespanMS > 1.2*least {
			t.Errorf("%v: it drained after %.0f ms, and the uplink needs %.0f", transports, r.MakespanMS, least)
		}
	}
}

// UP1. The p95 is about 36, and fair sharing's 115.
func TestAFullUplinkThatNobodyHasDeclaredKeepsTheOrder(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "UP1", Symptom: "p95 slowdown is", Parallel: true}) {
		return
	}
	c := fullUplink(InPlace, 1.2*rackLink, 1.2*rackLink)
	c.Undeclared = true
	if small := play(t, c).Classes["small"].Slowdown.P95; small > 10 {
		t.Errorf("the small coflows' p95 slowdown is %.1f", small)
	}
}

// Its queue soon outlasts a lane's credit, which must then stay in the window.
func TestASlowUplinkThatIsOfferedTwiceItsRateBothWaysStaysBusy(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	r := play(t, fullUplink(InPlace, 0.6*rackLink, 1.2*rackLink))
	if small, least := r.Classes["small"].Slowdown.P50, 2*report.MS(fullUplinkFor); small > 10 || r.MakespanMS > 1.35*least {
		t.Errorf("the small coflows' median slowdown is %.1f, and it drained after %.0f ms, of which the shuffles need %.0f", small, r.MakespanMS, least)
	}
}
