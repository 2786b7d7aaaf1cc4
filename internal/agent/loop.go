package agent

import (
	"github.com/shufflefair/shufflefair/internal/agent/outbox"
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
	next = min(next, a.acks.stepped(a.now))
	ended := clock.Now()
	a.core.Stepped(ended)
	next = min(next, a.outbox.Uncork(a.now))
	if next != a.alarmAt {
		a.alarmAt = next
		a.alarm.Set(next - ended)
	}
	conns := a.outbox.Take(make([]*sock.Conn, 0, 16))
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

// queue puts a.frame and payload on o, and returns how many bytes are waiting there.
func (a *Agent) queue(o *outbox.Outlet, payload *bufchain.Chain) int {
	return a.outbox.Queue(o, a.frame, payload)
}

// queueCorked is like queue, for bytes that more will follow.
func (a *Agent) queueCorked(o *outbox.Outlet, payload *bufchain.Chain) int {
	return a.outbox.QueueCorked(a.now, o, a.frame, payload)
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
