package homes_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/homes"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sched/home"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const smallLimit = 128

var smallTenant = config.Tenant{Name: cluster.DefaultTenant, Weight: 1, MaxActive: smallLimit}

// admitMany fails at the testbed's deadline if one of them stays queued.
func (b *testbed) admitMany(n int) {
	b.t.Helper()
	for i := range n {
		if cf, err := b.to.Register(b.ctx, client.Registration{}); err != nil {
			b.t.Fatalf("coflow %d of %d is %v: %v", i+1, n, cf.State, err)
		}
	}
}

// M9, C150.
func TestAnAgentThatStopsForGoodLeavesItsTenantAllItsRoom(t *testing.T) {
	b := newTestbed(t, smallTenant)
	must(b.Inject(b.ctx, fault.RestartAgent, 0))
	b.admitMany(smallLimit)
}

// C150. The leader cannot tell this home from one that is cut off, and using its slots.
func TestAHostThatDiesKeepsItsSlotsAndNoMore(t *testing.T) {
	testenv.Long(t)
	const limit, slots = 16, 4 // There is room for one quota.
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1, MaxActive: limit})
	must(b.Inject(b.ctx, fault.KillAgent, 0))
	b.admitMany(limit - slots)
	brief, cancel := context.WithTimeout(b.ctx, 15*time.Second)
	defer cancel()
	if cf, err := b.to.Register(brief, client.Registration{}); cf.State != client.Queued {
		t.Errorf("a coflow in one of its slots is %v: %v", cf.State, err)
	}
}

// Otherwise the coflows whose seals it has left out would all be active after the outage.
func TestASealFreesItsSlotOnlyIfTheHomeWillRepeatIt(t *testing.T) {
	testenv.Long(t)
	const slots, repeated = 4, 1024
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1, MaxActive: 4 * slots})
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	for i := range slots + repeated {
		got := b.post("/v1/register", atOnce)
		if !got.Provisional {
			t.Fatalf("registration %d gave %+v", i, got)
		}
		b.sealInVain(got.ID)
	}
	b.inVain("/v1/register", atOnce)
}

func TestASealWithoutTheJobsWordFreesNoSlot(t *testing.T) {
	const slots = 4
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1, MaxActive: 4 * slots})
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	for range slots {
		b.inVain("/v1/seal", map[string]any{"id": b.provisional("").ID, "hosts": []string{}})
	}
	b.inVain("/v1/register", atOnce)
}

// GA5.
func TestAnExpiredTokenLeavesItsTenantAllItsRoom(t *testing.T) {
	b := newTestbed(t, smallTenant)
	const life = 5 * time.Second
	token := must(b.Admin.Admin().CreateToken(b.ctx, &apiv1.CreateTokenRequest{Tenant: cluster.DefaultTenant, ValidFor: durationpb.New(life)})).Token
	expired := time.After(life + time.Second)
	b.awaitQuota(b.job.As(token))
	wake := must(b.Inject(b.ctx, fault.PauseAgent, 0)) // Otherwise its last call with the token may just be in time.
	<-expired
	b.check(wake())
	b.admitMany(smallLimit)
}

// The leader holds a home's question about its quota for up to half a minute.
func TestAQueuedCoflowEndsAHomesWaitForNews(t *testing.T) {
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1, MaxActive: 400})
	ask := func(wait time.Duration, turnover uint32, quota client.ID) *apiv1.QuotaNews {
		answer := new(apiv1.LeaseQuotaResponse)
		request := &apiv1.LeaseQuotaRequest{Held: uint64(quota), Turnover: turnover, Wait: durationpb.New(wait)}
		_ = b.to.Call(b.ctx, apiv1.CoflowServiceLeaseQuotaProcedure, request, answer) // A failure has no news.
		return answer.News
	}
	b.awaitQuota(b.from) // Each comes behind that agent's start, which would be news too.
	b.awaitQuota(b.to)
	agent := must(config.LoadAgent(config.Overrides{File: b.Layout.Host("h1") + "/" + config.FileName}))
	lease := homes.NewQuotaCall(agent.Trust, home.Question{Slots: 4})
	b.check(b.to.Call(b.ctx, apiv1.CoflowServiceLeaseQuotaProcedure, lease.Request, lease.Answer))
	heard := make(chan *apiv1.QuotaNews, 1)
	go func() {
		heard <- ask(time.Hour, lease.Answer.News.Turnover, client.ID(lease.Answer.Quota.GetFirstId()))
	}()
	var flood errgroup.Group
	flood.SetLimit(50)
	for range 420 { // The queue outlasts the release of all quotas.
		flood.Go(func() error {
			_, err := b.to.TryRegister(b.ctx, client.Registration{})
			return err
		})
	}
	b.check(flood.Wait())
	select {
	case news := <-heard:
		if !news.GetRecalled() {
			t.Errorf("the news was %v", news)
		}
	case <-time.After(15 * time.Second):
		t.Error("the home is left to admit ahead of the queue")
	}
}

// GA1.
func TestATokenThatIsTooLongIsRefused(t *testing.T) {
	b := newTestbed(t)
	job := b.job.As(strings.Repeat("x", 17_000))
	_, plain := job.Register(b.ctx, client.Registration{})
	_, generated := job.ListInferred(b.ctx, client.Filter{})
	if !errors.Is(plain, client.ErrInvalid) || connect.CodeOf(generated) != connect.CodeInvalidArgument {
		t.Errorf("the answers were %v, and %v", plain, generated)
	}
}

// GA7.
func TestUnknownTokensDoNotHideAStoredQuota(t *testing.T) {
	b := newTestbed(t)
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	b.restartHome(fault.KillAgent)
	for i := range 200 {
		b.takeTicket(fmt.Sprint("junk-", i))
	}
	if got := b.post("/v1/register", atOnce); !got.Provisional {
		t.Errorf("the answer was %+v", got)
	}
}

// VB9. The stopping agent cannot release a quota of which a ticket is still on its way.
func TestAnAgentThatStopsWhileItRegistersLeavesItsTenantAllItsRoom(t *testing.T) {
	b := newTestbed(t, smallTenant)
	if b.takeTicket(b.Secrets.TenantTokens[cluster.DefaultTenant]) == "" {
		t.Fatal("the home gave no ticket")
	}
	b.check(must(b.Inject(b.ctx, fault.RestartAgent, 0))())
	b.admitMany(smallLimit)
}

// OC10.
func TestAnIdleQuotaGivesWayToANewJobs(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1, MaxActive: 16}) // There is room for one quota.
	b.check(b.job.Close())
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(200 * time.Millisecond) {
		cf := must(b.from.Register(b.ctx, client.Registration{Provisional: true}))
		if cf.Provisional {
			return
		}
		must(b.from.SealAndWait(b.ctx, cf.ID, client.FirstFlows(0)))
	}
	t.Error("the only running job has no quota")
}
