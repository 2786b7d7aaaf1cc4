package agent

import (
	"errors"
	"net"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// An Observer learns what tunnels need to know. It is called with the agent's lock held, so it must neither block nor
// call the agent or its streams.
type Observer interface {
	// Offered tells of a tunnel's flow that has no reader. It should be received or refused.
	// If hadReader is true, an earlier agent on this host may have dialled a server for the flow, or delivered some of its bytes.
	Offered(key coflow.FlowKey, from, header string, hadReader bool)
	Sealed(id coflow.ID, seal coflow.Seal)
	Ended(id coflow.ID, state coflow.State)
	// Unreachable tells of a host whose agent has refused a connection, or has not accepted one in time.
	Unreachable(host string, why error)
	// HungUp tells of another agent's call of HangUp.
	HungUp(key coflow.FlowKey, from string)
	// Revoked says that this host has left the cluster, so that Hold now fails.
	Revoked(why error)
	// Linked tells of each link that comes up. A host's incarnation changes when its agent restarts.
	Linked(host string, incarnation uint64)
	// CatchUp alone is called without the lock. It comes before each lease, and calls FallBehind or BeginSearch for the holds
	// that programs have asked for by then, and that are yet to be taken. The answer to that lease can then prove to a seal
	// that nothing is open.
	CatchUp()
}

// Observe sets the one observer. Without one, tunnels are refused.
func (a *Agent) Observe(o Observer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.observer = o
	for _, links := range a.links {
		for _, l := range links {
			a.tellLinked(l)
		}
	}
}

// Session gives code in this process the streams that a job has, and besides them headers and the flow IDs of tunnels.
// Close it before the agent.
func (a *Agent) Session() *stream.Session {
	s := stream.NewSession(func() (*net.UnixConn, error) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.ctx.Err() != nil {
			return nil, net.ErrClosed
		}
		near, far, err := socketPair()
		if err == nil {
			a.running.Go(func() { a.serveSession(far, true) })
		}
		return near, err
	})
	s.Bound(a.limits.tunnels)
	return s
}

func socketPair() (near, far *net.UnixConn, err error) { return socketPairOf(syscall.SOCK_STREAM) }

