package tunnel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// An entrance is a local port that leads to one target. It holds its coflow until it and its connections are over.
type entrance struct {
	*Service
	request Request
	coflow  coflow.ID
	to      string // the target's host, by the cluster's name for it
	owner   uint32 // the user who asked for it
	port    *localPort
	open    context.Context // ends when it takes no more connections
	shut    context.CancelCauseFunc
	events  chan Event   // closed when all is over
	missed  atomic.Int64 // events that found no room
	endTurn func()       // lets the next port open, if this one is for a single connection
}

// maxEvents is how far an owner may fall behind before it misses some. The log has refusals too.
const maxEvents = 256

// shutGrace is how long events go on after the owner has closed the port.
const shutGrace = time.Second

// ServeEntrance opens a port for a user until ctx ends, and calls tell with its events for as long as that returns true.
// It returns an error only if there has been no event.
func (s *Service) ServeEntrance(ctx context.Context, r Request, owner uint32, tell func(Event) bool) error {
	e, err := s.openEntrance(ctx, r, owner)
	if err != nil {
		return err
	}
	local := e.port.address()
	graceOver := make(chan struct{})
	if !r.Linger {
		defer context.AfterFunc(ctx, func() { time.AfterFunc(shutGrace, func() { close(graceOver) }) })()
	}
	for event, more := (Event{Kind: Listening, Host: local.IP.String(), Port: local.Port, Entrance: s.node.Self.Name}), true; more; {
		event.Missed = e.missed.Load()
		if event.Kind == Closed && errors.Is(context.Cause(e.open), context.Canceled) {
			event.Error = Error{} // The owner has asked for it.
		}
		if !tell(event) {
			break
		}
		select {
		case event, more = <-e.events:
		case <-graceOver:
			return nil
		}
	}
	return nil
}

// openEntrance takes connections until ctx ends, or the coflow is sealed.
func (s *Service) openEntrance(ctx context.Context, r Request, owner uint32) (_ *entrance, err error) {
	ticket, err := s.checkTicket(r.Ticket)
	if err != nil {
		return nil, err
	}
	place, err := s.reserve(ticket.Tenant, listening)
	if err != nil {
		return nil, err
	}
	e := &entrance{Service: s, request: r, coflow: ticket.Coflow, owner: owner, events: make(chan Event, maxEvents)}
	e.open, e.shut = context.WithCancelCause(ctx)
	e.endTurn = func() {}
	if r.Once {
		e.endTurn = s.agent.AwaitTunnelTurn(ctx, ticket)
	}
	// It is listed before the hold is taken, so that no seal can fall between the two.
	s.list(e, true)
	forget := func() {
		e.endTurn()
		e.shut(nil)
		s.list(e, false)
		context.AfterFunc(ctx, place.release) // Until then the request's connection may wait for an owner that does not read.
	}
	if err := e.prepare(); err != nil {
		forget()
		place.release()
		return nil, err
	}
	s.mu.Lock()
	serving := s.spawn(func() {
		e.serve()
		s.agent.Release(e.coflow)
		forget()
		close(e.events)
	})
	s.mu.Unlock()
	if !serving {
		e.closePort()
		return nil, context.Cause(s.ctx)
	}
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
		return
	}
	delete(s.entrances[e.coflow], e)
	if len(s.entrances[e.coflow]) == 0 {
		delete(s.entrances, e.coflow)
	}
}

func (e *entrance) prepare() (err error) {
	r := e.request
	if r.Port == 0 {
		return errNoPort
	}
	if r.Listen != 0 && r.Listen < firstUserPort {
		return &Error{BadRequest, fmt.Sprintf("local port %d is reserved for the system: use %d or above", r.Listen, firstUserPort)}
	}
	if r.ListenHost.IsValid() && (r.Listen == 0 || !r.ListenHost.IsLoopback()) {
		return &Error{BadRequest, fmt.Sprintf("listen_host is %v: leave it out, or give a loopback address together with listen", r.ListenHost)}
	}
	e.to, err = e.names.resolve(e.open, r.Host, e.agent.Hosts())
	if err != nil {
		return err
	}
	if err := e.checkDrained(e.node.Self.Name); err != nil && !r.DespiteDrain {
		return err
	}
	owner := &e.owner
	if r.AnyUser {
		owner = nil
	}
	e.port, err = e.listenLocally(netip.AddrPortFrom(cmp.Or(r.ListenHost, e.loopback), r.Listen), owner)
	if err != nil {
		return err
	}
	ticket, err := e.agent.Hold(r.Ticket)
	if err != nil {
		e.port.close()
		return WithCode(err)
	}
	e.port.counted = e.agent.BeginConnection(ticket)
	return nil
}

