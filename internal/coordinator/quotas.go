package coordinator

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/home"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	// A term gives out one quota for each quotaGap that it has lasted. So its IDs stay behind the clock from which the
	// cluster would count on after a restore; see unusedID.
	quotaGap      = 10 * time.Millisecond
	maxWaitForIDs = time.Second
	// maxReleased bounds the quotas that one call gives back.
	maxReleased = 1024
)

// quotaTurns has its lock taken inside the registry's, or without that.
type quotaTurns struct {
	mu    sync.Mutex
	turns registry.QuotaTurns
}

func (q *quotaTurns) use(f func(*registry.QuotaTurns)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	f(&q.turns)
}

var errNotAnAgent = connect.NewError(connect.CodePermissionDenied, errors.New("only the agent of one of the cluster's hosts may hold a quota"))

func (s coflowService) LeaseQuota(ctx context.Context, request *apiv1.LeaseQuotaRequest) (*apiv1.LeaseQuotaResponse, error) {
	c := callOf(ctx)
	if tenant, err := c.tenant(s.Setup(), request.Tenant); err == nil && changesQuotas(request) {
		quota, err := c.delegate(ctx, tenant, request)
		if err != nil || quota != nil {
			return &apiv1.LeaseQuotaResponse{Quota: quota, News: s.news(tenant, coflow.ID(quota.GetFirstId()))}, err
		}
	}
	return s.polled(await(ctx, call.awaitNews, request))
}

func changesQuotas(request *apiv1.LeaseQuotaRequest) bool {
	return request.Slots > 0 || len(request.Release) > 0
}

// awaitNews calls done when a home is to hear of its quota, with no more of a coflow than the quota's tenant and ID.
func (c call) awaitNews(request *apiv1.LeaseQuotaRequest, done reply) (abandon func()) {
	tenant, err := c.tenant(c.term.Setup(), request.Tenant)
	quota := registry.Coflow{ID: coflow.ID(request.Held), Tenant: tenant}
	unchanged := c.term.turnover.Load().of(tenant)
	if err != nil {
		done(quota, err)
		return nil
	}
	// A ticket that has missed an agent's start leaves its coflow's count a lower bound.
	waiting, abandon := context.WithTimeout(unchanged.ctx, min(request.Wait.AsDuration(), defaultWait))
	var news home.News
	c.term.state.consult(func(r *registry.Registry) (_ registry.Coflow, _ registry.Command, _ error) {
		news = r.News(arrivalNow(), tenant, quota.ID)
		return
	}, func(registry.Coflow, registry.Command, error) {
		if !news.Recalled {
			c.term.quotaTurns.use(func(turns *registry.QuotaTurns) {
				if turns.Hear(clock.Now(), quota.ID, request.Idle.AsDuration()) {
					quota.ID = 0 // The news of no quota is a recall.
				}
			})
		}
		if news.Recalled || quota.ID == 0 || news.Turnover != request.Turnover {
			abandon()
			done(quota, nil)
		} else {
			context.AfterFunc(waiting, func() { c.endPoll(context.Cause(waiting), quota, done) })
		}
	})
	return abandon
}

func (c call) endPoll(why error, quota registry.Coflow, done reply) {
	if c.term.ctx.Err() != nil { // Only the next leader will hear of a recall.
		done(quota, replica.ErrNotLeader)
		return
	}
	if why == errRecalled {
		quota.ID = 0 // The news of no quota is a recall, even if other homes' releases have emptied the queue since.
	}
	done(quota, nil)
}

func (c *Coordinator) polled(quota registry.Coflow, err error) (*apiv1.LeaseQuotaResponse, error) {
	return &apiv1.LeaseQuotaResponse{News: c.news(quota.Tenant, quota.ID)}, err
}

// A turnover lasts until the next start or removal of an agent, or the end of the term.
type turnover struct {
	ctx context.Context
	end context.CancelCauseFunc

	byTenant sync.Map // Each of these turnovers also ends when a coflow of its tenant is queued.
}

func newTurnover(within context.Context) *turnover {
	ctx, end := context.WithCancelCause(within)
	return &turnover{ctx: ctx, end: end}
}

func (t *turnover) of(tenant coflow.Tenant) *turnover {
	made := newTurnover(t.ctx)
	own, had := t.byTenant.LoadOrStore(tenant, made)
	if had {
		made.end(nil)
	}
	return own.(*turnover)
}

var errRecalled = errors.New("a coflow of the tenant was queued")

