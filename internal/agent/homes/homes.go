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

	mu       sync.Mutex
	core     *home.Home
	accounts map[Credential]*account
	unproven int                    // accounts that no leader has answered yet
	names    [2]map[uint64]struct{} // hashes of the names that jobs here have used, the newer generation first
	unsaved  map[uint64]*Coflow     // by such a hash, those whose registrations have yet to be answered
	seed     maphash.Seed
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
	request   *apiv1.RegisterRequest // nil once it is being redeemed
	abandon   *time.Timer
	settled   signal
	durable   *apiv1.Coflow // the leader's answer, once settled; nil if it has turned the registration down
	sealed    bool
	delivered signal // or else its seal has been turned down
	complete  bool
}

// isVoid reports whether the leader has turned the ticket down, or has answered with another coflow.
func (c *Coflow) isVoid() bool { return c.settled.raised && coflow.ID(c.durable.GetId()) != c.ID }

// Start runs a home until ctx ends.
func Start(ctx context.Context, a *agent.Agent, node *trust.Node, coordinators func() *client.Client, log *slog.Logger) *Service {
	s := &Service{
		ctx: ctx, agent: a, trust: node, coordinators: coordinators, log: log,
		core: home.New(), accounts: map[Credential]*account{}, unsaved: map[uint64]*Coflow{}, seed: maphash.MakeSeed(),
	}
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
	isNew := s.noteName(s.hash(by, r.Name))
	invalid := registry.Register{Name: r.Name, Idle: r.IdleTimeout.AsDuration()}.Validate()
	// What a coflow inherits is part of its ticket, and only the leader knows it.
	if !isNew || !r.Provisional || r.Continues != "" || invalid != nil {
		return nil
	}
	a := s.accountOf(by)
	if a == nil || !s.agent.Admits(a.template, r.Hosts, r.Entrances) {
		return nil
	}
	width := len(slices.Compact(slices.Sorted(slices.Values(r.Hosts))))
	admitted := s.core.Admit(clock.Now(), &a.core, home.Registration{Width: width, IsEntrance: len(r.Entrances) > 0})
	if admitted == nil {
		return nil
	}
	claims, key := admitted.Ticket()
	ticket, err := s.trust.SignProvisional(key.(trust.QuotaKey), claims)
	c := &Coflow{ID: claims.Coflow, Name: r.Name, Ticket: ticket, Caller: r.Caller, core: admitted, account: a, tenant: a.name, request: r}
	admitted.Owner = c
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

func (s *Service) hash(by Credential, name string) uint64 {
	return maphash.Comparable(s.seed, [...]string{by.Token, by.Tenant, name})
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
	if c.request == nil || !c.abandon.Stop() {
		return
	}
	request := c.request
	request.ProvisionalTicket, request.Generation = c.Ticket, 0
	c.request = nil
	s.unsaved[s.hash(c.account.Credential, c.Name)] = c
	s.spawn(func() {
		answer := new(apiv1.RegisterResponse)
		if err := s.call(c.account, apiv1.CoflowServiceRegisterProcedure, request, answer); err != nil && s.ctx.Err() == nil {
			s.log.Warn("the leader has turned down a provisional ticket", "coflow", c.ID, "error", err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.settle(c, answer)
	})
}

func (s *Service) settle(c *Coflow, answer *apiv1.RegisterResponse) {
	c.request, c.durable = nil, answer.GetCoflow()
	c.core.Settle(clock.Now(), newsOf(answer.GetNews()))
	delete(s.unsaved, s.hash(c.account.Credential, c.Name))
	c.settled.raise()
}

// call repeats a call until a leader has answered it, or the service stops.
func (s *Service) call(a *account, procedure string, request, response proto.Message) error {
	for {
		err := s.coordinators().As(a.Token).Call(s.ctx, procedure, request, response)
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
	return s.unsaved[s.hash(by, name)]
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
	seal := coflow.Seal{Tunnels: r.Tunnels, Received: r.Received}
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
	if c.isVoid() || !s.agent.Admits(c.account.template, r.Hosts, nil) { // The leader must say what is wrong.
		return nil
	}
	c.sealed = true
	c.core.Seal(seal)
	if c.core.Delivered() {
		c.delivered.raise()
	}
	s.spawn(func() {
		answer := new(apiv1.SealResponse)
		err := s.call(c.account, apiv1.CoflowServiceSealProcedure, r, answer)
		if errors.Is(err, client.ErrNotFound) && s.AwaitSaved(s.ctx, c.account.Credential, c.Name, c.ID) == nil {
			err = s.call(c.account, apiv1.CoflowServiceSealProcedure, r, answer) // It had overtaken the registration.
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		c.complete = answer.GetCoflow().GetState() == apiv1.State_STATE_COMPLETE
		if err != nil || coflow.State(answer.GetCoflow().GetState()).Ended() {
			c.delivered.raise()
		}
	})
	return c
}

func (s *Service) hearReceipt(flow coflow.FlowKey, stage wire.Stage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.core.Find(flow.Coflow); c != nil {
		c.Receipt(flow, stage)
		if c.Delivered() {
			c.Owner.(*Coflow).delivered.raise()
		}
	}
}
