package agent

import (
	"context"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/outbox"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/turnlock"
)

// A loop is the core with its lock, its timer and the goroutines that feed it. It is all that an agent's parts need to do so.
type loop struct {
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	alarm   *clock.Alarm

	beforeStep func()
	afterStep  func(now coflow.Time) (next coflow.Time)

	// mu guards all that follows, and whatever the core's callbacks touch.
	mu       turnlock.Mutex
	core     *host.Host
	trace    trace.Sorter
	now      coflow.Time // when lock was last called
	alarmAt  coflow.Time
	steps    uint64
	inPlace  InPlace  // nil until it has been restored
	deferred []func() // calls into the core that came up while it was running
	outbox   outbox.Outbox
	frame    []byte // scratch: the header of the frame that is being queued
}

// lock takes the agent's lock in order to feed the core, and reads the clock. Either stepAndUnlock or unlock must
// follow.
func (lp *loop) lock() {
	lp.mu.Lock()
	lp.now = clock.Now()
	if lp.inPlace != nil && lp.ctx.Err() == nil && lp.inPlace.HasSlept() {
		lp.inPlace.Collect()
	}
}

// unlock releases the lock without stepping the core, so that a batch of frames costs one step. A caller that has fed
// the core must call stepAndUnlock before it blocks.
func (lp *loop) unlock() {
	lp.runDeferred()
	lp.mu.Unlock()
}

// stepAndUnlock steps the core, releases the lock, and writes out what has been queued.
func (lp *loop) stepAndUnlock() {
	if lp.ctx.Err() != nil {
		lp.mu.Unlock()
		return
	}
	if lp.inPlace != nil {
		lp.inPlace.Collect()
	}
	lp.steps++
	lp.beforeStep()
	lp.runDeferred()
	next := lp.core.Step(lp.now)
	for len(lp.deferred) > 0 {
		lp.runDeferred()
		next = lp.core.Step(lp.now)
	}
	lp.trace.Flush()
	next = min(next, lp.afterStep(lp.now))
	ended := clock.Now()
	lp.core.Stepped(ended)
	next = min(next, lp.outbox.Uncork(lp.now))
	if next != lp.alarmAt {
		lp.alarmAt = next
		lp.alarm.Set(next - ended)
	}
	conns := lp.outbox.Take(make([]*sock.Conn, 0, 16))
	var inject func()
	if lp.inPlace != nil {
		inject = lp.inPlace.Stepped()
	}
	lp.mu.Unlock()
	for _, c := range conns {
		c.Flush()
	}
	if inject != nil {
		inject()
	}
}

// onAlarm steps the core at the time that the core asked for.
func (lp *loop) onAlarm() {
	lp.lock()
	lp.alarmAt = 0
	lp.stepAndUnlock()
}

// later runs f once the core has returned, since the core's callbacks may not call it.
func (lp *loop) later(f func()) { lp.deferred = append(lp.deferred, f) }

func (lp *loop) runDeferred() {
	for i := 0; i < len(lp.deferred); i++ { // A deferred call may defer more.
		lp.deferred[i]()
	}
	clear(lp.deferred)
	lp.deferred = lp.deferred[:0]
}

// queue puts lp.frame and payload on o, and returns how many bytes are waiting there.
func (lp *loop) queue(o *outbox.Outlet, payload *bufchain.Chain) int {
	return lp.outbox.Queue(o, lp.frame, payload)
}

// queueCorked is like queue, for bytes that more will follow.
func (lp *loop) queueCorked(o *outbox.Outlet, payload *bufchain.Chain) int {
	return lp.outbox.QueueCorked(lp.now, o, lp.frame, payload)
}

// readLoop reads a connection until it fails. Each call of feed gives one frame to the core, and the core is stepped
// whenever the next read may block.
func (lp *loop) readLoop(conn *sock.Conn, feed func() error) error {
	fed := false
	conn.BeforeRead = func() {
		if fed {
			fed = false
			lp.lock()
			lp.stepAndUnlock()
		}
	}
	for {
		if err := feed(); err != nil {
			return err
		}
		fed = true
	}
}

// pause sleeps for d, and reports whether the agent is still running.
func (lp *loop) pause(d time.Duration) bool { return clock.Pause(lp.ctx, d) }