// recallQuotas answers a tenant's homes at once, so that they stop admitting ahead of its queue, and give their slots back.
func (t *term) recallQuotas(tenant coflow.Tenant) {
	if own, had := t.turnover.Load().byTenant.LoadAndDelete(tenant); had {
		own.(*turnover).end(errRecalled)
	}
}

// noteTurnover answers the homes that wait for news.
func (t *term) noteTurnover() {
	if last := t.turnover.Swap(newTurnover(t.ctx)); last != nil {
		last.end(nil)
	}
}

func (c *Coordinator) news(tenant coflow.Tenant, id coflow.ID) *apiv1.QuotaNews {
	var news home.News
	c.state.read(func(r *registry.Registry) { news = r.News(arrivalNow(), tenant, id) })
	return showNews(news)
}

// newsOf a coflow that the call has registered needs no lock, if that took a commit.
func (c call) newsOf(found registry.Coflow) *apiv1.QuotaNews {
	if c.news == nil || c.news.Clock == 0 {
		return c.term.news(found.Tenant, found.ID)
	}
	c.news.Clock = max(c.news.Clock, arrivalNow())
	return showNews(*c.news)
}

func showNews(news home.News) *apiv1.QuotaNews {
	return &apiv1.QuotaNews{Recalled: news.Recalled, Clock: uint64(news.Clock), Turnover: news.Turnover}
}

func arrivalNow() coflow.Arrival { return coflow.Arrival(1).Add(wallTime()) }

// delegate returns no quota if there is no room for one.
func (c call) delegate(ctx context.Context, tenant coflow.Tenant, request *apiv1.LeaseQuotaRequest) (*apiv1.Quota, error) {
	t := c.term
	if len(request.Release) == 0 && t.waitForIDs(t.quotasGiven.Load()+1) > maxWaitForIDs { // Checking a pass takes long.
		return nil, nil
	}
	agent := t.node.Trust.CheckPass(request.Pass)
	if !t.isMember(agent) {
		return nil, errNotAnAgent
	}
	shown, err := c.credential(t.Setup())
	if err != nil {
		return nil, err
	}
	command := registry.Delegate{Quota: registry.Quota{Tenant: tenant, Home: agent.Host, Slots: int(request.Slots), Token: shown.token}, Reserve: t.reserve}
	if request.Slots > 0 && len(request.Key) != len(command.Key) || len(request.Release) > maxReleased {
		return nil, invalid("request: give an Ed25519 key with the slots, and release at most %d quotas", maxReleased)
	}
	copy(command.Key[:], request.Key)
	command.Release = quotaIDs(request.Release)
	t.state.read(func(r *registry.Registry) {
		t.quotaTurns.use(func(turns *registry.QuotaTurns) {
			command.Slots = turns.SlotsFor(r, command.Quota)
			if command.Slots == 0 && request.Slots > 0 && request.Held == 0 && len(request.Release) == 0 { // A release may make its own room.
				turns.Await(r, clock.Now(), command.Quota, request.Idle.AsDuration())
			}
		})
	})
	if command.Slots > 0 && !t.awaitIDs(ctx) {
		command.Slots = 0
	}
	if command.Slots > 0 || len(command.Release) > 0 {
		if _, err := t.propose(ctx, command); err != nil {
			return nil, err
		}
	}
	var quota registry.Quota
	var given bool
	t.state.read(func(r *registry.Registry) { quota, given = r.QuotaOf(command.Quota) })
	if !given {
		return nil, nil
	}
	t.quotaTurns.use(func(turns *registry.QuotaTurns) { turns.Served(quota) })
	setup := t.Setup()
	template := setup.Template(quota)
	named, _ := setup.Tenant(tenant)
	lifetime := shown.lasts(time.Now(), coflow.QuotaLifetime)
	endorsed, err := t.node.Trust.EndorseQuotaKey(quota.Key, template, time.Now())
	return &apiv1.Quota{
		FirstId: uint64(quota.First), Slots: uint32(quota.Slots), Lifetime: durationpb.New(lifetime), EndorsedKey: endorsed,
		Tenant: uint32(tenant), TenantName: named.Name, Weight: template.Weight, Life: uint64(template.Life), Branch: uint64(template.Branch),
	}, err
}

// isMember reports whether a certificate or a pass is that of the agent of one of the cluster's hosts.
func (c *Coordinator) isMember(id trust.Identity) bool {
	setup := c.Setup()
	host, listed := setup.Host(id.Host)
	return id.Role == trust.Agent && listed && host.Name == id.Name && id.Branch == setup.Forks.OfHost(id.Host)
}

