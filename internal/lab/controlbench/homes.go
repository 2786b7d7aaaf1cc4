package controlbench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/homes"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/home"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// agentsPerHome says on how many of the hosts an application's driver runs.
const agentsPerHome = 10

// A jobHome is the agent on such a host. It has connections of its own to the members, and one tenant's quota.
type jobHome struct {
	host    coflow.Host
	node    *trust.Node
	clients []*client.Client // by tenant
	tenant  int

	mu      sync.Mutex
	account home.Account
}

// startHomes returns what waits until every home has a quota. The busiest tenants get the homes. Any others register at
// the leader, as a job's first coflow does.
func (c *worker) startHomes(ctx context.Context) (await func()) {
	var leased sync.WaitGroup
	c.homesOf = make([][]*jobHome, len(c.traffic.tenants))
	if c.Direct {
		return leased.Wait
	}
	busiest := c.traffic.busiestTenants()
	for i, h := range c.homes {
		h.host, h.tenant = c.First+coflow.Host(i), busiest[i%len(busiest)]
		c.homesOf[h.tenant] = append(c.homesOf[h.tenant], h)
		h.account.Use(clock.Now())
		leased.Add(1)
		go h.keepQuota(ctx, sync.OnceFunc(leased.Done))
	}
	return leased.Wait
}

func (t *traffic) busiestTenants() []int {
	order, coflows := make([]int, len(t.tenants)), make([]int, len(t.tenants))
	for i := range order {
		order[i] = i
	}
	for i := range t.models {
		coflows[t.models[i].Tenant]++
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(coflows[b], coflows[a]) })
	return order
}

func (h *jobHome) keepQuota(ctx context.Context, leased func()) {
	for pause := time.Duration(0); clock.Pause(ctx, pause); {
		h.mu.Lock()
		question := h.account.Question(clock.Now())
		h.mu.Unlock()
		call := homes.NewQuotaCall(h.node, question)
		// An error leaves no news, which recalls the quota.
		_ = h.clients[h.tenant].Call(ctx, apiv1.CoflowServiceLeaseQuotaProcedure, call.Request, call.Answer)
		given := call.Given(h.host)
		h.mu.Lock()
		h.account.Answer(clock.Now(), question, given, homes.NewsOf(call.Answer.News))
		pause = h.account.Pause(clock.Now())
		h.mu.Unlock()
		if given != nil {
			leased()
		}
	}
}

// registerDurably goes through one of the tenant's homes, unless it has none or that one has no slot.
func (c *worker) registerDurably(ctx context.Context, tenant int, r client.Registration) (_ coflow.ID, atHome bool, _ error) {
	if own := c.homesOf[tenant]; len(own) > 0 {
		h := own[rand.N(len(own))]
		width := len(slices.Compact(slices.Sorted(slices.Values(r.Hosts))))
		h.mu.Lock()
		admitted := h.account.Admit(clock.Now(), home.Registration{Width: width, IsEntrance: c.InPlace})
		h.mu.Unlock()
		if admitted != nil {
			id, err := h.redeem(ctx, admitted, r)
			return id, true, err
		}
	}
	registered, err := c.client(tenant).Register(ctx, r)
	return registered.ID, false, err
}

func (h *jobHome) redeem(ctx context.Context, admitted *home.Coflow, r client.Registration) (coflow.ID, error) {
	answer := new(apiv1.RegisterResponse)
	claims, key := admitted.Ticket()
	ticket, err := h.node.SignProvisional(key.(trust.QuotaKey), claims)
	if err == nil {
		err = h.clients[h.tenant].Call(ctx, apiv1.CoflowServiceRegisterProcedure, &apiv1.RegisterRequest{
			Name: r.Name, Hosts: r.Hosts, Entrances: r.Entrances, IdleTimeout: durationpb.New(r.IdleTimeout), Caller: rand.Uint64(), Provisional: true,
			ProvisionalTicket: ticket, KeyProof: key.(trust.QuotaKey).Proof,
		}, answer)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	admitted.Settle(clock.Now(), homes.NewsOf(answer.News))
	return claims.Coflow, err
}
