package agent

import (
	"errors"
	"sync"
	"time"
	"unsafe"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A ticket may seem expired only because this host's clock is wrong, and the first lease brings the leader's clock. So
// an agent that has just started waits before it refuses such a ticket. Meanwhile it sets the frames of that ticket's
// streams aside, and goes on serving the client's other streams.

// firstLeasePatience is how long after its start an agent waits for a lease before it calls a ticket expired.
const firstLeasePatience = 3 * time.Second

// postponed is what a session has set aside.
type postponed struct {
	frames  []postponedFrame
	tickets map[string]bool // nil unless some are waiting
	streams map[uint64]bool
	size    int
	claim   budget.Claim
	waiting sync.WaitGroup
}

type postponedFrame struct {
	wire.Local
	payload []byte
}

// awaitLeadersClock returns once a ticket's expiry can be judged.
func (a *Agent) awaitLeadersClock() {
	select {
	case <-a.leased:
	case <-a.ctx.Done():
	case <-time.After(time.Until(a.startedAt.Add(firstLeasePatience))):
	}
}

// mustWait reports whether checkTicket would wait.
func (a *Agent) mustWait(ticket string) bool {
	select {
	case <-a.leased:
		return false
	default:
	}
	if time.Since(a.startedAt) >= firstLeasePatience {
		return false
	}
	_, err := a.node.Trust.CheckTicket(ticket, time.Now())
	return errors.Is(err, trust.ErrTicketExpired)
}

// handleOrPostpone takes a frame that has just been read. If there is no room to set it aside, the whole client waits.
func (s *session) handleOrPostpone(m *wire.Local, payload *bufchain.Chain) error {
	s.handling.Lock()
	defer s.handling.Unlock()
	p := &s.postponed
	if !p.streams[m.Stream] && !(carriesTicket(m) && (p.tickets[m.Ticket] || s.agent.mustWait(m.Ticket))) {
		return s.handle(m, payload)
	}
	if p.tickets == nil {
		p.tickets, p.streams = map[string]bool{}, map[uint64]bool{}
		ticket, _ := trust.ReadTicket(m.Ticket) // It is genuine.
		p.claim = s.agent.limits.postponed.Claim(ticket.Tenant)
		p.waiting.Go(func() {
			s.agent.awaitLeadersClock()
			s.handling.Lock()
			defer s.handling.Unlock()
			if err := s.handlePostponed(); err != nil {
				s.hangUp(err)
			}
		})
	}
	if carriesTicket(m) {
		p.tickets[m.Ticket] = true
	}
	if m.Stream != 0 {
		p.streams[m.Stream] = true
	}
	frame := postponedFrame{*m, make([]byte, payload.Len())}
	payload.Take(frame.payload)
	p.frames = append(p.frames, frame)
	p.size += int(unsafe.Sizeof(frame)) + len(m.Ticket) + len(m.Peer) + len(m.Text) + len(frame.payload)
	if p.claim.Try(p.size) {
		return nil
	}
	s.conn.BeforeRead()
	return s.handlePostponed()
}

// handlePostponed is called with s.handling held. It waits for the leader's clock, if need be.
func (s *session) handlePostponed() error {
	p := &s.postponed
	frames := p.frames
	p.frames, p.tickets, p.streams, p.size = nil, nil, nil, 0
	defer p.claim.Release()
	defer func() {
		s.agent.lock()
		s.agent.stepAndUnlock()
	}()
	var payload bufchain.Chain
	defer payload.Reset()
	for i := range frames {
		payload.Reset()
		payload.Append(frames[i].payload)
		if err := s.handle(&frames[i].Local, &payload); err != nil {
			return err
		}
	}
	return nil
}
