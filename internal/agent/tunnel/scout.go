package tunnel

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A seal must not overtake a move that was ordered before it. The coflow could otherwise complete while the order, and the
// bytes that follow it, wait for an agent that has been stalled. That holds also for a move that will be refused.
//
// So when a lease finds a pool behind, the pool's own tenants wait until its orders have been applied. All others wait only
// until a scout has searched those orders for moves to their coflows. A pool whose orders cannot all be seen is ended.
// No tenant can make the others wait for more than maxSearched, so a flood beyond that can hide a move that will be refused.

const (
	// ordersRoom is the least that the agent's socket should hold of a pool's orders: a move and a park for each of defaultMaxTunnels.
	ordersRoom = 3 << 20
	// maxSearched bounds the orders of one tenant's pools that are searched at once. One pool's two sockets hold no more.
	maxSearched = 2*ordersRoom + 4<<20
	// scoutPatience is how long a scout waits for orders that are still in their owner's socket.
	scoutPatience = 2 * time.Second
	// maxScouting bounds the scouts that are reading, each of which has a copy of what a socket holds.
	maxScouting = 4
	// shortestMove is less than the length of any ticket.
	shortestMove = 100
)

// A scout searches one pool's unread orders for moves to other tenants.
type scout struct {
	searched int64 // the position before which no order has been missed; only the scout's goroutine uses it

	mu      sync.Mutex      // is taken before the agent's lock
	awaited []coflow.Tenant // those whose seals wait for the pool whenever it is behind
	running bool
	endNext func() // ends the next search, which stands for all leases since this one began; nil if none has come
}

func newScout() *scout { return &scout{searched: math.MinInt64} }

// CatchUp has seals wait for the orders that have been sent by now.
func (s observer) CatchUp() {
	s.mu.Lock()
	pools := slices.Collect(maps.Keys(s.pools))
	s.mu.Unlock()
	for _, p := range pools {
		if p.orders.isCaughtUp() {
			p.orders.callIfDue()
		} else {
			p.fallBehind()
		}
	}
}

func (p *pool) fallBehind() {
	s := p.scout
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.endNext == nil {
		s.endNext = p.agent.BeginSearch()
	}
	p.mu.Lock()
	for _, tenant := range p.tenants {
		if !slices.Contains(s.awaited, tenant) {
			s.awaited = append(s.awaited, tenant)
		}
	}
	s.running = s.running || p.spawn(p.runScout)
	p.mu.Unlock()
	p.orders.onceApplied(p.agent.FallBehind(slices.Clone(s.awaited)))
}

func (p *pool) runScout() {
	for s := p.scout; ; {
		s.mu.Lock()
		end := s.endNext
		s.endNext, s.running = nil, end != nil
		s.mu.Unlock()
		if end == nil {
			return
		}
		p.search()
		end()
	}
}

var errFlood = errors.New("its tenant's pools have too many waiting, so other tenants' seals do not wait for them")

// search returns once noteMove has had each move that the owner has sent by now, or at once if its tenant has no room for that.
func (p *pool) search() {
	_, due, applied := p.orders.positions()
	if max(applied, p.scout.searched) >= due {
		return
	}
	p.mu.Lock()
	room := p.searches.Claim(p.tenants[0])
	p.mu.Unlock()
	if !room.Try(int(min(due-applied, maxSearched))) {
		p.limiter.Refuse("did not search a pool's orders", p.control.RemoteAddr().String(), errFlood)
		return
	}
	defer room.Release()
	for waited, looked := time.Duration(0), int64(-1); ; {
		arrived, sent, applied := p.orders.positions()
		due = min(due, sent) // It may have been a little too high.
		if applied >= due {
			return
		}
		if arrived > looked {
			looked = arrived
			p.searchArrived()
		}
		if arrived >= due {
			return
		}
		if waited >= scoutPatience && !p.hungUp.Load() {
			why := &Error{ClientFailed, "its pool has more orders waiting than the agent can hold: the owner must read its events"}
			p.limiter.Refuse("closed a pool", p.control.RemoteAddr().String(), why)
			p.hangUp(why)
		}
		pause := min(time.Millisecond+waited/4, 50*time.Millisecond)
		time.Sleep(pause)
		waited += pause // The time for which the agent stands still is not the owner's fault.
	}
}

func (p *pool) searchArrived() {
	p.scouting <- struct{}{}
	defer func() { <-p.scouting }()
	text, end := p.orders.lookAhead(p.scout.searched)
	for line := range bytes.Lines(text) {
		var o Order
		if len(line) >= shortestMove && json.NewDecoder(bytes.NewReader(line)).Decode(&o) == nil && o.Op == OpMove {
			p.noteMove(o.Ticket)
		}
	}
	unfinished := len(text) - (bytes.LastIndexByte(text, '\n') + 1)
	p.scout.searched = end - int64(min(unfinished, maxRequest))
}

// noteMove takes a move that has yet to be applied. During a search it has the ticket's tenant wait for the pool, unless the
// ticket is bad. Whoever has a good one could achieve the same by opening a connection.
func (p *pool) noteMove(ticket string) {
	s := p.scout
	claimed, err := trust.ReadTicket(ticket)
	isNew := func() bool { return s.running && !slices.Contains(s.awaited, claimed.Tenant) }
	s.mu.Lock()
	matters := err == nil && isNew()
	s.mu.Unlock()
	if !matters || !p.agent.MayDelaySeals(ticket) { // Leases do not wait for the check of a signature.
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if isNew() {
		s.awaited = append(s.awaited, claimed.Tenant)
		p.orders.onceApplied(p.agent.FallBehind(slices.Clone(s.awaited)))
	}
}
