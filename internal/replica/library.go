package replica

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"github.com/shufflefair/shufflefair/internal/replica/wal"
)

func raftConfig(cfg Config) *raft.Config {
	c := raft.DefaultConfig()
	c.LocalID = raft.ServerID(cfg.Name)
	c.HeartbeatTimeout, c.ElectionTimeout, c.LeaderLeaseTimeout = silence, silence, silence
	c.MaxAppendEntries, c.BatchApplyCh = maxProposals/2, true
	c.TrailingLogs = 1 // the log spares more by itself; one tells it that compaction is not truncation
	c.ShutdownOnRemove = false
	c.NoLegacyTelemetry = true
	c.Logger = libraryLogger(cfg.Logger)
	return c
}

// libraryLogger passes the library's messages on. It calls every unanswered heartbeat an error, so only its
// errors about snapshots keep their level; this package says the rest once, in its own words.
func libraryLogger(logger *slog.Logger) hclog.Logger {
	return hclog.New(&hclog.LoggerOptions{Output: io.Discard, Exclude: func(from hclog.Level, message string, args ...any) bool {
		level := slog.LevelDebug
		if from == hclog.Error && strings.Contains(message, "snapshot") {
			level = slog.LevelWarn
		}
		logger.Log(context.Background(), level, "raft: "+message, args...)
		return true
	}})
}

// logStore waits for the disk in the one case where the transport cannot: a lone voter commits without a message.
type logStore struct {
	*wal.Log
	r *Replica
}

func (s logStore) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

func (s logStore) StoreLogs(entries []*raft.Log) error {
	if err := s.Log.StoreLogs(entries); err != nil {
		return err
	}
	<-s.r.opened
	leavesOne := func(e *raft.Log) bool {
		return e.Type == raft.LogConfiguration && len(voters(raft.DecodeConfiguration(e.Data))) == 1
	}
	if len(s.r.Members()) <= 1 || slices.ContainsFunc(entries, leavesOne) {
		return s.Sync(s.r.ctx)
	}
	return nil
}

// machine presents a StateMachine to the library, and to Backup.
type machine struct {
	beforeWrite func() error

	mu    sync.Mutex
	state StateMachine
}

func (m *machine) Apply(entry *raft.Log) any { return m.ApplyBatch([]*raft.Log{entry})[0] }

// ApplyBatch is also given changes of members, which are the library's own business.
func (m *machine) ApplyBatch(batch []*raft.Log) []any {
	entries := make([]Entry, 0, len(batch))
	for _, e := range batch {
		if e.Type == raft.LogCommand {
			entries = append(entries, Entry{e.Index, e.Data})
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	results := m.state.Apply(entries...)
	for i, e := range batch {
		if e.Type != raft.LogCommand {
			results = slices.Insert(results, i, nil)
		}
	}
	return results
}

func (m *machine) Restore(snapshot io.ReadCloser) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state.Restore(snapshot)
}

func (m *machine) capture() func(io.Writer) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state.Snapshot()
}

func (m *machine) Snapshot() (raft.FSMSnapshot, error) {
	return snapshot{m.capture(), m.beforeWrite}, nil
}

type snapshot struct {
	write       func(io.Writer) error
	beforeWrite func() error
}

func (s snapshot) Persist(sink raft.SnapshotSink) error {
	if s.beforeWrite != nil {
		if err := s.beforeWrite(); err != nil {
			return err
		}
	}
	return s.write(sink)
}

func (snapshot) Release() {}
