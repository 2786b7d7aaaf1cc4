// Package turnlock has a mutex that stays useful when hundreds of goroutines want it.
//
// Once its waiters have waited a millisecond, a sync.Mutex passes from one to the next at every Unlock. A goroutine
// with a thousand frames to handle then handles one for each round of all waiters, and falls ever further behind.
// See journal/bugs/scheduling/coflows-stall-on-crowded-cores.md.
package turnlock

import "sync"

// A Mutex serves its waiters in order too, but a turn lasts up to a millisecond, in which its holder may unlock and lock
// again any number of times. The zero value is unlocked.
type Mutex struct {
	// inner has at most one waiter, whose millisecond thus begins only when it is next.
	inner sync.Mutex
	// next is full while that waiter waits. The others queue to send. A sync.Mutex in its place would yield the processor
	// in Unlock, with inner held.
	next  chan struct{}
	setUp sync.Once
}

// Lock waits until it has the mutex.
func (m *Mutex) Lock() {
	if m.inner.TryLock() { // This fails once the next waiter's millisecond is over.
		return
	}
	m.setUp.Do(func() { m.next = make(chan struct{}, 1) })
	m.next <- struct{}{}
	m.inner.Lock()
	<-m.next
}

// Unlock releases the mutex.
func (m *Mutex) Unlock() { m.inner.Unlock() }