func socketPairOf(kind int) (near, far *net.UnixConn, err error) {
	syscall.ForkLock.RLock() // No child may inherit them.
	fds, err := syscall.Socketpair(syscall.AF_UNIX, kind, 0)
	if err == nil {
		syscall.CloseOnExec(fds[0])
		syscall.CloseOnExec(fds[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	wrap := func(fd int) *net.UnixConn {
		file := os.NewFile(uintptr(fd), "session")
		defer file.Close()
		conn, failure := net.FileConn(file)
		unix, _ := conn.(*net.UnixConn)
		err = errors.Join(err, failure)
		return unix
	}
	near = wrap(fds[0])
	far = wrap(fds[1])
	return near, far, err
}

// Hold checks a ticket and keeps its coflow from completing until Release, since this host may yet open tunnels for it.
func (a *Agent) Hold(ticket string) (coflow.Ticket, error) { return a.hold(ticket, (*host.Host).Hold) }

// HoldForOrder is Hold for a pool's order. A seal that has overtaken the order does not refuse it.
func (a *Agent) HoldForOrder(ticket string) (coflow.Ticket, error) {
	return a.hold(ticket, (*host.Host).HoldForOrder)
}

// LoseOrder follows the refusal of a move, after which its program may have written. Only a genuine ticket that has not been
// revoked can so fail its coflow. It may have expired, or its authority may have been retired since this agent checked it.
func (a *Agent) LoseOrder(ticket string, why error) {
	t, genuine := a.node.Trust.WasGenuine(ticket)
	if !genuine {
		return
	}
	a.lock()
	defer a.stepAndUnlock()
	if a.checkTenant(t) == nil {
		a.core.LoseOrder(a.now, t, "the agent refused to move a pooled connection there: "+why.Error())
	}
}

// MayDelaySeals reports whether an unread order with this ticket may hold up its tenant's seals. The ticket must be genuine
// and not revoked, but may have expired while the order waited.
func (a *Agent) MayDelaySeals(ticket string) bool {
	const longestWait = 10 * time.Minute
	t, err := a.node.Trust.CheckTicket(ticket, time.Now().Add(-longestWait))
	if err != nil {
		return false
	}
	a.lock()
	defer a.stepAndUnlock()
	return a.checkTenant(t) == nil
}

func (a *Agent) hold(ticket string, take func(*host.Host, coflow.Time, coflow.Ticket) error) (coflow.Ticket, error) {
	t, err := a.checkTicket(ticket)
	if err != nil {
		return t, err
	}
	if err := a.CheckMembership(); err != nil {
		return t, err
	}
	if err := a.awaitIntroduction(t.Coflow); err != nil {
		return t, err
	}
	a.lock()
	defer a.stepAndUnlock()
	if err := a.checkTenant(t); err != nil {
		return t, err
	}
	if err := take(a.core, a.now, t); err != nil {
		return t, &stream.Error{Cause: causeOf(err), Text: err.Error()}
	}
	return t, nil
}

// Release undoes Hold.
func (a *Agent) Release(id coflow.ID) {
	a.lock()
	defer a.stepAndUnlock()
	a.core.Release(a.now, id)
}

// FallBehind keeps this host from answering some tenants' seals, until the result is called.
func (a *Agent) FallBehind(tenants []coflow.Tenant) (caughtUp func()) {
	a.lock()
	defer a.unlock()
	for _, t := range tenants {
		a.core.FallBehind(t)
	}
	return func() {
		a.lock()
		defer a.stepAndUnlock()
		for _, t := range tenants {
			a.core.DrawLevel(a.now, t)
		}
	}
}

// BeginSearch keeps this host from answering any seal with a lease that it has yet to take, until the result is called.
func (a *Agent) BeginSearch() (end func()) {
	a.lock()
	defer a.unlock()
	search := a.core.BeginSearch()
	return func() {
		a.lock()
		defer a.stepAndUnlock()
		a.core.EndSearch(a.now, search)
	}
}

// A Connection is a tunnel, a binding or a port that this agent answers for at its entrance. Once it has begun, its coflow
// completes only if it ends well. Its methods return when a successor of this agent would know what they have said.
type Connection struct {
	agent   *Agent
	ticket  coflow.Ticket
	counted *host.Connection
	watch   uint64  // the ID under which a survivor has been given its port, or 0; the agent's lock guards it
	owner   *uint32 // See BeginPort. The agent's lock guards it.
	left    bool    // See Leave. The agent's lock guards it.
}

// OpenConnection counts a connection to which no program can write yet.
func (a *Agent) OpenConnection(t coflow.Ticket) *Connection {
	a.lock()
	defer a.stepAndUnlock()
	return &Connection{agent: a, ticket: t, counted: a.core.OpenConnection(a.now, t)}
}

// BeginConnection counts a connection to which a program can write already. Waiting for the disk would gain nothing.
func (a *Agent) BeginConnection(t coflow.Ticket) *Connection {
	a.lock()
	defer a.stepAndUnlock()
	counted := a.core.OpenConnection(a.now, t)
	a.core.BeginConnection(a.now, counted)
	return &Connection{agent: a, ticket: t, counted: counted}
}

// Tally is what the connection's exit must be shown.
func (c *Connection) Tally() coflow.Tally {
	c.agent.mu.Lock()
	defer c.agent.mu.Unlock()
	return c.counted.Tally()
}

// Accept begins a connection that a port has taken.
func (c *Connection) Accept() *Connection { return c.agent.BeginConnection(c.ticket) }

// ClosePort ends a Connection that stands for a port. Each connection that the port has taken must have begun.
func (c *Connection) ClosePort() { c.note((*host.Host).ClosePort) }

// End takes nil if both programs have taken all their bytes. Anything else is a loss, if the connection has begun.
// It does nothing after End, ClosePort or Leave.
func (c *Connection) End(err error) {
	c.note(func(core *host.Host, now coflow.Time, counted *host.Connection) {
		if err != nil && counted.AtStake() {
			core.Lose(now, c.ticket, err.Error())
		}
		core.EndConnection(now, counted)
	})
}

func (c *Connection) note(tell func(*host.Host, coflow.Time, *host.Connection)) {
	c.UnwatchPort()
	a := c.agent
	a.lock()
	defer a.saveTalliesAndUnlock()
	if !c.left {
		tell(a.core, a.now, c.counted)
	}
}

// GiveAccount records the entrance's account of a binding or a tunnel that has ended, in case this agent dies before the exit has answered.
func (c *Connection) GiveAccount(digest uint64) {
	c.note(func(core *host.Host, now coflow.Time, counted *host.Connection) {
		if counted.AtStake() {
			core.GiveAccount(now, c.ticket.Coflow, counted.Tally(), wire.Entrance, digest)
		}
	})
}

// Leave is the last word of an agent that is stopping. The connection stays open in its tally, so its coflow completes only
// if the exit has finished it, or gives the same account.
func (c *Connection) Leave(digest uint64) {
	c.GiveAccount(digest)
	c.agent.mu.Lock()
	defer c.agent.mu.Unlock()
	c.left = true
}

// A Witnessed must be told whether both of a tunnel's flows have ended well. If not, the exit may give
// the digest of its account. Otherwise that is 0.
type Witnessed func(finished bool, account uint64)

// Witness takes the tally that a host has sent with a tunnel, before the exit takes any of its bytes.
func (a *Agent) Witness(t coflow.Ticket, from string, shown coflow.Tally) Witnessed {
	a.lock()
	defer a.saveTalliesAndUnlock()
	entrance, known := a.directory.byName[from]
	if !known {
		return func(bool, uint64) {}
	}
	shown.Host = entrance.Host
	a.core.Witness(a.now, t, shown)
	return func(finished bool, account uint64) {
		a.lock()
		defer a.stepAndUnlock()
		a.core.Witnessed(a.now, t.Coflow, shown, finished)
		if account != 0 {
			a.core.GiveAccount(a.now, t.Coflow, shown, wire.Exit, account)
		}
	}
}

// These begin the headers of forward flows: a tunnel's, a pooled connection's first, and its later ones.
const DialHeader, KeepHeader, FollowHeader = "dial", "keep", "follow"

// preventSecondDial marks an Open that an earlier agent of the exit may have had, so that this one refuses it. An exit
// dials the server before it answers, so the server may have written to a connection that the entrance never heard of.
func (a *Agent) preventSecondDial(l *link, open *wire.Message) {
	verb, _, _ := strings.Cut(open.Text, " ")
	if verb != DialHeader && verb != KeepHeader {
		return
	}
	out := a.core.Sending(open.Key)
	if out == nil {
		return
	}
	s := out.Owner.(*source)
	switch {
	case s.offeredTo == 0 && !sock.HungUp(l.socket): // An agent that has hung up will never read it.
		s.offeredTo = l.incarnation
	case s.offeredTo != 0 && s.offeredTo != l.incarnation:
		open.Flags |= wire.HadReader
	}
}

// isLeftToTallies is true of a flow whose failure proves no loss. The accounts of a pooled connection's two ends may yet agree.
// And a reverse flow may be offered again to the successor of an entrance that had finished it, whose tally says so.
// So may a forward flow to that of an exit which has kept an account of it.
func (s inPlaceShell) isLeftToTallies(in *host.Inbound) bool {
	verb, _, _ := strings.Cut(in.Header, " ")
	return verb == KeepHeader || verb == FollowHeader || verb == host.Back || in.Key.Flow >= coflow.FirstTunnelFlow && s.accounts.concern(in.Key.Flow)
}

// Refuse aborts a flow that has been offered and has no reader.
func (a *Agent) Refuse(key coflow.FlowKey, reason string) {
	a.lock()
	defer a.stepAndUnlock()
	a.refuse(key, reason)
}

func (a *Agent) refuse(key coflow.FlowKey, reason string) {
	if in := a.offers[key.Coflow][key]; in != nil {
		a.core.AbortReceive(a.now, in, reason)
	}
}

func (a *Agent) letObserverCatchUp() {
	a.mu.Lock()
	observer := a.observer
	a.mu.Unlock()
	if observer != nil {
		observer.CatchUp()
	}
}

// tellUnreachable tells the observer of a failed dial, unless a link to that host is up all the same.
func (a *Agent) tellUnreachable(peer wire.HostEntry, why error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.observer != nil && !a.isLinkedTo(peer.Host) {
		a.observer.Unreachable(peer.Name, why)
	}
}

// IsLinkedTo reports whether a link to a host's agent is up.
func (a *Agent) IsLinkedTo(name string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	peer, known := a.directory.byName[name]
	return known && a.isLinkedTo(peer.Host)
}

func (a *Agent) isLinkedTo(peer coflow.Host) bool {
	l := a.links[coflow.Egress][peer]
	return l != nil && l.conn != nil
}
