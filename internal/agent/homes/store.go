package homes

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A store keeps small records for the host's next agent, each in a file in memory. It has no token in clear.
// Calls to the leader are also on the disk, so they outlast the loss of either.
type store struct {
	disk   *disk
	onDisk map[string]json.RawMessage // what earlier agents have left there, until that is inherited

	dir  string // empty if the host has no such place
	log  *slog.Logger
	warn sync.Once
}

// A stored record counts only under the clock that has written it.
type stored[T any] struct {
	Clock  uint64
	Record T
}

// draftName is that of a record until it is whole. The service's lock lets one be written at a time.
const draftName = "draft"

// put replaces a record. After a failure, or a kill at any moment, the older one is still whole.
func (s *store) put(name string, record any) (done bool) {
	if s.dir == "" {
		return false
	}
	draft := filepath.Join(s.dir, draftName)
	text, err := json.Marshal(stored[any]{clock.Name(), record})
	if err = errors.Join(err, os.WriteFile(draft, text, 0o600)); err == nil {
		err = os.Rename(draft, filepath.Join(s.dir, name))
	}
	if err != nil {
		s.complain(err)
	}
	return err == nil
}

// keepOnDisk has a signal raised once a call to the leader would outlast a loss of power.
func (s *Service) keepOnDisk(name string, record any, synced *signal) {
	s.store.disk.put(name, record, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		synced.raise()
	})
}

func (s *store) remove(name string) {
	s.disk.remove(name)
	s.removeFromMemory(name)
}

func (s *store) removeFromMemory(name string) {
	if s.dir == "" {
		return
	}
	if err := os.Remove(filepath.Join(s.dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.complain(err)
	}
}

func (s *store) complain(err error) {
	s.warn.Do(func() {
		s.log.Warn("cannot keep registrations in memory for this host's next agent, so they will wait for the leader", "error", err)
	})
}

// load returns the records whose names have a prefix, and removes those that cannot be read.
func load[T any](s *store, prefix string) map[string]T {
	records := map[string]T{}
	if s.dir == "" {
		return records
	}
	names, _ := fs.Glob(os.DirFS(s.dir), prefix+"*") // The pattern is well formed.
	for _, name := range names {
		var found stored[T]
		text, err := os.ReadFile(filepath.Join(s.dir, name))
		if err = cmp.Or(err, json.Unmarshal(text, &found)); err != nil {
			s.log.Warn("dropped a record of the last agent that cannot be read", "record", name, "error", err)
		}
		if err != nil || found.Clock != clock.Name() {
			s.removeFromMemory(name)
		} else {
			records[name] = found.Record
		}
	}
	return records
}

// loadCalls is like load, and adds the records that only the disk has.
func loadCalls[T any](s *store, prefix string) map[string]T {
	records := load[T](s, prefix)
	for name, text := range s.onDisk {
		var found T
		if _, inMemory := records[name]; !inMemory && strings.HasPrefix(name, prefix) && json.Unmarshal(text, &found) == nil {
			records[name] = found
		}
	}
	return records
}
