package homes_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestAHomeEndsOnlyCoflowsOfATenantWhoseQuotaItStillHas(t *testing.T) {
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1}, config.Tenant{Name: "other", Weight: 1})
	cancel := func(host, ticket string, id client.ID) error {
		pass := must(config.LoadAgent(config.Overrides{File: b.Layout.Host(host) + "/" + config.FileName})).Trust.Pass()
		return b.to.As(pass).Call(b.ctx, apiv1.CoflowServiceHandOverProcedure, &apiv1.HandOverRequest{
			UnderQuota: uint64(must(trust.ReadTicket(ticket)).Origin.Quota), Cancel: &apiv1.CancelRequest{Id: uint64(id)},
		}, new(apiv1.HandOverResponse))
	}
	token := must(b.Admin.Admin().CreateToken(b.ctx, &apiv1.CreateTokenRequest{Tenant: cluster.DefaultTenant}))
	revoked := b.awaitQuota(b.job.As(token.Token))
	must(b.Admin.Admin().RevokeToken(b.ctx, &apiv1.RevokeTokenRequest{Id: token.Id}))
	own, others := must(b.job.Register(b.ctx, client.Registration{})), must(b.Client("other", 0).Register(b.ctx, client.Registration{}))
	held := b.takeTicket(b.Secrets.TenantTokens[cluster.DefaultTenant]) // It keeps its quota from being released.
	for who, err := range map[string]error{"another host": cancel("h1", held, own.ID), "a revoked token's home": cancel("h0", revoked, own.ID)} {
		if !errors.Is(err, client.ErrDenied) {
			t.Errorf("%s: %v", who, err)
		}
	}
	if err := cancel("h0", held, others.ID); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("another tenant's coflow: %v", err)
	}
	b.check(cancel("h0", held, own.ID))
	if state := must(b.to.Get(b.ctx, own.ID)).State; state != client.Cancelled {
		t.Errorf("the tenant's own coflow is %v", state)
	}
}

// GC1
func TestATokenThatHasExpiredEndsNoCoflowInAnOutage(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t)
	victim, witness := b.post("/v1/register", nil).ID, b.post("/v1/register", nil).ID
	const life = 10 * time.Second
	brief := must(b.Admin.Admin().CreateToken(b.ctx, &apiv1.CreateTokenRequest{Tenant: cluster.DefaultTenant, ValidFor: durationpb.New(life)})).Token
	expired := time.After(life + time.Second)
	b.awaitQuota(b.job.As(brief))
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	<-expired
	b.inVain("/v1/cancel", map[string]any{"id": witness})
	b.Secrets.TenantTokens[cluster.DefaultTenant] = brief
	b.inVain("/v1/cancel", map[string]any{"id": victim})
	b.check(revive())
	if ended, err := b.to.Wait(b.ctx, witness); ended.State != client.Cancelled {
		t.Fatalf("the good token's cancel was lost: %v", err)
	}
	soon, cancel := context.WithTimeout(b.ctx, 3*time.Second)
	defer cancel()
	b.to.Wait(soon, victim)
	if state := must(b.to.Get(b.ctx, victim)).State; state != client.Active {
		t.Errorf("the coflow is %v", state)
	}
}

// GC5. The token expires too, so only its quota can vouch for the call.
func TestACancelOutlastsARestartIfItsJobNamesItsTenant(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t)
	const life = 20 * time.Second
	token := must(b.Admin.Admin().CreateToken(b.ctx, &apiv1.CreateTokenRequest{Admin: true, ValidFor: durationpb.New(life)})).Token
	expired := time.After(life + time.Second)
	var cf client.Coflow
	for job := b.job.As(token); !cf.Provisional; time.Sleep(100 * time.Millisecond) {
		cf = must(job.Register(b.ctx, client.Registration{Provisional: true, Tenant: cluster.DefaultTenant}))
	}
	must(cf.Durable(b.ctx))
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	b.Secrets.TenantTokens[cluster.DefaultTenant] = token
	b.inVain("/v1/cancel", map[string]any{"id": cf.ID})
	b.restartHome(fault.KillAgent)
	<-expired
	b.check(revive())
	if ended, err := b.to.Wait(b.ctx, cf.ID); ended.State != client.Cancelled {
		t.Errorf("the coflow is not cancelled: %v", err)
	}
}

func TestAnEncryptedTokenEndsOnlyWhatItCouldItself(t *testing.T) {
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1}, config.Tenant{Name: "other", Weight: 1})
	agent := must(config.LoadAgent(config.Overrides{File: b.Layout.Host("h1") + "/" + config.FileName})).Trust
	id := b.post("/v1/register", nil).ID
	cancel := func(token string) error {
		request := &apiv1.HandOverRequest{EncryptedToken: agent.EncryptToken(token), Cancel: &apiv1.CancelRequest{Id: uint64(id)}}
		return b.to.As(agent.Pass()).Call(b.ctx, apiv1.CoflowServiceHandOverProcedure, request, new(apiv1.HandOverResponse))
	}
	revoked := must(b.Admin.Admin().CreateToken(b.ctx, &apiv1.CreateTokenRequest{Tenant: cluster.DefaultTenant}))
	must(b.Admin.Admin().RevokeToken(b.ctx, &apiv1.RevokeTokenRequest{Id: revoked.Id}))
	for token, want := range map[string]error{"": client.ErrDenied, "junk": client.ErrDenied, revoked.Token: client.ErrDenied, b.Secrets.TenantTokens["other"]: client.ErrNotFound} {
		if err := cancel(token); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	b.check(cancel(b.Secrets.TenantTokens[cluster.DefaultTenant]))
}
