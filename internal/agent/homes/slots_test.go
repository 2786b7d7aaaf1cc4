package homes_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// RG5. There are more jobs than slots, and each is over before the next begins.
func TestJobsOfStreamsKeepStartingInAnOutage(t *testing.T) {
	b := newTestbed(t)
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	gaveUp, cancel := context.WithCancel(b.ctx)
	cancel()
	seal := client.FirstFlows(1)
	seal.Received = true
	var all []client.Coflow
	for i := range 100 {
		cf := b.provisional(fmt.Sprint("stage-", i))
		b.move(cf, 0)()
		if _, err := b.job.Seal(gaveUp, cf.ID, seal); err == nil {
			t.Fatal("a seal has succeeded with no coordinator")
		}
		all = append(all, cf)
	}
	b.check(errors.Join(b.job.Close(), revive()))
	for _, cf := range all {
		must(b.to.Wait(b.ctx, cf.ID))
	}
}

// Its flows may still run, so the next job would be above its tenant's limit.
func TestASealWithoutTheWordKeepsItsSlot(t *testing.T) {
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1, MaxActive: 16})
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	for range 16 {
		brief, cancel := context.WithTimeout(b.ctx, time.Second)
		defer cancel()
		cf, err := b.job.Register(brief, client.Registration{Provisional: true})
		if err != nil {
			return
		}
		cancel()
		_, _ = b.job.Seal(brief, cf.ID, client.FirstFlows(1)) // No leader answers.
	}
	t.Error("the home has admitted as many coflows as the tenant may have in all, though none is over")
}

func TestASealUntilDeliveredIsLeftWithTheHomeOnlyInAnOutageAndWithTheWord(t *testing.T) {
	b := newTestbed(t)
	seal := func(id client.ID, received bool) map[string]any {
		return map[string]any{"id": id, "received": received, "accept_broken": true, "until": "delivered"}
	}
	cancelled, early := b.post("/v1/register", atOnce).ID, b.post("/v1/register", map[string]any{}).ID
	b.post("/v1/cancel", map[string]any{"id": cancelled})
	if got := b.post("/v1/seal", seal(cancelled, true)); got.Error != "coflow_closed" && !got.Provisional { // A slow leader counts as none.
		t.Errorf("the seal of a cancelled coflow gave %+v", got)
	}
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	b.inVain("/v1/seal", seal(b.post("/v1/register", atOnce).ID, false))
	all := []client.ID{early, b.post("/v1/register", atOnce).ID}
	for _, id := range all {
		if got := b.post("/v1/seal", seal(id, true)); got.Error != "" || !got.Provisional {
			t.Fatalf("with no coordinator, the seal gave %+v", got)
		}
	}
	b.check(errors.Join(must(b.Inject(b.ctx, fault.KillAgent, 0))(), revive()))
	for _, id := range all {
		must(b.to.Wait(b.ctx, id))
	}
}
