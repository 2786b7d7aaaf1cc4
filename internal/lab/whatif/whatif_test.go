package whatif

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// observe returns what a leader would know of a workload.
func observe(w *workload.Workload) (*apiv1.GetStatusResponse, *apiv1.ListTrafficResponse) {
	status := &apiv1.GetStatusResponse{Settings: &apiv1.Settings{Slice: new(0.1), Scale: new(1.0)}}
	for h := range w.Hosts {
		status.Hosts = append(status.Hosts, &apiv1.Host{Id: uint32(h), CapacityMbps: float64(w.Link / coflow.Mbps)})
	}
	for i, t := range w.Tenants {
		status.Tenants = append(status.Tenants, &apiv1.Tenant{Id: uint32(i), Name: t.Name, Weight: t.Weight})
	}
	record := &apiv1.ListTrafficResponse{Until: int64(time.Hour)}
	for i, c := range w.Coflows {
		record.Coflows = append(record.Coflows, &apiv1.ObservedCoflow{
			Id: uint64(i), Tenant: uint32(c.Tenant), RegisteredAt: int64(c.At), EndedAt: int64(c.At + time.Second), Complete: true,
			Senders: portsOf(c, coflow.Egress), Receivers: portsOf(c, coflow.Ingress),
		})
	}
	return status, record
}

