// Package budget divides a bounded resource, such as bytes of memory or connections, among callers who do not trust
// each other.
//
// A caller may hold as much as it leaves free, which is the dynamic threshold of shared-memory switches. So one caller
// gets at most half of a pool, the next at most half of the rest, and they never exhaust it. Besides that each caller
// has a reserve, which nobody else can take. The total is therefore at most the pool's size plus one reserve a caller.
package budget

import (
	"context"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A Pool is one resource. It is safe for concurrent use.
type Pool struct {
	mu            sync.Mutex
	size, reserve int
	used          int
	held          map[any]int // by caller; those who hold nothing are left out
}

// NewPool returns a pool with nothing taken.
func NewPool(size, reserve int) *Pool {
	return &Pool{size: size, reserve: reserve, held: map[any]int{}}
}

// Resize applies to later claims, and takes nothing back.
func (p *Pool) Resize(size, reserve int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.size = size
	p.reserve = reserve
}

// Held returns how much a caller holds.
func (p *Pool) Held(caller any) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.held[caller]
}

// Callers counts those who hold anything.
func (p *Pool) Callers() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.held)
}

func (p *Pool) room(caller any) int {
	held := p.held[caller]
	return max((p.size-p.used-held)/2, p.reserve-held, 0)
}

// A Claim is what one holder, such as a request, has of a pool. It is not safe for concurrent use.
type Claim struct {
	pool   *Pool
	caller any
	amount int
}

// Claim returns an empty claim on behalf of a caller, which is any comparable value.
func (p *Pool) Claim(caller any) Claim { return Claim{pool: p, caller: caller} }

// Room returns how much more the claim's caller could take.
func (c *Claim) Room() int {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	return c.pool.room(c.caller)
}

// Try makes the claim hold amount and reports true, unless its caller has no room for that. Shrinking always succeeds.
func (c *Claim) Try(amount int) bool { return c.change(amount, false) }

// Set makes the claim hold amount, for a holder that has the resource already.
func (c *Claim) Set(amount int) { c.change(amount, true) }

// Release gives all back. It may be called again, and on a zero or nil Claim.
func (c *Claim) Release() {
	if c != nil {
		c.Set(0)
	}
}

// Await repeats Try until it succeeds or ctx ends. It polls, since only a caller that is over its share ever waits,
// and waking its thousands of claims at each release would make the other callers pay.
func (c *Claim) Await(ctx context.Context, amount int) error {
	for gap := time.Millisecond; !c.Try(amount); gap = min(2*gap, 500*time.Millisecond) {
		if !clock.Pause(ctx, gap) {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (c *Claim) change(amount int, force bool) bool {
	more := amount - c.amount
	if more == 0 {
		return true
	}
	p := c.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if !force && more > p.room(c.caller) {
		return false
	}
	c.amount = amount
	p.used += more
	p.held[c.caller] += more
	if p.held[c.caller] == 0 {
		delete(p.held, c.caller)
	}
	return true
}
