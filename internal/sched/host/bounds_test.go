package host

import (
	"errors"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// X53. A tenant has hoarded the tickets of ended coflows, and no leader says that they have ended.
func TestTheCoflowsOfOneTenantOnAHostAreBounded(t *testing.T) {
	s := newTestNet(t, 2)
	held := coflow.ID(0)
	for s.hosts[1].Hold(s.now, coflow.Ticket{Coflow: 100 + held, Tenant: 1, Weight: 1}) == nil {
		held++
		if held > coflowsPool/2 {
			t.Fatalf("the host has taken %d coflows", held)
		}
	}
	if _, err := s.hosts[0].Open(s.now, coflow.Ticket{Coflow: 1, Tenant: 1, Weight: 1}, coflow.FlowKey{Coflow: 1}, 1, 0, ""); err != nil {
		t.Fatal(err)
	}
	s.flow(first, 0, 1, 100, coflow.GB)
	s.run(2 * ms)
	if err := s.hosts[0].ends[coflow.FlowKey{Coflow: 1}]; !errors.Is(err, ErrTooManyFlows) {
		t.Errorf("one more coflow from a peer ended with %v", err)
	}
	if err := s.hosts[1].AdmitCoflow(100, 1); err != nil || s.hosts[1].got != 100 {
		t.Errorf("a known coflow gets %v, and the other tenant's has moved %d bytes", err, s.hosts[1].got)
	}
}

// X54. Once a delivery is forgotten, its attempt could be delivered again.
func TestATenantsDeliveriesDisplaceNoOtherTenants(t *testing.T) {
	a := newTestNet(t, 1).hosts[0]
	a.Watch(0, ticket)
	a.rememberDelivery(first, outcome{})
	a.Watch(0, coflow.Ticket{Coflow: 8, Tenant: 1, Weight: 1})
	const room = oldDeliveriesBudget / outcomeSize
	for flow := range coflow.FlowID(3 * room) {
		a.rememberDelivery(coflow.FlowKey{Coflow: 8, Flow: flow}, outcome{})
	}
	if _, known := a.oldDeliveries.find(first); !known || len(a.oldDeliveries.byKey) > room {
		t.Errorf("of %d deliveries that are remembered, the other tenant's is one: %v", len(a.oldDeliveries.byKey), known)
	}
}
