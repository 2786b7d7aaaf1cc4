package inplace

import (
	"context"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A nudge is a segment that makes a connection's TCP notice a change.
type nudge uint8

const (
	widen nudge = 1 << iota
	narrow
	advertise
	abort
)

// nudges are delivered by a goroutine of their own, because TCP does its sending on the thread that nudges it, and that
// must not hold the agent's lock. Each connection is in the queue at most once.
type nudges struct {
	wake chan struct{}

	mu        sync.Mutex
	queue     []*connection
	pace      coflow.Rate
	sentUntil coflow.Time // At that pace, what the nudges have let out has left by then.
}

func (c *connection) nudge(n nudge) {
	q := &c.service.nudges
	q.mu.Lock()
	if c.nudges == 0 {
		q.queue = append(q.queue, c)
	}
	c.nudges |= n
	q.mu.Unlock()
	clock.Wake(q.wake)
}

// A queue that has fallen behind holds many grants, and would let them all out at once. So it catches up only this much
// faster than the port, once it is more than burstTime ahead.
const (
	catchUpPace = 1.02
	burstTime   = 2 * time.Millisecond
)

func (q *nudges) setCapacity(capacity coflow.Rate) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.pace = catchUpPace * capacity
}

// nudgeFor widens the window for a grant of n bytes.
func (c *connection) nudgeFor(n int) {
	q := &c.service.nudges
	q.mu.Lock()
	c.released += coflow.Bytes(n)
	q.mu.Unlock()
	c.nudge(widen)
}

// next also returns how long to wait before the nudge.
func (q *nudges) next() (*connection, nudge, time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.queue) == 0 {
		return nil, 0, 0
	}
	c := q.queue[0]
	q.queue = q.queue[1:]
	n := c.nudges
	c.nudges = 0
	now := clock.Now()
	wait := q.sentUntil - now - burstTime
	q.sentUntil = max(q.sentUntil, now) + q.pace.Time(c.released)
	c.released = 0
	return c, n, wait
}

func (q *nudges) deliver(ctx context.Context) {
	for ctx.Err() == nil {
		c, n, wait := q.next()
		time.Sleep(wait)
		switch {
		case c == nil:
			select {
			case <-q.wake:
			case <-ctx.Done():
			}
		case n&abort != 0:
			c.Abort()
		case n&narrow != 0:
			c.Narrow()
		case n&widen != 0:
			c.Widen()
		}
		if n&advertise != 0 {
			c.Advertise()
		}
	}
}