func portsOf(c workload.Coflow, side coflow.Side) (ports []*apiv1.ObservedPort) {
	byHost := map[coflow.Host]*apiv1.ObservedPort{}
	for _, f := range c.Flows {
		h := [2]coflow.Host{coflow.Egress: f.Src, coflow.Ingress: f.Dst}[side]
		if byHost[h] == nil {
			byHost[h] = &apiv1.ObservedPort{Host: uint32(h), FirstAt: int64(c.At + f.After)}
		}
		byHost[h].Bytes += int64(f.Carried())
		byHost[h].Flows++
	}
	for _, h := range slices.Sorted(maps.Keys(byHost)) {
		ports = append(ports, byHost[h])
	}
	return ports
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestMadeUpFlowsLoadEveryPortAsTheRealOnesDid(t *testing.T) {
	totals := func(c workload.Coflow) (all []string) {
		for _, side := range []coflow.Side{coflow.Egress, coflow.Ingress} {
			for _, p := range portsOf(c, side) {
				all = append(all, fmt.Sprint(side, p.Host, p.Bytes))
			}
		}
		return all
	}
	for _, kind := range []string{"peak", "alltoall", "crowded", "habits"} {
		real := must(workload.Generate(kind, workload.Shape{Hosts: 32, Length: 2 * time.Second, Stretch: 1, Seed: 1}))
		status, record := observe(real)
		made := must(New(status, record)).Workload.Coflows
		for i, h := range status.Hosts {
			h.Rack = fmt.Sprint(i / 8) // The hosts keep their numbers.
			status.Racks = append(status.Racks, &apiv1.Rack{Name: h.Rack, UplinkMbps: 100})
		}
		for n, c := range append(made, must(New(status, record)).Workload.Coflows...) {
			i := n % len(made)
			if slices.ContainsFunc(c.Flows, func(f workload.Flow) bool { return f.Src == f.Dst }) {
				t.Fatalf("%s: coflow %d has a flow from a host to itself", kind, i)
			}
			if got, want := totals(c), totals(real.Coflows[i]); !slices.Equal(got, want) {
				t.Fatalf("%s: coflow %d loads %q, want %q", kind, i, got, want)
			}
		}
	}
}

// A tenant's short coflow meets another's eight long flows at one port, and a third coflow was running before the record.
func TestEnforcingHelpsTheSmallCoflow(t *testing.T) {
	w := &workload.Workload{Hosts: 11, Link: 1000 * coflow.Mbps, Tenants: []workload.Tenant{{Name: "big", Weight: 1}, {Name: "small", Weight: 1}}}
	var wide []workload.Flow
	for src := range coflow.Host(8) {
		wide = append(wide, workload.Flow{Src: src, Dst: 9, Bytes: 30 * coflow.MB})
	}
	w.Coflows = []workload.Coflow{
		{At: -time.Second / 2, Flows: []workload.Flow{{Src: 9, Dst: 10, Bytes: 2 * coflow.MB}}},
		{Flows: wide},
		{Tenant: 1, At: time.Second, Flows: []workload.Flow{{Src: 8, Dst: 9, Bytes: 5 * coflow.MB}}},
	}
	status, record := observe(w)
	record.Coflows[1].EndedAt = int64(1960 * time.Millisecond)
	small := record.Coflows[2]
	small.Receivers[0].Busy = small.EndedAt - small.RegisteredAt
	o := must(New(status, record))
	if early := o.Workload.Coflows[0]; early.Class != Partial || early.Bytes() != coflow.MB {
		t.Errorf("half of a coflow was within the record, and it became %+v", early)
	}
	r := must(o.Play(t.Context(), 1))
	if r.Partial != 1 || r.All.Coflows != 2 || r.Tenants["small"].Speedup < 5 || r.Tenants["big"].Speedup > 1.02 {
		t.Errorf("the result is %+v", r)
	}

	small.Receivers[0].Busy /= 2 // The rest was the job's own time, which no order can shorten.
	if r := must(must(New(status, record)).Play(t.Context(), 1)); r.Tenants["small"].Speedup > 2 || r.Tenants["small"].Speedup < 1.5 {
		t.Errorf("for a coflow that computed for half of its time, the result is %+v", r)
	}
}

func TestBytesThatNoSenderReportedGoToTheOpenFlows(t *testing.T) {
	got := connect([]port{{host: 0, flows: 1, bytes: 100}, {host: 1, flows: 1, open: 1}}, []port{{host: 2, flows: 2, bytes: 400}}, workload.Racks{})
	want := []workload.Flow{{Src: 0, Dst: 2, Bytes: 100}, {Src: 1, Dst: 2, Bytes: 300}}
	if !slices.Equal(got, want) {
		t.Errorf("the flows are %+v, want %+v", got, want)
	}
}

func TestAFlowThatWasFirstReportedWithAHeartbeatIsInTheFirstWave(t *testing.T) {
	for heardAfter, want := range map[time.Duration]time.Duration{wire.Heartbeat: 0, time.Second: time.Second} {
		w := &workload.Workload{
			Hosts: 2, Link: 1000 * coflow.Mbps, Scale: 1, Tenants: []workload.Tenant{{Name: "a", Weight: 1}},
			Coflows: []workload.Coflow{{Flows: []workload.Flow{{Src: 0, Dst: 1, Bytes: coflow.MB, After: heardAfter}}}},
		}
		if got := must(New(observe(w))).Workload.Coflows[0].Flows[0].After; got != want {
			t.Errorf("a flow that the leader first heard of after %v opens after %v, want %v", heardAfter, got, want)
		}
	}
}

func TestALateReportOfABackloggedCoflowIsNoWave(t *testing.T) {
	status, record := observe(&workload.Workload{
		Hosts: 2, Link: 1000 * coflow.Mbps, Scale: 1, Tenants: []workload.Tenant{{Name: "a", Weight: 1}},
		Coflows: []workload.Coflow{{Flows: []workload.Flow{{Src: 0, Dst: 1, Bytes: coflow.MB, After: 800 * time.Millisecond}}}},
	})
	record.Coflows[0].Receivers[0].Busy = int64(990 * time.Millisecond)
	if got := must(New(status, record)).Workload.Coflows[0].Flows[0].After; got != 10*time.Millisecond {
		t.Errorf("a flow that had a backlog for all but 10ms opens after %v", got)
	}
}

// ZO7. Alone, these 5 MB take 0.4 s.
func TestThePredictionObeysACap(t *testing.T) {
	for _, limit := range []*apiv1.PortRate{{Part: 0.1}, {Mbps: 10}} {
		status, record := observe(&workload.Workload{
			Hosts: 2, Link: 100 * coflow.Mbps, Tenants: []workload.Tenant{{Name: "etl", Weight: 1}},
			Coflows: []workload.Coflow{{Flows: []workload.Flow{{Src: 0, Dst: 1, Bytes: 5 * coflow.MB}}}},
		})
		status.Tenants[0].Cap = limit
		row := must(must(New(status, record)).Play(t.Context(), 1)).All
		if row.Fair.Mean > 500 || row.Enforced.Mean < 3500 || row.Enforced.Mean > 4500 {
			t.Errorf("under a cap of %v, it takes %v ms unaided and %v ms enforced", limit, row.Fair.Mean, row.Enforced.Mean)
		}
	}
}

// Each of the three begins as the one before it has ended. Under the cap each would take 4 s.
func TestShufflesThatRanInTurnArePredictedInTurn(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZO7", Symptom: "want about 4000"}) {
		return
	}
	w := &workload.Workload{Hosts: 2, Link: 100 * coflow.Mbps, Tenants: []workload.Tenant{{Name: "etl", Weight: 1}}}
	for turn := range time.Duration(3) {
		w.Coflows = append(w.Coflows, workload.Coflow{At: turn * 450 * time.Millisecond, Flows: []workload.Flow{{Src: 0, Dst: 1, Bytes: 5 * coflow.MB}}})
	}
	status, record := observe(w)
	for _, c := range record.Coflows {
		c.EndedAt = c.RegisteredAt + int64(440*time.Millisecond)
	}
	status.Tenants[0].Cap = &apiv1.PortRate{Part: 0.1}
	if got := must(must(New(status, record)).Play(t.Context(), 1)).All.Enforced.Mean; got < 3500 || got > 4500 {
		t.Errorf("each takes %v ms enforced, want about 4000", got)
	}
}
