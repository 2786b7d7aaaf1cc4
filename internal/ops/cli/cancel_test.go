package cli

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

func TestCancelEndsOnlyTheCoflowsUnderAPrefix(t *testing.T) {
	c := coordinatortest.New(t, 1, func(c *config.Cluster) { c.Tenants[0].MaxActive = 4 })
	ads, search, admin := c.TenantToken("ads"), c.TenantToken("search"), c.Layout.AdminToken()
	run := func(token, line string, wantCode int, wantText string) []byte {
		t.Helper()
		var out, errs bytes.Buffer
		code := Run(t.Context(), append(strings.Fields(line), "--config", c.File(), "--token-file", token), nil, &out, &errs)
		if code != wantCode || !strings.Contains(out.String()+errs.String(), wantText) {
			t.Fatalf("%q exited with %d, and said:\n%s%swant %d and %q", line, code, &out, &errs, wantCode, wantText)
		}
		return out.Bytes()
	}
	expect := func(token, line string, want ...string) {
		t.Helper()
		var answer struct{ Coflows []client.Coflow }
		err := json.Unmarshal(run(token, line+" --json", exitOK, ""), &answer)
		var got []string
		for _, cf := range answer.Coflows {
			got = append(got, cf.Tenant+" "+cf.Name+" "+cf.State.String())
		}
		slices.Sort(got)
		if err != nil || !slices.Equal(got, want) {
			t.Fatalf("%q gave %q (%v), want %q", line, got, err, want)
		}
	}
	for _, name := range []string{"flink/a", "flink/a/1", "flink/ab/1", "x/flink/a", "flink/a/2"} {
		run(ads, "register --no-wait "+name, exitOK, "")
	}
	run(search, "register flink/a/1", exitOK, "")

	run(ads, "cancel", exitUsage, "")
	run(ads, "cancel --prefix=", exitUsage, "is empty")
	run(ads, "cancel --prefix /", exitUsage, "is empty")
	run(ads, "cancel flink/a --prefix flink", exitUsage, "not both")
	run(ads, "cancel flink/a --dry-run", exitUsage, "goes with --prefix")
	run(admin, "cancel --prefix flink/a", exitUsage, "choose with --tenant")
	expect(ads, "cancel --prefix flink/a/ --dry-run", "ads flink/a active", "ads flink/a/1 active", "ads flink/a/2 queued")

	expect(admin, "cancel --prefix flink/a --tenant ads --reason dead", "ads flink/a cancelled", "ads flink/a/1 cancelled", "ads flink/a/2 cancelled")
	run(ads, "wait flink/a/2", exitFailed, "cancelled: dead")
	run(ads, "cancel --prefix flink/a", exitOK, "No queued or active coflow")
	expect(admin, "list --state queued,active", "ads flink/ab/1 active", "ads x/flink/a active", "search flink/a/1 active")
}
