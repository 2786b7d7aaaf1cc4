package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const (
	wholePort = 25_000 * coflow.Mbps
	flowSize  = 100
)

// A term is one leader with three agents and coflow 1. Coflow 2 has been cancelled.
type term struct {
	*Planner
	t            *testing.T
	now          coflow.Time
	seq          [3]uint64
	incarnations [3]uint64
	leases       [3]wire.Lease
	saved        Progress
	found        []Ending
	starts       []Start // as the log has them, the latest last
	logStalls    bool    // No start is recorded.
	wiped        []coflow.Host
}

func newTerm(t *testing.T, saved Progress) *term {
	l := &term{t: t, saved: saved}
	l.Planner = New(0, Config{Term: 1, StateOf: func(id coflow.ID) coflow.State { return map[coflow.ID]coflow.State{2: coflow.Cancelled}[id] }})
	l.Configure(0, Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{0: wholePort, 1: wholePort, 2: wholePort}})
	l.record(Start{Host: 0}, Start{Host: 1}, Start{Host: 2})
	l.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: 1, Weight: 1}, Idle: 10 * time.Minute, Progress: saved, Turnover: 3})
	return l
}

func (l *term) report(h coflow.Host, r wire.Report) {
	l.seq[h]++
	r.Host = h
	r.Incarnation = l.incarnations[h]
	r.Seq = l.seq[h]
	r.Full, r.EmptyDisk = l.seq[h] == 1, slices.Contains(l.wiped, h)
	r.Lease = l.leases[h].Fence
	if r.SentAt == 0 {
		r.SentAt = time.Duration(r.Seq-1) * time.Second // so that each is due a lease
	}
	l.Hear(l.now, &r)
	if !l.logStalls {
		l.record(l.Starts()...)
	}
	l.pass(Period)
}

// record does with starts what the log would.
func (l *term) record(starts ...Start) {
	for _, s := range starts {
		s.Number = Turnover(len(l.starts) + 1)
		l.starts = append(l.starts, s)
		l.Started(s)
	}
}

func (l *term) pass(span time.Duration) {
	for end := l.now + span; l.now < end; l.now += Period {
		l.Plan(l.now, func(lease *wire.Lease) {
			l.leases[lease.Host] = *lease
			l.leases[lease.Host].Coflows = slices.Clone(lease.Coflows)
			l.leases[lease.Host].Ended = slices.Clone(lease.Ended)
		})
		if l.now%CheckpointPeriod == 0 {
			for _, p := range l.Checkpoint() {
				l.saved.Merge(p)
			}
		}
		l.found = append(l.found, l.Endings()...)
	}
}

func (l *term) want(state coflow.State, reason string) {
	l.t.Helper()
	got := Ending{State: coflow.Active}
	l.found = append(l.found, l.Endings()...)
	if len(l.found) > 0 {
		got = l.found[0]
	}
	if got.State != state || !strings.Contains(got.Reason, reason) {
		l.t.Fatalf("the coflow is %v (%s), want %v (%s)", got.State, got.Reason, state, reason)
	}
}

func (l *term) wantComplete(service coflow.Bytes) {
	l.t.Helper()
	l.want(coflow.Complete, "")
	if l.found[0].Service != service {
		l.t.Fatalf("it completed with %d bytes, want %d", l.found[0].Service, service)
	}
}

func receiving(n coflow.Bytes, open uint32) wire.Report { return receivingOn(0, n, open) }

// receivingOn has all bytes come by one of several pairs of agents, whose tunnels share a mark.
func receivingOn(pair coflow.FlowID, n coflow.Bytes, open uint32) wire.Report {
	return wire.Report{
		Coflows: []wire.HostCoflow{{Coflow: 1, Ports: [2]wire.PortCoflow{coflow.Ingress: {Bytes: n, Largest: n, Open: open, Backlogged: open}}}},
		Marks:   []wire.Watermark{{Coflow: 1, Flow: coflow.FirstTunnelFlow + pair, Bytes: n}},
	}
}

func ack(flow coflow.FlowID, receiver coflow.Host) wire.Report {
	return wire.Report{Acks: []wire.Acked{{Coflow: 1, Flow: flow, Receiver: receiver, Bytes: flowSize}}}
}

func TestCountsAreSavedSoonerUnderALongGap(t *testing.T) {
	l := newTerm(t, Progress{})
	l.SetBackoff(60 * time.Millisecond)
	for n := range coflow.Bytes(shards) {
		l.report(1, receiving(1+n, 1))
		l.pass(shards / 2 * CheckpointPeriod)
		if l.saved.Service() != 1+n {
			t.Fatalf("after half the usual rota %d bytes are saved, of %d", l.saved.Service(), 1+n)
		}
	}
}

func TestCompletionRestsOnNamesAndNotOnCounts(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, ack(0, 0))
	l.report(1, ack(0, 0)) // its sender says so too
	l.report(0, ack(9, 0))
	l.want(coflow.Active, "")
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(2)})
	l.want(coflow.Active, "")
	l.report(2, ack(1, 2))
	l.want(coflow.Complete, "")
	l.pass(1100 * time.Millisecond)
	if len(l.found) < 2 {
		t.Error("an ending that was not made durable is not repeated")
	}
}

