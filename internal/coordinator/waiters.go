package coordinator

import (
	"container/list"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/registry"
	"github.com/shufflefair/shufflefair/internal/replica"
)

// A waiter is a call that waits for a coflow to change. There is one for every coflow in the cluster, so it is no goroutine.
type waiter struct {
	coflow        coflow.ID
	untilAdmitted bool
	promised      bool // the coflow is the caller's, and may not be in the registry yet
	patience      time.Duration
	done          reply // may be called under the registry's lock; is given no coflow if patience runs out

	timeout *time.Timer
	place   *list.Element // nil once someone has undertaken to call done
}

func (w *waiter) satisfied(s coflow.State) bool {
	return s != coflow.Queued && (s != coflow.Active || w.untilAdmitted)
}

// waiters holds a term's waiters.
type waiters struct {
	mu        sync.Mutex
	byCoflow  map[coflow.ID]*list.List
	dismissed bool
}

// add must be called under the registry's lock, so that no change is missed.
func (all *waiters) add(w *waiter) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.dismissed {
		return replica.ErrNotLeader
	}
	if all.byCoflow == nil {
		all.byCoflow = map[coflow.ID]*list.List{}
	}
	if all.byCoflow[w.coflow] == nil {
		all.byCoflow[w.coflow] = list.New()
	}
	w.place = all.byCoflow[w.coflow].PushBack(w)
	w.timeout = time.AfterFunc(w.patience, func() { all.release(w, nil) })
	return nil
}

// release ends a wait early, unless it is over.
func (all *waiters) release(w *waiter, why error) {
	all.mu.Lock()
	waiting := w.place != nil
	if waiting {
		all.remove(w)
	}
	all.mu.Unlock()
	if waiting {
		w.done(registry.Coflow{}, why)
	}
}

// wake answers those who have waited for a coflow to become what it is.
func (all *waiters) wake(c registry.Coflow) {
	all.mu.Lock()
	woken := all.take(nil, c.ID, c.State)
	all.mu.Unlock()
	for _, w := range woken {
		w.done(c, nil)
	}
}

// dismiss sends everyone to the next leader.
func (all *waiters) dismiss() {
	var woken []*waiter
	all.mu.Lock()
	all.dismissed = true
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
		if e = e.Next(); w.satisfied(s) {
			all.remove(w)
			taken = append(taken, w)
		}
	}
	return taken
}

func (all *waiters) remove(w *waiter) {
	among := all.byCoflow[w.coflow]
	if among.Remove(w.place); among.Len() == 0 {
		delete(all.byCoflow, w.coflow)
	}
	w.place = nil
	w.timeout.Stop()
}
