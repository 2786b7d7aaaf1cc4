package agent

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// lock takes the agent's lock in order to feed the core, and reads the clock. Either stepAndUnlock or unlock must
// follow.
func (a *Agent) lock() {
	a.mu.Lock()
	a.now = clock.Now()
	if a.inPlace != nil && a.ctx.Err() == nil && a.inPlace.HasSlept() {
		a.inPlace.Collect()
	}
}

// unlock releases the lock without stepping the core, so that a batch of frames costs one step. A caller that has fed
// the core must call stepAndUnlock before it blocks.
func (a *Agent) unlock() {
	a.runDeferred()
	a.mu.Unlock()
}

// stepAndUnlock steps the core, releases the lock, and writes out what has been queued.
func (a *Agent) stepAndUnlock() {
	if a.ctx.Err() != nil {
		a.mu.Unlock()
		return
	}
	if a.inPlace != nil {
		a.inPlace.Collect()
	}
	a.introduceReaders()
	a.runDeferred()
	next := a.core.Step(a.now)
	for len(a.deferred) > 0 {
		a.runDeferred()
		next = a.core.Step(a.now)
	}
	a.trace.Flush()
	next = min(next, a.wakeAcksFile())
	ended := clock.Now()
	a.core.Stepped(ended)
	next = min(next, a.uncork())
	if next != a.alarmAt {
		a.alarmAt = next
		a.alarm.Set(next - ended)
	}
	conns := make([]*sock.Conn, 0, 16)
	for _, o := range a.unflushed {
		conns = append(conns, o.conn)
		o.unflushed = false
	}
	clear(a.unflushed)
	a.unflushed = a.unflushed[:0]
	var inject func()
	if a.inPlace != nil {
		inject = a.inPlace.Stepped()
	}
	a.mu.Unlock()
	for _, c := range conns {
		c.Flush()
	}
	if inject != nil {
		inject()
	}
}

// onAlarm steps the core at the time that the core asked for.
func (a *Agent) onAlarm() {
	a.lock()
	a.alarmAt = 0
	a.stepAndUnlock()
}

// later runs f once the core has returned, since the core's callbacks may not call it.
func (a *Agent) later(f func()) { a.deferred = append(a.deferred, f) }

func (a *Agent) runDeferred() {
	for i := 0; i < len(a.deferred); i++ { // A deferred call may defer more.
		a.deferred[i]()
	}
	clear(a.deferred)
	a.deferred = a.deferred[:0]
}

// An outlet is the writing half of a connection. Frames are queued on it under the agent's lock, and flushed after that
// is released.
type outlet struct {
	conn      *sock.Conn
	unflushed bool // it is in Agent.unflushed
	corked    bool // it is in Agent.corked
}

// queue puts a.frame and payload on o, and returns how many bytes are waiting there.
func (a *Agent) queue(o *outlet, payload *bufchain.Chain) int {
	a.flushSoon(o)
	return o.conn.Queue(a.frame, payload)
}

func (a *Agent) flushSoon(o *outlet) {
	if !o.unflushed {
		o.unflushed = true
		a.unflushed = append(a.unflushed, o)
	}
}

// On a slow port frames are small, and waking a reader for each would cost more than all other work on them. So a
// client's outlet is corked, as with TCP_CORK, until it holds uncorkBytes or maxCorkDelay has passed.
const (
	uncorkBytes  = 64 << 10
	maxCorkDelay = 5 * time.Millisecond
)

// queueCorked is like queue, for bytes that more will follow. They leave with those, or after maxCorkDelay at the
// latest.
func (a *Agent) queueCorked(o *outlet, payload *bufchain.Chain) int {
	waiting := o.conn.Queue(a.frame, payload)
	if waiting >= uncorkBytes {
		a.flushSoon(o)
	} else if !o.corked {
		if len(a.corked) == 0 {
			a.uncorkAt = a.now + maxCorkDelay
		}
		o.corked = true
		a.corked = append(a.corked, o)
	}
	return waiting
}

// uncork flushes the corked outlets if their delay is nearly over, and returns when it must be called again.
func (a *Agent) uncork() coflow.Time {
	if len(a.corked) > 0 && a.now < a.uncorkAt-maxCorkDelay/4 {
		return a.uncorkAt
	}
	for _, o := range a.corked {
		o.corked = false
		a.flushSoon(o)
	}
	clear(a.corked)
	a.corked = a.corked[:0]
	return coflow.Never
}

// readLoop reads a connection until it fails. Each call of feed gives one frame to the core, and the core is stepped
// whenever the next read may block.
func (a *Agent) readLoop(conn *sock.Conn, feed func() error) error {
	fed := false
	conn.BeforeRead = func() {
		if fed {
			fed = false
			a.lock()
			a.stepAndUnlock()
		}
	}
	for {
		if err := feed(); err != nil {
			return err
		}
		fed = true
	}
}
