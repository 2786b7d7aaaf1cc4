package tunnel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel/deaths"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// exit runs serve for a forward flow that another host has sent here, and tells that host if it fails.
func (s *Service) exit(key coflow.FlowKey, from string, serve func() error) {
	if err := serve(); err != nil {
		s.log.Debug("a tunnel broke", "flow", key, "from", from, "err", err)
		s.agent.Refuse(key, err.Error())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.exits, key)
}

func (s *Service) checkOffer(key coflow.FlowKey, h header) (coflow.Ticket, error) {
	ticket, err := s.checkTicket(h.ticket)
	if err == nil && ticket.Coflow != key.Coflow {
		err = &Error{BadToken, "the ticket is for another coflow"}
	}
	return ticket, err
}

// serverSilent ends an exit's refusal of a pool's open if nothing of the server's is lost with it.
const serverSilent = " (no server had written)"

// connect dials the target, and serves the connection until it ends.
func (s *Service) connect(key coflow.FlowKey, from string, h header) (err error) {
	ctx, cancel := context.WithCancelCause(s.ctx)
	var mayHaveBytes bool // of the server's
	defer func() {
		cancel(err)
		if err != nil && h.verb == keep && !mayHaveBytes {
			refusal := WithCode(err)
			err = &Error{refusal.Code, refusal.Message + serverSilent}
		}
	}()
	ticket, err := s.checkOffer(key, h)
	if err != nil {
		return err
	}
	if !s.node.TunnelPorts.Contains(h.port) {
		s.limiter.Refuse("refused a tunnel to a port that is not allowed", from, fmt.Errorf("port=%d tenant=%d coflow=%d", h.port, ticket.Tenant, key.Coflow))
		return &Error{PortNotAllowed, fmt.Sprintf("%s takes no tunnels to port %d: ask the operator to add it to tunnel_ports", s.node.Self.Name, h.port)}
	}
	if err := s.checkDrained(s.node.Self.Name); err != nil && h.verb != keep && !h.insists { // The entrance may not have heard of the drain.
		return err
	}
	place, err := s.reserve(ticket.Tenant, leaving)
	if err != nil {
		return err
	}
	defer place.release()
	if h.verb != keep { // A pool's open has no client yet, and its bindings report for themselves.
		defer func() { s.reportAtExit(ticket, err) }()
	}
	dial := s.dialTarget(ctx, h.port, place.intake)
	defer dial.close()
	// The entrance must hear something before it gives up. A pool's owner has yet to write, so the target gets the blame. Any
	// other client may have written and left, so it is answered now, and the dial goes on for as long as TCP tries.
	select {
	case <-dial.done:
		err = dial.err
	case <-time.After(handshakeTimeout / 2):
		if h.verb == keep {
			err = &Error{TargetFailed, fmt.Sprintf("port %d has not taken the connection within %v", h.port, handshakeTimeout/2)}
		}
	}
	if err != nil {
		mayHaveBytes = dial.abandon()
		return err
	}
	mayHaveBytes = true
	if h.verb == keep {
		return s.keep(&pooledExit{pooled: pooled{ctx: ctx, cancel: cancel, socket: dial.target, slot: place}, from: from, key: key.Flow}, key, h, ticket)
	}
	in, back, err := s.answer(ctx, cancel, key, from, h)
	if err != nil {
		return err
	}
	<-dial.done
	if dial.err != nil {
		return cmp.Or(context.Cause(ctx), dial.err)
	}
	return splice(ctx, func(why error) {
		s.reportFirst(ctx, ticket, why)
		cancel(why)
	}, dial.target, in, back)
}

// A targetDial has its socket or its error once done is closed.
type targetDial struct {
	done     chan struct{}
	stop     context.CancelFunc
	latest   atomic.Pointer[syscall.RawConn] // the socket of the last attempt, which may have connected unnoticed
	target   *socket
	err      error
	wasReset bool
}

