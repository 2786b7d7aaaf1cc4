package cli

import (
	"fmt"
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

// YO12. The certificates of the ports that answer are those for which doctor vouches.
func TestDoctorProbesEveryMemberWithoutAFile(t *testing.T) {
	t.Parallel()
	d := newRunbookTest(t)
	ports := 1 + 2*len(d.Config.Coordinators) + len(d.Config.Hosts)
	d.exits(exitOK, fmt.Sprint(ports, " ports answer"),
		"doctor", "--wait", "20s", "--coordinators", d.Config.Coordinators[0].API, "--ca", d.Layout.CA(), "--token-file", d.Layout.AdminToken())
}
