package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

func TestTheCoflowCommands(t *testing.T) {
	c := coordinatortest.New(t, 1, func(c *config.Cluster) {
		c.Tenants[0].MaxActive = 2
		c.Tenants[0].MaxQueued = 1
	})
	run := func(token, line string) (code int, stdout, stderr string) {
		var out, errs bytes.Buffer
		code = Run(t.Context(), append(strings.Fields(line), "--config", c.File(), "--token-file", token), nil, &out, &errs)
		return code, out.String(), errs.String()
	}
	tenant := c.TenantToken("ads")
	admin := c.Layout.AdminToken()
	var first uint64 // The steps call it #1, and the next ID #2.
	for _, step := range []struct {
		token, line string
		code        int
		says        string
	}{
		{tenant, "register a --hosts h0,h1", exitOK, "sft1"},
		{tenant, "register a", exitOK, "Coflow #1 (a) is active."},
		{admin, "register b --tenant ads", exitOK, "Coflow #2 (b) is active."},
		{tenant, "register c --entrances h0 --no-wait", exitOK, "is queued."},
		{tenant, "register d --no-wait", exitFailed, "queue of 1 is full; retry in"},
		{tenant, "register d --timeout 1s", exitFailed, "deadline exceeded"},
		{tenant, "register 894336409721729", exitUsage, "put a letter in it"},
		{tenant, "register d --hosts nowhere", exitUsage, `none named "nowhere"`},
		{tenant, "usage --csv", exitOK, "day,tenant,application,bytes"},
		{tenant, "usage --from yesterday", exitUsage, "no date like"},
		{tenant, "usage --from 2027-02-01 --to 2027-01-31", exitUsage, "is before the first"},
		{tenant, "seal b", exitUsage, "flows ids tunnels"},
		{tenant, "seal b --ids 9-3", exitUsage, "names no flows"},
		{tenant, "seal b --ids=", exitUsage, "names no flows"},
		{tenant, "seal b --tunnels=false", exitUsage, "names no flows"},
		{tenant, "send --coflow b --to h0 --flow 18446744073709551615 --seal", exitUsage, "numbered below 2^63"},
		{tenant, "seal b --flows 2 --attempts 1", exitUsage, "write 3=1"},
		{tenant, "seal b --flows 2 --attempts 1=4294967296", exitUsage, "names no attempt"},
		{tenant, "seal b --flows 2 --attempts 2=1", exitUsage, "add it to the seal's flows"},
		{tenant, "seal b --flows 2 --ids 1-3,100 --attempts 100=2,0=0", exitOK, "is active, and sealed."},
		{tenant, "seal b --flows 4 --ids 100 --attempts 100=2", exitOK, "is active, and sealed."},
		{tenant, "seal b --flows 4 --ids 100 --attempts 100=3", exitFailed, "a seal cannot change"},
		{tenant, "seal #2 --flows 4", exitFailed, "already sealed"},
		{tenant, "list --state active", exitOK, "b     active  5  "},
		{tenant, "list --state busy", exitUsage, "unknown state"},
		{admin, "cancel b --tenant ads --reason maintenance", exitOK, "is cancelled: maintenance."},
		{tenant, "wait b", exitFailed, "maintenance"},
		{tenant, "seal a --flows 0", exitOK, "Coflow #1"},
		{tenant, "wait #1", exitOK, "is complete: at least 0 B in"},
		{tenant, "show c", exitOK, "queued for"},
		{tenant, "show 99", exitUsage, "no coflow 99"},
		{c.TenantToken("search"), "show a", exitUsage, "no coflow named"},
		{tenant, "status --hosts", exitOK, "1 active, 0 queued, 2 lately ended"},
		{tenant, "seal c --tunnels --flows 1", exitOK, "and sealed."},
		{tenant, "list --state active", exitOK, "c     active  1 and connections  "},
		{tenant, "cancel c --reason \x1b[2Jgone", exitOK, "is cancelled: ?[2Jgone."},
		{tenant, "register d --entrances h0", exitOK, "is active"},
		{tenant, "seal d --tunnels --received", exitOK, "is complete"},
		{tenant, "list --state complete", exitOK, "d     complete  connections  "},
		{tenant, "doctor --wait 8s", exitFailed, "Waiting for agents: the leader does not hear from h0"},
	} {
		ids := strings.NewReplacer("#1", fmt.Sprint(first), "#2", fmt.Sprint(first+1))
		code, stdout, stderr := run(step.token, ids.Replace(step.line))
		if first == 0 {
			_, _ = fmt.Sscanf(stderr, "Coflow %d", &first)
		}
		if code != step.code || !strings.Contains(stdout+stderr, ids.Replace(step.says)) {
			t.Errorf("%q exited with %d, and said:\n%s%swant %d and %q", step.line, code, stdout, stderr, step.code, step.says)
		}
	}

	var shown client.Coflow
	code, stdout, _ := run(tenant, "wait b --json")
	if err := json.Unmarshal([]byte(stdout), &shown); err != nil || code != exitFailed || shown.State != client.Cancelled || shown.Flows != 5 {
		t.Errorf("with --json, wait exited with %d and printed %s: %v", code, stdout, err)
	}
}

func TestCertsIssueShowsTheCertificateThatItWrote(t *testing.T) {
	c := coordinatortest.New(t, 3)
	var out bytes.Buffer
	line := []string{"certs", "issue", "c2", filepath.Join(t.TempDir(), "c2"), "--config", filepath.Join(c.Coordinator("c0"), config.FileName)}
	if code := Run(t.Context(), line, nil, &out, &out); code != exitOK || !strings.HasPrefix(out.String(), "coordinator c2:") {
		t.Errorf("it exited with %d, and said %s", code, &out)
	}
}