// isReset reports whether a dial that has failed had reached its server.
func isReset(err error) bool {
	return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// dialInTurn tries a name's addresses until one has reached the server. Go's own dialer tries two at once, and goes on
// after a connection that was made and reset, so the server could get more than one.
func dialInTurn(ctx context.Context, dialer *net.Dialer, host string, port uint16) (_ net.Conn, first error) {
	addresses, err := dialer.Resolver.LookupIPAddr(ctx, host)
	if err != nil {
		return nil, err
	}
	for _, address := range addresses {
		conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(address.String(), strconv.Itoa(int(port))))
		if err == nil || isReset(err) {
			return conn, err
		}
		first = cmp.Or(first, err)
	}
	return nil, first
}

func (s *Service) dialTarget(ctx context.Context, port uint16, in *intake) *targetDial {
	ctx, stop := context.WithCancel(ctx)
	d := &targetDial{done: make(chan struct{}), stop: stop}
	dialer := &net.Dialer{Control: func(network, address string, raw syscall.RawConn) error {
		d.latest.Store(&raw)
		return prepareSocket(network, address, raw)
	}}
	go func() {
		defer close(d.done)
		_ = deaths.Watch() // No server may die before that. watchDeaths logs a failure.
		if conn, err := dialInTurn(ctx, dialer, OwnHost(s.node), port); err != nil {
			d.err, d.wasReset = &Error{TargetFailed, err.Error()}, isReset(err)
		} else {
			d.target = newSocket(conn.(*net.TCPConn), TargetFailed, in)
		}
	}()
	return d
}

// abandon ends a dial, and reports whether bytes of the server's may be lost with it. Go closes a socket whose dial is
// cancelled, so the look comes first. It also closes one that was reset, and nothing then shows what that held.
func (d *targetDial) abandon() (lost bool) {
	if raw := d.latest.Load(); raw != nil {
		lost = bytesWaiting(*raw) > 0
	}
	d.close()
	return lost || d.wasReset
}

func (d *targetDial) close() {
	d.stop()
	<-d.done
	if d.target != nil {
		d.target.conn.Close()
	}
}

// answer takes a forward flow and opens its reverse flow.
func (s *Service) answer(ctx context.Context, cancel context.CancelCauseFunc, key coflow.FlowKey, from string, h header) (*stream.Reader, *stream.Writer, error) {
	in, err := s.session.Receive(ctx, stream.Flow{Ticket: h.ticket, ID: key.Flow}, true)
	if err != nil {
		return nil, nil, err
	}
	watch(in, cancel)
	out, err := s.session.Send(ctx, stream.Flow{Ticket: h.ticket, ID: newFlowID()}, from, header{verb: back, after: key.Flow}.String())
	if err != nil {
		return nil, nil, err
	}
	watch(out, cancel)
	return in, out, nil
}

// A pooledExit is a pooled connection at its exit.
type pooledExit struct {
	pooled
	from string
	key  coflow.FlowID // the last binding's forward flow, by which the next binding names the connection
}

// keep takes over a connection that the exit has dialled, until it ends. The entrance may move it as soon as it has the
// answer, so it is listed before that is sent.
func (s *Service) keep(k *pooledExit, key coflow.FlowKey, h header, ticket coflow.Ticket) error {
	from := k.from
	s.mu.Lock()
	s.pooledExits[k.key] = k
	first := k.nextBindingLocked()
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.pooledExits, k.key)
	}()
	defer k.socket.reset()
	defer context.AfterFunc(k.ctx, k.socket.reset)()
	in, back, err := s.answer(k.ctx, k.breaker(first), key, from, h)
	if err != nil {
		return err
	}
	k.carry(first, ticket, in, back)
	k.finishBinding(first)
	s.mu.Lock()
	delete(s.exits, key)
	s.mu.Unlock()
	last := k.awaitEnd()
	// The entrance may have parked before the coflow ended or the server closed, and then no flow tells it.
	if code := WithCode(context.Cause(k.ctx)).Code; code == CoflowClosed || code == TargetFailed {
		s.agent.HangUp(coflow.FlowKey{Coflow: key.Coflow, Flow: last}, from)
	}
	return nil
}

