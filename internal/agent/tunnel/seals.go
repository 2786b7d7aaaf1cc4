package tunnel

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A seal must not overtake a move that was ordered before it, since the client may have written after that order. That
// holds also for a move that will be refused. An unread order may name any coflow, so all of a host's seals wait until
// its pools' orders have been applied, or lookAhead has found whom they name. A pool that allows neither is closed.

const (
	// ordersPatience is how long seals may wait. It is counted in patienceSteps, so that a pause of the agent uses up only one.
	ordersPatience, patienceSteps = 5 * time.Second, 10
	// lookAheadAfter is longer than a pool that keeps up needs for its orders.
	lookAheadAfter = 10 * time.Millisecond
	// maxBadTickets is how many different tickets that cannot be verified a pool may give. Each costs the check of a signature.
	maxBadTickets = 64
)

var (
	errOrdersWait = &Error{ClientFailed, "its pool's orders have waited too long: the owner must read its events, and its programs their bytes"}
	errBadTickets = &Error{BadToken, "its pool has given too many tickets that cannot be verified"}
)

// CatchUp has seals wait for the orders that have been sent by now.
func (s observer) CatchUp() {
	s.mu.Lock()
	pools := slices.Collect(maps.Keys(s.pools))
	s.mu.Unlock()
	for _, p := range pools {
		if p.orders.isCaughtUp() {
			p.orders.callIfDue()
		} else {
			p.delaySeals()
		}
	}
}

func (p *pool) delaySeals() {
	resume := sync.OnceFunc(p.agent.DelaySeals())
	waiting, applied := context.WithCancel(p.admitting)
	due := p.orders.onceApplied(func() {
		applied()
		resume()
	})
	go func() {
		pause := lookAheadAfter
		for range 1 + patienceSteps {
			if !clock.Pause(waiting, pause) {
				return
			}
			if p.lookAhead(due) {
				resume()
				return
			}
			pause = ordersPatience / patienceSteps
		}
		p.expel(errOrdersWait)
	}()
}

func (p *pool) expel(why error) {
	p.limiter.Refuse("closed a pool", p.control.RemoteAddr().String(), why)
	p.hangUp(why)
}

// checkOrder is checkTicket with a bound on the work that bad tickets can cause.
func (p *pool) checkOrder(o Order) (coflow.Ticket, error) {
	digest := sha256.Sum256([]byte(o.Ticket))
	if err := p.badTickets[digest]; err != nil {
		return coflow.Ticket{}, err
	}
	if len(p.badTickets) == maxBadTickets {
		return coflow.Ticket{}, errBadTickets
	}
	ticket, err := p.checkTicket(o.Ticket)
	if err != nil && WithCode(err).Code == BadToken {
		p.badTickets[digest] = err
		if len(p.badTickets) == maxBadTickets {
			p.expel(errBadTickets)
		}
	}
	return ticket, err
}

// refuseMove tells a coflow that a client may have written for it in vain. A ticket that cannot be verified may be of an
// authority that has been retired, or a lie. So it only raises a doubt, and only for a tenant that the pool has proved to be.
func (p *pool) refuseMove(o Order, why error) {
	digest := sha256.Sum256([]byte(o.Ticket))
	if p.refusedFor[digest] {
		return
	}
	if p.badTickets[digest] != nil {
		p.refusedFor[digest] = true
	}
	if why != errBadTickets { // Otherwise the pool has used up its checks of signatures.
		if ticket, known := p.node.Trust.WasGenuine(o.Ticket); known {
			p.agent.LoseOrder(ticket, why)
			return
		}
	}
	claimed, malformed := trust.ReadTicket(o.Ticket)
	if proof, own := p.tenants[claimed.Tenant]; own && malformed == nil {
		p.agent.DoubtOrder(claimed.Coflow, proof)
	}
}
