package homes_test

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// restartHome returns once the new agent answers.
func (b *testbed) restartHome(kind fault.Kind) {
	b.check(must(b.Inject(b.ctx, kind, 0))())
	for !b.homeListens() {
		b.check(b.ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
}

func (b *testbed) homeListens() bool {
	api, _ := b.TunnelAPI(0)
	conn, err := net.Dial("tcp", api)
	return err == nil && conn.Close() == nil
}

func (b *testbed) deliver(job *client.Client, name string) client.Coflow {
	cf := must(job.Register(b.ctx, client.Registration{Name: name, Provisional: true}))
	b.move(cf, 0)()
	b.check(job.SealAndWaitDelivered(b.ctx, cf.ID, client.FirstFlows(1)))
	return cf
}

// Each job is gone before its agent is, so only the home has its seals.
func TestAHomeOutlastsRestartsOfItsAgentInAnOutage(t *testing.T) {
	for _, kind := range []fault.Kind{fault.KillAgent, fault.WipeAgent, fault.RewindAgent} {
		t.Run(string(kind), func(t *testing.T) {
			b := newTestbed(t)
			b.check(b.KeepAgentDisk(0))
			revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
			all := map[client.ID]client.Coflow{}
			for round := range 3 {
				job := b.Client(cluster.DefaultTenant, 0)
				for i := range 12 { // more than the quota has slots
					cf := b.deliver(job, fmt.Sprint("stage-", round, "-", i))
					all[cf.ID] = cf
				}
				b.check(job.Close())
				b.restartHome(kind)
			}
			b.check(revive())
			for _, cf := range all {
				b.expectComplete(cf)
			}
			if len(all) != 36 {
				t.Errorf("36 coflows had %d IDs", len(all))
			}
		})
	}
}

func TestARestartGivesAHomeNoMoreSlots(t *testing.T) {
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1, MaxActive: 16}) // A quota then has four.
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	tickets := 0
	for range 2 {
		for range 3 {
			if b.post("/v1/register", nil).Provisional {
				tickets++
			}
		}
		b.restartHome(fault.KillAgent)
	}
	if tickets != 4 {
		t.Errorf("%d coflows have tickets at once", tickets)
	}
}

func TestASealOutlastsItsTokenInAnOutage(t *testing.T) {
	b := newTestbed(t)
	const life = 5 * time.Second
	token := must(b.Admin.Admin().CreateToken(b.ctx, &apiv1.CreateTokenRequest{Tenant: cluster.DefaultTenant, ValidFor: durationpb.New(life)})).Token
	expired := time.After(life + time.Second)
	job := b.job.As(token)
	b.awaitQuota(job)
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	cf := b.deliver(job, "late")
	b.check(job.Close())
	<-expired
	b.check(revive())
	b.expectComplete(cf)
}

func TestOnlyATicketsHomeMayHandItOver(t *testing.T) {
	b := newTestbed(t)
	cf := b.provisional("")
	passOf := func(host string) string {
		return must(config.LoadAgent(config.Overrides{File: b.Layout.Host(host) + "/" + config.FileName})).Trust.Pass()
	}
	handOver := func(as, ticket string, token trust.TokenHash) error {
		return b.to.As(as).Call(b.ctx, apiv1.CoflowServiceHandOverProcedure, &apiv1.HandOverRequest{
			Registration: &apiv1.RegisterRequest{Name: cf.Name, ProvisionalTicket: ticket}, Seal: new(apiv1.SealRequest), TokenHash: token[:],
		}, new(apiv1.HandOverResponse))
	}
	revoked := must(b.Admin.Admin().CreateToken(b.ctx, &apiv1.CreateTokenRequest{Tenant: cluster.DefaultTenant}))
	must(b.Admin.Admin().RevokeToken(b.ctx, &apiv1.RevokeTokenRequest{Id: revoked.Id}))
	var good trust.TokenHash
	for who, err := range map[string]error{
		"a stranger":        handOver("", cf.Ticket, good),
		"a tenant":          handOver(b.Secrets.TenantTokens[cluster.DefaultTenant], cf.Ticket, good),
		"another agent":     handOver(passOf("h1"), cf.Ticket, good),
		"a leader's ticket": handOver(passOf("h0"), must(b.job.Register(b.ctx, client.Registration{})).Ticket, good),
		"no ticket":         handOver(passOf("h0"), "", good),
		"a revoked token":   handOver(passOf("h0"), cf.Ticket, trust.HashToken(revoked.Token)),
	} {
		if !errors.Is(err, client.ErrDenied) {
			t.Errorf("%s: %v", who, err)
		}
	}
	b.check(handOver(passOf("h0"), cf.Ticket, good))
	must(b.to.Wait(b.ctx, cf.ID))
}

func TestAHomeThatMissedAnAgentsStartDoubtsItOnlyForOlderTickets(t *testing.T) {
	b := newTestbed(t)
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	older := b.post("/v1/register", nil)
	b.check(must(b.Inject(b.ctx, fault.KillAgent, 1))())
	time.Sleep(500 * time.Millisecond) // well over the doubt about the ticket's age
	newer := b.post("/v1/register", nil)
	wake := must(b.Inject(b.ctx, fault.PauseAgent, 0))
	b.check(revive())
	b.awaitQuota(b.from) // It comes behind that agent's start.
	b.check(wake())
	for cf, want := range map[client.ID]client.State{older.ID: client.Unverified, newer.ID: client.Complete} {
		if ended, err := b.job.SealAndWait(b.ctx, cf, client.Seal{Tunnels: true}); ended.State != want {
			t.Errorf("%q is %v (%v), want %v", ended.Name, ended.State, err, want)
		}
	}
}

func TestARestartedHomeRemembersTheStartsThatItHadHeardOf(t *testing.T) {
	b := newTestbed(t)
	agent := must(config.LoadAgent(config.Overrides{File: b.Layout.Host("h0") + "/" + config.FileName}))
	turnover := func() uint32 { return must(agent.Trust.CheckTicket(b.provisional("").Ticket, time.Time{})).Turnover }
	before := turnover()
	b.check(must(b.Inject(b.ctx, fault.KillAgent, 1))())
	b.awaitQuota(b.from) // It comes behind that agent's start.
	heard := turnover()
	for ; heard == before; heard = turnover() {
		time.Sleep(500 * time.Millisecond) // More demand would bring a new quota, which is always stored.
	}
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	b.restartHome(fault.KillAgent)
	if got := must(agent.Trust.CheckTicket(b.post("/v1/register", nil).Ticket, time.Time{})).Turnover; got < heard {
		t.Errorf("the home had heard of %d starts, and its next ticket knows of %d", heard, got)
	}
}
