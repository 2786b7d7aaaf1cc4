package cli

import (
	"path/filepath"
	"testing"

	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestNoAdminTokenIsMadeThatCannotBeSaved(t *testing.T) {
	t.Parallel()
	d := newRunbookTest(t)
	count := func() int {
		listed, err := enrolment(d.Admin).ListTokens(d.ctx, &apiv1.ListTokensRequest{})
		d.must(err)
		return len(listed.Tokens)
	}
	before := count()
	d.exits(exitUsage, "exists", d.on("c0", "certs", "admin-token", d.Layout.AdminToken())...)
	d.exits(exitUsage, "no such", d.on("c0", "certs", "admin-token", filepath.Join(t.TempDir(), "absent", "token"))...)
	if after := count(); after != before {
		t.Errorf("the cluster has %d tokens that nobody holds", after-before)
	}
}
