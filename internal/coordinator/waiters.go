package coordinator

import (
	"container/list"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// A waiter is a call that waits for a coflow to change. Nearly every coflow in the cluster has one, so a waiter has no
// goroutine.
type waiter struct {
	coflow        coflow.ID
	untilAdmitted bool
	untilProposed bool
	isProvisional bool // The coflow is the caller's, and may not be in the registry yet.
	maxDelay      time.Duration
	done          reply // It may be called under the registry's lock, and gets no coflow after maxDelay.

	timeout *time.Timer
	place   *list.Element // nil once the waiter has been taken out to be answered
	ended   error         // why it was released, which may happen before it is added
}

// proposed is a state that only waiters hear of: the redemption of the coflow's ticket is on its way into the log.
const proposed = coflow.Forgotten + 1

func (w *waiter) satisfied(s coflow.State) bool {
	if s == proposed {
		return w.untilProposed
	}
	return s != coflow.Queued && (s != coflow.Active || w.untilAdmitted)
}

// waiters holds a term's waiters.
type waiters struct {
	mu       sync.Mutex
	byCoflow map[coflow.ID]*list.List
	closed   bool
}

// add lists a waiter. It must be called under the registry's lock, so that no change is missed.
func (all *waiters) add(w *waiter) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.closed {
		return replica.ErrNotLeader
	}
	if w.ended != nil {
		return w.ended
	}
	if all.byCoflow == nil {
		all.byCoflow = map[coflow.ID]*list.List{}
	}
	if all.byCoflow[w.coflow] == nil {
		all.byCoflow[w.coflow] = list.New()
	}
	w.place = all.byCoflow[w.coflow].PushBack(w)
	w.timeout = time.AfterFunc(w.maxDelay, func() { all.release(w, nil) })
	return nil
}

func (all *waiters) has(id coflow.ID) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.byCoflow[id] != nil
}

// release ends a wait early, unless the wait is over already.
func (all *waiters) release(w *waiter, why error) {
	all.mu.Lock()
	waiting := w.place != nil
	w.ended = why
	if waiting {
		all.remove(w)
	}
	all.mu.Unlock()
	if waiting {
		w.done(registry.Coflow{}, why)
	}
}

// wake answers the calls that have waited for these coflows to reach their present states.
func (all *waiters) wake(changed []registry.Coflow) {
	for _, c := range changed {
		all.mu.Lock()
		woken := all.take(nil, c.ID, c.State)
		all.mu.Unlock()
		for _, w := range woken {
			w.done(c, nil)
		}
	}
}

// failAll ends every wait with an error that sends its client to the next leader.
func (all *waiters) failAll() {
	var woken []*waiter
	all.mu.Lock()
	all.closed = true
	for id := range all.byCoflow {
		woken = all.take(woken, id, coflow.Unknown)
	}
	all.mu.Unlock()
	for _, w := range woken {
		w.done(registry.Coflow{}, replica.ErrNotLeader)
	}
}

func (all *waiters) take(taken []*waiter, id coflow.ID, s coflow.State) []*waiter {
	if all.byCoflow[id] == nil {
		return taken
	}
	for e := all.byCoflow[id].Front(); e != nil; {
		w := e.Value.(*waiter)
		e = e.Next()
		if w.satisfied(s) {
			all.remove(w)
			taken = append(taken, w)
		}
	}
	return taken
}

func (all *waiters) remove(w *waiter) {
	among := all.byCoflow[w.coflow]
	among.Remove(w.place)
	if among.Len() == 0 {
		delete(all.byCoflow, w.coflow)
	}
	w.place = nil
	w.timeout.Stop()
}