// closePort takes no more connections, not even those that wait.
func (e *entrance) closePort() {
	e.shut(nil)
	e.port.resetRest(e.refuse)
	e.endPort()
}

// endPort tells the coflow and the owner whether the port, which has closed, may have missed a connection.
func (e *entrance) endPort() {
	doubt := e.port.doubt()
	e.port.counted.End(doubt)
	if doubt != nil {
		e.notify(Refused, nil, doubt)
	}
}

const firstUserPort = 1024

var errNoPort = &Error{BadRequest, "no port: name the one on which the target listens"}

// checkDrained keeps new connections off a draining host. Pools are exempt: their programs have data on that host
// which no other has, so a refusal would stop their jobs, and with them the drain.
func (s *Service) checkDrained(names ...string) error {
	for _, h := range s.agent.Hosts() {
		if h.Drained && slices.Contains(names, h.Name) {
			return &Error{Draining, h.Name + " is draining, and takes no new tunnels: use another host"}
		}
	}
	return nil
}

func (e *entrance) serve() {
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		conn, err := e.port.accept(e.open)
		if errors.Is(err, net.ErrClosed) {
			e.endPort()
			e.notify(Closed, nil, context.Cause(e.open))
			return
		} else if err != nil {
			e.log.Warn("a tunnel cannot accept", "err", err)
			time.Sleep(100 * time.Millisecond) // out of files, most likely
			continue
		}
		if err := e.port.admit(conn); err != nil {
			e.refuse(conn, err)
			continue
		}
		counted := e.port.counted.Accept()
		if e.request.Once {
			e.port.stopTaking()
		}
		e.notify(Accepted, conn, nil)
		connections.Go(func() {
			defer conn.Close()
			err := e.count(e.carry(conn))
			counted.End(err)
			if err != nil {
				e.notify(Broken, conn, err)
			} else {
				e.notify(Finished, conn, nil)
			}
		})
		if e.request.Once {
			e.closePort()
			return
		}
	}
}

// refuse resets a connection that has not passed admit.
func (e *entrance) refuse(conn *net.TCPConn, why error) {
	e.limiter.Refuse("refused a connection to a tunnel", conn.RemoteAddr().String(), fmt.Errorf("coflow %d: %w", e.coflow, why))
	conn.Close()
	if losesBytes(why) {
		e.port.counted.Accept().End(why)
	}
	e.notify(Refused, conn, e.count(why))
}

func (e *entrance) notify(kind Kind, conn net.Conn, why error) {
	if kind == Refused && len(e.events) >= maxEvents/2 { // A stranger must not crowd out the events of the owner's connections.
		e.missed.Add(1)
		return
	}
	event := Event{Kind: kind}
	if conn != nil {
		event.From = conn.RemoteAddr().String()
	}
	if why != nil {
		event.Error = *WithCode(why)
	}
	select {
	case e.events <- event:
	default:
		e.missed.Add(1)
	}
}

func (e *entrance) carry(conn *net.TCPConn) error {
	ticket, err := e.checkTicket(e.request.Ticket)
	if err != nil {
		return err
	}
	if err := e.checkDrained(e.node.Self.Name, e.to); err != nil && !e.request.DespiteDrain {
		return err
	}
	place, err := e.reserve(ticket.Tenant, entering)
	if err != nil {
		return err
	}
	defer place.release()
	h := header{verb: dial, port: e.request.Port, ticket: e.request.Ticket}
	answered, err := e.carryAs(h, conn, place.intake)
	if !answered && WithCode(err).Code == Draining && e.request.DespiteDrain { // The exit has not dialled, and no byte has been read.
		h.insists = true
		_, err = e.carryAs(h, conn, place.intake)
	}
	return err
}

func (e *entrance) carryAs(h header, conn *net.TCPConn, intake *intake) (answered bool, err error) {
	ctx, cancel := context.WithCancelCause(e.ctx)
	defer func() { cancel(err) }()
	pair, err := e.openForward(ctx, cancel, e.coflow, e.to, h)
	if err != nil {
		return false, err
	}
	defer pair.forget()
	in, err := pair.awaitAnswer(handshakeTimeout)
	e.endTurn()
	if err != nil {
		return false, err
	}
	client := newSocket(conn, ClientFailed, intake)
	return true, outcome(splice(ctx, cancel, client, in, pair.out), client.mayBeWhole)
}
