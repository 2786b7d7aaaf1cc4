// Package homes runs package home in an agent. It leases quotas for the tokens that the host's jobs show, signs provisional
// tickets, and takes each registration to the leader, through failovers and outages. It also goes on with the seals and
// cancels that their jobs have given up on (endings.go), but confirms none. In an outage other hosts keep copies of
// those calls (custody.go). Go clients call it on a socket of its own
// (socket.go), and all other programs through package httpapi.
package homes

import (
	"cmp"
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
	"github.com/shufflefair/shufflefair/internal/sched/home"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	// maxNames bounds each of the two generations of names that are remembered.
	maxNames = 1 << 15
	// confirmWithin is how long a ticket waits for its caller to say that it has arrived.
	confirmWithin = 10 * time.Second
	// commitPatience is how long a registration is left to a leader in reach, before it also goes to the disk.
	commitPatience = 25 * time.Millisecond
)

// A Service is one agent's home. It is safe for concurrent use.
type Service struct {
	ctx          context.Context
	agent        *agent.Agent
	trust        *trust.Node
	coordinators func() *client.Client
	log          *slog.Logger
	running      sync.WaitGroup
	depositing   chan struct{} // is held by the registration that looks for a custodian

	mu        sync.Mutex
	leaving   bool // It admits no more, and asks for no quota.
	stopped   bool
	accounts  map[Credential]*account
	unproven  int                    // accounts that no leader has answered yet
	names     [2]map[uint64]struct{} // hashes of the names that jobs here have used, the newer generation first
	unsaved   map[uint64]*Coflow     // by such a hash, those whose registrations have yet to be answered
	unsettled map[coflow.ID]*Coflow  // those, and the ones that wait for Redeem
	endings   endings
	inCustody map[string]*peersCall // by the names of their records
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

	owner   owner
	core    *home.Coflow // nil for one of an earlier agent, as account is
	account *account
	tenant  string
	owed    *apiv1.HandOverRequest
	stored  bool            // The host's next agent would find it.
	slotIn  *inheritedQuota // the earlier agent's quota of which it holds a slot, or nil
	abandon *time.Timer     // nil once it is being redeemed
	kept    signal          // Its ticket may be used: see startRedeeming.
	settled signal
	durable *apiv1.Coflow // the leader's answer, once settled; nil if it has turned the registration down
}

// Start runs a home until ctx ends.
func Start(ctx context.Context, a *agent.Agent, node *trust.Node, coordinators func() *client.Client, log *slog.Logger) *Service {
	s := &Service{
		ctx: ctx, agent: a, trust: node, coordinators: coordinators, log: log,
		accounts: map[Credential]*account{}, unsaved: map[uint64]*Coflow{}, unsettled: map[coflow.ID]*Coflow{}, seed: maphash.MakeSeed(),
		store: store{log: log}, inherited: map[string]*inheritedQuota{}, endings: newEndings(),
		inCustody: map[string]*peersCall{}, depositing: make(chan struct{}, 1),
	}
	if dir, err := a.HomeMemory(); err != nil {
		s.store.complain(err)
	} else {
		s.store.dir = dir
	}
	s.store.disk, s.store.onDisk = openDisk(a.HomeFile(), log)
	s.inherit()
	s.running.Go(func() { s.store.disk.run(ctx) })
	s.running.Go(s.takeCustody)
	s.listen()
	return s
}

// Wait returns once the service has stopped.
func (s *Service) Wait() {
	<-s.ctx.Done()
	s.mu.Lock()
	s.stopped = true
	s.mu.Unlock()
	s.running.Wait()
}

// spawn is called with the lock held.
func (s *Service) spawn(work func()) {
	if !s.stopped {
		s.running.Go(work)
	}
}

