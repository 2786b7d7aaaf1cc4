package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// provisionals tracks the registrations that were answered with a provisional ticket, until their entries are applied.
type provisionals struct {
	mu       sync.Mutex // taken under the registry's lock
	proposer *registry.Proposer
	pending  map[coflow.ID]*pendingRegistration
}

// A pendingRegistration has been answered with a provisional ticket, and its entry is not yet applied.
type pendingRegistration struct {
	tenant coflow.Tenant
	then   func(registry.Coflow, error) // answers the client's call to redeem the ticket, if that has come
}

// reserveProvisionalIDs proposes to set aside the IDs that the last leader may have given out, and to skip to unused ones.
// It does not wait for the log, since the term can do all else meanwhile. If the entry is lost, the first registration does its work.
func (t *term) reserveProvisionalIDs() {
	proposer, reserve := registry.NewProposer(t.number)
	t.state.read(func(r *registry.Registry) {
		reserve = proposer.SkipTo(unusedID(r.LastID(), time.Now()))
	})
	t.provisionals.proposer = proposer
	t.provisionals.pending = map[coflow.ID]*pendingRegistration{}
	t.replica.Submit(replica.Proposal{Entry: registry.Encode(t.Setup().Protocol(), wallTime(), reserve), First: true, Done: func(any, error) {}})
}

// propose returns the entry for a registration, and a function to call with the entry's outcome and whether its ticket was
// given out. If the client may have a provisional answer at once, propose returns that too.
func (p *provisionals) propose(m *stateMachine, reg registry.Register, wanted bool) (
	_ registry.Register, provisional *registry.Coflow, applied func(_ registry.Coflow, _ error, ticketed bool),
) {
	m.read(func(r *registry.Registry) {
		p.mu.Lock()
		defer p.mu.Unlock()
		reg, provisional = p.proposer.Propose(r, wallTime(), reg, wanted)
		if provisional != nil {
			p.pending[provisional.ID] = &pendingRegistration{tenant: provisional.Tenant}
		}
	})
	return reg, provisional, func(found registry.Coflow, err error, ticketed bool) {
		var then func(registry.Coflow, error)
		p.mu.Lock()
		// The entry may yet take an ID after a loss of the leadership, and a ticket may yet be redeemed. Those go on counting.
		if !errors.Is(err, replica.ErrLeadershipLost) && !(ticketed && transient(err)) {
			p.proposer.Done(reg)
		}
		if provisional != nil {
			then = p.pending[provisional.ID].then
			delete(p.pending, provisional.ID)
		}
		p.mu.Unlock()
		if then != nil {
			then(found, err)
		}
	}
}

// holds reports whether the caller has a provisional ticket for a coflow that may not be in the registry yet. Call it
// before looking in the registry, or the entry could be applied in between.
func (p *provisionals) holds(by registry.Caller, id coflow.ID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	pending := p.pending[id]
	return pending != nil && by.Owns(pending.tenant)
}

// follow arranges for then to be called with the outcome of a provisional registration's entry. It reports false if no
// such entry is on its way, or if another call follows it already.
func (p *provisionals) follow(by registry.Caller, id coflow.ID, then func(registry.Coflow, error)) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	pending := p.pending[id]
	if pending == nil || !by.Owns(pending.tenant) || pending.then != nil {
		return false
	}
	pending.then = then
	return true
}

// checkProvisional checks a tenant's provisional ticket, which gives the right to its ID.
func (c call) checkProvisional(ticket string, tenant coflow.Tenant) (coflow.Ticket, error) {
	claims, err := c.term.node.Trust.CheckTicket(ticket, time.Now())
	if err != nil {
		return coflow.Ticket{}, invalid("provisional ticket: %v", err)
	}
	if claims.Life != c.term.Setup().Life() {
		return coflow.Ticket{}, invalid("provisional ticket: it belongs to another life of the cluster: register again, and repeat its flows")
	}
	if claims.Tenant != tenant {
		return coflow.Ticket{}, invalid("provisional ticket: it is another tenant's")
	}
	return claims, nil
}

// endingVoidTicket returns the reply for a redemption. If the name has gone to another coflow, or the redemption is turned
// down for good, it ends the ticket's flows before it answers.
func (c call) endingVoidTicket(request *apiv1.RegisterRequest, done reply) reply {
	return func(found registry.Coflow, err error) {
		var why string
		switch claims, _ := trust.ReadTicket(request.ProvisionalTicket); {
		case err == nil && found.ID != claims.Coflow:
			why = fmt.Sprintf("its name went to coflow %d during a failover", found.ID)
		case errors.Is(err, registry.ErrConflict), errors.Is(err, registry.ErrInvalid):
			why = coflow.Printable(err.Error())
		default:
			done(found, err)
			return
		}
		go func() { done(found, cmp.Or(c.endVoidTicket(request, why), err)) }()
	}
}

// endVoidTicket registers a coflow with the ticket's ID, under a name of its own, and cancels it. Agents learn of that as of
// any cancellation. A ticket that is not the caller's, or has expired, is left alone. After an error, the repeated call
// takes whichever step is left.
func (c call) endVoidTicket(request *apiv1.RegisterRequest, why string) error {
	tenant, unknown := c.tenant(c.term.Setup(), request.Tenant)
	claims, bad := c.checkProvisional(request.ProvisionalTicket, tenant)
	if unknown != nil || bad != nil {
		return nil
	}
	id := claims.Coflow
	name := fmt.Sprintf("void-ticket-%d", id)
	reason := "its provisional ticket is void: " + why
	nextStep := func(r *registry.Registry) (registry.Coflow, registry.Command, error) {
		found, _ := r.Get(c.by, id)
		switch {
		case r.StateOf(id) == coflow.Unknown:
			return found, registry.Register{Tenant: tenant, Name: name, ID: id}, nil
		case found.Name == name && !found.State.Ended():
			return found, registry.Cancel{By: c.by, Coflow: id, Reason: reason}, nil
		}
		return found, nil, nil
	}
	for range 2 {
		outcome := make(chan error, 1)
		c.readOrWrite(func(_ registry.Coflow, err error) { outcome <- err }, nextStep)
		if err := <-outcome; err != nil && !errors.Is(err, registry.ErrConflict) {
			return err
		}
	}
	return nil
}
