// Package turns bounds how many dials or handshakes an agent has under way.
//
// A handshake costs about a millisecond of processor time. A thousand at once would all be slow enough to be hedged, and
// the hedges would keep them from ever ending. The same goes for the dials before them. Tenants get turns in rotation,
// and so do each tenant's coflows, so that neither a wide coflow nor a crowd of narrow ones holds up the others.
//
// The reasons are in journal/decisions/overload.md.
package turns

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const defaultPerThread = 32

// AtOnce is how many turns the queue grants at a time.
func (q *Queue) AtOnce() int { return cmp.Or(q.PerThread, defaultPerThread) * runtime.GOMAXPROCS(0) }

// A Queue deals out turns. Its zero value is empty. It is safe for concurrent use, and takes no lock but its own.
type Queue struct {
	PerThread int // turns at a time, or 0 for the default

	mu       sync.Mutex
	taken    int
	tenants  map[coflow.Tenant]*tenantTurns
	rotation []coflow.Tenant // the keys of tenants
}

type tenantTurns struct {
	waiting  map[coflow.ID][]*Turn
	rotation []coflow.ID // the keys of waiting
}

// A Turn is one attempt's leave to dial, or to begin its handshake.
type Turn struct {
	queue   *Queue
	granted chan struct{}
	over    bool         // It has been granted, or its attempt has left. The queue's lock guards this.
	held    bool         // It counts in the queue's taken. Likewise.
	lap     atomic.Int32 // rises whenever it is extended or ends
	overdue *time.Timer
}

// NewTurn returns a turn that must be listed at least once, and then awaited.
func (q *Queue) NewTurn() *Turn { return &Turn{queue: q, granted: make(chan struct{})} }

// List adds a coflow to those that wait for the turn, also during Await. The turn comes with the first of them.
func (t *Turn) List(tenant coflow.Tenant, id coflow.ID) {
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.tenants == nil {
		q.tenants = map[coflow.Tenant]*tenantTurns{}
	}
	own := q.tenants[tenant]
	if own == nil {
		own = &tenantTurns{waiting: map[coflow.ID][]*Turn{}}
		q.tenants[tenant] = own
		q.rotation = append(q.rotation, tenant)
	}
	waiting := own.waiting[id]
	if len(waiting) == 0 {
		own.rotation = append(own.rotation, id)
	}
	if len(waiting) == 0 || waiting[len(waiting)-1] != t {
		own.waiting[id] = append(waiting, t)
	}
}

// Await returns when the turn has come, or ctx has ended. The turn lasts until done is called, or until it is
// clear after length that it waits for something other than a processor.
func (t *Turn) Await(ctx context.Context, length time.Duration) (done func()) {
	q := t.queue
	q.mu.Lock()
	q.grant()
	q.mu.Unlock()
	select {
	case <-t.granted:
	case <-ctx.Done():
		if t.withdraw() {
			return func() {}
		}
	}
	t.Extend(length)
	return func() {
		t.overdue.Stop()
		t.end(t.lap.Load())
	}
}

// Extend lets a turn that has been awaited last for length from now. One that has run out is taken again at once, even if
// none is free, which holds back those that wait.
func (t *Turn) Extend(length time.Duration) {
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if !t.held {
		t.held = true
		q.taken++
	}
	if t.overdue != nil {
		t.overdue.Stop()
	}
	lap := t.lap.Add(1)
	t.overdue = time.AfterFunc(length, func() {
		clock.LetOthersRun(func() bool { return t.lap.Load() != lap })
		t.end(lap)
	})
}

// end frees the turn, unless it has been extended since that lap.
func (t *Turn) end(lap int32) {
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if t.held && t.lap.CompareAndSwap(lap, lap+1) {
		t.held = false
		q.taken--
		q.grant()
	}
}

// withdraw reports false if the turn has been granted already.
func (t *Turn) withdraw() bool {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	granted := t.over
	t.over = true
	return !granted
}

// grant deals out the turns that are free.
func (q *Queue) grant() {
	for q.taken < q.AtOnce() && len(q.rotation) > 0 {
		tenant := q.rotation[0]
		q.rotation = q.rotation[1:]
		own := q.tenants[tenant]
		if t := own.next(); !t.over {
			t.over, t.held = true, true
			q.taken++
			close(t.granted)
		}
		if len(own.rotation) > 0 {
			q.rotation = append(q.rotation, tenant)
		} else {
			delete(q.tenants, tenant)
		}
	}
}

// next takes a turn off the list of the coflow that is next.
func (own *tenantTurns) next() *Turn {
	id := own.rotation[0]
	own.rotation = own.rotation[1:]
	waiting := own.waiting[id]
	if len(waiting) > 1 {
		own.waiting[id] = waiting[1:]
		own.rotation = append(own.rotation, id)
	} else {
		delete(own.waiting, id)
	}
	return waiting[0]
}