var (
	errNotItsHome = connect.NewError(connect.CodePermissionDenied, errors.New("only a ticket's home may hand it over"))
	// errBadPass says nothing of what was handed over, so an agent keeps that until its certificate is good again.
	errBadPass = connect.NewError(connect.CodeUnauthenticated, errors.New("the pass is not that of a host of this cluster, or its certificate has expired"))
)

// HandOver acts for the ticket's tenant. That gives an agent nothing new, since it has seen that tenant's token.
// A revocation ends the token's quotas, so the registry then takes only what concerns a coflow that it has already.
func (s coflowService) HandOver(ctx context.Context, request *apiv1.HandOverRequest) (*apiv1.HandOverResponse, error) {
	c := callOf(ctx)
	agent := s.node.Trust.CheckPass(c.pass)
	if !trust.IsPass(c.pass) {
		return nil, errNotItsHome
	} else if !s.isMember(agent) {
		return nil, errBadPass
	}
	if relayed := request.Relayed; len(relayed) > 0 {
		agent, request = s.node.Trust.CheckPassFor(relayed, request.HomesPass), new(apiv1.HandOverRequest)
		if !s.isMember(agent) || proto.Unmarshal(relayed, request) != nil {
			return nil, errNotItsHome
		}
	}
	if request.Witnessed {
		c.witnesses = []coflow.Host{agent.Host}
	}
	registration := request.Registration
	if request.Spent != nil {
		return new(apiv1.HandOverResponse), c.term.release(ctx, agent.Host, request.Spent.FirstIds)
	}
	if request.UnderQuota != 0 || len(request.EncryptedToken) > 0 {
		return new(apiv1.HandOverResponse), c.endForJob(ctx, agent.Host, request)
	}
	ticket, err := s.node.Trust.CheckTicket(registration.GetProvisionalTicket(), time.Time{})
	if err != nil || ticket.Origin.Quota == 0 || ticket.Origin.Home != agent.Host {
		return nil, errNotItsHome
	}
	c.by, registration.Tenant = registry.Caller{Tenant: ticket.Tenant}, ""
	ctx = context.WithValue(ctx, callKey{}, c)
	found, err := await(ctx, call.register, registration)
	if seal := request.Seal; err == nil && seal != nil && found.ID == ticket.Coflow {
		seal.Id, seal.Wait = uint64(found.ID), nil
		_, err = await(ctx, call.seal, seal)
	}
	return new(apiv1.HandOverResponse), err
}

func (t *term) release(ctx context.Context, h coflow.Host, firsts []uint64) error {
	var commands []registry.Delegate
	t.state.read(func(r *registry.Registry) { commands = r.Releases(h, quotaIDs(firsts)) })
	if len(commands) == 0 {
		commands = make([]registry.Delegate, 1)
	}
	var all errgroup.Group
	for _, command := range commands {
		all.Go(func() error {
			_, err := t.propose(ctx, command)
			return err
		})
	}
	return all.Wait()
}

func quotaIDs(firsts []uint64) (ids []coflow.ID) {
	for _, first := range firsts {
		ids = append(ids, coflow.ID(first))
	}
	return ids
}

// waitForIDs is how long it is until the term may have given so many quotas.
func (t *term) waitForIDs(quotas int64) time.Duration {
	return t.began + time.Duration(quotas)*quotaGap - clock.Now()
}

// awaitIDs takes the IDs for one quota, unless that means a long wait.
func (t *term) awaitIDs(ctx context.Context) bool {
	wait := t.waitForIDs(t.quotasGiven.Add(1))
	if wait > maxWaitForIDs {
		t.quotasGiven.Add(-1)
		return false
	}
	return wait <= 0 || clock.Pause(ctx, wait)
}

// fenceQuotas ends the quotas of homes that are gone.
func (t *term) fenceQuotas(ages registry.QuotaAges) {
	var overdue []registry.Delegate
	isLeased := func(id coflow.Host) bool {
		h := t.monitoring.summary.Load().Hosts[id]
		return h.Live && !h.Floor
	}
	t.state.read(func(r *registry.Registry) {
		ages.EndInherited(r, clock.Now(), isLeased)
		overdue = ages.Overdue(r, clock.Now())
	})
	t.quotaTurns.use(func(turns *registry.QuotaTurns) { turns.Review(clock.Now()) })
	for _, fence := range overdue {
		_, _ = t.propose(t.ctx, fence) // After a failure, the next round tries again.
	}
}
