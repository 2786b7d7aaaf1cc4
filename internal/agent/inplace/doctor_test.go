package inplace_test

import (
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/ops/doctor"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// OE8
func TestTheDoctorSkipsATestThatCannotBeAdmittedAndLeavesNoCoflow(t *testing.T) {
	testenv.Long(t)
	movesLittle(t)
	b := newTestbed(t, cluster.Options{Hosts: 2, Tenants: []config.Tenant{{Name: cluster.DefaultTenant, Weight: 1, MaxActive: 1}}})
	job := b.register()
	if f := b.examine(0); f.Verdict != doctor.Skipped || !strings.Contains(f.Detail, "no room") {
		t.Errorf("beside a job the doctor says %+v", f)
	}
	must(b.Admin.Cancel(b.ctx, job.ID, "done"))
	for _, cf := range must(b.Admin.List(b.ctx, client.Filter{})) {
		if !cf.State.Ended() {
			t.Errorf("coflow %d is left %v", cf.ID, cf.State)
		}
	}
	b.drain(0, false)
	if f := b.examine(0); f.Verdict != doctor.Skipped || !strings.Contains(f.Detail, "draining") {
		t.Errorf("of a drained host the doctor says %+v", f)
	}
}
