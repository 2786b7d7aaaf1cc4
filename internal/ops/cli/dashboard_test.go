package cli

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
)

func TestTheDashboardCommandShowsWhatItsTokenMaySee(t *testing.T) {
	c := coordinatortest.New(t, 1)
	ctx, stop := context.WithCancel(t.Context())
	printed, stdout := io.Pipe()
	exited := make(chan int, 1)
	go func() {
		exited <- Run(ctx, []string{"dashboard", "--json", "--config", c.File(), "--token-file", c.TenantToken("ads")}, nil, stdout, io.Discard)
		stdout.Close()
	}()
	defer func() {
		stop()
		if <-exited != exitOK {
			t.Error("it did not exit cleanly")
		}
	}()
	var address struct{ Dashboard string }
	if err := json.NewDecoder(printed).Decode(&address); err != nil || strings.Contains(address.Dashboard, c.TenantTokens["ads"]) {
		t.Fatalf("it printed %q: %v", address.Dashboard, err)
	}
	base, key, _ := strings.Cut(address.Dashboard, "#key=")
	request, _ := http.NewRequest(http.MethodPost, base+"shufflefair.v1.InsightService/GetOverview", strings.NewReader("{}"))
	request.Header = http.Header{"Authorization": {"Bearer " + key}, "Content-Type": {"application/json"}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	var overview struct{ Tenant string }
	if err := json.NewDecoder(response.Body).Decode(&overview); err != nil || overview.Tenant != "ads" {
		t.Errorf("it answered %s, for %q: %v", response.Status, overview.Tenant, err)
	}
}
