// Package homes runs package home in an agent. It leases quotas for the tokens that the host's jobs show, signs provisional
// tickets, and takes each registration and seal to the leader, through failovers and outages. Go clients call it on a socket
// of its own (socket.go), and all other programs through package httpapi.
package homes

import (
	"context"
	"errors"
	"hash/maphash"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/home"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	// maxNames bounds each of the two generations of names that are remembered.
	maxNames = 1 << 15
	// confirmWithin is how long a ticket waits for its caller to say that it has arrived.
	confirmWithin = 10 * time.Second
)

// A Service is one agent's home. It is safe for concurrent use.
type Service struct {
	ctx          context.Context
	agent        *agent.Agent
	trust        *trust.Node
	coordinators func() *client.Client
	log          *slog.Logger
	running      sync.WaitGroup

	mu        sync.Mutex
	core      *home.Home
	accounts  map[Credential]*account
	unproven  int                    // accounts that no leader has answered yet
	names     [2]map[uint64]struct{} // hashes of the names that jobs here have used, the newer generation first
	unsaved   map[uint64]*Coflow     // by such a hash, those whose registrations have yet to be answered
	seed      maphash.Seed
	store     store
	inherited map[string]*inheritedQuota // the last agent's, until their accounts are opened
}

// A Credential says on whose behalf a call is made.
type Credential struct {
	Token  string
	Tenant string // An administrator's token needs it.
}

// A Coflow is one that this home has admitted.
type Coflow struct {
	ID     coflow.ID
	Name   string
	Ticket string
	Caller uint64

	core      *home.Coflow
	account   *account
	tenant    string
	owed      *apiv1.HandOverRequest // Its Seal is there only until the leader has answered that.
	asked     time.Time              // before its ticket was signed
	abandon   *time.Timer            // nil once it is being redeemed
	settled   signal
	durable   *apiv1.Coflow // the leader's answer, once settled; nil if it has turned the registration down
	sealed    bool
	delivered signal // or else its seal has been turned down
	complete  bool

	sealRefused bool
}

// isVoid reports whether the leader has turned the ticket down, or has answered with another coflow.
func (c *Coflow) isVoid() bool { return c.settled.raised && coflow.ID(c.durable.GetId()) != c.ID }

// Start runs a home until ctx ends.
func Start(ctx context.Context, a *agent.Agent, node *trust.Node, coordinators func() *client.Client, log *slog.Logger) *Service {
	s := &Service{
		ctx: ctx, agent: a, trust: node, coordinators: coordinators, log: log,
		core: home.New(), accounts: map[Credential]*account{}, unsaved: map[uint64]*Coflow{}, seed: maphash.MakeSeed(),
		store: store{log: log}, inherited: map[string]*inheritedQuota{},
	}
	if dir, err := a.HomeMemory(); err != nil {
		s.store.complain(err)
	} else {
		s.store.dir = dir
	}
	s.inherit()
	a.OnReceipt(s.hearReceipt)
	s.listen()
	s.running.Go(func() {
		for running := true; running; { // The last round takes the lock too, so no spawn comes after it.
			running = clock.Pause(ctx, time.Minute)
			s.mu.Lock()
			s.core.Sweep(clock.Now())
			s.mu.Unlock()
		}
	})
	return s
}

// Wait returns once the service has stopped.
func (s *Service) Wait() { s.running.Wait() }

// spawn is called with the lock held.
func (s *Service) spawn(work func()) {
	if s.ctx.Err() == nil {
		s.running.Go(work)
	}
}

