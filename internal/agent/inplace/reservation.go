package inplace

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/sock"
)

// A claim that follows its connection races a server that speaks or closes first. A reservation comes before: the agent
// chooses the client's port, and the kernel keeps both windows shut from the handshake until both agents hold the claim.
// See journal/decisions/blocks-in-place.md.

// socketTimeout is how long a reserved connection waits for its server's socket to appear.
const socketTimeout = 250 * time.Millisecond

// Why a reserved connection did not end well, besides ErrBroken and the refusals of a claim.
var (
	ErrNotConnected = errors.New("no connection came from the reserved port")
	// ErrNotAccepted comes of a full backlog or of TCP_DEFER_ACCEPT. The server has not seen the connection.
	ErrNotAccepted = errors.New("its server has yet to accept it")
	// ErrNoServerSocket comes of a port that is translated. The server may have written, and closed.
	ErrNoServerSocket = errors.New("its addresses are translated on the way")
	ErrCutShort       = fmt.Errorf("%w with its coflow", ErrBroken)
)

// A Reservation is a claim on a connection that has yet to be made.
type Reservation struct {
	service   *Service
	request   Request
	ticket    coflow.Ticket
	unreserve func()
	connected chan struct{} // The fields below may be read once this is closed.
	claim     *claim
	refusal   error
}

// Reserve takes a request that lacks its local address, and a ticket that the caller holds until AwaitClaim has returned.
func (s *Service) Reserve(r Request, ticket coflow.Ticket, pod *Pod) (*Reservation, error) {
	if err := s.Unavailable(); err != nil {
		return nil, err
	}
	<-s.running
	var freePort func()
	err := pod.Enter(func() error {
		route, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(r.Tuple.Peer)) // This sends nothing.
		if err != nil {
			return err
		}
		defer route.Close()
		r.Tuple.Local, freePort, err = sock.ReservePort(route.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap())
		return err
	})
	if err != nil {
		return nil, obstruction{s.node.Self.Name, err}
	}
	v := &Reservation{service: s, request: r, ticket: ticket, connected: make(chan struct{})}
	v.unreserve = sync.OnceFunc(func() {
		s.agent.WithLock(func() {
			s.kernel.Unreserve(r.Tuple)
			delete(s.reservations, r.Tuple)
		})
		freePort()
	})
	err = s.withLock(func() error {
		s.reservations[r.Tuple] = v
		return s.kernel.Reserve(r.Tuple)
	})
	if err != nil {
		v.unreserve()
		return nil, fmt.Errorf("%w on %s: %w", ErrFull, s.node.Self.Name, err)
	}
	return v, nil
}

// Local is the address to which the program must bind its socket, with SO_REUSEADDR.
func (v *Reservation) Local() netip.AddrPort { return v.request.Tuple.Local }

// takeOverReserved claims a connection that the kernel has caught, or resets it if nobody awaits it.
func (c *connection) takeOverReserved() {
	s := c.service
	c.mode = clamp.BothWays
	v := s.reservations[c.Tuple]
	if v == nil || c.Pod == nil && v.request.User != c.User() {
		c.mustReset = true
		return
	}
	delete(s.reservations, c.Tuple)
	r := v.request
	if server, named, _ := s.ServerOf(c.Tuple); named {
		r.Peer, r.Outer = server.Host, server.Outer
	}
	terms := claimTerms{membership: membership{Ticket: r.Ticket, Reserved: true}, Serial: c.nextSerial(), Peer: r.Peer, Outer: r.Outer, Ours: true, User: r.User, Judge: s.identity}
	v.claim, v.refusal = c.begin(terms, v.ticket)
	c.mustReset = v.refusal != nil
	close(v.connected)
}

// AwaitClaim returns once the program has connected, and both agents hold the claim. Each of the two may take so long.
// It must be called, and after an error no connection is left.
func (v *Reservation) AwaitClaim(ctx context.Context, patience time.Duration) error {
	select {
	case <-v.connected:
	case <-ctx.Done():
	case <-time.After(patience):
	}
	v.unreserve()
	select {
	case <-v.connected:
	default:
		return ErrNotConnected
	}
	cl, s := v.claim, v.service
	if cl == nil {
		return v.refusal
	}
	if cl.isAnsweredWithin(ctx, patience) {
		return cl.refusal
	}
	return s.withLock(func() error {
		cl.giveUp()
		return cl.refusal
	})
}

// AwaitEnd follows a good AwaitClaim. It returns nil once both programs have read all their bytes, and closed in good order.
func (v *Reservation) AwaitEnd(ctx context.Context) error {
	select {
	case <-v.claim.over:
		return v.claim.failure
	case <-ctx.Done():
		_ = v.service.withLock(v.abandonIfGone) // It fails only if the agent is stopping.
		return context.Cause(ctx)
	}
}

// abandonIfGone stops waiting for a program to read what is left in an ended connection that it has given up. It may keep the
// socket open for long, and no tracepoint shows that a disconnect has emptied it.
func (v *Reservation) abandonIfGone() error {
	if c := v.claim.conn; !c.isForgotten() && c.State().Has(clamp.Gone) {
		c.Abandon()
		c.update()
	}
	return nil
}

// loseIfReset holds a reserved connection to a tunnel's rule: a reset breaks it, even if all that was written has been read.
func (cl *claim) loseIfReset(st clamp.State) {
	if cl.Reserved && cl.Established && cl.failure == nil && st.Has(clamp.Gone) && !st.Has(clamp.FinSent) {
		cl.abort(fmt.Errorf("%w: it was reset, as %s has seen", errLoss, cl.conn.service.node.Self.Name))
	}
}

// LinkedAt returns when the link to a host's agent came up, or 0 if it is not up.
func (s *Service) LinkedAt(peer coflow.Host) (at coflow.Time) {
	s.agent.WithLock(func() { at, _ = s.locked.LinkedAt(peer) })
	return at
}