func TestEveryFlowCountsOnceTowardsTheSealWheneverItIsHeard(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		flows := rapid.SliceOfN(rapid.Map(rapid.IntRange(0, 7), func(i int) coflow.FlowID { return coflow.FlowID(i) }), 0, 12)
		named := flows.Draw(rt, "named")
		heard := flows.Draw(rt, "heard")
		sealAt := rapid.IntRange(0, len(heard)).Draw(rt, "seal")
		l := newTerm(t, Progress{})
		for i := 0; ; i++ {
			if i == sealAt {
				l.Seal(l.now, 1, coflow.Seal{Flows: coflow.SetOf(named)})
			}
			l.pass(rapid.SampledFrom([]time.Duration{Period, shards * CheckpointPeriod}).Draw(rt, "pause"))
			missing := slices.ContainsFunc(named, func(id coflow.FlowID) bool { return !slices.Contains(heard[:i], id) })
			if complete := len(l.found) > 0; complete != (i >= sealAt && !missing) {
				rt.Fatalf("after %v, complete is %v", heard[:i], complete)
			}
			if i == len(heard) {
				return
			}
			l.report(0, ack(heard[i], 0))
		}
	})
}

func TestACompleteCoflowShowsAllItsBytesOnce(t *testing.T) {
	for name, c := range map[string]struct {
		story func(l *term)
		want  coflow.Bytes
	}{
		"the receiver is cut off": {func(l *term) { l.report(0, ack(1, 1)) }, 2 * flowSize},
		"it restarts, and counts only the rest": {func(l *term) {
			l.incarnations[1]++
			l.mark(1, wire.Watermark{Flow: 1, Bytes: 20})
			l.report(1, ack(1, 1))
		}, 2 * flowSize},
		"it counts an aborted attempt too": {func(l *term) {
			l.mark(1, wire.Watermark{Flow: 1, Attempt: 1, Bytes: 7})
			l.report(1, ack(1, 1))
		}, 2*flowSize + 7},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(2)})
			l.mark(1, wire.Watermark{Bytes: flowSize}, wire.Watermark{Flow: 1, Bytes: 10})
			l.report(1, ack(0, 1))
			l.report(0, ack(0, 1))
			l.want(coflow.Active, "")
			c.story(l)
			l.wantComplete(c.want)
		})
	}
}

func TestANewLeaderWaitsForAgentsToRepeatWhatOnlyItsCheckpointHas(t *testing.T) {
	old := newTerm(t, Progress{})
	old.report(0, ack(0, 1))
	old.pass(shards * CheckpointPeriod)
	l := newTerm(t, old.saved)
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1)})
	l.pass(2 * time.Second)
	l.want(coflow.Active, "")
	l.report(0, ack(0, 1))
	l.wantComplete(flowSize)
}

func TestACoflowOfTooManyFlowsFails(t *testing.T) {
	l := newTerm(t, Progress{})
	var r wire.Report
	for i := range coflow.FlowID(maxFlowBlocks) {
		r.Acks = append(r.Acks, wire.Acked{Coflow: 1, Flow: 16 * i})
	}
	l.Hear(0, &wire.Report{Seq: 1, Acks: r.Acks})
	l.want(coflow.Active, "")
	l.Hear(0, &wire.Report{Seq: 2, Acks: ack(1<<40, 0).Acks})
	l.want(coflow.Failed, "too many flows")
}

func TestATenantWithTooManyFlowsLosesOnlyItsLargestCoflows(t *testing.T) {
	p := plannerOfTwoHosts()
	p.config.tenantMemory = 1000 * loneFlowSize
	r := wire.Report{Seq: 1}
	for id, c := range map[coflow.ID]struct {
		tenant     coflow.Tenant
		flowBlocks coflow.FlowID
	}{1: {0, 700}, 2: {0, 600}, 3: {0, 400}, 4: {0, 1}, 5: {1, 1000}} {
		p.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: id, Tenant: c.tenant, Weight: 1}})
		for i := range c.flowBlocks {
			r.Acks = append(r.Acks, wire.Acked{Coflow: id, Flow: 16 * i})
		}
	}
	p.Hear(0, &r)
	p.Plan(0, func(*wire.Lease) {})
	if found := p.Endings(); len(found) != 1 || found[0].Coflow != 1 || found[0].State != coflow.Failed {
		t.Errorf("found %+v", found)
	}
}

func TestOneIDAtTwoReceiversFailsTheCoflow(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, ack(0, 0))
	l.report(1, ack(0, 1))
	l.want(coflow.Failed, "its own ID")
}

func TestANewLeaderAddsUpLivingAndDeadAgentsOnce(t *testing.T) {
	old := newTerm(t, Progress{})
	old.mark(0, wire.Watermark{Bytes: flowSize})
	old.report(1, receiving(50, 1))
	old.report(0, ack(0, 0))
	old.pass(450 * time.Millisecond)

	l := newTerm(t, old.saved)
	l.incarnations[0]++ // it died with the leader
	l.report(0, receivingOn(1, 7, 1))
	l.report(1, receiving(120, 1))
	l.report(1, receiving(120, 1))
	if view, _ := l.Coflow(1); view.Service != 227 {
		t.Errorf("service is %d, want 100 + 7 + 120", view.Service)
	}
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1)})
	l.pass(ackGracePeriod + housekeepingPeriod) // nobody is left to repeat the acknowledgement
	l.wantComplete(227)
}

