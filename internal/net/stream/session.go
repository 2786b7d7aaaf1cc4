// Package stream is the application's end of a flow: an io.Writer or an io.Reader that talks to the agent on its host.
// It holds all that must outlive an agent, namely the bytes that are not yet acknowledged and the flows that it has
// confirmed or aborted, so an agent stores nothing and may restart at any moment.
//
// A Session multiplexes any number of Writers, Readers and Listeners over one connection, in the protocol of
// wire/local.go. When that connection breaks, the session dials again and has each stream introduce itself anew.
//
// The reasons are in journal/decisions/who-holds-the-bytes.md, journal/decisions/lending-memory.md and
// journal/decisions/a-thousand-streams.md. For tunnels, see journal/decisions/thousands-of-tunnels.md.
package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	agentTimeout    = time.Minute // how long streams wait for their agent to come back
	greetingTimeout = time.Second // for one attempt, since a paused agent accepts connections and says nothing
	maxRedialGap    = 50 * time.Millisecond
	maxAborted      = 10_000 // how many of one coflow's latest aborts are repeated to a new agent
)

// An Error is a stream's failure. errors.Is matches it with its Cause.
type Error struct {
	Cause wire.Cause
	Text  string
}

func (e *Error) Error() string { return cmp.Or(e.Text, e.Cause.Error()) }
func (e *Error) Unwrap() error { return e.Cause }

// whyEnded is the failure of a stream whose context has ended. It never matches io.EOF, or the io.ErrUnexpectedEOF
// that io.ReadFull makes of it, which would pass for the flow's end.
// A context gets that cause, for example, from a task of an errgroup that has met the end of some other file.
func whyEnded(ctx context.Context) error {
	cause := context.Cause(ctx)
	if errors.Is(cause, io.EOF) || errors.Is(cause, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %v", ctx.Err(), cause)
	}
	return cause
}

// A Dialer connects to an agent.
type Dialer func() (*net.UnixConn, error)

// Unix dials the agent that listens at path.
func Unix(path string) Dialer {
	return func() (*net.UnixConn, error) { return sock.DialLocal(path) }
}

// A Session carries any number of streams over one connection, which it opens on demand and again whenever it breaks.
type Session struct {
	connect    func() (*sock.Conn, error)
	timeout    time.Duration
	pool       *budget.Pool     // or nil; see Bound
	pauses     *clock.Coalescer // likewise
	closed     chan struct{}
	running    sync.WaitGroup
	socketTurn sync.Mutex // lets one delayed writer at a time wait for room in the socket

	// A stream's lock may be taken while this one is held, and never the other way round.
	mu          sync.Mutex
	conn        *sock.Conn // nil while there is none
	lostAt      time.Time  // when the last one ended
	started     bool       // run is running
	everDialled bool       // there has been a connection, so the socket's path is right
	lastNumber  uint64
	streams     map[uint64]endpoint
	confirmed   confirmations            // to repeat to a new agent, until their coflow ends
	aborted     map[coflow.ID][]endpoint // likewise, since the other end may be yet to come
	repeating   *repetition              // nil once conn has been told all confirmations
}

// An endpoint is a Writer, a Reader or a Listener. Its methods are called with its lock held.
type endpoint interface {
	common() *base
	opening() wire.Local // introduces the stream on a new connection
	resend()             // says again what the last connection may have lost
	handle(m *wire.Local, payload *bufchain.Chain)
}

// NewSession returns a session that has not dialled yet.
func NewSession(dial Dialer) *Session {
	s := NewSessionOn(nil)
	s.connect = func() (*sock.Conn, error) { return s.join(dial) }
	return s
}

// NewSessionOn returns a session whose connections need no greeting, such as pipes.
func NewSessionOn(connect func() (*sock.Conn, error)) *Session {
	return &Session{
		connect: connect, timeout: agentTimeout, closed: make(chan struct{}),
		streams: map[uint64]endpoint{}, confirmed: confirmations{}, aborted: map[coflow.ID][]endpoint{},
	}
}

// Connect dials the agent now, which the first stream would otherwise have to wait for.
func (s *Session) Connect() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ensureStarted()
}

// Close aborts the streams that are unfinished.
func (s *Session) Close() {
	s.mu.Lock()
	if !s.isClosed() {
		close(s.closed)
		s.pauses.Close()
	}
	conn := s.conn
	s.repeat(math.MaxInt)
	s.failAll(fmt.Errorf("the client was closed: %w", net.ErrClosed))
	s.mu.Unlock()
	if conn != nil {
		conn.Finish() // the last confirmations must leave
	}
	s.running.Wait()
}

func (s *Session) isClosed() bool {
	select {
	case <-s.closed:
		return true
	default:
		return false
	}
}

func (s *Session) open(ctx context.Context, e endpoint, flow Flow, how wire.Start) error {
	if ctx.Err() != nil {
		return whyEnded(ctx)
	}
	s.mu.Lock()
	if err := s.ensureStarted(); err != nil {
		s.mu.Unlock()
		return err
	}
	s.lastNumber++
	s.streams[s.lastNumber] = e
	b := e.common()
	b.mu.Lock()
	b.session = s
	b.number = s.lastNumber
	b.flow = flow
	b.ctx = ctx
	b.how = how
	b.changed.L = &b.mu
	conn := s.conn
	if _, reads := e.(*Reader); reads && s.repeating != nil {
		s.repeatAheadOf(flow)
	}
	s.mu.Unlock()
	b.unwatch = context.AfterFunc(ctx, func() { b.abort(whyEnded(ctx)) })
	b.startOn(conn, e)
	b.unlock()
	return nil
}

