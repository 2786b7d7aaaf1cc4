package homes_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// U19
func TestOnlyItsOwnMasterKeepsAnIdleCoflowAlive(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1}, config.Tenant{Name: "other", Weight: 1})
	register := func() client.ID {
		return b.post("/v1/register?kept_alive_ms=5000", map[string]any{"idle_ms": (24 * time.Hour).Milliseconds()}).ID
	}
	living, dead, stranger := register(), register(), b.Client("other", 0)
	for over := false; !over; time.Sleep(200 * time.Millisecond) {
		over = must(b.to.Get(b.ctx, dead)).State.Ended()
		stranger.Call(b.ctx, apiv1.CoflowServiceWaitProcedure, &apiv1.WaitRequest{Id: uint64(dead), KeepAlive: true}, new(apiv1.WaitResponse))
		if got := b.post("/v1/wait?keep_alive=true", map[string]any{"id": living}); got.State != "active" && got.Error != "no_coordinator" {
			t.Fatalf("the living master hears %+v", got)
		}
	}
	if reason := must(b.to.Get(b.ctx, dead)).Reason; !strings.HasPrefix(reason, "abandoned") {
		t.Errorf("the dead master's coflow has ended because %q", reason)
	}
}

// Spark's driver repeats this call until it is answered.
func TestAMasterWithNoQuotaGetsATicketInAnOutage(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "U19", Symptom: "the stage must wait", Parallel: true}) {
		return
	}
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1}, config.Tenant{Name: "small", Weight: 1, MaxActive: 8})
	b.Secrets.TenantTokens[cluster.DefaultTenant] = b.Secrets.TenantTokens["small"]
	b.post("/v1/hello", nil)
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	if got := b.post("/v1/register", atOnce); got.Ticket == "" {
		t.Errorf("the stage must wait: %+v", got)
	}
}

// Dask repeats a shuffle's registration under one name until it is answered.
func TestANameThatFoundTheSlotsFullGetsOneThatIsFreed(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "XB5", Symptom: "the shuffle must wait", Parallel: true}) {
		return
	}
	b := newTestbed(t)
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	register := func(n, tries int) (got answer) {
		for ; got.Ticket == "" && tries > 0; tries-- {
			got = b.post("/v1/register", map[string]any{"name": fmt.Sprint("shuffle-", n), "provisional": true})
		}
		return got
	}
	var running []client.ID
	for got := register(0, 3); got.Ticket != ""; got = register(len(running), 3) { // A slow disk can outlast one call.
		running = append(running, got.ID)
	}
	for _, id := range running {
		b.sealInVain(id)
	}
	if got := register(len(running), 1); got.Ticket == "" {
		t.Errorf("the shuffle must wait, though %d slots were freed: %+v", len(running), got)
	}
}
