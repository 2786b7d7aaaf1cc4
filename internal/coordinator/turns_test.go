package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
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

func TestACrowdOfStatusCallsSharesItsRollCalls(t *testing.T) {
	const crowd = 2000
	var r rollCalls
	var asked, waiting atomic.Uint64
	answer := make(chan struct{})
	ask := func(context.Context) []*apiv1.Member {
		number := asked.Add(1)
		<-answer
		return []*apiv1.Member{{Applied: number}}
	}
	var calls sync.WaitGroup
	for range crowd {
		calls.Go(func() {
			before := asked.Load()
			waiting.Add(1)
			if r.take(t.Context(), ask)[0].Applied <= before {
				t.Error("a call got the answers to a roll call that had begun before it")
			}
		})
	}
	for waiting.Load() < crowd {
		time.Sleep(time.Millisecond)
	}
	if n := asked.Load(); n > maxRollCalls+1 {
		t.Errorf("%d roll calls are in progress", n)
	}
	close(answer)
	calls.Wait()
}
