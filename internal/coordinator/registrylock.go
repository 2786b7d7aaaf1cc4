package coordinator

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// A sync.RWMutex hands itself to every waiting reader, and the log would then stand still until the last of them had found a
// processor. So a reader first waits for a write's end outside the lock.
//
// In a burst the log has the lock most of the time, and a connection's reader that waited for it would keep its caller's other connections
// from their turns. So the calls that every coflow makes do not wait: they leave their look-ups for one goroutine, which takes the lock once for many.
// See journal/decisions/the-leader-in-a-burst.md.

// readerPatience is how many writes a reader lets pass before it takes its place in the lock's queue.
const readerPatience = 2

// lock gives the caller the registry alone.
func (m *stateMachine) lock() (unlock func()) {
	m.changing.Lock()
	admitReaders := m.excludeReaders()
	return func() {
		admitReaders()
		m.changing.Unlock()
	}
}

// excludeReaders is for a caller that holds m.changing.
func (m *stateMachine) excludeReaders() (admit func()) {
	written := make(chan struct{})
	m.written.Store(&written)
	m.mu.Lock()
	return func() {
		m.mu.Unlock()
		close(written)
	}
}

func (m *stateMachine) lockForReading() {
	for range readerPatience {
		if m.mu.TryRLock() {
			return
		}
		if written := m.written.Load(); written != nil {
			<-*written
		}
	}
	m.mu.RLock()
}

// maxConsultations share one hold of the lock, which the log may be waiting for.
const maxConsultations = 256

// A consultation is a look-up, and what follows it outside the lock.
type consultation struct {
	look lookUp
	then func(registry.Coflow, registry.Command, error)
}

// consult never waits for the log. It calls then now, or later on a goroutine that other calls share.
func (m *stateMachine) consult(look lookUp, then func(registry.Coflow, registry.Command, error)) {
	if !m.mu.TryRLock() {
		m.waiting.add(consultation{look, then}, m.consultAll)
		return
	}
	then(func() (registry.Coflow, registry.Command, error) {
		defer m.mu.RUnlock()
		return look(m.registry)
	}())
}

func (m *stateMachine) consultAll(all []consultation) {
	type finding struct {
		found   registry.Coflow
		command registry.Command
		err     error
	}
	for some := range slices.Chunk(all, maxConsultations) {
		findings := make([]finding, len(some))
		m.read(func(r *registry.Registry) {
			for i, c := range some {
				f := &findings[i]
				f.found, f.command, f.err = c.look(r)
			}
		})
		go func() { // The next look-ups need not wait for these calls' proposals.
			for i, f := range findings {
				some[i].then(f.found, f.command, f.err)
			}
		}()
	}
}
