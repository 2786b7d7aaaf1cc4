package plan

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const exact, lowerBound = true, false

// completeAtOnce seals the coflow with one flow, which must complete it with no wait, and makes that durable.
func (l *term) completeAtOnce() {
	l.t.Helper()
	l.Seal(l.now, 1, coflow.Seal{Flows: coflow.FirstFlows(1)})
	l.want(coflow.Complete, "")
	l.saved.Merge(Progress{WithSums: l.activeCoflow(1).ending.Service}) // The registry takes an ending's count too.
	l.End(1, coflow.Complete)
}

func (l *term) wantFinalCount(service coflow.Bytes, isExact bool) {
	l.t.Helper()
	if l.saved.Service() != service || l.saved.Exact != isExact {
		l.t.Fatalf("the count is %d, and exact is %v; want %d and %v", l.saved.Service(), l.saved.Exact, service, isExact)
	}
}

func delivered(attempt uint32, receiver coflow.Host) wire.Report {
	r := ack(0, receiver)
	r.Acks[0].Attempt = attempt
	return r
}

// moved is a receiver's report of an attempt that has not been delivered.
func moved(attempt uint32, receiver coflow.Host, n coflow.Bytes, open uint32) wire.Report {
	r := receiving(n, open)
	r.Marks = []wire.Watermark{{Coflow: 1, Attempt: attempt, Bytes: n, Sink: wire.HostSink(receiver)}}
	return r
}

// S42, C130 and A111. Host 1 tells its last word only after the end.
func TestACountRisesAfterTheEnd(t *testing.T) {
	for name, story := range map[string]struct {
		first, delivery, last wire.Report
		more                  coflow.Bytes
	}{
		"an attempt that was aborted just before":   {wire.Report{}, delivered(1, 2), moved(0, 1, 40, 0), 40},
		"the last bytes of such an attempt":         {moved(0, 1, 10, 1), delivered(1, 2), moved(0, 1, 40, 0), 40},
		"one of the retry's own receiver":           {moved(0, 1, 10, 1), delivered(1, 1), moved(0, 1, 40, 0), 40},
		"one between two deliveries":                {delivered(0, 2), delivered(2, 2), moved(1, 1, 40, 0), flowSize + 40},
		"a retry that the leader had not heard of":  {wire.Report{}, delivered(0, 2), delivered(1, 1), flowSize},
		"marks that waited for their tenant's rate": {wire.Report{MoreAcks: []coflow.Tenant{0}}, delivered(1, 2), moved(0, 1, 7, 0), 7},
		"a flow whose size was not proved":          {wire.Report{}, wire.Report{Acks: []wire.Acked{{Coflow: 1, Unproved: true}}}, moved(0, 0, flowSize, 0), 0},
	} {
		for _, away := range []time.Duration{0, finalCountPatience - 2*time.Second} {
			t.Run(name+", after "+away.String(), func(t *testing.T) {
				l := newTerm(t, Progress{})
				l.report(1, story.first)
				l.report(2, story.delivery)
				l.completeAtOnce()
				l.beat(away, 0, 2)
				if l.saved.Exact {
					t.Fatal("the count is exact without host 1")
				}
				l.report(1, story.last)
				l.pass(CheckpointPeriod)
				l.wantFinalCount(flowSize+story.more, lowerBound)
				l.beat(time.Second, 0, 1, 2)
				l.wantFinalCount(flowSize+story.more, exact)
			})
		}
	}
}

func TestACancelledCoflowsCountBecomesExact(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(1, moved(0, 1, 10, 1))
	l.End(1, coflow.Cancelled)
	l.report(1, moved(0, 1, 40, 1))
	l.beat(time.Second, 0, 1, 2)
	l.wantFinalCount(40, exact)
}

func TestACountIsNotExactWhileAHostHasMoreToTell(t *testing.T) {
	for name, more := range map[string]wire.Report{
		"its tenant is beyond its rate": {MoreAcks: []coflow.Tenant{0}},
		"it has not heard of the end":   {Coflows: []wire.HostCoflow{{Coflow: 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.report(2, delivered(0, 2))
			l.completeAtOnce()
			for range 30 {
				l.report(1, more)
				l.beat(100*time.Millisecond, 0, 2)
			}
			l.wantFinalCount(flowSize, lowerBound)
			for range 10 {
				l.report(1, wire.Report{MoreAcks: []coflow.Tenant{7}})
				l.beat(100*time.Millisecond, 0, 2)
			}
			l.wantFinalCount(flowSize, exact)
		})
	}
}

func TestACountThatNobodyCanKnowStaysALowerBound(t *testing.T) {
	for name, fault := range map[string]func(*term){
		"a host is away for too long":    func(l *term) { l.beat(2*finalCountPatience, 0, 2) },
		"C113: a retry outlives the end": func(l *term) { l.report(1, wire.Report{Uncounted: []coflow.ID{1}}) },
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.beat(time.Second, 0, 1, 2)
			l.report(2, delivered(0, 2))
			l.completeAtOnce()
			fault(l)
			l.beat(time.Second, 0, 1, 2)
			l.wantFinalCount(flowSize, lowerBound)
			if left := l.coflowShardOf(1).finalCounts; len(left.all)+len(left.byID) > 0 {
				t.Error("the planner has kept the count")
			}
		})
	}
}