// Admit returns a new coflow with a provisional ticket, or nil if the leader must be asked. Nothing is registered until Redeem.
// Show it every registration, so that it admits no name which may have a coflow already.
func (s *Service) Admit(by Credential, r *apiv1.RegisterRequest) *Coflow {
	s.mu.Lock()
	defer s.mu.Unlock()
	isNew := s.noteName(s.hash(by.owner(), r.Name))
	_, unknownUrgency := coflow.ParseUrgency(r.Urgency)
	invalid := cmp.Or(unknownUrgency, coflow.CheckNewName(r.Name), registry.Register{Name: r.Name, Job: r.Job, Idle: r.IdleTimeout.AsDuration()}.Validate())
	// What a coflow inherits is part of its ticket, and only the leader knows it. In an outage it goes without.
	if s.leaving || !isNew || !r.Provisional || invalid != nil || r.Continues != "" && s.agent.HasLease() {
		return nil
	}
	a := s.accountOf(by)
	if a == nil || !s.agent.Admits(a.template, r.Hosts, r.Entrances) {
		return nil
	}
	s.abandonIfLeased(a)
	width := len(slices.Compact(slices.Sorted(slices.Values(r.Hosts))))
	admitted := a.core.Admit(clock.Now(), home.Registration{Width: width, IsEntrance: len(r.Entrances) > 0})
	if admitted == nil {
		return nil
	}
	claims, key := admitted.Ticket()
	s.storeQuota(a)
	ticket, err := s.trust.SignProvisional(key.(trust.QuotaKey), claims)
	c := &Coflow{ID: claims.Coflow, Name: r.Name, Ticket: ticket, Caller: r.Caller, owner: a.owner, core: admitted, account: a, tenant: a.name}
	r.ProvisionalTicket, r.Generation = ticket, 0
	c.owed = &apiv1.HandOverRequest{Registration: r}
	s.unsettled[c.ID] = c
	if err != nil {
		s.settle(c, nil)
		return nil
	}
	c.abandon = time.AfterFunc(confirmWithin, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		c.core.Drop()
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
//
// It reports whether the registration will outlast the job and this agent. With no leader in reach, it first waits for the disk
// or the log, whichever is sooner. After false the job must wait for the commit.
func (s *Service) Redeem(ctx context.Context, c *Coflow) bool {
	s.mu.Lock()
	s.startRedeeming(c)
	stored, kept := c.stored, c.kept.channel()
	s.mu.Unlock()
	if stored {
		await(ctx, kept)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return c.isKept()
}

// isKept reports whether a job may use the coflow's ticket.
func (c *Coflow) isKept() bool {
	return c.stored && c.kept.raised && (!c.settled.raised || coflow.ID(c.durable.GetId()) == c.ID)
}

// startRedeeming is called with the lock held. Under a leader the ticket waits for no disk. If the host loses power before either
// has the registration, the leader knows the ticket by its quota, and fails its coflow with a reason.
func (s *Service) startRedeeming(c *Coflow) {
	if c.abandon == nil || !c.abandon.Stop() {
		return
	}
	c.abandon = nil
	s.unsaved[s.hash(c.owner, c.Name)] = c
	c.stored = s.storeOwed(c)
	patience := commitPatience
	if s.agent.ReachesLeader() {
		c.kept.raise()
	} else {
		patience = 0
	}
	_, key := c.core.Ticket()
	unanswered, answered := context.WithCancel(s.ctx)
	late := time.AfterFunc(patience, func() { s.secureLateRegistration(unanswered, c) })
	s.spawn(func() {
		defer answered()
		defer late.Stop()
		request, answer := proto.CloneOf(c.owed.Registration), new(apiv1.RegisterResponse)
		request.KeyProof = key.(trust.QuotaKey).Proof
		err := s.persist(s.ctx, func(agent *client.Client) error {
			return agent.As(c.account.Token).Call(s.ctx, apiv1.CoflowServiceRegisterProcedure, request, answer)
		})
		if errors.Is(err, client.ErrDenied) { // The token may have expired while no leader answered.
			s.handOver(s.ctx, c.ID, c.owed)
		} else if err != nil && s.ctx.Err() == nil {
			s.log.Warn("the leader has turned down a provisional ticket", "coflow", c.ID, "error", err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.settle(c, answer)
		if s.ctx.Err() == nil { // Otherwise the call has ended with the agent, and not with an answer.
			s.store.remove(owedName(c.ID))
		}
	})
}

func (s *Service) secureLateRegistration(unanswered context.Context, c *Coflow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !c.settled.raised {
		s.syncOwed(c)
		s.spawn(func() { s.secureRegistration(unanswered, c) })
	}
}

func (s *Service) settle(c *Coflow, answer *apiv1.RegisterResponse) {
	c.abandon, c.durable = nil, answer.GetCoflow()
	if s.ctx.Err() == nil {
		c.core.Settle(clock.Now(), NewsOf(answer.GetNews()))
		s.storeQuota(c.account)
	}
	s.forget(c)
}

func (s *Service) forget(c *Coflow) {
	delete(s.unsaved, s.hash(c.owner, c.Name))
	delete(s.unsettled, c.ID)
	c.settled.raise()
	c.kept.raise()
}

// call makes a call with a job's token.
func (s *Service) call(ctx context.Context, token, procedure string, request, response proto.Message) error {
	return s.persist(ctx, func(agent *client.Client) error { return agent.As(token).Call(ctx, procedure, request, response) })
}

// persist repeats a call until a leader with room for it has answered, or ctx ends. The client shows the agent's pass.
func (s *Service) persist(ctx context.Context, call func(*client.Client) error) error {
	for {
		switch err := call(s.coordinators()); {
		case ctx.Err() != nil || isAnswer(err):
			return err
		case !errors.Is(err, client.ErrClosed): // A client is closed when the list of coordinators changes.
			clock.Pause(ctx, time.Second)
		}
	}
}

// isAnswer reports whether a leader has judged a call. An error of protocol or certificate says nothing of the call itself.
func isAnswer(err error) bool {
	verdicts := []error{nil, client.ErrInvalid, client.ErrNotFound, client.ErrConflict, client.ErrDenied}
	return slices.ContainsFunc(verdicts, func(verdict error) bool { return errors.Is(err, verdict) })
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
	if c := s.unsettled[id]; c != nil && c.owner.Token == trust.HashToken(token) {
		return c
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

// freeSlot takes a job's word that a coflow has nothing left to send, so that another can start during an outage.
func (s *Service) freeSlot(token string, id coflow.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.find(token, id)
	if c == nil || !c.stored || !c.holdsSlot() {
		return
	}
	if c.core != nil {
		c.core.FreeSlot()
	} else {
		c.slotIn.freeSlot()
		c.slotIn = nil
	}
	s.storeOwed(c) // If that fails, the next agent has a slot less.
}

func (c *Coflow) holdsSlot() bool { return c.slotIn != nil || c.core != nil && c.core.HoldsSlot() }
