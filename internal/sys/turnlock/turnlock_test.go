package turnlock

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAHolderThatKeepsComingBackStarvesNobody(t *testing.T) {
	const waiters = 100
	var m Mutex
	var all sync.WaitGroup
	served := 0
	m.Lock()
	for range waiters {
		all.Go(func() {
			m.Lock()
			defer m.Unlock()
			served++
		})
	}
	for served < waiters {
		m.Unlock()
		m.Lock()
	}
	m.Unlock()
	all.Wait()
}

// With a sync.Mutex, each of the frames waits for all of the crowd.
func TestShortStepsDoNotEachWaitForAWholeCrowd(t *testing.T) {
	const crowd, frames = 10, 1000
	var m Mutex
	var all sync.WaitGroup
	var isOver atomic.Bool
	defer all.Wait()
	defer isOver.Store(true)
	var turns atomic.Int64
	for range crowd {
		all.Go(func() {
			for !isOver.Load() {
				m.Lock()
				turns.Add(1)
				time.Sleep(2 * time.Millisecond)
				m.Unlock()
			}
		})
	}
	for turns.Load() < 2*crowd {
		time.Sleep(time.Millisecond)
	}
	before := turns.Load()
	for frame := range frames {
		m.Lock()
		waited := turns.Load() - before
		m.Unlock()
		if waited > 2*frames {
			t.Fatalf("%d frames have waited for %d turns of others", frame, waited)
		}
	}
}
