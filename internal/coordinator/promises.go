package coordinator

import (
	"errors"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/registry"
	"github.com/shufflefair/shufflefair/internal/replica"
)

// promises are a term's registrations that are on their way through the log.
type promises struct {
	mu       sync.Mutex // taken under the registry's lock
	promiser *registry.Promiser
	pending  map[coflow.ID]*pendingPromise
}

// A pendingPromise has been given to a client, and its entry is not yet applied.
type pendingPromise struct {
	tenant coflow.Tenant
	then   func(registry.Coflow, error) // takes the outcome for the client's second call, if that has come
}

// startPromising does not wait for the log, since the term can do all else meanwhile. If the entry is lost, the first
// registration does its work.
func (t *term) startPromising() {
	promiser, reserve := registry.NewPromiser(t.number)
	t.promises.promiser = promiser
	t.promises.pending = map[coflow.ID]*pendingPromise{}
	t.replica.Submit(replica.Proposal{Entry: registry.Encode(wallTime(), reserve), First: true, Done: func(any, error) {}})
}

// propose returns the entry for a registration, the promise that its client may have at once if there is one, and a
// function to call with the entry's outcome.
func (p *promises) propose(m *machine, reg registry.Register, wanted bool) (_ registry.Register, promise *registry.Coflow, applied reply) {
	m.read(func(r *registry.Registry) {
		p.mu.Lock()
		defer p.mu.Unlock()
		reg, promise = p.promiser.Propose(r, wallTime(), reg, wanted)
		if promise != nil {
			p.pending[promise.ID] = &pendingPromise{tenant: promise.Tenant}
		}
	})
	return reg, promise, func(found registry.Coflow, err error) {
		var then func(registry.Coflow, error)
		p.mu.Lock()
		if !errors.Is(err, replica.ErrLeadershipLost) { // If it is, the entry may yet take an ID, which must not be promised.
			p.promiser.Done(reg)
		}
		if promise != nil {
			then = p.pending[promise.ID].then
			delete(p.pending, promise.ID)
		}
		p.mu.Unlock()
		if then != nil {
			then(found, err)
		}
	}
}

// holds reports whether a coflow has been promised to the caller, and may not be in the registry yet. Ask before looking there.
func (p *promises) holds(by registry.Caller, id coflow.ID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	pending := p.pending[id]
	return pending != nil && by.Owns(pending.tenant)
}

// follow has then called with the outcome of a promise's entry, if that is on its way and nobody follows it yet.
func (p *promises) follow(by registry.Caller, id coflow.ID, then func(registry.Coflow, error)) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	pending := p.pending[id]
	if pending == nil || !by.Owns(pending.tenant) || pending.then != nil {
		return false
	}
	pending.then = then
	return true
}

// promisedID returns the ID that a provisional ticket gives a tenant the right to.
func (c call) promisedID(ticket string, tenant coflow.Tenant) (coflow.ID, error) {
	claims, err := c.term.node.Trust.CheckTicket(ticket, time.Now())
	if err != nil {
		return 0, invalid("provisional ticket: %v", err)
	}
	if claims.Tenant != tenant {
		return 0, invalid("provisional ticket: it is another tenant's")
	}
	return claims.Coflow, nil
}
