package inplace

import (
	"context"
	"sync"

	"github.com/shufflefair/shufflefair/internal/clock"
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

	mu    sync.Mutex
	queue []*connection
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

func (q *nudges) next() (*connection, nudge) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.queue) == 0 {
		return nil, 0
	}
	c := q.queue[0]
	q.queue = q.queue[1:]
	n := c.nudges
	c.nudges = 0
	return c, n
}

func (q *nudges) deliver(ctx context.Context) {
	for ctx.Err() == nil {
		c, n := q.next()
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
