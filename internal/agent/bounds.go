package agent

import (
	"fmt"
	"net"

	"github.com/shufflefair/shufflefair/internal/budget"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/door"
	"github.com/shufflefair/shufflefair/internal/host"
	"github.com/shufflefair/shufflefair/internal/rope"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// maxUnreadAnswers is how many bytes of messages a client may leave unread before the agent stops reading its requests.
const maxUnreadAnswers = 32 << 10

// An agent has a pool of open flows for each side, and one for those that wait for a reader. The core's own limit on a
// side leaves room for the floors of thousands of callers.
const (
	flowsPool, flowsFloor = 200_000, 64
	maxFlows              = 2*flowsPool + 10_000*flowsFloor
)

// bounds holds all that an agent's clients can use up. A client belongs to the tenant of its first good ticket. Until
// then it is a stranger, and all strangers count as one caller. Package budget gives no caller more than half of a pool.
type bounds struct {
	strangers *door.Door   // closes the oldest of too many, which an honest client survives by dialling again
	clients   *budget.Pool // connections
	frames    *budget.Pool // bytes of payload that is being read from clients
	answers   *budget.Pool // bytes of messages that clients have left unread, beyond maxUnreadAnswers each
	windows   *budget.Pool // bytes of sources' least windows
	tunnels   *budget.Pool // bytes that tunnels have read from programs, and that are not yet acknowledged

	flows   [2]*budget.Pool                 // open ones, by side
	offers  *budget.Pool                    // inbound ones that have no reader
	inbound map[*host.Inbound]*budget.Claim // under the agent's lock
}

func newBounds(strangers *door.Door) bounds {
	return bounds{
		strangers: strangers,
		clients:   budget.NewPool(4096, 16),
		frames:    budget.NewPool(24<<20, wire.MaxPayload),
		answers:   budget.NewPool(64<<20, 1<<20),
		windows:   budget.NewPool(80<<20, 1<<20),
		tunnels:   budget.NewPool(112<<20, 4<<20),
		flows:     [2]*budget.Pool{budget.NewPool(flowsPool, flowsFloor), budget.NewPool(flowsPool, flowsFloor)},
		offers:    budget.NewPool(flowsPool, flowsFloor),
		inbound:   map[*host.Inbound]*budget.Claim{},
	}
}

// placeFlow counts one more open flow against its tenant, until the claim is released.
func (a *Agent) placeFlow(tenant coflow.Tenant, side coflow.Side) (*budget.Claim, error) {
	place := a.bounds.flows[side].Claim(tenant)
	if !place.Try(1) {
		return nil, fmt.Errorf("%w open for this tenant on %s; try again when some have finished", host.ErrTooManyFlows, a.Name())
	}
	return &place, nil
}

type stranger struct{}

// claims are one session's part of the bounds.
type claims struct {
	pass    *door.Pass // while the client is a stranger
	tenant  any        // a coflow.Tenant, or stranger
	seat    budget.Claim
	frame   budget.Claim // only the session's own goroutine uses it
	answers budget.Claim

	unreadAnswers int // at least as many bytes of messages as wait to be written, leaving out payload
}

func (s *session) claimFor(caller any) {
	b := &s.agent.bounds
	s.frame.Release()
	s.answers.Release()
	s.tenant = caller
	s.frame = b.frames.Claim(caller)
	s.answers = b.answers.Claim(caller)
}

// identify moves a stranger among its tenant's clients, unless that tenant has too many.
func (s *session) identify(tenant coflow.Tenant) error {
	if s.pass == nil {
		return nil
	}
	clients := s.agent.bounds.clients
	s.seat = clients.Claim(tenant)
	if !s.seat.Try(1) {
		return fmt.Errorf("%w: the tenant has %d clients on %s already; share one client among a process's flows",
			wire.Overloaded, clients.Held(tenant), s.agent.Name())
	}
	s.pass.Leave()
	s.pass = nil
	s.claimFor(tenant)
	return nil
}

func (s *session) releaseClaims() {
	if s.pass != nil {
		s.pass.Leave()
	}
	s.seat.Release()
	s.frame.Release()
	s.answers.Release()
}

// Next and NextRope make a session the source of its client's frames.
func (s *session) Next(n int) ([]byte, error) { return s.conn.Next(n) }

// NextRope waits for room before it reads a payload, since a client may send half of one and stop.
func (s *session) NextRope(payload *rope.Rope, n int) error {
	defer s.frame.Release()
	if !s.frame.Try(n) {
		s.conn.BeforeRead()
		if err := s.frame.Await(s.ctx, n); err != nil {
			return err
		}
	}
	return s.conn.NextRope(payload, n)
}

// countAnswer notes a message without payload, and reports whether the client may leave that many unread. Some are not
// answers to its own requests, so reading none of those does not bound them.
func (s *session) countAnswer(size, waiting int) bool {
	s.unreadAnswers = min(s.unreadAnswers+size, waiting)
	return s.answers.Try(max(s.unreadAnswers-2*maxUnreadAnswers, 0))
}

// awaitClient is called with the lock held after each request. It releases the lock, and returns once the client has
// read enough of its answers.
func (s *session) awaitClient() {
	a, unread := s.agent, s.unreadAnswers
	a.leave()
	if unread <= maxUnreadAnswers {
		return
	}
	a.enter()
	unread = s.unreadAnswers
	end := s.conn.Queued()
	a.settle()
	s.conn.Flush()
	s.conn.WaitFor(end)
	a.enter()
	s.unreadAnswers = max(s.unreadAnswers-unread, 0)
	s.countAnswer(0, s.unreadAnswers)
	a.leave()
}

// congestionLimit is how much may wait for one client before its flows get no more credit. Each tenant has an equal
// part of the whole, which its clients share.
func (s *session) congestionLimit() int {
	clients := s.agent.bounds.clients
	share := maxAllCongestion / max(clients.Callers(), 1) / max(clients.Held(s.tenant), 1)
	return max(min(share, maxCongestion), leastCongestion)
}

// A visitor is a session as a door sees it.
type visitor struct{ *session }

func (v visitor) RemoteAddr() net.Addr {
	return &net.UnixAddr{Name: v.agent.node.Paths.Socket, Net: "unix"}
}

func (v visitor) Close() error {
	v.cancel()
	return nil
}

// keepPlace holds an inbound flow's place, instead of any that it had, until the flow ends.
func (a *Agent) keepPlace(in *host.Inbound, place *budget.Claim) {
	a.bounds.inbound[in].Release()
	a.bounds.inbound[in] = place
}

// placeOffer reports whether a flow that has arrived with no reader may stay, and otherwise refuses it. Only a reader
// brings a ticket, so until then the flow counts against its coflow and not its tenant.
func (a *Agent) placeOffer(in *host.Inbound) bool {
	a.freePlace(in) // it is offered again after a broken link
	place := a.bounds.offers.Claim(in.Key.Coflow)
	if !place.Try(1) {
		a.later(func() { a.refuse(in.Key, "too many of the coflow's flows wait for a reader on "+a.Name()) })
		return false
	}
	a.keepPlace(in, &place)
	return true
}

func (a *Agent) freePlace(in *host.Inbound) {
	a.bounds.inbound[in].Release()
	delete(a.bounds.inbound, in)
}
