package coordinator

import (
	"sync"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// turns lets read-only calls that scan all hosts or all coflows run one at a time. So the planner or the log, whose lock
// they need, waits for one scan at most. Each caller's calls first queue among themselves, so another caller waits for
// only one of them. The bound on requests in progress limits the queues.
type turns struct {
	callers sync.Map // registry.Caller to *sync.Mutex
	all     sync.Mutex
}

// take waits for the caller's turn.
func (t *turns) take(by registry.Caller) (done func()) {
	found, _ := t.callers.LoadOrStore(by, new(sync.Mutex))
	own := found.(*sync.Mutex)
	own.Lock()
	t.all.Lock()
	return func() {
		t.all.Unlock()
		own.Unlock()
	}
}