// The entrance has rebooted with an empty disk.
func TestAFinalCountHasATunnelThatOnlyAnAbsentExitKnows(t *testing.T) {
	for want, received := range map[coflow.State]bool{coflow.Unverified: false, coflow.Complete: true} {
		l := newTerm(t, Progress{}).failOver()
		l.restart(0, wire.Report{})
		l.Seal(l.now, 1, coflow.Seal{Tunnels: true, Received: received})
		l.beat(2*ackGracePeriod, 0, 2)
		l.want(want, "")
		l.End(1, want)
		l.report(1, wire.Report{Marks: []wire.Watermark{{Coflow: 1, Flow: coflow.FirstTunnelFlow, Bytes: 7, Sink: wire.TunnelSink(0, 1)}}})
		l.beat(2*ackGracePeriod, 0, 1, 2)
		if count := l.saved.Service(); count != 7 {
			t.Errorf("it is %v with a count of %d, and its tunnel had 7 bytes", want, count)
		}
	}
}

// N110
func TestAFinalCountHasWhatOnlyALongAbsentHostKnows(t *testing.T) {
	l := newTerm(t, Progress{})
	l.beat(time.Second, 0, 1, 2)
	l.report(2, delivered(0, 2))
	l.completeAtOnce()
	l.beat(2*finalCountPatience, 0, 2)
	l.report(1, moved(1, 1, 40, 0))
	l.beat(time.Second, 0, 1, 2)
	l.wantFinalCount(flowSize+40, lowerBound)
}

func TestAReturningHostsRepeatsAreNotCountedTwice(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(2, delivered(0, 2))
	l.completeAtOnce()
	for range 2 { // The second time, the watermarks are gone.
		l.beat(2*finalCountPatience, 0, 2)
		l.report(1, moved(0, 2, flowSize, 0))
		l.report(1, moved(1, 1, 40, 0))
		l.beat(time.Second, 0, 1, 2)
		l.wantFinalCount(flowSize+40, lowerBound)
	}
}

func TestLateCountsAreBoundedAndTheLikelyOnesStay(t *testing.T) {
	l := newTerm(t, Progress{})
	l.config.tenantMemory = lateShare * shards * 10 * lateCountSize
	l.report(2, delivered(0, 2))
	l.completeAtOnce()
	l.beat(2*absentAfter, 0, 2)
	for id := coflow.ID(2); id < 1000; id++ {
		l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: id}, Turnover: 3})
		l.End(id, coflow.Complete)
	}
	l.beat(2*finalCountPatience, 0, 2)
	if kept := len(l.coflowShardOf(1).finalCounts.byID); kept > 10 {
		t.Errorf("a shard keeps %d counts", kept)
	}
	l.report(1, moved(1, 1, 40, 0))
	l.beat(time.Second, 0, 1, 2)
	l.wantFinalCount(flowSize+40, lowerBound)
}

// inheritFinalCount makes the next leader from what the log has. As in the registry, the ending's sum is only a floor.
func (l *term) inheritFinalCount() *term {
	l.t.Helper()
	if l.saved.Settled {
		l.t.Fatal("the log has dropped the watermarks")
	}
	next := newTerm(l.t, Progress{})
	next.End(1, coflow.Complete)
	next.pass(Period)
	next.coflowShardOf(1).finalCounts, next.saved = finalCounts{}, l.saved
	next.Admit(next.now, Admission{Ticket: coflow.Ticket{Coflow: 1}, Progress: l.saved.Clone(), Inherited: true, Ended: true})
	return next
}

// returnAfterAFailover has host 1 tell a new leader of some attempts at a coflow that has completed under the last.
func returnAfterAFailover(t *testing.T, attempts ...wire.Report) {
	l := newTerm(t, Progress{})
	l.report(2, delivered(0, 2))
	l.completeAtOnce()
	for range 2 {
		l.beat(2*finalCountPatience, 0, 2)
		l = l.inheritFinalCount()
	}
	for _, r := range attempts {
		l.report(1, r)
	}
	l.beat(time.Second, 0, 1, 2)
	l.wantFinalCount(flowSize+40, lowerBound)
	if !l.saved.Settled {
		t.Error("all hosts have been heard, and the log still keeps the watermarks")
	}
}

func TestANewLeaderRaisesAFinalCountToWhatAReturningHostKnows(t *testing.T) {
	returnAfterAFailover(t, moved(0, 2, flowSize, 0), moved(1, 1, 40, 0))
}

// N110
func TestANewLeaderAddsWhatOnlyAReturningHostKnowsToAFinalCount(t *testing.T) {
	returnAfterAFailover(t, moved(1, 1, 40, 0))
}

func TestAHostThatLeftBeforeACoflowBeganKeepsNothingOfItInTheLog(t *testing.T) {
	l := newTerm(t, Progress{})
	l.beat(2*absentAfter, 0, 2)
	l.activeCoflow(1).admittedAt = l.now
	l.report(2, delivered(0, 2))
	l.completeAtOnce()
	l.beat(time.Second, 0, 2)
	l.wantFinalCount(flowSize, lowerBound)
	if !l.saved.Settled || len(l.saved.Folded) > 0 {
		t.Errorf("the log has %+v", l.saved)
	}
}

// RG1
func TestBytesAfterAnExactCountTakeItsExactnessBackAndAreNotAdded(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(2, delivered(0, 2))
	l.completeAtOnce()
	l.beat(time.Second, 0, 1, 2)
	l.wantFinalCount(flowSize, exact)
	l.report(1, moved(1, 1, 10*flowSize, 1))
	if told := l.leases[1].Ended; len(told) != 1 || told[0].Counting != wire.Billed {
		t.Errorf("its receiver is told %+v", told)
	}
	l.report(1, wire.Report{Uncounted: []coflow.ID{1}})
	l.beat(time.Second, 0, 1, 2)
	if l.saved.Service() != flowSize || !l.saved.Outrun {
		t.Errorf("the log has %+v", l.saved)
	}
}
