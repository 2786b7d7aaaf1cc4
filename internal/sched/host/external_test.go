package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const externalSegment = 1500

// greedy keeps some external flows wanting more for a span, and returns what each is granted and what the lanes bring to host 1.
func (s *laneNet) greedy(span time.Duration, flows ...*External) (granted []coflow.Bytes, arrived coflow.Bytes) {
	granted = make([]coflow.Bytes, len(flows))
	for end := s.now + span; s.now < end; {
		for _, e := range flows {
			e.Want(s.now, 10*coflow.MB, externalSegment)
		}
		arrived += s.carry(ms, 1)
		for i, e := range flows {
			granted[i] += e.TakeGrants()
		}
	}
	return granted, arrived
}

func TestAnExternalFlowFillsItsPortAndGivesWayToASmallCoflow(t *testing.T) {
	for side, host := range [2]int{coflow.Egress: 0, coflow.Ingress: 1} {
		s := newLaneNet(t, 2)
		e := s.hosts[host].Externals.Open(s.now, inferred(1), coflow.Side(side))
		if granted, _ := s.greedy(time.Second, e); granted[0] < port.Over(950*ms) || granted[0] > port.Over(1010*ms) {
			t.Errorf("alone on side %d it has got %v of %v", side, granted[0], port.Over(time.Second))
		}
		const size = 5 * coflow.MB
		small, began := s.connect(coflow.Ticket{Coflow: 1, Tenant: 2, Weight: 1}, 0, 1, size), s.now
		for small.Moved < size {
			s.greedy(ms, e)
		}
		if took := s.now - began; took > port.Time(size)*5/4 {
			t.Errorf("beside it on side %d a small coflow took %v, and would take %v alone", side, took, port.Time(size))
		}
	}
}

// The external coflows are in the last queue, where another tenant's registered one goes first.
func TestStarvedExternalFlowsKeepTheSliceAndProgress(t *testing.T) {
	s := newLaneNet(t, 2)
	var flows []*External
	for _, application := range []string{"one", "another"} {
		sunk := coflow.Source{Tenant: 1, Application: application}.Ticket(1)
		sunk.Inherited = coflow.TB
		flows = append(flows, s.hosts[1].Externals.Open(s.now, sunk, coflow.Ingress))
	}
	s.connect(coflow.Ticket{Coflow: 1, Tenant: 2, Weight: 1}, 0, 1, coflow.TB)
	const span = 900 * ms
	s.greedy(span, flows...)
	var total coflow.Bytes
	for range 5 {
		granted, arrived := s.greedy(span, flows...)
		total += granted[0] + granted[1]
		if min(granted[0], granted[1]) < externalSegment || granted[0]+granted[1]+arrived > port.Over(span*105/100) || arrived < port.Over(span*4/5) {
			t.Errorf("in %v the external flows got %v, and the other %v", span, granted, arrived)
		}
	}
	if share := port.Over(5*span) / 10 / 2; total < share {
		t.Errorf("their tenant got %v, and is due %v", total, share)
	}
}

func TestAnotherLifeEndsExternalFlows(t *testing.T) {
	s := newLaneNet(t, 2)
	h := s.hosts[1]
	h.EnterLife(s.now, 1)
	e := h.Externals.Open(s.now, inferred(1), coflow.Ingress)
	s.greedy(10*ms, e)
	h.EnterLife(s.now, 2)
	if granted, _ := s.greedy(10*ms, e); !e.HasEnded() || granted[0] > 0 || h.Coflows.HasInferredFlows() {
		t.Errorf("it has ended: %v, and got %v", e.HasEnded(), granted)
	}
	h.Externals.Close(s.now, e)
}

// ZO23
func TestADownloadFromAnExternalServerIsInItsTenantsShare(t *testing.T) {
	s := newLaneNet(t, 2)
	granted, _ := s.greedy(time.Second, s.hosts[1].Externals.Open(s.now, inferred(1), coflow.Ingress))
	var received coflow.Bytes
	for _, share := range s.hosts[1].usage.Shares() {
		received += share.Received
	}
	if granted[0] == 0 || received < granted[0]/2 {
		t.Errorf("the tenant has received %d bytes, of %d", received, granted[0])
	}
}