func (s *Session) ensureStarted() error {
	if s.isClosed() {
		return fmt.Errorf("the client was closed: %w", net.ErrClosed)
	}
	if s.started {
		return nil
	}
	// A socket that refuses belongs to an agent that is restarting. One that was never there is a mistake.
	conn, err := s.connect()
	if errors.Is(err, compat.ErrIncompatible) {
		return &Error{wire.Violation, err.Error()}
	}
	if err != nil && !s.everDialled && !errors.Is(err, syscall.ECONNREFUSED) && !errors.Is(err, syscall.EAGAIN) {
		return &Error{wire.AgentLost, fmt.Sprintf("cannot reach this host's agent: %v; start it, or check the path of its socket", err)}
	}
	s.started = true
	s.conn = conn
	s.running.Go(func() { s.run(conn) })
	return nil
}

func (s *Session) join(dial Dialer) (*sock.Conn, error) {
	socket, err := dial()
	if err != nil {
		return nil, err
	}
	s.everDialled = true
	return sock.JoinLocal(socket, greetingTimeout)
}

// run serves one connection after another, for as long as anything needs an agent.
func (s *Session) run(conn *sock.Conn) {
	if conn == nil {
		conn = s.reconnect()
	}
	for ; conn != nil; conn = s.reconnect() {
		err := s.serve(conn)
		conn.Close()
		conn.Wait()
		s.mu.Lock()
		s.conn, s.repeating = nil, nil
		s.lostAt = time.Now()
		if refusal := new(Error); errors.As(err, &refusal) || errors.Is(err, wire.ErrMalformed) {
			s.failAll(err)
		}
		s.mu.Unlock()
	}
}

// reconnect returns nil once nothing is left that needs an agent.
func (s *Session) reconnect() *sock.Conn {
	deadline := time.Now().Add(s.timeout)
	for gap := time.Millisecond; ; gap = min(2*gap, maxRedialGap) {
		select {
		case <-time.After(gap):
		case <-s.closed:
		}
		if conn, over := s.redial(deadline); over {
			return conn
		}
	}
}

// redial makes one attempt to connect, and reports whether reconnect should stop.
func (s *Session) redial(deadline time.Time) (_ *sock.Conn, over bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.streams)+len(s.confirmed)+len(s.aborted) > 0 {
		conn, err := s.connect()
		switch {
		case err == nil:
			s.resume(conn)
			return conn, true
		case errors.Is(err, compat.ErrIncompatible):
			s.failAll(&Error{wire.Violation, err.Error()})
		case time.Now().Before(deadline):
			return nil, false
		default:
			s.failAll(&Error{wire.AgentLost, fmt.Sprintf("this host's agent has been gone for %v: %v", s.timeout, err)})
		}
	}
	s.started = false
	return nil, true
}

func (s *Session) failAll(err error) {
	for _, e := range s.streams {
		b := e.common()
		b.mu.Lock()
		b.finish(err)
		b.mu.Unlock()
	}
	clear(s.streams)
	clear(s.confirmed)
	clear(s.aborted)
}

// serve reads conn to its end, even once its agent is known to be gone, because that agent has counted every byte that
// it wrote as delivered.
func (s *Session) serve(conn *sock.Conn) error {
	var m wire.Local
	var payload bufchain.Chain
	defer payload.Reset()
	conn.BeforeRead = conn.Flush
	for {
		if err := m.ReadFrame(conn, &payload); err != nil {
			return err
		}
		if m.Op == wire.OpClosed && m.Stream == 0 {
			return &Error{m.Cause, m.Text}
		}
		e := s.route(&m)
		if e == nil {
			continue
		}
		b := e.common()
		b.mu.Lock()
		switch {
		case b.over:
			if r, ok := e.(*Reader); ok { // A new agent hears of it too, and must not count these bytes again.
				r.held += coflow.Bytes(payload.Len())
			}
		case m.Cause != 0:
			b.finish(&Error{m.Cause, m.Text})
		case m.Op == wire.OpMissing:
			b.noteMissing(&m)
		default:
			e.handle(&m, &payload)
		}
		b.mu.Unlock()
	}
}

// route returns the stream that m is for, if any, and updates the session's own tables.
func (s *Session) route(m *wire.Local) endpoint {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.streams[m.Stream]
	switch m.Op {
	case wire.OpOffer:
		if s.repeatNow(m.Key) { // The agent had yet to hear that the flow is over.
			return nil
		}
	case wire.OpForget:
		delete(s.confirmed, m.Key.Coflow)
		delete(s.aborted, m.Key.Coflow)
	case wire.OpClosed:
		delete(s.streams, m.Stream)
		if e != nil && m.Key.Flow < coflow.FirstTunnelFlow { // Tunnels die with their agent.
			s.remember(e, m)
		}
	}
	return e
}

// remember keeps what a new agent must hear of a flow that has been closed.
func (s *Session) remember(e endpoint, closed *wire.Local) {
	b := e.common()
	b.mu.Lock()
	defer b.mu.Unlock()
	id := closed.Key.Coflow
	r, isReader := e.(*Reader)
	w, isWriter := e.(*Writer)
	// Once bytes have arrived the two ends have met, and each soon learns that the other is missing.
	early := isReader && r.held == 0 || isWriter && w.acked == 0
	if isReader && r.confirmed && closed.Cause == 0 {
		s.confirmed.add(id, r.confirmation())
	} else if early && b.gaveUp && closed.Cause == wire.Aborted {
		ends := append(s.aborted[id], e)
		s.aborted[id] = ends[max(len(ends)-maxAborted, 0):]
	}
}
