package agent

import (
	"fmt"
	"net"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// maxUnreadAnswers is how many bytes of messages a client may leave unread before the agent stops reading its requests.
const maxUnreadAnswers = 32 << 10

// An agent has a pool of open flows for each side, and one for flows that wait for a reader. The core's own limit,
// maxFlows, is set above the pools and the reserves of thousands of tenants, so that the pools always decide first.
const (
	flowsPool    = 200_000
	flowsReserve = 64
	maxFlows     = 2*flowsPool + 10_000*flowsReserve
)

// limits holds everything that an agent's clients can use up. A client belongs to the tenant of its first valid ticket.
// Until then it is anonymous, and all anonymous clients count as one caller. No caller gets more than half of a pool.
type limits struct {
	anonymous *connlimit.Limiter // closes the oldest of too many, which an honest client survives by dialling again
	clients   *budget.Pool       // connections
	frames    *budget.Pool       // bytes of payload that is being read from clients
	answers   *budget.Pool       // bytes of messages that clients have left unread, beyond maxUnreadAnswers each
	windows   *budget.Pool       // bytes of sources' minimum windows
	tunnels   *budget.Pool       // bytes that tunnels have read from programs, and that are not yet acknowledged
	postponed *budget.Pool       // bytes of frames that wait for the leader's clock

	flows   [2]*budget.Pool                 // open flows, by side
	offers  *budget.Pool                    // inbound flows that have no reader
	inbound map[*host.Inbound]*budget.Claim // each inbound flow's part of flows or offers; under the agent's lock
}

func newLimits(anonymous *connlimit.Limiter) limits {
	return limits{
		anonymous: anonymous,
		clients:   budget.NewPool(4096, 16),
		frames:    budget.NewPool(24<<20, wire.MaxPayload),
		answers:   budget.NewPool(64<<20, 1<<20),
		windows:   budget.NewPool(80<<20, 1<<20),
		tunnels:   budget.NewPool(112<<20, 4<<20),
		postponed: budget.NewPool(32<<20, 256<<10),
		flows:     [2]*budget.Pool{budget.NewPool(flowsPool, flowsReserve), budget.NewPool(flowsPool, flowsReserve)},
		offers:    budget.NewPool(flowsPool, flowsReserve),
		inbound:   map[*host.Inbound]*budget.Claim{},
	}
}

// claimFlow counts one more open flow against its tenant, until the claim is released.
func (a *Agent) claimFlow(tenant coflow.Tenant, side coflow.Side) (*budget.Claim, error) {
	claim := a.limits.flows[side].Claim(tenant)
	if !claim.Try(1) {
		return nil, fmt.Errorf("%w open for this tenant on %s; try again when some have finished", host.ErrTooManyFlows, a.Name())
	}
	return &claim, nil
}

// anonymous is the caller that a client counts against until it has shown a ticket.
type anonymous struct{}

// claims are one session's part of the limits.
type claims struct {
	slot    *connlimit.Slot // its place among the anonymous clients, or nil once it has shown a ticket
	tenant  any             // the caller that it counts against: a coflow.Tenant, anonymous{}, or the tunnels' session
	client  budget.Claim
	frame   budget.Claim // under session.handling
	answers budget.Claim

	unreadAnswers int // an upper bound of the bytes of messages that wait to be written, leaving out payload
}

// claimFor charges the session's buffers to another caller from now on.
func (s *session) claimFor(caller any) {
	b := &s.agent.limits
	s.frame.Release()
	s.answers.Release()
	s.tenant = caller
	s.frame = b.frames.Claim(caller)
	s.answers = b.answers.Claim(caller)
}

// identify counts an anonymous session among a tenant's clients, unless that tenant has too many.
func (s *session) identify(tenant coflow.Tenant) error {
	if s.slot == nil {
		return nil
	}
	clients := s.agent.limits.clients
	s.client = clients.Claim(tenant)
	if !s.client.Try(1) {
		return fmt.Errorf("%w: the tenant has %d clients on %s already; share one client among a process's flows",
			wire.Overloaded, clients.Held(tenant), s.agent.Name())
	}
	s.slot.Release()
	s.slot = nil
	s.claimFor(tenant)
	return nil
}

func (s *session) releaseClaims() {
	if s.slot != nil {
		s.slot.Release()
	}
	s.client.Release()
	s.frame.Release()
	s.answers.Release()
}

// Next and NextChain make a session the source of its client's frames.
func (s *session) Next(n int) ([]byte, error) { return s.conn.Next(n) }

// NextChain waits for room before it reads a payload, since a client may send half of one and stop.
func (s *session) NextChain(payload *bufchain.Chain, n int) error {
	s.handling.Lock()
	defer s.handling.Unlock()
	defer s.frame.Release()
	if !s.frame.Try(n) {
		s.conn.BeforeRead()
		if err := s.frame.Await(s.ctx, n); err != nil {
			return err
		}
	}
	return s.conn.NextChain(payload, n)
}

// countAnswer notes a message without payload, and reports whether the client may leave that many unread. Some messages
// answer no request, so awaitClient alone would not bound them.
func (s *session) countAnswer(size, waiting int) bool {
	s.unreadAnswers = min(s.unreadAnswers+size, waiting)
	return s.answers.Try(max(s.unreadAnswers-2*maxUnreadAnswers, 0))
}

// awaitClient applies backpressure after each request. It is called with the lock held, releases it, and returns once
// the client has read enough of its answers.
func (s *session) awaitClient() {
	a := s.agent
	unread := s.unreadAnswers
	a.unlock()
	if unread <= maxUnreadAnswers {
		return
	}
	a.lock()
	unread = s.unreadAnswers
	end := s.conn.Queued()
	a.stepAndUnlock()
	s.conn.Flush()
	s.conn.WaitFor(end)
	a.lock()
	s.unreadAnswers = max(s.unreadAnswers-unread, 0)
	s.countAnswer(0, s.unreadAnswers)
	a.unlock()
}

// congestionLimit is how much may wait for one client before its flows get no more credit. Each tenant has an equal
// part of the whole, which its clients share.
func (s *session) congestionLimit() int {
	clients := s.agent.limits.clients
	share := maxAllCongestion / max(clients.Callers(), 1) / max(clients.Held(s.tenant), 1)
	return max(min(share, maxCongestion), minCongestion)
}

// A limitedConn adapts a session to connlimit.Conn.
type limitedConn struct{ *session }

func (v limitedConn) RemoteAddr() net.Addr {
	return &net.UnixAddr{Name: v.agent.node.Paths.Socket, Net: "unix"}
}

func (v limitedConn) Close() error {
	v.cancel()
	return nil
}

// setInboundClaim keeps an inbound flow's claim until the flow ends, and releases any earlier one.
func (a *Agent) setInboundClaim(in *host.Inbound, claim *budget.Claim) {
	a.limits.inbound[in].Release()
	a.limits.inbound[in] = claim
}

// admitOffer reports whether a flow that has arrived with no reader may stay, and otherwise refuses it.
func (a *Agent) admitOffer(in *host.Inbound) bool {
	a.releaseInboundClaim(in) // A flow is offered again after a broken link.
	claim := a.limits.offers.Claim(in.Tenant())
	if !claim.Try(1) {
		a.later(func() { a.refuse(in.Key, "too many of the tenant's flows wait for a reader on "+a.Name()) })
		return false
	}
	a.setInboundClaim(in, &claim)
	return true
}

func (a *Agent) releaseInboundClaim(in *host.Inbound) {
	a.limits.inbound[in].Release()
	delete(a.limits.inbound, in)
}
