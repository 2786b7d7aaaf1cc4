package coordinator

import (
	"context"
	"sync"
	"sync/atomic"

	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// turns lets joins, and calls that scan all hosts or all coflows, run one at a time. So whoever else needs the same lock,
// such as the planner or the log, waits for one of them at most. Each caller's calls first queue among themselves, so another caller waits for
// only one of them. The bound on requests in progress limits the queues.
type turns struct {
	callers sync.Map // from a caller or a join token to *sync.Mutex
	all     sync.Mutex
}

// take waits for the caller's turn.
func (t *turns) take(by any) (done func()) {
	found, _ := t.callers.LoadOrStore(by, new(sync.Mutex))
	own := found.(*sync.Mutex)
	own.Lock()
	t.all.Lock()
	return func() {
		t.all.Unlock()
		own.Unlock()
	}
}

// maxRollCalls is how many calls for the status may each ask the members for themselves.
const maxRollCalls = 8

// rollCalls lets a crowd of calls for the status share their questions to the members. Thousands of those at once would
// keep the leader from its heartbeats and leases.
type rollCalls struct {
	callers atomic.Int64
	running sync.Mutex // held by the shared roll call
	mu      sync.Mutex
	next    func() []*apiv1.Member // the shared roll call that has not begun, or nil
}

// take returns the answers to a roll call that began after the call. The caller must not change them.
func (r *rollCalls) take(ctx context.Context, ask func(context.Context) []*apiv1.Member) []*apiv1.Member {
	defer r.callers.Add(-1)
	if r.callers.Add(1) <= maxRollCalls {
		return ask(ctx)
	}
	r.mu.Lock()
	if r.next == nil {
		r.next = sync.OnceValue(func() []*apiv1.Member {
			r.running.Lock()
			defer r.running.Unlock()
			r.mu.Lock()
			r.next = nil
			r.mu.Unlock()
			return ask(context.WithoutCancel(ctx))
		})
	}
	shared := r.next
	r.mu.Unlock()
	return shared()
}

// confirmed stands for a caller's calls that go on after a confirmation. They do not wait behind its new ones.
type confirmed struct{ caller any }

// confirm is Replica.Confirm for a call. One round trip releases all the calls that share it, so they go on in turns.
func (c *Coordinator) confirm(ctx context.Context) error {
	err := c.replica.Confirm(ctx)
	c.api.turnsOf(confirmed{ctx.Value(callerKey{})}).Take()()
	return err
}
