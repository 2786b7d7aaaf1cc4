package agent

import (
	"errors"
	"path/filepath"
	"strings"

	"github.com/shufflefair/shufflefair/internal/agent/entrances"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// What an agent knows of connections lives only in its memory. It holds a coflow while a connection may yet be opened,
// counts each that is open, and says of each that has ended badly whether bytes were lost or it cannot tell.
// See journal/decisions/one-rule-for-completion.md.

// Hold checks a ticket and keeps its coflow from completing until Release, since this host may yet open tunnels for it.
func (a *Agent) Hold(ticket string) (coflow.Ticket, error) {
	return a.hold(ticket, (*host.Connections).Hold)
}

// HoldForOrder is Hold for a pool's order. A seal that has overtaken the order does not refuse it.
func (a *Agent) HoldForOrder(ticket string) (coflow.Ticket, error) {
	return a.hold(ticket, (*host.Connections).HoldForOrder)
}

// AwaitOrder holds a coflow that an unread order names, until the result is called. The ticket is as for LoseOrder.
func (a *Agent) AwaitOrder(t coflow.Ticket) (applied func()) {
	a.lock()
	defer a.stepAndUnlock()
	if a.checkTenant(t) != nil || !a.core.Connections.AwaitOrder(a.now, t) {
		return func() {}
	}
	return func() {
		a.lock()
		defer a.stepAndUnlock()
		a.core.Connections.OrderApplied(a.now, t.Coflow)
	}
}

// LoseOrder follows the refusal of a move, after which its program may have written. The ticket must be genuine, but may
// have expired. One that has been revoked fails no coflow.
func (a *Agent) LoseOrder(t coflow.Ticket, why error) {
	a.lock()
	defer a.stepAndUnlock()
	if a.checkTenant(t) == nil {
		a.core.Connections.LoseOrder(a.now, t, refusedMove+why.Error())
	}
}

// DoubtOrder is LoseOrder for a move whose ticket cannot be verified. The proof is a genuine ticket of the pool's tenant.
func (a *Agent) DoubtOrder(id coflow.ID, proof coflow.Ticket) {
	a.lock()
	defer a.stepAndUnlock()
	if a.checkTenant(proof) == nil {
		a.core.Connections.DoubtOrder(a.now, id, proof.Tenant)
	}
}

const refusedMove = "the agent refused to move a pooled connection there: "

func (a *Agent) hold(ticket string, take func(*host.Connections, coflow.Time, coflow.Ticket) error) (coflow.Ticket, error) {
	t, err := a.checkTicket(ticket)
	if err != nil {
		return t, err
	}
	if err := a.confirmMembership(t); err != nil {
		return t, err
	}
	request, err := a.holdInCore(t, take)
	if err != nil {
		return t, err
	}
	request.Ticket = ticket
	if err := a.enter(t, request); err != nil {
		a.Release(t.Coflow)
		return t, NotEntered{err}
	}
	return t, nil
}

// enterTries bounds how often a leader is asked that is too busy to answer in time, and yet renews the lease.
const enterTries = 4

func (a *Agent) enter(t coflow.Ticket, r entrances.Request) error {
	for try := 1; ; try++ {
		err := a.entrances.Enter(a.ctx, a.Host(), t, r)
		if !errors.Is(err, entrances.ErrNoLeader) || try == enterTries || !a.isLeased() {
			return err
		}
	}
}

func (a *Agent) isLeased() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.core.Leased()
}

// NotEntered refuses a good ticket for want of the leader's consent, which a connection that is open already does not need.
type NotEntered struct{ error }

func (e NotEntered) Unwrap() error { return e.error }

// AddEntrancesWith gives the agent its way to the leader.
func (a *Agent) AddEntrancesWith(add entrances.Adder) { a.entrances.AddWith(add) }

func (a *Agent) holdInCore(t coflow.Ticket, take func(*host.Connections, coflow.Time, coflow.Ticket) error) (r entrances.Request, _ error) {
	a.lock()
	defer a.stepAndUnlock()
	if err := a.checkTenant(t); err != nil {
		return r, err
	}
	if err := take(a.core.Connections, a.now, t); err != nil {
		return r, &stream.Error{Cause: causeOf(err), Text: err.Error()}
	}
	fences := &a.core.Connections.Fences
	return entrances.Request{UnlessSealed: fences.MayLack(t), Fences: fences.Version()}, nil
}

