package host

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestAnOrderKeepsToTheBoundOnCoflows(t *testing.T) {
	h := newTestNet(t, 1).hosts[0]
	next := coflow.Ticket{Coflow: 1, Tenant: 1, Weight: 1}
	for ; h.Connections.HoldForOrder(0, next) == nil; next.Coflow++ {
		if next.Coflow > coflowsPool {
			t.Fatalf("the host has taken %d coflows", next.Coflow)
		}
	}
	h.Connections.LoseOrder(0, next, "it was refused")
	if told, _ := h.Connections.takeTallies(false, &h.reporter.quota); len(told) != 1 || told[0].Coflow != next.Coflow || told[0].Outcome != coflow.Lost {
		t.Errorf("the refusal has left the tallies %v", told)
	}
}

func TestATenantsRefusedOrdersHideNoOtherTenantsLoss(t *testing.T) {
	h := newTestNet(t, 1).hosts[0]
	for id := range coflow.ID(2 * coflowsPool) { // They are as many as refused orders can bring.
		h.Coflows.Watch(0, coflow.Ticket{Coflow: 100 + id, Tenant: 1, Weight: 1})
	}
	h.Connections.LoseOrder(0, coflow.Ticket{Coflow: 1, Tenant: 1, Weight: 1}, "it was refused")
	h.Connections.LoseOrder(0, coflow.Ticket{Coflow: 2, Tenant: 2, Weight: 1}, "it was refused")
	if told, _ := h.Connections.takeTallies(false, &h.reporter.quota); len(told) != 1 || told[0].Coflow != 2 || told[0].Outcome != coflow.Lost {
		t.Errorf("the refusals have left the tallies %v", told)
	}
}
