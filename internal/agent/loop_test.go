package agent

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Each step takes far longer than all the events together, as on a host with thousands of connections and too few cores.
func TestEventsShareAnOverloadedAgentsSteps(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	const feeders, each = 20, 10
	b := newTestbed(t, 1)
	a := b.agents[0]
	var fed, stepped int
	var steps uint64
	a.WithLock(func() {
		usual := a.afterStep
		a.afterStep = func(now coflow.Time) coflow.Time {
			if stepped < fed {
				stepped, steps = fed, steps+1
				time.Sleep(20 * time.Millisecond)
			}
			return usual(now)
		}
	})
	for _, threads := range []int{1, 4} {
		runtime.GOMAXPROCS(threads)
		var all sync.WaitGroup
		for range feeders {
			all.Go(func() {
				for range each {
					a.WithLock(func() { fed++ })
				}
			})
		}
		all.Wait()
		var took uint64
		b.eventually("a step had followed the last event", func() bool {
			a.mu.Lock()
			defer a.mu.Unlock()
			took, steps = took+steps, 0
			return stepped == fed
		})
		if took > feeders*each/4 {
			t.Errorf("with %d threads, %d events took %d steps", threads, feeders*each, took)
		}
	}
}
