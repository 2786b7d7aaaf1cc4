package coordinator_test

import (
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// OB3
func TestTheAPIRefusesANamesakeBeforeTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, admin := patient(t), connect(t, c, "admin").Admin()
	if err := c.Members[0].TakeOlderState("former"); err != nil {
		t.Fatal(err)
	}
	must(admin.PutTenant(ctx, &apiv1.PutTenantRequest{Name: "fresh"}))(t)
	if _, err := admin.PutTenant(ctx, &apiv1.PutTenantRequest{Name: "former"}); err == nil || !strings.Contains(err.Error(), "upgrade finish") {
		t.Errorf("the namesake gets %v", err)
	}
}
