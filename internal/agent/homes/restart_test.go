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
	return cf
}

// finishElsewhere seals a coflow from another host, once its home has brought the leader its name.
func (b *testbed) finishElsewhere(cf client.Coflow) {
	b.awaitName(cf.Name)
	must(b.to.Seal(b.ctx, cf.ID, client.FirstFlows(1)))
	b.expectComplete(cf)
}

func (b *testbed) awaitName(name string) client.Coflow {
	for ; ; time.Sleep(10 * time.Millisecond) {
		if cf, err := b.to.Find(b.ctx, "", name); !errors.Is(err, client.ErrNotFound) {
			b.check(err)
			return cf
		}
	}
}

// Each job is gone before its agent is, so only the home has its registrations.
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
					b.sealInVain(cf.ID)
					all[cf.ID] = cf
				}
				b.check(job.Close())
				b.restartHome(kind)
			}
			b.check(revive())
			for _, cf := range all { // VB10: nobody repeats their seals.
				b.awaitName(cf.Name)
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
			if b.post("/v1/register", atOnce).Provisional {
				tickets++
			}
		}
		b.restartHome(fault.KillAgent)
	}
	if tickets != 4 {
		t.Errorf("%d coflows have tickets at once", tickets)
	}
}

// C150. There is room for only four quotas at once.
func TestAHomeHasAQuotaAfterEachOfManyRestarts(t *testing.T) {
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1, MaxActive: 64})
	quota := func() client.ID {
		return must(trust.ReadTicket(b.awaitQuota(b.Client(cluster.DefaultTenant, 0)))).Origin.Quota
	}
	for range 8 {
		inherited := quota()
		b.restartHome(fault.KillAgent)
		for quota() == inherited { // That one ends with the first lease.
			time.Sleep(10 * time.Millisecond)
		}
	}
	token := must(b.Admin.Admin().CreateToken(b.ctx, &apiv1.CreateTokenRequest{Tenant: cluster.DefaultTenant})).Token
	job := b.Client(cluster.DefaultTenant, 0).As(token) // It can have inherited nothing.
	b.awaitQuota(job)
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	b.deliver(job, "in an outage")
}

// No job comes back to the home. Its two tickets must be counted before their slots go to others.
func TestARestartedHomeFreesItsSlotsAndKeepsTheLimit(t *testing.T) {
	const limit = 16
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1, MaxActive: limit})
	b.check(b.job.Close())
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	all := []client.ID{b.post("/v1/register", atOnce).ID, b.post("/v1/register", atOnce).ID}
	restart := must(b.Inject(b.ctx, fault.KillAgent, 0))
	b.check(revive())
	for len(all) <= limit {
		answer := new(apiv1.RegisterResponse)
		b.check(b.to.Call(b.ctx, apiv1.CoflowServiceRegisterProcedure, &apiv1.RegisterRequest{Name: fmt.Sprint("c", len(all))}, answer))
		all = append(all, client.ID(answer.Coflow.Id))
	}
	b.check(restart())
	for must(b.to.Get(b.ctx, all[limit-1])).State == client.Queued {
		time.Sleep(10 * time.Millisecond)
	}
	for i, id := range all {
		if state := must(b.to.Get(b.ctx, id)).State; (state == client.Active) != (i < limit) {
			t.Errorf("coflow %d of %d is %v", i+1, len(all), state)
		}
	}
}

func TestARegistrationOutlastsItsTokenInAnOutage(t *testing.T) {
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
	b.finishElsewhere(cf)
}

func TestOnlyATicketsHomeMayHandItOver(t *testing.T) {
	b := newTestbed(t)
	cf := b.provisional("")
	passOf := func(host string) string {
		return must(config.LoadAgent(config.Overrides{File: b.Layout.Host(host) + "/" + config.FileName})).Trust.Pass()
	}
	handOver := func(as, ticket string) error {
		return b.to.As(as).Call(b.ctx, apiv1.CoflowServiceHandOverProcedure, &apiv1.HandOverRequest{
			Registration: &apiv1.RegisterRequest{Name: cf.Name, ProvisionalTicket: ticket}, Seal: new(apiv1.SealRequest),
		}, new(apiv1.HandOverResponse))
	}
	revoked := must(b.Admin.Admin().CreateToken(b.ctx, &apiv1.CreateTokenRequest{Tenant: cluster.DefaultTenant}))
	b.awaitQuota(b.job.As(revoked.Token))
	unredeemed := b.takeTicket(revoked.Token)
	must(b.Admin.Admin().RevokeToken(b.ctx, &apiv1.RevokeTokenRequest{Id: revoked.Id}))
	if err := handOver(passOf("h0"), unredeemed); !errors.Is(err, client.ErrConflict) { // U29: the agent has not said whose it is.
		t.Errorf("a revoked token's ticket: %v", err)
	}
	for who, err := range map[string]error{
		"a stranger":        handOver("", cf.Ticket),
		"a tenant":          handOver(b.Secrets.TenantTokens[cluster.DefaultTenant], cf.Ticket),
		"another agent":     handOver(passOf("h1"), cf.Ticket),
		"a leader's ticket": handOver(passOf("h0"), must(b.job.Register(b.ctx, client.Registration{})).Ticket),
		"no ticket":         handOver(passOf("h0"), ""),
	} {
		if !errors.Is(err, client.ErrDenied) {
			t.Errorf("%s: %v", who, err)
		}
	}
	b.check(handOver(passOf("h0"), cf.Ticket))
	must(b.to.Wait(b.ctx, cf.ID))
}

// U20.
func TestAnAgentsStartThatAHomeHasMissedKeepsNoCoflowFromCompleting(t *testing.T) {
	b := newTestbed(t)
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	older := b.post("/v1/register", atOnce)
	b.check(must(b.Inject(b.ctx, fault.KillAgent, 1))())
	newer := b.post("/v1/register", atOnce)
	wake := must(b.Inject(b.ctx, fault.PauseAgent, 0))
	b.check(revive())
	b.awaitQuota(b.from) // It comes behind that agent's start.
	b.check(wake())
	for _, id := range []client.ID{older.ID, newer.ID} {
		b.check(b.job.SealAndWaitDelivered(b.ctx, id, client.Seal{Tunnels: true, Received: true}))
	}
}

func TestAHomesSealCompletesATicketThatTheLeaderHasAdoptedMeanwhile(t *testing.T) {
	b := newTestbed(t)
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	b.check(must(b.Inject(b.ctx, fault.KillAgent, 1))())
	var all []client.ID
	for range 3 {
		cf := b.post("/v1/register", atOnce)
		b.move(client.Coflow{Ticket: cf.Ticket}, 0)()
		b.inVain("/v1/seal", map[string]any{"id": cf.ID, "received": true})
		all = append(all, cf.ID)
	}
	wake := must(b.Inject(b.ctx, fault.PauseAgent, 0))
	b.check(revive())
	b.awaitQuota(b.from) // It comes behind that agent's start.
	for _, id := range all {
		_, _ = b.to.Get(b.ctx, id) // This waits for the adoption.
	}
	b.check(wake())
	for _, id := range all {
		if ended, err := b.to.Wait(b.ctx, id); ended.State != client.Complete {
			t.Errorf("%q is %v: %s (%v)", ended.Name, ended.State, ended.Reason, err)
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
	if got := must(agent.Trust.CheckTicket(b.post("/v1/register", atOnce).Ticket, time.Time{})).Turnover; got < heard {
		t.Errorf("the home had heard of %d starts, and its next ticket knows of %d", heard, got)
	}
}
