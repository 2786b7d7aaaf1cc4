package homes_test

import (
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// ZC14
func TestARegistrationWithNoNameLeavesNoCoflowThatNobodyHolds(t *testing.T) {
	const limit = 16
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1, MaxActive: limit})
	for range limit {
		must(b.job.Register(b.ctx, client.Registration{}))
	}
	if got := b.post("/v1/register", nil); got.Error != "not_admitted" {
		t.Fatalf("at its tenant's limit, the registration gave %+v", got)
	}
	if queued := must(b.job.List(b.ctx, client.Filter{States: []client.State{client.Queued}})); len(queued) > 0 {
		t.Errorf("nobody holds %+v", queued)
	}
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	if got := b.exchange("/v1/register", nil, true); got.Error != "no_coordinator" || got.Name == "" {
		t.Errorf("with no coordinator, the registration gave %+v", got)
	}
}

// YR1. The coflow waits for that caller's word.
func TestAKnownCallerMayRepeatItsRegistrationAfterAnothersSeal(t *testing.T) {
	b := newTestbed(t)
	register := func(caller int) answer {
		return b.post("/v1/register", map[string]any{"name": "shared", "caller": caller})
	}
	id := register(1).ID
	register(2)
	b.post("/v1/seal", map[string]any{"id": id, "caller": 1, "received": true})
	if known, late := register(2), register(3); known.ID != id || known.Ticket == "" || late.Error != "coflow_closed" {
		t.Errorf("a known caller got %+v, and a new one %+v", known, late)
	}
	b.post("/v1/seal", map[string]any{"id": id, "caller": 2, "received": true})
	b.expectEnd(id, client.Complete)
}
