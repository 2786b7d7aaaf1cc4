package homes

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A store keeps small records for the host's next agent, each in a file in memory. It has no token. A record that cannot be
// written is removed, so none is ever out of date. Missing ones cost what a reboot would.
type store struct {
	dir  string // empty if the host has no such place
	log  *slog.Logger
	warn sync.Once
}

// A stored record counts only under the clock that has written it.
type stored[T any] struct {
	Clock  uint64
	Record T
}

func (s *store) put(name string, record any) {
	if s.dir == "" {
		return
	}
	text, err := json.Marshal(stored[any]{clock.Name(), record})
	if err = errors.Join(err, os.WriteFile(filepath.Join(s.dir, name), text, 0o600)); err != nil {
		s.remove(name)
		s.complain(err)
	}
}

func (s *store) remove(name string) {
	if s.dir == "" {
		return
	}
	if err := os.Remove(filepath.Join(s.dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.complain(err)
	}
}

func (s *store) complain(err error) {
	s.warn.Do(func() {
		s.log.Warn("cannot keep quotas and seals in memory, so a restart of this agent would lose those that no leader has", "error", err)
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
		if err != nil || json.Unmarshal(text, &found) != nil || found.Clock != clock.Name() {
			s.remove(name)
		} else {
			records[name] = found.Record
		}
	}
	return records
}