// Admit returns a new coflow with a provisional ticket, or nil if the leader must be asked. Nothing is registered until Redeem.
// Show it every registration, so that it admits no name which may have a coflow already.
func (s *Service) Admit(by Credential, r *apiv1.RegisterRequest) *Coflow {
	s.mu.Lock()
	defer s.mu.Unlock()
	isNew := s.noteName(s.hash(by.owner(), r.Name))
	invalid := registry.Register{Name: r.Name, Job: r.Job, Idle: r.IdleTimeout.AsDuration()}.Validate()
	// What a coflow inherits is part of its ticket, and only the leader knows it. In an outage it goes without.
	if !isNew || !r.Provisional || invalid != nil || r.Continues != "" && s.agent.HasLease() {
		return nil
	}
	a := s.accountOf(by)
	if a == nil || !s.agent.Admits(a.template, r.Hosts, r.Entrances) {
		return nil
	}
	s.abandonIfLeased(a)
	asked := time.Now()
	width := len(slices.Compact(slices.Sorted(slices.Values(r.Hosts))))
	admitted := s.core.Admit(clock.Now(), &a.core, home.Registration{Width: width, IsEntrance: len(r.Entrances) > 0})
	if admitted == nil {
		return nil
	}
	claims, key := admitted.Ticket()
	a.unconfirmed[claims.Coflow] = struct{}{}
	s.storeQuota(a)
	ticket, err := s.trust.SignProvisional(key.(trust.QuotaKey), claims)
	c := &Coflow{ID: claims.Coflow, Name: r.Name, Ticket: ticket, Caller: r.Caller, core: admitted, account: a, tenant: a.name, asked: asked}
	r.ProvisionalTicket, r.Generation = ticket, 0
	c.owed = &apiv1.HandOverRequest{Registration: r, TokenHash: a.owner.Token[:]}
	admitted.Owner = c
	if a.resumed != nil {
		a.resumed.coflows = append(a.resumed.coflows, c)
	}
	if err != nil {
		s.settle(c, nil)
		return nil
	}
	c.abandon = time.AfterFunc(confirmWithin, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.settle(c, nil)
	})
	return c
}

func (s *Service) hash(by owner, name string) uint64 {
	return maphash.Comparable(s.seed, [...]string{string(by.Token[:]), by.Tenant, name})
}

// noteName reports whether the name is new.
func (s *Service) noteName(name uint64) bool {
	_, newer := s.names[0][name]
	_, older := s.names[1][name]
	if s.names[0] == nil || len(s.names[0]) >= maxNames {
		s.names = [2]map[uint64]struct{}{{}, s.names[0]}
	}
	s.names[0][name] = struct{}{}
	return !newer && !older
}

