package plan

import (
	"runtime"
	"testing"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestReceiversKeepEachFlowsFirstDelivery(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var r receivers
		model := map[coflow.FlowID]delivery{}
		for range 40 {
			flow := coflow.FlowID(rapid.IntRange(0, 70).Draw(t, "flow"))
			d := delivery{coflow.Host(rapid.Uint32().Draw(t, "host")), rapid.SampledFrom([]uint32{0, 1, 1<<16 - 1, 1 << 16}).Draw(t, "attempt")}
			want, wantKnown := model[flow]
			if !wantKnown {
				want = d
				model[flow] = d
			}
			if got, known := r.note(flow, d); got != want || known != wantKnown {
				t.Fatalf("flow %d has %v, %v; want %v, %v", flow, got, known, want, wantKnown)
			}
		}
	})
}

// liveGrowth returns by how many bytes a function has made the live heap grow.
func liveGrowth(f func()) int {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	f()
	runtime.GC()
	runtime.ReadMemStats(&after)
	return int(after.HeapAlloc) - int(before.HeapAlloc)
}

// X25. The bound on a tenant is only as good as the estimate.
func TestACoflowTakesNoMoreMemoryThanItIsChargedFor(t *testing.T) {
	for name, c := range map[string]struct {
		stride  coflow.FlowID
		attempt uint32
	}{"dense": {1, 0}, "every other": {2, 0}, "two in a block": {8, 0}, "sparse": {256, 0}, "retried": {8, 1}} {
		l := newTerm(t, Progress{})
		const flows, batch = 200_000, 1000
		used := liveGrowth(func() {
			for first := coflow.FlowID(0); first < flows; first += batch {
				var r wire.Report
				for i := range coflow.FlowID(batch) {
					r.Acks = append(r.Acks, wire.Acked{Coflow: 1, Flow: (first + i) * c.stride, Attempt: c.attempt})
				}
				l.report(0, r)
			}
			l.pass(shards * CheckpointPeriod)
		})
		if charged := l.activeCoflow(1).memory(); used > charged+charged/10 {
			t.Errorf("%s: a flow takes %d bytes, and is charged for %d", name, used/flows, charged/flows)
		}
	}
}

// X52. Each of a tenant's coflows has touched every host, and has no flow left.
func TestTheHostsOfATenantsCoflowsCountTowardsItsMemory(t *testing.T) {
	const hosts = 100
	p := New(0, Config{tenantMemory: 20 * hosts * hostSize})
	cluster := Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{}}
	var rows []wire.HostCoflow
	for id := coflow.ID(1); id <= 100; id++ {
		p.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: id, Tenant: coflow.Tenant(min(id, 2)), Weight: 1}})
		rows = append(rows, wire.HostCoflow{Coflow: id})
	}
	for h := range coflow.Host(hosts) {
		cluster.Hosts[h] = wholePort
	}
	p.Configure(0, cluster)
	for h := range cluster.Hosts {
		p.Hear(0, &wire.Report{Host: h, Seq: 1, Coflows: rows})
	}
	p.Plan(0, func(*wire.Lease) {})
	if failed := len(p.Endings()); failed < 79 || failed > 90 || p.activeCoflow(1).ending != nil {
		t.Errorf("%d of 99 coflows have failed, and the other tenant's has the ending %v", failed, p.activeCoflow(1).ending)
	}
}

// X52. Each tenant keeps to its own bound.
func TestAllTenantsTogetherAreBoundedAtTheCostOfTheGreediest(t *testing.T) {
	p := plannerOfTwoHosts()
	p.config.tenantMemory = 1000 * loneFlowSize
	r := wire.Report{Seq: 1}
	for i, flows := range []coflow.FlowID{200, 900, 800, 950} {
		id := coflow.ID(i + 1)
		p.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: id, Tenant: coflow.Tenant(i), Weight: 1}})
		for flow := range flows {
			r.Acks = append(r.Acks, wire.Acked{Coflow: id, Flow: flowsPerBlock * flow})
		}
	}
	p.Hear(0, &r)
	p.Plan(0, func(*wire.Lease) {})
	if found := p.Endings(); len(found) != 1 || found[0].Coflow != 4 {
		t.Errorf("found %+v", found)
	}
}

// L3. A burst must not leave its memory behind.
func TestABacklogKeepsLittleOfABurst(t *testing.T) {
	var backlog Backlog
	r := wire.Report{Coflows: make([]wire.HostCoflow, 1500)}
	kept := liveGrowth(func() {
		for range 600 {
			backlog.Add(backlog.Spare().Set(&r))
		}
		for more := true; more; {
			_, more = backlog.Next()
		}
		backlog.Next()
	})
	if kept > 20e6 {
		t.Errorf("an empty backlog holds %d MB", kept/1e6)
	}
	runtime.KeepAlive(&backlog)
}
