package agent

import (
	"errors"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// This file is how tunnels and connections in place tell the core what they have open, and what they have lost.
//
// An agent proves nothing about connections: it needs no leader to open one, and what it knows of them lives only in its
// memory. Only a job's word completes a coflow. See journal/decisions/no-host-proves-that-it-had-no-connection.md.
//
// The exported methods take the agent's lock.

var errStreamsOnly = errors.New("its coflow was registered for streams alone, and opens no connections: register it with entrances " +
	"(Registration.Entrances in Go, --entrances on the command line), and seal it with received")

// IsForStreams reports whether Hold has refused a ticket that opens no connections.
func IsForStreams(err error) bool { return errors.Is(err, errStreamsOnly) }

// Hold checks a ticket for a new connection or port, and keeps its coflow on this host until Release. It fails once the host
// has heard of the coflow's seal.
func (a *Agent) Hold(ticket string) (coflow.Ticket, error) {
	return a.hold(ticket, (*host.Connections).Hold)
}

// HoldRunning is Hold for a connection to which a program may have written already. It fails only if the coflow was cut short.
func (a *Agent) HoldRunning(ticket string) (coflow.Ticket, error) {
	return a.hold(ticket, (*host.Connections).HoldRunning)
}

func (a *Agent) hold(ticket string, take func(*host.Connections, coflow.Time, coflow.Ticket) error) (coflow.Ticket, error) {
	t, err := a.checkTicket(ticket)
	if err != nil {
		return t, err
	}
	a.lock()
	defer a.stepAndUnlock()
	return t, a.holdChecked(t, take)
}

// CheckTicket checks a ticket's signature and expiry.
func (a *Agent) CheckTicket(ticket string) (coflow.Ticket, error) { return a.checkTicket(ticket) }

// Hold is the agent's, for a ticket that is known to be genuine.
func (l *Locked) Hold(t coflow.Ticket) error {
	return (*Agent)(l).holdChecked(t, (*host.Connections).Hold)
}

func (a *Agent) holdChecked(t coflow.Ticket, take func(*host.Connections, coflow.Time, coflow.Ticket) error) error {
	if err := a.CheckMembership(); err != nil {
		return err
	}
	if !t.OpensConnections() {
		return errStreamsOnly
	}
	if err := a.checkTenant(t); err != nil {
		return err
	}
	if err := take(a.core.Connections, a.now, t); err != nil {
		return &stream.Error{Cause: causeOf(err), Text: err.Error()}
	}
	return nil
}

// Release undoes Hold.
func (a *Agent) Release(id coflow.ID) {
	a.lock()
	defer a.stepAndUnlock()
	a.core.Connections.Release(a.now, id)
}

// A Doubt ends a connection that may have lost bytes, and is not known to have.
type Doubt struct{ Why error }

func (d Doubt) Error() string { return d.Why.Error() }

func (d Doubt) Unwrap() error { return d.Why }

// A Connection is a tunnel, a binding or a port at its entrance. The leader is told that it is open, and how it has ended.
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
	a.core.Connections.BeginAloud(a.now, counted)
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
	if err != nil && c.counted.AtStake() {
		a.tallyBreak(c.ticket, err)
	}
	a.core.Connections.End(a.now, c.counted)
}

// Break is End for a connection that has not begun here: one at its exit, or one whose move was refused. The ticket must be
// genuine, but may have expired. One that has been revoked fails no coflow.
func (a *Agent) Break(t coflow.Ticket, err error) {
	a.lock()
	defer a.stepAndUnlock()
	if t.OpensConnections() && a.checkTenant(t) == nil {
		a.tallyBreak(t, err)
	}
}

func (a *Agent) tallyBreak(t coflow.Ticket, err error) {
	if _, inDoubt := errors.AsType[Doubt](err); inDoubt {
		a.core.Connections.Doubt(a.now, t, err.Error())
	} else {
		a.core.Connections.Lose(a.now, t, err.Error())
	}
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
