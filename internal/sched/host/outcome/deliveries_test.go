package outcome

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// X54. Once a delivery is forgotten, its attempt could be delivered again.
func TestATenantsDeliveriesDisplaceNoOtherTenants(t *testing.T) {
	var d Deliveries
	first := coflow.FlowKey{Coflow: 7}
	d.Add(0, first, Flow{})
	for flow := range coflow.FlowID(3 * MaxDeliveries) {
		d.Add(1, coflow.FlowKey{Coflow: 8, Flow: flow}, Flow{})
	}
	if _, known := d.Find(first); !known || len(d.byKey) > MaxDeliveries {
		t.Errorf("of %d deliveries that are remembered, the other tenant's is one: %v", len(d.byKey), known)
	}
}
