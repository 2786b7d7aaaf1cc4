package coordinator_test

import (
	"errors"
	"math"
	"strings"
	"testing"

	rpc "connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func wantCode(t *testing.T, code rpc.Code) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		if err == nil || rpc.CodeOf(err) != code {
			t.Errorf("got %v, want %v", err, code)
		}
	}
}

func TestATenantsLife(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	root := connect(t, c, "admin")
	admin := root.Admin()
	must(admin.PutTenant(ctx, &apiv1.PutTenantRequest{Name: "etl", Weight: new(5.0), MaxActive: new(uint32(1))}))(t)
	token := must(admin.CreateToken(ctx, &apiv1.CreateTokenRequest{Tenant: "etl"}))(t)
	job := root.As(token.Token)
	first := must(job.Register(ctx, client.Registration{}))(t)
	second := must(job.TryRegister(ctx, client.Registration{}))(t)
	if second.State != client.Queued {
		t.Fatalf("over the limit, a coflow is %v", second.State)
	}
	must(admin.PutTenant(ctx, &apiv1.PutTenantRequest{Name: "etl", MaxActive: new(uint32(2))}))(t)
	if ticket := must(trust.ReadTicket(must(job.Get(ctx, second.ID))(t).Ticket))(t); ticket.Weight != 5 {
		t.Errorf("changing the limit made the weight %v", ticket.Weight)
	}

	wantCode(t, rpc.CodePermissionDenied)(job.Admin().PutTenant(ctx, &apiv1.PutTenantRequest{Name: "etl", Weight: new(100.0)}))
	wantCode(t, rpc.CodePermissionDenied)(job.Admin().CreateToken(ctx, &apiv1.CreateTokenRequest{Admin: true}))
	status := must(connect(t, c, "ads").Admin().GetStatus(ctx, &apiv1.GetStatusRequest{}))(t)
	if len(status.Tenants) != 1 || status.Tenants[0].Name != "ads" || status.Coflows.Active != 0 || len(status.AdminTokenIds) > 0 {
		t.Errorf("a tenant's status shows %v", status)
	}

	for range 2 { // A client repeats a call whose answer was lost.
		must(admin.RevokeToken(ctx, &apiv1.RevokeTokenRequest{Id: token.Id}))(t)
	}
	if _, err := job.Get(ctx, first.ID); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a revoked token got %v", err)
	}
	wantCode(t, rpc.CodeFailedPrecondition)(admin.RemoveTenant(ctx, &apiv1.RemoveTenantRequest{Name: "etl"}))
	must(root.Cancel(ctx, first.ID, ""))(t)
	must(root.Cancel(ctx, second.ID, ""))(t)
	must(admin.RemoveTenant(ctx, &apiv1.RemoveTenantRequest{Name: "etl"}))(t)
	if again := must(admin.PutTenant(ctx, &apiv1.PutTenantRequest{Name: "etl"}))(t); again.Tenant.Id != 3 {
		t.Errorf("a new tenant got number %d", again.Tenant.Id)
	}
	if strings.Contains(c.Log(), token.Token) {
		t.Error("the log holds the token")
	}
}

