package tunnel

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/stream"
)

// An entrance is a local port that leads to one target. It holds its coflow open until it and its connections are over.
type entrance struct {
	*Service
	request  Request
	coflow   coflow.ID
	to       string // the target's host, by the cluster's name for it
	owner    uint32 // the user who asked for it
	listener *net.TCPListener
	open     context.Context // ends when it takes no more connections
	shut     context.CancelCauseFunc
	events   chan Event // closed when all is over
}

// maxEvents is how far an owner may fall behind before it misses some. The log has every refusal.
const maxEvents = 256

// openEntrance takes connections until ctx ends, or the coflow is sealed.
func (s *Service) openEntrance(ctx context.Context, r Request, owner uint32) (_ *entrance, err error) {
	ticket, release, err := s.admit(r.Ticket)
	if err != nil {
		return nil, err
	}
	e := &entrance{Service: s, request: r, coflow: ticket.Coflow, owner: owner, events: make(chan Event, maxEvents)}
	e.open, e.shut = context.WithCancelCause(ctx)
	// It is listed before the hold is taken, so that no seal can fall between the two.
	s.list(e, true)
	forget := func() {
		e.shut(nil)
		s.list(e, false)
		release()
	}
	if err := e.prepare(); err != nil {
		forget()
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		e.listener.Close()
		return nil, context.Cause(s.ctx)
	}
	s.spawn(func() {
		e.serve()
		s.agent.Release(e.coflow)
		forget()
		close(e.events)
	})
	return e, nil
}

func (s *Service) list(e *entrance, listed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entrances[e.coflow] == nil {
		s.entrances[e.coflow] = map[*entrance]bool{}
	}
	if listed {
		s.entrances[e.coflow][e] = true
	} else if delete(s.entrances[e.coflow], e); len(s.entrances[e.coflow]) == 0 {
		delete(s.entrances, e.coflow)
	}
}

func (e *entrance) prepare() (err error) {
	r := e.request
	if r.Port == 0 {
		return &Error{BadRequest, "no port: name the one on which the target listens"}
	}
	if r.Listen != 0 && r.Listen < firstUserPort {
		return &Error{BadRequest, fmt.Sprintf("local port %d is reserved for the system: use %d or above", r.Listen, firstUserPort)}
	}
	if e.to, err = e.names.resolve(e.open, r.Host, e.agent.Hosts()); err != nil {
		return err
	}
	address := net.JoinHostPort(e.address.IP.String(), strconv.Itoa(int(r.Listen)))
	listener, err := (&net.ListenConfig{Control: resetOnClose}).Listen(e.ctx, "tcp", address)
	if err != nil && r.Listen == 0 {
		return &Error{AgentFull, err.Error()}
	} else if err != nil {
		return &Error{BadRequest, err.Error()}
	}
	if _, err := e.agent.Hold(r.Ticket); err != nil {
		listener.Close()
		return blame(err)
	}
	e.listener = listener.(*net.TCPListener)
	return nil
}

const firstUserPort = 1024

func (e *entrance) serve() {
	var connections sync.WaitGroup
	defer connections.Wait()
	defer e.listener.Close()
	defer context.AfterFunc(e.open, func() { e.listener.Close() })()
	for {
		conn, err := e.listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			e.tell(Closed, nil, context.Cause(e.open))
			return
		} else if err != nil {
			e.log.Warn("a tunnel cannot accept", "err", err)
			time.Sleep(100 * time.Millisecond) // out of files, most likely
			continue
		}
		if err := e.checkUser(conn); err != nil {
			e.log.Warn("refused a connection to a tunnel", "coflow", e.coflow, "from", conn.RemoteAddr(), "err", err)
			conn.Close()
			e.tell(Refused, conn, e.count(err))
			continue
		}
		e.tell(Accepted, conn, nil)
		connections.Go(func() {
			defer conn.Close()
			if err := e.count(e.carry(conn)); err != nil {
				e.tell(Broken, conn, err)
			} else {
				e.tell(Finished, conn, nil)
			}
		})
		if e.request.Once {
			return
		}
	}
}

func (e *entrance) checkUser(conn *net.TCPConn) error {
	if e.request.AnyUser {
		return nil
	}
	user, err := userOf(conn.RemoteAddr().(*net.TCPAddr).AddrPort(), conn.LocalAddr().(*net.TCPAddr).AddrPort())
	if err != nil {
		return &Error{WrongUser, err.Error()}
	} else if user != e.owner {
		return &Error{WrongUser, fmt.Sprintf("user %d tried a tunnel of user %d", user, e.owner)}
	}
	return nil
}

func (e *entrance) tell(kind Kind, conn net.Conn, why error) {
	event := Event{Kind: kind}
	if conn != nil {
		event.From = conn.RemoteAddr().String()
	}
	if why != nil {
		event.Error = *blame(why)
	}
	select {
	case e.events <- event:
	default:
	}
}

// A passage is a connection that has entered, as far as the exit's answer concerns it.
type passage struct {
	to      string
	wayBack coflow.FlowID // set under the service's lock, before known is closed
	known   chan struct{}
	cancel  context.CancelCauseFunc
}

// answered reports whether a flow is this passage's way back. A second one means that the exit has lost the first.
func (p *passage) answered(wayBack coflow.FlowID, from string) bool {
	switch {
	case from != p.to:
		return false
	case p.wayBack == 0:
		p.wayBack = wayBack
		close(p.known)
	case p.wayBack != wayBack:
		p.cancel(&Error{PeerUnreachable, "the agent of " + p.to + " has restarted"})
	}
	return p.wayBack == wayBack
}

func (e *entrance) carry(conn *net.TCPConn) (err error) {
	_, release, err := e.admit(e.request.Ticket)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithCancelCause(e.ctx)
	p := &passage{to: e.to, known: make(chan struct{}), cancel: cancel}
	key := coflow.FlowKey{Coflow: e.coflow, Flow: newFlowID()}
	e.mu.Lock()
	e.outward[key] = p
	e.mu.Unlock()
	defer func() {
		cancel(err)
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.outward, key)
	}()

	ticket := e.request.Ticket
	out, err := e.session.Send(ctx, stream.Flow{Ticket: ticket, ID: key.Flow}, e.to, header{port: e.request.Port, ticket: ticket}.String())
	if err != nil {
		return err
	}
	watch(out, cancel)
	select {
	case <-p.known:
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(handshakeTimeout):
		return &Error{PeerUnreachable, "the agent of " + e.to + " does not answer"}
	}
	back, err := e.session.Receive(ctx, stream.Flow{Ticket: ticket, ID: p.wayBack}, true)
	if err != nil {
		return err
	}
	watch(back, cancel)
	if err := binary.Write(out, binary.BigEndian, p.wayBack); err != nil {
		return err
	}
	return splice(ctx, cancel, &socket{conn: conn, fault: ClientFailed}, back, out)
}