func TestAMissedReportIsAskedForAndALateOneIgnored(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, receiving(1, 1))
	if l.leases[0].Resync {
		t.Fatal("nothing was missed yet")
	}
	l.seq[0]++
	l.report(0, receiving(3, 0))
	if !l.leases[0].Resync {
		t.Error("the gap went unnoticed")
	}
	l.seq[0] = 1
	l.report(0, receiving(2, 1))
	if view, _ := l.Coflow(1); view.Open != 0 {
		t.Error("a late report replaced a newer one")
	}
}

func TestAgentsAreToldOnlyOfEndsThatAreKnown(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, wire.Report{Coflows: []wire.HostCoflow{{Coflow: 2}, {Coflow: 3}}})
	if got := l.leases[0].Ended; !slices.Equal(got, []wire.Ended{{Coflow: 2, State: coflow.Cancelled}}) {
		t.Errorf("told %v; coflow 3 may be a newer leader's", got)
	}
}

func TestADeepCoflowGetsRatesThatFitAndEndTogether(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, receiving(100*coflow.GB, 4))
	l.report(1, receiving(100*coflow.GB, 1))
	l.pass(200 * time.Millisecond)
	for h, want := range []coflow.Rate{0.9 * wholePort, 0.9 * wholePort / 4} {
		if got := l.leases[h].Coflows[0].Rates[coflow.Ingress]; got != want {
			t.Errorf("host %d has the rate %g, want %g", h, got, want)
		}
	}
	lease := l.leases[0]
	lease.Coflows[0].Rates[coflow.Ingress] *= 1.01
	if Check(&lease) == nil {
		t.Error("a lease that does not add up passes")
	}
}

// Scattered flow IDs make a set that never shrinks, and the log must not carry it again and again.
func TestACheckpointHoldsOnlyNewAcknowledgements(t *testing.T) {
	l := newTerm(t, Progress{})
	for _, flow := range []coflow.FlowID{0, 2} {
		l.saved = Progress{}
		l.report(0, ack(flow, 0))
		l.pass(shards * CheckpointPeriod)
		if want := (coflow.FlowSet{{First: flow, End: flow + 1}}); !slices.Equal(l.saved.Acked, want) {
			t.Errorf("saved %v, want %v", l.saved.Acked, want)
		}
	}
}

func TestEachFlowKeepsItsOwnFirstReceiver(t *testing.T) {
	var r receivers
	for round := range coflow.Host(2) {
		for flow := range coflow.FlowID(40) {
			if first, known := r.note(flow, delivery{host: coflow.Host(flow) + round}); first.host != coflow.Host(flow) || known != (round > 0) {
				t.Fatalf("round %d: flow %d has the receiver %d, known %v", round, flow, first.host, known)
			}
		}
	}
}

func TestACheckpointKeepsWhatAnAgentReportedJustBeforeItDied(t *testing.T) {
	l := newTerm(t, Progress{})
	l.pass(Period) // and with it the coflow's checkpoint
	l.report(0, receiving(100, 1))
	l.incarnations[0]++
	l.report(0, receivingOn(1, 7, 1))
	l.pass(shards * CheckpointPeriod)
	if l.saved.Service() != 107 {
		t.Errorf("saved %+v, want 100 + 7", l.saved.Marks)
	}
}

func TestASealIsToldAgainToAHostThatMissedALease(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, receiving(1, 1))
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1)})
	l.report(0, receiving(2, 1))
	again := receiving(2, 1)
	again.Seq = 3
	again.Full = true
	l.Hear(l.now, &again)
	l.pass(Period)
	if l.leases[0].Fence.Seq != 3 || len(l.leases[0].Sealed) != 1 {
		t.Errorf("the lease is %+v", l.leases[0])
	}
}

// The planner serves every tenant, so what a flow costs it must not grow with the flows that came before.
func TestFlowsOutsideASealMakeTheOthersNoDearer(t *testing.T) {
	const flows = 4096
	var before Progress
	for i := range coflow.FlowID(flows) {
		before.Acked.Add(1<<20 + 2*i)
	}
	l := newTerm(t, before)
	l.pass(ackGracePeriod)
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(flows)})
	var r wire.Report
	allocations := testing.AllocsPerRun(1, func() { // which runs it twice
		r.Seq += 1
		r.Acks = r.Acks[:0]
		for i := range coflow.FlowID(flows / 2) {
			r.Acks = append(r.Acks, wire.Acked{Coflow: 1, Flow: 2*i + coflow.FlowID(r.Seq%2)})
		}
		l.want(coflow.Active, "")
		l.Hear(l.now, &r)
	})
	l.want(coflow.Complete, "")
	if allocations > 100 {
		t.Errorf("%d acknowledgements took %v allocations", flows/2, allocations)
	}
}