// restoreFences takes a path from memoryPath, which may be empty.
func (a *Agent) restoreFences(inMemory string, lastKept coflow.Arrival) {
	note, noted := entrances.OpenFenceNote(filepath.Join(a.node.Paths.Data, fenceNoteName), a.log)
	a.fences = entrances.FenceFile{Header: a.node.Trust.Lineage, Fences: &a.core.Connections.Fences, Log: a.log, Noted: noted}
	if inMemory != "" {
		a.fences.Path = inMemory + fencesSuffix
	}
	a.fences.Open(clock.Now(), a.startedAt, func(began coflow.Arrival) bool {
		return lastKept == 0 || lastKept == began
	})
	a.fenceNote = note
}

// Release undoes Hold.
func (a *Agent) Release(id coflow.ID) {
	a.lock()
	defer a.stepAndUnlock()
	a.core.Connections.Release(a.now, id)
}

// DelaySeals keeps this host from answering any seal with a lease that it has yet to take, until the result is called.
func (a *Agent) DelaySeals() (release func()) {
	a.lock()
	defer a.unlock()
	delay := a.core.Connections.DelaySeals()
	return func() {
		a.lock()
		defer a.stepAndUnlock()
		a.core.Connections.ResumeSeals(a.now, delay)
	}
}

// A Doubt ends a connection that may have lost bytes, and is not known to have.
type Doubt struct{ Why error }

func (d Doubt) Error() string { return d.Why.Error() }

func (d Doubt) Unwrap() error { return d.Why }

// A Connection is a tunnel, a binding or a port that this agent answers for at its entrance. Once it has begun, its coflow
// completes only if it ends well.
type Connection struct {
	agent   *Agent
	ticket  coflow.Ticket
	counted *host.Connection
}

// BeginConnection must come before a program can write to the connection, or else under a hold on its coflow.
func (a *Agent) BeginConnection(t coflow.Ticket) *Connection {
	a.lock()
	defer a.stepAndUnlock()
	counted := a.core.Connections.Open(a.now, t)
	a.core.Connections.Begin(a.now, counted)
	return &Connection{agent: a, ticket: t, counted: counted}
}

// Accept begins a connection that a port has taken.
func (c *Connection) Accept() *Connection { return c.agent.BeginConnection(c.ticket) }

// End takes nil if the programs have read all that was written, a Doubt if that is not known, and any other error for a
// loss. Only the first call counts.
func (c *Connection) End(err error) {
	a := c.agent
	a.lock()
	defer a.stepAndUnlock()
	switch _, inDoubt := errors.AsType[Doubt](err); {
	case err == nil || !c.counted.AtStake():
	case inDoubt:
		a.core.Connections.Doubt(a.now, c.ticket, err.Error())
	default:
		a.core.Connections.Lose(a.now, c.ticket, err.Error())
	}
	a.core.Connections.End(a.now, c.counted)
}

// BreakAtExit takes the error that has ended a tunnel from another host: a Doubt, or any other for a loss.
func (a *Agent) BreakAtExit(t coflow.Ticket, entrance string, err error) {
	outcome := coflow.Lost
	if _, inDoubt := errors.AsType[Doubt](err); inDoubt {
		outcome = coflow.InDoubt
	}
	a.lock()
	defer a.stepAndUnlock()
	from, known := a.directory.Named(entrance)
	if !known { // It has left the cluster.
		from.Host = a.Host()
	}
	a.core.Connections.BreakAtExit(a.now, t, from.Host, outcome, err.Error())
}

func isForward(header string) bool {
	verb, _, _ := strings.Cut(header, " ")
	return verb == DialHeader || verb == KeepHeader || verb == FollowHeader
}

// loseUnsent follows the failure of a flow from this host. Bytes of a tunnel's client that have not left are lost.
func (a *Agent) loseUnsent(s *source, err error) {
	if s.entered != nil && s.bytes.Len() > 0 {
		a.later(func() { a.core.Connections.Lose(a.now, *s.entered, err.Error()) })
	}
}

// loseUnsealed follows the failure of a flow to this host. A seal of flows alone resets the tunnels that are open, and
// waits only for hosts that the leader has heard of. Their entrance may not be one.
func (a *Agent) loseUnsealed(in *host.Inbound, err error) {
	if errors.Is(err, host.ErrNotSealed) && isForward(in.Header) {
		a.later(func() { a.core.Connections.LoseInbound(a.now, in, err) })
	}
}