// parkedLookPeriod is how often an exit looks whether the server of a parked connection has closed.
const parkedLookPeriod = time.Second

// awaitEnd returns the connection's last forward flow, once it has ended. Nothing else reads a socket that is parked.
func (k *pooledExit) awaitEnd() coflow.FlowID {
	mu := &k.slot.service.mu
	for clock.Pause(k.ctx, parkedLookPeriod) {
		mu.Lock()
		if k.open == 0 && k.socket.hungUp() {
			k.cancel(&Error{TargetFailed, closedByProgram})
		}
		mu.Unlock()
	}
	mu.Lock()
	defer mu.Unlock()
	return k.key
}

// carry carries a binding to its end.
func (k *pooledExit) carry(l *binding, ticket coflow.Ticket, in *stream.Reader, back *stream.Writer) {
	l.beforeBreak = func(why error) { k.slot.service.reportFirst(k.ctx, ticket, why) }
	err := k.carryBinding(l, func() (*stream.Reader, error) { return in, nil }, back)
	// An entrance hangs up once it knows how its bindings have ended, and that can overtake its last acknowledgement. The
	// binding then bears a later one's error, which is no reason to doubt it.
	if err != nil && isCutOff(err) && context.Cause(k.ctx) == errHungUp {
		return
	}
	k.slot.service.reportAtExit(ticket, err)
}

var errHungUp = &Error{ClientFailed, closedByProgram}

var errGone = &Error{Stale, "the connection's other end has closed while it was parked"}

// followLocked gives a kept connection its next binding, and returns the function that carries it. Bindings take their places as
// they are offered, which is in order.
func (s *Service) followLocked(key coflow.FlowKey, from string, h header) func() error {
	k := s.pooledExits[h.after]
	if k == nil || k.from != from || k.ctx.Err() != nil {
		return func() error { return errGone }
	}
	delete(s.pooledExits, k.key)
	k.key = key.Flow
	s.pooledExits[k.key] = k
	wasParked := k.slot.parking != nil
	l := k.nextBindingLocked()
	return func() (err error) {
		defer k.finishBinding(l)
		defer func() { k.breakOn(l, err) }()
		if wasParked && k.socket.hungUp() {
			return errGone
		}
		ticket, err := s.checkOffer(key, h)
		if err != nil {
			return err
		}
		in, back, err := s.answer(k.ctx, k.breaker(l), key, from, h)
		if err != nil {
			return cmp.Or(context.Cause(k.ctx), err)
		}
		k.carry(l, ticket, in, back)
		return nil
	}
}

// HungUp resets a pooled connection whose other end has gone. A parked one has no flow that would tell.
func (s observer) HungUp(key coflow.FlowKey, from string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if k := s.pooledExits[key.Flow]; k != nil && k.from == from {
		k.cancel(errHungUp)
	}
	if m := s.answered[key.Flow]; m != nil && m.to == from {
		m.leaveAloneLocked()
	}
}

// Linked resets the pooled connections that a host's earlier agent has left here.
func (s observer) Linked(host string, incarnation uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if former, known := s.incarnations[host]; known && former != incarnation {
		for _, k := range s.pooledExits {
			if k.from == host {
				k.leaveAloneLocked()
			}
		}
		for m := range s.pooledEntrances[host] {
			if m.answered.Flow != 0 {
				m.leaveAloneLocked()
			}
		}
	}
	s.incarnations[host] = incarnation
}

// leaveAloneLocked resets a connection whose other end has gone, once its bindings are over.
func (c *pooled) leaveAloneLocked() {
	c.alone = true
	if c.open == 0 {
		c.cancel(errGone)
	}
}
