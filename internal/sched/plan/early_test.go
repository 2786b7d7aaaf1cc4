package plan

import (
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const provisional coflow.ID = 3

func newsOfPromised(flows int) wire.Report {
	r := wire.Report{Coflows: []wire.HostCoflow{{Coflow: provisional, Ports: [2]wire.PortCoflow{coflow.Ingress: {Bytes: 77}}}}}
	r.Marks = []wire.Watermark{{Coflow: provisional, Flow: coflow.FirstTunnelFlow, Bytes: 77}}
	for flow := range coflow.FlowID(flows) {
		r.Acks = append(r.Acks, wire.Acked{Coflow: provisional, Flow: flow, Receiver: 1})
	}
	return r
}

func expectingTerm(t *testing.T) *term {
	l := newTerm(t, Progress{})
	l.config.Expects = func(id coflow.ID) bool { return id == provisional }
	return l
}

func TestReportsThatOvertakeAnAdmissionCount(t *testing.T) {
	l := expectingTerm(t)
	l.report(1, newsOfPromised(2))
	l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: provisional, Weight: 1}})
	l.Seal(l.now, provisional, coflow.Seal{Flows: coflow.FirstFlows(2)})
	l.wantComplete(77)
}

func TestAHostIsAskedAgainForEarlyReportsThatDidNotFit(t *testing.T) {
	l := expectingTerm(t)
	l.report(0, wire.Report{})
	l.report(1, newsOfPromised(maxEarlyRows+1))
	l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: provisional, Weight: 1}})
	l.report(0, wire.Report{})
	l.report(1, wire.Report{})
	if l.leases[0].Resync || !l.leases[1].Resync {
		t.Errorf("the bystander is asked: %v; the host: %v", l.leases[0].Resync, l.leases[1].Resync)
	}
}

func TestTheFlowsOfAProvisionalTicketThatExpiresAreStopped(t *testing.T) {
	l := expectingTerm(t)
	l.report(1, newsOfPromised(0))
	l.config.StateOf = func(coflow.ID) coflow.State { return coflow.Forgotten }
	l.pass(2 * housekeepingPeriod)
	l.report(1, wire.Report{})
	if got := l.leases[1].Ended; !slices.Equal(got, []wire.Ended{{Coflow: provisional, State: coflow.Forgotten}}) || len(l.coflowShardOf(provisional).early) > 0 {
		t.Errorf("the host was told %v", got)
	}
}

func TestHostsKeepTheirMarksWhileAnAdmissionIsLate(t *testing.T) {
	l := expectingTerm(t)
	l.report(1, newsOfPromised(1))
	if l.leases[1].KeepMarks {
		t.Error("hosts must keep their marks at once")
	}
	l.beat(2*LateSave, 1)
	if !l.leases[1].KeepMarks {
		t.Error("hosts may forget marks that no checkpoint has")
	}
	l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: provisional, Weight: 1}})
	l.beat(LateSave, 1)
	if l.leases[1].KeepMarks {
		t.Error("hosts must keep their marks after the admission")
	}
}