// Redeem starts to register a coflow, once its job is sure to have the ticket. A job that has given up on a slow agent may
// have been refused by the leader since, and must then find no coflow.
func (s *Service) Redeem(c *Coflow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.abandon == nil || !c.abandon.Stop() {
		return
	}
	c.abandon = nil
	s.unsaved[s.hash(c.account.owner, c.Name)] = c
	s.storeOwed(c)
	delete(c.account.unconfirmed, c.ID)
	_, key := c.core.Ticket()
	s.spawn(func() {
		request, answer := proto.CloneOf(c.owed.Registration), new(apiv1.RegisterResponse)
		request.KeyProof = key.(trust.QuotaKey).Proof
		err := s.persist(func(agent *client.Client) error {
			return agent.As(c.account.Token).Redeem(s.ctx, request, answer, c.asked)
		})
		if !s.handOverIfExpired(c, nil, err) && err != nil && s.ctx.Err() == nil {
			s.log.Warn("the leader has turned down a provisional ticket", "coflow", c.ID, "error", err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.settle(c, answer)
		if s.ctx.Err() == nil { // Otherwise the call has ended with the agent, and not with an answer.
			s.storeOwed(c)
		}
	})
}

func (s *Service) settle(c *Coflow, answer *apiv1.RegisterResponse) {
	c.abandon, c.durable = nil, answer.GetCoflow()
	if s.ctx.Err() == nil {
		delete(c.account.unconfirmed, c.ID)
		c.core.Settle(clock.Now(), NewsOf(answer.GetNews()))
		s.storeQuota(c.account)
	}
	delete(s.unsaved, s.hash(c.account.owner, c.Name))
	c.settled.raise()
}

// handOverIfExpired follows a call that was made for a job, whose token may have expired while no leader answered.
func (s *Service) handOverIfExpired(c *Coflow, seal *apiv1.SealRequest, err error) (expired bool) {
	expired = errors.Is(err, client.ErrDenied) && clock.Now() >= c.core.Expiry()
	if expired {
		s.handOver(c.ID, &apiv1.HandOverRequest{Registration: c.owed.Registration, Seal: seal, TokenHash: c.owed.TokenHash})
	}
	return expired
}

// call makes a call with an account's token.
func (s *Service) call(a *account, procedure string, request, response proto.Message) error {
	return s.persist(func(agent *client.Client) error { return agent.As(a.Token).Call(s.ctx, procedure, request, response) })
}

// persist repeats a call until a leader has answered it, or the service stops. The client shows the agent's pass.
func (s *Service) persist(call func(*client.Client) error) error {
	for {
		err := call(s.coordinators())
		if !errors.Is(err, client.ErrClosed) || s.ctx.Err() != nil { // A client is closed when the list of coordinators changes.
			return err
		}
	}
}

// Unsaved returns the caller's coflow of that name or ID, if its registration is on its way to the leader.
func (s *Service) Unsaved(by Credential, name string, id coflow.ID) *Coflow {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.find(by.Token, id); c != nil {
		name = c.Name
	}
	return s.unsaved[s.hash(by.owner(), name)]
}

func (s *Service) find(token string, id coflow.ID) *Coflow {
	if found := s.core.Find(id); found != nil && found.Owner.(*Coflow).account.isOpenedBy(token) {
		return found.Owner.(*Coflow)
	}
	return nil
}

// AwaitSaved waits until the leader has answered the registration that Unsaved would return, if there is one.
func (s *Service) AwaitSaved(ctx context.Context, by Credential, name string, id coflow.ID) error {
	c := s.Unsaved(by, name, id)
	if c == nil {
		return nil
	}
	s.mu.Lock()
	settled := c.settled.channel()
	s.mu.Unlock()
	select {
	case <-settled:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Seal takes a young coflow's first seal to the leader, in the background. It returns nil for any other seal.
func (s *Service) Seal(token string, r *apiv1.SealRequest) *Coflow {
	hosts, known := s.agent.HostsNamed(r.Hosts)
	seal := coflow.Seal{Tunnels: r.Tunnels, Hosts: hosts, Received: r.Received}
	for _, flows := range r.Ranges {
		seal.Flows = append(seal.Flows, coflow.FlowRange{First: coflow.FlowID(flows.First), End: coflow.FlowID(flows.End)})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.find(token, coflow.ID(r.Id))
	lacksTunnels := !r.Tunnels && (r.Received || r.AcceptBroken || len(r.Hosts) > 0)
	if c == nil || c.sealed || r.FirstFlows != 0 || !seal.Flows.Valid() || lacksTunnels || len(seal.Flows) > registry.MaxSealRanges {
		return nil
	}
	if c.isVoid() || !known || !s.agent.Admits(c.account.template, r.Hosts, nil) { // The leader must say what is wrong.
		return nil
	}
	c.sealed = true
	c.core.Seal(seal)
	c.owed.Seal = r
	s.storeOwed(c)
	inTime := clock.Now() < c.core.Expiry()
	if c.core.Delivered() {
		c.delivered.raise()
	}
	s.spawn(func() {
		if r.Tunnels {
			_ = s.AwaitSaved(s.ctx, c.account.Credential, c.Name, c.ID) // Until then the leader may doubt agents that are older than the ticket.
		}
		answer := new(apiv1.SealResponse)
		err := s.call(c.account, apiv1.CoflowServiceSealProcedure, r, answer)
		if errors.Is(err, client.ErrNotFound) && s.AwaitSaved(s.ctx, c.account.Credential, c.Name, c.ID) == nil {
			err = s.call(c.account, apiv1.CoflowServiceSealProcedure, r, answer) // It had overtaken the registration.
		}
		if inTime {
			s.handOverIfExpired(c, r, err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.ctx.Err() == nil {
			c.owed.Seal = nil
			s.storeOwed(c)
		}
		c.sealRefused = err != nil
		c.complete = answer.GetCoflow().GetState() == apiv1.State_STATE_COMPLETE
		if err != nil || coflow.State(answer.GetCoflow().GetState()).Ended() {
			c.delivered.raise()
		}
	})
	return c
}

// AwaitDelivered reports whether this home has found a coflow delivered before ctx ended. It needs the seal for that.
func (s *Service) AwaitDelivered(ctx context.Context, token string, id coflow.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.find(token, id)
	if c == nil || !c.sealed {
		return false
	}
	s.agent.TellEntrances(c.core.Close(), c.core.Await()...)
	over := c.delivered.channel()
	s.mu.Unlock()
	select {
	case <-over:
	case <-ctx.Done():
	}
	s.mu.Lock()
	return c.core.Delivered() && !c.isVoid() && !c.sealRefused
}

func (s *Service) hearReceipt(from coflow.Host, m *wire.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.core.Find(m.Key.Coflow); c != nil {
		held := c.HoldsSlot()
		if c.Hear(from, m, clock.LongestSince(c.Owner.(*Coflow).asked)) {
			s.agent.TellEntrances(c.Close(), from)
		}
		if c.Delivered() {
			c.Owner.(*Coflow).delivered.raise()
		}
		if held != c.HoldsSlot() {
			s.storeOwed(c.Owner.(*Coflow))
		}
	}
}
