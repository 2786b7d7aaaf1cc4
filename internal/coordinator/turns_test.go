package coordinator

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// One tenant's 2,000 lists wait while the log applies an entry. They must not gather at the registry's lock, where each
// later entry would wait for all of them, and another tenant's list must not queue behind them.
func TestListsQueueAwayFromTheLogAndByCaller(t *testing.T) {
	c := &Coordinator{state: newStateMachine(func() {}, func(error) {})}
	flooder := registry.Caller{Tenant: 1}
	scanning := c.coflowScans.take(flooder)
	var listed atomic.Int32
	var lists sync.WaitGroup
	for range 2000 {
		lists.Go(func() {
			c.Coflows(registry.Query{By: flooder, Limit: 1})
			listed.Add(1)
		})
	}
	time.Sleep(50 * time.Millisecond)
	if n := listed.Load(); n > 0 {
		t.Errorf("%d lists scanned the registry beside another", n)
	}
	if !c.state.mu.TryLock() {
		t.Fatal("waiting lists hold up the log")
	}
	c.state.mu.Unlock()

	c.coflowScans.all.Unlock() // The flooder's scan has ended, and its next has not begun.
	c.Coflows(registry.Query{By: registry.Caller{Tenant: 2}, Limit: 1})
	c.coflowScans.all.Lock()
	scanning()
	lists.Wait()
}
