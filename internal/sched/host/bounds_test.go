package host

import (
	"errors"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/pace"
	"github.com/shufflefair/shufflefair/internal/sched/host/quota"
)

// X53. A tenant has hoarded the tickets of ended coflows, and no leader says that they have ended.
func TestTheCoflowsOfOneTenantOnAHostAreBounded(t *testing.T) {
	s := newTestNet(t, 2)
	held := coflow.ID(0)
	for s.hosts[1].Connections.Hold(s.now, coflow.Ticket{Coflow: 100 + held, Tenant: 1, Weight: 1}) == nil {
		held++
		if held > coflowsPool/2 {
			t.Fatalf("the host has taken %d coflows", held)
		}
	}
	if _, err := s.hosts[0].Sender.Open(s.now, coflow.Ticket{Coflow: 1, Tenant: 1, Weight: 1}, coflow.FlowKey{Coflow: 1}, 1, 0, ""); err != nil {
		t.Fatal(err)
	}
	s.flow(first, 0, 1, 100, coflow.GB)
	s.run(2 * ms)
	if err := s.hosts[0].ends[coflow.FlowKey{Coflow: 1}]; !errors.Is(err, ErrTooManyFlows) {
		t.Errorf("one more coflow from a peer ended with %v", err)
	}
	if err := s.hosts[1].Coflows.Admit(100, 1); err != nil || s.hosts[1].got != 100 {
		t.Errorf("a known coflow gets %v, and the other tenant's has moved %d bytes", err, s.hosts[1].got)
	}
}

// X55. Another tenant's acknowledgement, in the middle of the flood, must not wait.
func TestAFloodOfAcknowledgementsKeepsToTheLeadersRate(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	reported := a.reportedAcks
	a.lease(func(l *wire.Lease) { l.AckRate = 500 })
	const flood = 50_000
	for flow := range coflow.FlowID(flood) {
		a.Receiver.Reconfirm(s.now, coflow.Ticket{Coflow: 8, Tenant: 1, Weight: 1}, coflow.FlowKey{Coflow: 8, Flow: flow}, 0, 0)
	}
	s.run(time.Second)
	a.Receiver.Reconfirm(s.now, ticket, first, 0, 0)
	s.run(pace.Gap + ms)
	if his, hers := reported(8), reported(7); his < quota.MinBurst || his > quota.MinBurst+520 || hers != 1 || len(a.reports[len(a.reports)-1].MoreAcks) != 1 {
		t.Fatalf("the leader was sent %d of the flood, and %d of the other tenant's", his, hers)
	}
	a.lease(func(l *wire.Lease) { l.AckRate = 1_000_000 })
	s.run(5 * pace.Gap)
	if his := reported(8); his != flood || len(a.reports[len(a.reports)-1].MoreAcks) != 0 {
		t.Errorf("at a higher rate the leader was sent %d", his)
	}
}

// reportedAcks counts a coflow's acknowledgements in all reports.
func (a *testHost) reportedAcks(id coflow.ID) (acks int) {
	for _, r := range a.reports {
		for _, ack := range r.Acks {
			if ack.Coflow == id {
				acks++
			}
		}
	}
	return acks
}

// X70, X71. The lease is that of 2,000 hosts, all of which tenant 1 floods. Tenant 0 has a burst on this one alone.
func TestAFloodOfAcknowledgementsAddsNoReportsAndHoldsUpNoOtherTenant(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	lease := func(rates ...wire.AckRate) {
		a.lease(func(l *wire.Lease) { l.ReportGap, l.AckRate, l.AckRates = wire.MaxReportGap, 500, rates })
	}
	const flows = 20_000
	confirm := func(t coflow.Ticket) {
		for flow := range coflow.FlowID(flows) {
			a.Receiver.Reconfirm(s.now, t, coflow.FlowKey{Coflow: t.Coflow, Flow: flow}, 0, 0)
		}
	}
	lease()
	confirm(coflow.Ticket{Coflow: 8, Tenant: 1, Weight: 1})
	s.run(time.Second)
	if len(a.reports) > 5 {
		t.Errorf("the flood has caused %d reports in a second", len(a.reports))
	}
	confirm(ticket)
	s.run(wire.MaxReportGap)
	if waiting := a.reports[len(a.reports)-1].MoreAcks; len(waiting) != 2 {
		t.Fatalf("the leader was told of the tenants %v", waiting)
	}
	lease(wire.AckRate{Tenant: 1, Rate: 500}, wire.AckRate{Tenant: 0, Rate: 1_000_000})
	s.run(5 * pace.Gap)
	if his, hers := a.reportedAcks(8), a.reportedAcks(7); his > quota.MinBurst+800 || hers != flows {
		t.Errorf("the leader was sent %d of the flood, and %d of the other tenant's", his, hers)
	}
}