func TestAnInvalidChangeIsRefusedWhole(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	admin := connect(t, c, "admin").Admin()
	status := func() *apiv1.GetStatusResponse {
		s := must(admin.GetStatus(ctx, &apiv1.GetStatusRequest{Hosts: true}))(t)
		return &apiv1.GetStatusResponse{Settings: s.Settings, Limits: s.Limits, Tenants: s.Tenants, Hosts: s.Hosts, AdminTokenIds: s.AdminTokenIds}
	}
	before := status()
	invalid := wantCode(t, rpc.CodeInvalidArgument)
	limits := &apiv1.Limits{Active: new(uint32(7))}
	invalid(admin.UpdateSettings(ctx, &apiv1.UpdateSettingsRequest{Settings: &apiv1.Settings{Policy: new("fair"), Slice: new(0.5)}, Limits: limits}))
	invalid(admin.UpdateSettings(ctx, &apiv1.UpdateSettingsRequest{Settings: &apiv1.Settings{Policy: new("fifo")}, Limits: limits}))
	invalid(admin.PutTenant(ctx, &apiv1.PutTenantRequest{Name: "ads", Weight: new(math.NaN()), MaxActive: new(uint32(7))}))
	invalid(admin.PutTenant(ctx, &apiv1.PutTenantRequest{Name: "../etc"}))
	invalid(admin.PutHost(ctx, &apiv1.PutHostRequest{Name: "h0", CapacityMbps: new(-1.0), Draining: new(true)}))
	invalid(admin.PutHost(ctx, &apiv1.PutHostRequest{Name: "h0", Address: new("nowhere")}))
	invalid(admin.CreateToken(ctx, &apiv1.CreateTokenRequest{}))
	wantCode(t, rpc.CodeNotFound)(admin.PutHost(ctx, &apiv1.PutHostRequest{Name: "h9", Draining: new(true)}))
	wantCode(t, rpc.CodeNotFound)(admin.CreateToken(ctx, &apiv1.CreateTokenRequest{Tenant: "nobody"}))
	wantCode(t, rpc.CodeFailedPrecondition)(admin.RevokeToken(ctx, &apiv1.RevokeTokenRequest{Id: before.AdminTokenIds[0]}))
	if after := status(); !proto.Equal(before, after) {
		t.Errorf("the setup went from %v to %v", before, after)
	}
}

func TestHostsMoveDrainAndLeave(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	admin := connect(t, c, "admin").Admin()
	job := connect(t, c, "ads")
	must(admin.PutHost(ctx, &apiv1.PutHostRequest{Name: "h2", Address: new("127.0.0.1:7")}))(t)
	startAgents(t, c)
	eventually(t, "the agent to correct it", func() bool { return c.Members[0].Setup().Hosts[2].Address == c.Cluster.Hosts[2].Address })

	must(admin.PutHost(ctx, &apiv1.PutHostRequest{Name: "h1", Draining: new(true)}))(t)
	onDraining := client.Registration{Name: "a", Hosts: []string{"h0", "h1"}}
	if _, err := job.TryRegister(ctx, onDraining); !errors.As(err, new(*client.Refusal)) || !strings.Contains(err.Error(), "h1 is draining") {
		t.Errorf("a registration on a draining host got %v", err)
	}
	admitted := make(chan error)
	go func() {
		_, err := job.Register(ctx, onDraining)
		admitted <- err
	}()
	eventually(t, "a second refusal", func() bool { return c.Members[0].Stats().Refused > 1 })
	must(admin.PutHost(ctx, &apiv1.PutHostRequest{Name: "h1", Draining: new(false)}))(t)
	must(0, <-admitted)(t)

	must(admin.RemoveHost(ctx, &apiv1.RemoveHostRequest{Name: "h3"}))(t)
	eventually(t, "its agent to be turned away", func() bool { return c.Members[0].Stats().Control.Agents == 3 })
	eventually(t, "the others to be live", func() bool {
		s := must(admin.GetStatus(ctx, &apiv1.GetStatusRequest{}))(t)
		return s.HostsKnown == 3 && s.HostsLive == 3
	})
}

func TestStatusSaysWhoIsMissingWhenThereIsNoLeader(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	ctx := patient(t)
	for i := range c.Members {
		must(0, c.Stop(i))(t)
	}
	must(0, c.Restart(1))(t)
	s := must(connect(t, c, "admin").Admin().GetStatus(ctx, &apiv1.GetStatusRequest{}))(t)
	if s.Leader != "" || s.Member != "c1" || len(s.Members) != 3 {
		t.Fatalf("the status is %v", s)
	}
	for _, m := range s.Members {
		if (m.Role == "unreachable") == (m.Name == "c1") {
			t.Errorf("%s is shown as %s", m.Name, m.Role)
		}
	}
}
