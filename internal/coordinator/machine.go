package coordinator

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/registry"
	"github.com/shufflefair/shufflefair/internal/replica"
)

// A machine is the registry behind a lock, as package replica wants it.
type machine struct {
	reconfigured func()
	halt         func(error)
	setup        atomic.Pointer[registry.Setup] // the registry's, for reading without the lock
	calendar     calendar

	mu       sync.RWMutex
	registry *registry.Registry
	broken   error // an entry could not be read, so no later one may be applied
}

// An outcome is what Apply returns.
type outcome struct {
	coflow registry.Coflow
	err    error
}

func newMachine(reconfigured func(), halt func(error)) *machine {
	m := &machine{reconfigured: reconfigured, halt: halt, registry: registry.New()}
	m.setup.Store(m.registry.Setup())
	return m
}

// Apply takes the lock once for all the entries. Each time that it lets go, every waiting reader goes first, and must
// have been given a processor before the log can go on. Paid for each entry, that would slow the log as calls pile up.
func (m *machine) Apply(entries ...replica.Entry) []any {
	type decoded struct {
		now     coflow.Time
		command registry.Command
		err     error
	}
	all, outcomes := make([]decoded, len(entries)), make([]any, len(entries))
	for i, e := range entries {
		all[i].now, all[i].command, all[i].err = registry.Decode(e.Data)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, d := range all {
		if d.err != nil && m.broken == nil {
			m.broken = fmt.Errorf("log entry %d: %w", entries[i].Index, d.err)
			m.halt(m.broken)
		}
		o := outcome{err: m.broken}
		if m.broken == nil {
			m.calendar.see(d.now, clock.Now())
			o.coflow, o.err = m.registry.Apply(d.now, d.command)
			m.publishSetup()
		}
		outcomes[i] = o
	}
	return outcomes
}

func (m *machine) publishSetup() {
	if s := m.registry.Setup(); s != m.setup.Load() {
		m.setup.Store(s)
		m.reconfigured()
	}
}

func (m *machine) Snapshot() func(io.Writer) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	snapshot, broken := m.registry.Snapshot(), m.broken
	return func(w io.Writer) error {
		if broken != nil {
			return broken
		}
		_, err := w.Write(snapshot.Encode())
		return err
	}
}

func (m *machine) Restore(from io.Reader) error {
	data, err := io.ReadAll(from)
	if err != nil {
		return err
	}
	restored, err := registry.Restore(data)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.registry = restored
	m.publishSetup()
	return nil
}

// read holds up the log for as long as look takes.
func (m *machine) read(look func(*registry.Registry)) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	look(m.registry)
}

func (m *machine) lookUp(look lookUp) (registry.Coflow, registry.Command, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return look(m.registry)
}

// due reports whether something has expired. After a leap it waits until whatever came before is truly old.
func (m *machine) due(wall, now coflow.Time) (due bool) {
	limits := m.setup.Load().Enforced()
	if m.calendar.see(wall, now) >= min(limits.RetainFor, limits.QueueFor) {
		m.read(func(r *registry.Registry) { due = r.Due(wall) })
	}
	return due
}

func (m *machine) observe(o registry.Observer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.registry.Replay(o)
}

func (m *machine) stateOf(id coflow.ID) (s coflow.State) {
	m.read(func(r *registry.Registry) { s = r.StateOf(id) })
	return s
}

func (m *machine) expects(id coflow.ID) (expected bool) {
	m.read(func(r *registry.Registry) { expected = r.Expects(id) })
	return expected
}
