package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/rope"
	"github.com/shufflefair/shufflefair/internal/sock"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	// On a port this fast, payload passes to and from clients in shared memory.
	fastPort = 4000 * coflow.Mbps
	// No client's queue may grow beyond this.
	maxSessionQueue = 96 << 20
	// The reason for an abort is remembered at both ends, and is cut to this length.
	maxReason = 500
)

// A session is one client's connection.
type session struct {
	outlet
	claims
	agent     *Agent
	ctx       context.Context
	cancel    context.CancelFunc // closes the connection
	inProcess bool               // it is the tunnels', and may use their flow IDs
	congested bool               // its client is not reading, so none of its flows gets credit
	crowded   bool               // so much is unread that each of its flows keeps to an equal part of the room
	cutOff    bool               // the agent has hung up on its client
	unread    coflow.Bytes
	parcels   []parcel // oldest first
	ends      map[uint64]localEnd
	confirmed map[coflow.ID]coflow.Bytes // the coflows for which its client remembers flows, and what it can prove of them
}

// A localEnd is what a client's stream is to the agent: a source, a sink or a listener.
type localEnd interface {
	handle(m *wire.Local, payload *rope.Rope) error
	abort(reason string)
}

// An address names a client's stream.
type address struct {
	session *session
	number  uint64
	key     coflow.FlowKey
}

