package coordinator_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestTheDashboardsCallsKeepTenantsApart(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	startAgents(t, c)
	search := connect(t, c, "search")
	secret := must(search.Register(ctx, client.Registration{Name: "takeover"}))(t)
	path := newPath(t, c, search)
	term := uint64(0)
	completed := 0
	eventually(t, "the owner to see both", func() bool {
		o := must(search.Insight().GetOverview(ctx, &apiv1.GetOverviewRequest{}))(t)
		if o.Term > term { // a leader shows only what has completed under it, and a busy machine may elect another
			term = o.Term
			done := must(search.Register(ctx, client.Registration{}))(t)
			if err := path.carry(ctx, done.Ticket, 0, make([]byte, 1000)); err != nil {
				t.Fatal(err)
			}
			must(search.Seal(ctx, done.ID, client.FirstFlows(1)))(t)
			completed++
		}
		shown := len(o.Completions)
		return len(o.Largest) == 1 && shown > 0 && shown <= completed && o.Queues[0].Coflows == 1 && int(o.SmallCount) == shown
	})

	for member := range c.Members {
		ads := newPlain(t, c, member, c.TenantTokens["ads"], false)
		status, _, answer := ads.post(t, apiv1.InsightServiceGetOverviewProcedure, "{}")
		for _, leak := range []string{"takeover", "search", "largest", "completions", "smallCount", "receivedBytes", `"coflows":1`, `"active"`} {
			if status != http.StatusOK || strings.Contains(answer, leak) {
				t.Errorf("member %d answered %d, and must not show %s: %s", member, status, leak, answer)
			}
		}
		if status, _, answer := ads.post(t, apiv1.InsightServiceExplainProcedure, fmt.Sprintf(`{"id": %d}`, secret.ID)); status != http.StatusNotFound {
			t.Errorf("member %d explained another's coflow: %s", member, answer)
		}
		for _, call := range []string{apiv1.InsightServiceGetOverviewProcedure, apiv1.InsightServiceExplainProcedure} {
			if status, _, _ := newPlain(t, c, member, "", false).post(t, call, "{}"); status != http.StatusUnauthorized {
				t.Errorf("with no token, %s answered %d", call, status)
			}
		}
	}
	if !strings.Contains(c.Log(), "refused a call about another tenant's coflow") {
		t.Error("the attempt was not logged")
	}
}

func TestOnlyAdministratorsGetProfiles(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	for token, want := range map[string]int{"": http.StatusUnauthorized, c.TenantTokens["ads"]: http.StatusForbidden, c.Secrets.AdminToken: http.StatusOK} {
		if status, _, _ := newPlain(t, c, 0, token, false).post(t, "/debug/pprof/goroutine?debug=1", ""); status != want {
			t.Errorf("got %d, want %d", status, want)
		}
	}
}
