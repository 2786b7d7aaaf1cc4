package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
)

// ZG8 and ZG12.
func TestANumberNeverStandsForAnotherTenantsCoflow(t *testing.T) {
	c := coordinatortest.New(t, 1)
	ads, search, admin := c.TenantToken("ads"), c.TenantToken("search"), c.Layout.AdminToken()
	run := func(token, line string, wantCode int) (cf client.Coflow) {
		t.Helper()
		var out, errs bytes.Buffer
		code := Run(t.Context(), append(strings.Split(line, " "), "--json", "--config", c.File(), "--token-file", token), nil, &out, &errs)
		if code != wantCode || code == exitOK && json.Unmarshal(out.Bytes(), &cf) != nil {
			t.Fatalf("%q exited with %d, and said:\n%s%swant %d", line, code, &out, &errs, wantCode)
		}
		return cf
	}
	victim := fmt.Sprint(run(search, "register nightly", exitOK).ID)
	run(ads, "register "+victim, exitUsage)
	run(ads, "register report\u202e", exitUsage)
	run(admin, "cancel --tenant ads "+victim, exitFailed)
	if got := run(admin, "show --tenant search "+victim, exitOK); got.State != client.Active {
		t.Errorf("the other tenant's coflow is %v", got.State)
	}
	run(ads, "register stage --job night\u202ely", exitOK)
	var shown bytes.Buffer
	Run(t.Context(), []string{"show", "stage", "--config", c.File(), "--token-file", ads}, nil, &shown, &shown)
	if !strings.Contains(shown.String(), "night?ly") {
		t.Errorf("the job's name is not made printable in %+q", &shown)
	}
	run(ads, "register 00000000000000000007", exitOK) // No ID is written so.
	dated := run(ads, "register 20270110", exitOK)
	if got := run(ads, "show 20270110", exitOK); got.ID != dated.ID {
		t.Errorf("the name gives %+v", got)
	}
	if got := run(admin, "cancel --tenant ads 20270110", exitOK); got.ID != dated.ID || got.State != client.Cancelled {
		t.Errorf("the name gives %+v", got)
	}
}
