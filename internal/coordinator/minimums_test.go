package coordinator_test

import (
	"strings"
	"testing"

	rpc "connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestTermsThatDoNotFitAreRefused(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, admin := patient(t), connect(t, c, "admin").Admin()
	part := func(p float64) *apiv1.PortRate { return &apiv1.PortRate{Part: p} }
	team := must(admin.PutTenant(ctx, &apiv1.PutTenantRequest{Name: "data/etl", Min: part(0.5), Cap: part(0.6)}))(t).Tenant
	if team.Min.GetPart() != 0.5 || team.Cap.GetPart() != 0.6 {
		t.Errorf("the team is %v", team)
	}
	for _, refused := range []*apiv1.PutTenantRequest{
		{Name: "ads", Min: part(0.31)},
		{Name: "ads", Min: &apiv1.PortRate{Mbps: 1e6}},
		{Name: "ads", Min: &apiv1.PortRate{Mbps: 1, Part: 0.1}},
		{Name: "ads", Cap: part(-1)},
		{Name: "data", Min: part(0.4)},
		{Name: "data", Cap: part(0.4)},
		{Name: "data/etl", Min: part(0.7)},
		{Name: "data/etl/nightly"},
		{Name: "data/../ads"},
	} {
		wantCode(t, rpc.CodeInvalidArgument)(admin.PutTenant(ctx, refused))
	}
	must(admin.PutTenant(ctx, &apiv1.PutTenantRequest{Name: "ads", Min: part(0.3)}))(t)
	wantCode(t, rpc.CodeInvalidArgument)(admin.UpdateSettings(ctx, &apiv1.UpdateSettingsRequest{Settings: &apiv1.Settings{Slice: new(0.2)}}))
	wantCode(t, rpc.CodeFailedPrecondition)(admin.RemoveTenant(ctx, &apiv1.RemoveTenantRequest{Name: "data"}))
	team = must(admin.PutTenant(ctx, &apiv1.PutTenantRequest{Name: "data/etl", Min: part(0)}))(t).Tenant
	if team.Min != nil || team.Cap == nil {
		t.Errorf("without its minimum, the team is %v", team)
	}
	for _, name := range []string{"data/etl", "data"} {
		must(admin.RemoveTenant(ctx, &apiv1.RemoveTenantRequest{Name: name}))(t)
	}
}

func TestOnlyItsTenantChangesACoflowsUrgency(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, ads := patient(t), connect(t, c, "ads")
	if cf, err := ads.Register(ctx, client.Registration{Urgency: "now"}); err == nil {
		t.Errorf("an unknown urgency gave %+v", cf)
	}
	id := must(ads.Register(ctx, client.Registration{Urgency: client.Background}))(t).ID
	if cf, err := connect(t, c, "search").SetUrgency(ctx, id, client.Urgent); err == nil {
		t.Errorf("another tenant got %+v", cf)
	}
	for _, step := range []struct{ set, was client.Urgency }{{client.Normal, client.Background}, {client.Urgent, ""}} {
		if got := must(ads.Get(ctx, id))(t).Urgency; got != step.was {
			t.Errorf("it is %q, want %q", got, step.was)
		}
		must(ads.SetUrgency(ctx, id, step.set))(t)
	}
	must(ads.Cancel(ctx, id, ""))(t)
	if got := must(ads.SetUrgency(ctx, id, client.Background))(t); got.Urgency != client.Urgent || got.State != client.Cancelled {
		t.Errorf("after its end it is %+v", got)
	}
}

func TestATenantsOwnersGoWithIt(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx, admin := patient(t), connect(t, c, "admin").Admin()
	const file = "[tenants.etl]\n[owners.cgroups]\n'/etl' = 'etl:urgent'\n'/ads' = 'ads'\n"
	must(admin.ApplyPolicy(ctx, &apiv1.ApplyPolicyRequest{Toml: file}))(t)
	must(admin.RemoveTenant(ctx, &apiv1.RemoveTenantRequest{Name: "etl"}))(t)
	own := must(admin.ExportPolicy(ctx, &apiv1.ExportPolicyRequest{}))(t).Toml
	again, err := admin.ApplyPolicy(ctx, &apiv1.ApplyPolicyRequest{Toml: own, Prune: true})
	if err != nil || len(again.Changes) > 0 || !strings.Contains(own, "/ads") {
		t.Errorf("the cluster's own file gives %v (%v):\n%s", again, err, own)
	}
}