// listenLocal lets every user of the host connect, since it takes a ticket to do anything.
func listenLocal(path string) (net.Listener, error) {
	if longest := len(syscall.RawSockaddrUnix{}.Path) - 1; len(path) > longest {
		return nil, fmt.Errorf("the socket's path %s is over %d bytes long: pass a shorter one with --socket", path, longest)
	}
	if conn, err := net.Dial("unix", path); err == nil {
		conn.Close()
		return nil, fmt.Errorf("another agent listens at %s: stop it, or pass --socket", path)
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == os.ModeSocket {
		_ = os.Remove(path) // if this fails, so does Listen
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	if err != nil {
		return nil, fmt.Errorf("listening for jobs: %w", err)
	}
	// A socket that stays behind tells new clients to wait for a restart.
	listener.SetUnlinkOnClose(false)
	if err := os.Chmod(path, 0o666); err != nil {
		listener.Close()
		return nil, err
	}
	return listener, nil
}

func (a *Agent) serveSession(socket *net.UnixConn, inProcess bool) {
	a.mu.Lock()
	_, capacity := a.core.Terms()
	a.mu.Unlock()
	var store *sock.Store
	if capacity >= fastPort {
		store = &a.store
	}
	conn, err := sock.Welcome(socket, store)
	if err != nil {
		a.log.Debug("cannot take a client's connection", "error", err)
		return
	}
	<-a.caughtUp
	s := &session{outlet: outlet{conn: conn}, agent: a, inProcess: inProcess, ends: map[uint64]localEnd{}, confirmed: map[coflow.ID]coflow.Bytes{}}
	s.ctx, s.cancel = context.WithCancel(a.ctx)
	defer s.cancel()
	if inProcess {
		s.claimFor(s)
	} else {
		s.claimFor(stranger{})
		s.pass = a.bounds.strangers.Enter(visitor{s})
	}
	a.mu.Lock()
	a.sessions[s] = struct{}{}
	a.mu.Unlock()

	err = s.serve()
	_, refused := errors.AsType[wire.Cause](err)
	a.enter()
	if refused || errors.Is(err, wire.ErrMalformed) || errors.Is(err, rope.ErrBadLoan) {
		a.counts.ClientsRefused++
		a.door.Refuse("closed a client's connection", a.node.Paths.Socket, err)
		address{session: s}.close(err)
	}
	delete(a.sessions, s)
	for _, e := range s.ends {
		if a.ctx.Err() == nil {
			e.abort("its client on " + a.Name() + " went away")
		} else if from, ok := e.(*source); ok {
			from.bytes.Reset() // which may keep shared memory mapped
		}
	}
	s.dropParcels(err)
	s.releaseClaims()
	a.settle()
	conn.Finish()
}

func (s *session) serve() error {
	a := s.agent
	var m wire.Local
	var payload rope.Rope
	defer payload.Reset()
	defer context.AfterFunc(s.ctx, s.conn.Close)()
	return a.pump(s.conn, func() error {
		if err := m.ReadFrame(s, &payload); err != nil {
			return err
		}
		if m.Op <= wire.OpReconfirm {
			return s.open(&m)
		}
		payload.Presum()
		a.enter()
		defer s.awaitClient()
		e := s.ends[m.Stream]
		switch {
		case e == nil: // it has just been closed
		case m.Op == wire.OpAbort:
			e.abort(coflow.Printable(fmt.Sprintf("%.*s", maxReason, m.Text)))
		default:
			return e.handle(&m, &payload)
		}
		return nil
	})
}

// open starts a stream. A refusal closes only that stream.
func (s *session) open(m *wire.Local) error {
	a := s.agent
	ticket, err := a.checkTicket(m.Ticket)
	a.enter()
	defer s.awaitClient()
	if s.ends[m.Stream] != nil || m.Stream == 0 && m.Op != wire.OpReconfirm {
		return fmt.Errorf("%w: stream number %d is taken", wire.ErrMalformed, m.Stream)
	}
	at := address{s, m.Stream, m.Key}
	if err == nil {
		at.key.Coflow = ticket.Coflow
		err = s.authorize(ticket, m)
	}
	if err == nil {
		if err := s.identify(ticket.Tenant); err != nil {
			return err
		}
		switch m.Op {
		case wire.OpSend:
			err = a.openSource(at, ticket, m)
		case wire.OpReceive:
			err = a.openSink(at, ticket, m)
		case wire.OpListen:
			err = a.openListener(at)
		case wire.OpReconfirm:
			if m.Stream != 0 {
				at.close(nil)
			}
			inherited := a.core.Reconfirm(a.now, ticket, at.key, a.receipts.proven(at.key, m), m.Writer())
			s.confirmed[ticket.Coflow] += inherited
		}
	}
	if err != nil && m.Stream == 0 {
		at.tell(wire.Local{Op: wire.OpForget, Key: m.Key}, nil)
	} else if err != nil {
		a.counts.FlowsRefused++
		if errors.Is(err, wire.Denied) {
			a.door.Refuse("refused a ticket", a.node.Paths.Socket, err)
		}
		at.close(err)
	}
	return nil
}

// checkTicket needs no lock, which is as well: the first look at a ticket verifies a signature.
func (a *Agent) checkTicket(text string) (coflow.Ticket, error) {
	ticket, err := a.node.Trust.CheckTicket(text, time.Now())
	if err != nil {
		return ticket, fmt.Errorf("%w: %w", wire.Denied, err)
	}
	return ticket, nil
}

func (a *Agent) checkTenant(t coflow.Ticket) error {
	if slices.Contains(a.directory.RevokedTenants, t.Tenant) {
		return fmt.Errorf("%w: its tenant has been revoked", wire.Denied)
	}
	return nil
}

func (s *session) authorize(t coflow.Ticket, m *wire.Local) error {
	if !s.inProcess && (m.Key.Flow >= coflow.FirstTunnelFlow || m.Text != "") {
		return fmt.Errorf("%w: flow %d is in the range of tunnels; use an ID below 2^63", wire.Violation, m.Key.Flow)
	}
	if !s.inProcess && t.Coflow.Standing() {
		return fmt.Errorf("%w: a standing ticket opens only tunnels; register a coflow", wire.Denied)
	}
	return s.agent.checkTenant(t)
}

// forget tells the client that it need not remember a coflow's flows any longer.
func (s *session) forget(id coflow.ID) {
	if _, ok := s.confirmed[id]; ok {
		delete(s.confirmed, id)
		address{session: s}.tell(wire.Local{Op: wire.OpForget, Key: coflow.FlowKey{Coflow: id}}, nil)
	}
}

// tell queues m for the client, and returns how many bytes are waiting for it.
func (at address) tell(m wire.Local, payload *rope.Rope) (waiting int) {
	return at.tellBy(at.session.agent.queue, m, payload)
}

func (at address) tellBy(queue func(*outlet, *rope.Rope) int, m wire.Local, payload *rope.Rope) (waiting int) {
	a := at.session.agent
	m.Stream = at.number
	a.frame = m.AppendFrame(a.frame[:0], payload)
	waiting = queue(&at.session.outlet, payload)
	if waiting > maxSessionQueue || payload == nil && !at.session.countAnswer(len(a.frame), waiting) {
		at.session.hangUp()
	}
	return waiting
}

func (s *session) hangUp() {
	s.cutOff = true
	s.cancel()
	s.conn.Close()
}

// close is the last that the client hears of a stream.
func (at address) close(err error) { at.closeAfter(0, err) }

// closeAfter also says how many bytes were delivered.
func (at address) closeAfter(delivered coflow.Bytes, err error) {
	delete(at.session.ends, at.number)
	m := wire.Local{Op: wire.OpClosed, Key: at.key, Offset: delivered}
	if err != nil {
		m.Cause, m.Text = causeOf(err), err.Error()
	}
	at.tell(m, nil)
}

func misplaced(m *wire.Local) error {
	return fmt.Errorf("%w: op %d at offset %d has no place in stream %d", wire.ErrMalformed, m.Op, m.Offset, m.Stream)
}
