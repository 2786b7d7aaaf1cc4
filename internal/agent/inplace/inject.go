package inplace

import (
	"context"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// An injection is a packet that the agent hands to a connection's own TCP, in the peer's name, to make it notice a change.
// Each kind is one bit, so that a connection can wait for several.
type injection uint8

const (
	widenSendWindow        injection = 1 << iota // The limit on sending has risen.
	narrowSendWindow                             // The limit on sending has fallen.
	advertiseReceiveWindow                       // The peer must hear of the receive window.
	resetSocket                                  // The connection must end with an error.
	destroySocket                                // The connection ignores resets.
	undoBackoff                                  // TCP must not wait long to retransmit.
)

// An injector delivers injections on goroutines of its own, because TCP does its sending on the thread that injects an
// ACK, and that thread must not hold the agent's lock. Each connection is in the queue at most once.
type injector struct {
	wake chan struct{}

	mu        sync.Mutex
	queue     []*connection
	working   int // So many workers will look at the queue again before they sleep.
	pace      coflow.Rate
	sentUntil coflow.Time // At that pace, what the injections have let out has left by then.
}

const (
	// One worker keeps up with about this much, if the grants are small.
	ratePerWorker = 10_000 * coflow.Mbps
	// A worker wakes another once so many connections wait.
	backlogForHelp = 4
)

func (c *connection) inject(n injection) {
	q := &c.service.injector
	q.mu.Lock()
	if c.pendingInjections == 0 {
		q.queue = append(q.queue, c)
	}
	c.pendingInjections |= n
	unattended := q.working == 0
	q.mu.Unlock()
	if unattended {
		clock.Wake(q.wake)
	}
}

// A queue that has fallen behind holds many grants, and would let them all out at once. So it catches up only this much
// faster than the port, once it is more than burstTime ahead.
const (
	catchUpPace = 1.02
	burstTime   = 2 * time.Millisecond
)

func (q *injector) setCapacity(capacity coflow.Rate) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.pace = catchUpPace * capacity
}

// injectForGrant widens the window for a grant of n bytes.
func (c *connection) injectForGrant(n int) {
	q := &c.service.injector
	q.mu.Lock()
	c.released += coflow.Bytes(n)
	q.mu.Unlock()
	c.inject(widenSendWindow)
}

// next takes a connection from the queue, and says how long to wait before its injections. It returns nil to a worker
// that should sleep.
func (q *injector) next() (*connection, injection, time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.queue) == 0 {
		q.working--
		return nil, 0, 0
	}
	c := q.queue[0]
	q.queue = q.queue[1:]
	if len(q.queue) >= backlogForHelp {
		clock.Wake(q.wake)
	}
	n := c.pendingInjections
	c.pendingInjections = 0
	now := clock.Now()
	wait := q.sentUntil - now - burstTime
	q.sentUntil = max(q.sentUntil, now) + q.pace.Time(c.released)
	c.released = 0
	return c, n, wait
}

// deliver runs one worker until the context ends.
func (q *injector) deliver(ctx context.Context) {
	for {
		select {
		case <-q.wake:
		case <-ctx.Done():
			return
		}
		q.mu.Lock()
		q.working++
		q.mu.Unlock()
		for c, n, wait := q.next(); c != nil && ctx.Err() == nil; c, n, wait = q.next() {
			time.Sleep(wait)
			c.injectNow(n)
		}
	}
}

func (c *connection) injectNow(n injection) {
	switch {
	case n&resetSocket != 0:
		c.Abort()
	case n&narrowSendWindow != 0:
		c.Narrow()
	case n&widenSendWindow != 0:
		c.Widen()
	}
	if n&advertiseReceiveWindow != 0 {
		c.Advertise()
	}
	if n&undoBackoff != 0 {
		c.UndoBackoff()
	}
	if n&destroySocket != 0 {
		c.Destroy()
	}
}
