// Package wal keeps a consensus.Disk in files: a write-ahead log, and the snapshot that it follows.
//
// The reasons are in journal/decisions/commit-latency.md.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// A Log keeps these two directories inside its own.
const (
	LogDir      = "log"
	SnapshotDir = "snapshots"
)

// slowSync is the time of a frame's sync from which a member with peers does not wait for the mark's too. That would double
// each failover. If damage then takes the frame, the guard makes up for it as for any old disk. The same goes for a mere vote.
const slowSync = 250 * time.Millisecond

// Options tune a Log. The zero value is usable.
type Options struct {
	SegmentBytes int64  // 0 for 4 MiB
	Keep         uint64 // how many entries before the snapshot's last one stay on disk
	// Accept, if set, may refuse what Open has read, before any of it is changed. If the log has lost frames at its end
	// that were once synced, lostEnd says so. Without Accept, Open refuses such a log.
	Accept func(disk *consensus.Disk, lostEnd error) error
}

// A Log takes one Write at a time. SaveSnapshot may run beside it.
type Log struct {
	opts  Options
	files *files
	body  []byte
	// overtaken says that the entries on disk do not lead up to the snapshot, so that the next frame must void them.
	overtaken bool

	saving       sync.Mutex
	snapshotPath string
	saved        consensus.Position
	savedOrigin  consensus.Origin
	unneeded     atomic.Uint64 // A segment with no entry above this index can be deleted.
}

// Open reads the files in dir, dropping a last write that was torn by a crash. The entries that it returns follow the
// snapshot.
func Open(dir string, opts Options) (*Log, consensus.Disk, error) {
	l := &Log{opts: opts, snapshotPath: filepath.Join(dir, SnapshotDir, "latest")}
	snapshot, err := l.readSnapshot()
	if err != nil {
		return nil, consensus.Disk{}, err
	}
	var disk consensus.Disk
	l.files, err = readFiles(filepath.Join(dir, LogDir), cmp.Or(opts.SegmentBytes, 4<<20), func(body []byte) (uint64, error) {
		w, err := decodeFrame(body)
		if err != nil {
			return 0, err
		}
		return highest(w), disk.Apply(w)
	})
	if err != nil {
		return nil, disk, err
	}
	l.overtaken = disk.Compact(snapshot)
	l.noteSaved(&snapshot)
	if err := l.check(&disk); err != nil {
		return nil, disk, err
	}
	if err := cmp.Or(l.files.resume(), durable.SyncDir(dir)); err != nil {
		_ = l.Close()
		return nil, disk, err
	}
	return l, disk, nil
}

func (l *Log) check(disk *consensus.Disk) error {
	at := disk.Snapshot.Index
	switch {
	case len(disk.Entries) > 0 && (at == 0 || disk.Entries[0].Index != at+1):
		return fmt.Errorf("%w: it starts at entry %d, but no snapshot reaches it", ErrCorrupt, disk.Entries[0].Index)
	case at > 0 && len(l.files.segments) == 0:
		return fmt.Errorf("%w: there is a snapshot, but %s has no segment", ErrCorrupt, l.files.dir)
	case l.opts.Accept != nil:
		return l.opts.Accept(disk, l.files.lostEnd())
	}
	return l.files.lostEnd()
}

func (l *Log) readSnapshot() (consensus.Snapshot, error) {
	dir := filepath.Dir(l.snapshotPath)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return consensus.Snapshot{}, err
	}
	durable.RemoveDrafts(dir)
	text, err := os.ReadFile(l.snapshotPath)
	if errors.Is(err, os.ErrNotExist) {
		return consensus.Snapshot{}, nil
	} else if err != nil {
		return consensus.Snapshot{}, err
	}
	snapshot, ok := decodeSnapshot(text)
	if !ok {
		return snapshot, fmt.Errorf("%w: %s has a bad checksum", ErrCorrupt, l.snapshotPath)
	}
	return snapshot, durable.SyncDir(dir) // A process that was killed may have renamed the file without syncing.
}

func highest(w *consensus.Write) (index uint64) {
	for _, e := range w.Entries {
		index = max(index, e.Index)
	}
	return index
}

// Write returns once w is durable. After an error, call it again with the same w.
func (l *Log) Write(w *consensus.Write) error { return l.WriteInSteps(w, func() bool { return true }) }

// WriteInSteps is like Write, and calls advanced after the first of its syncs. That says whether the member lacks peers.
func (l *Log) WriteInSteps(w *consensus.Write, advanced func() (alone bool)) (err error) {
	if w.Snapshot != nil {
		if err := l.SaveSnapshot(w.Snapshot); err != nil {
			return err
		}
	}
	l.body, err = appendFrame(l.body[:0], w, l.overtaken || w.Snapshot != nil)
	if err != nil {
		return err
	}
	began := time.Now()
	syncsMark := func() bool {
		fast := time.Since(began) < slowSync
		alone := advanced()
		return len(w.Entries) > 0 && (alone || fast)
	}
	if err := l.files.append(l.body, highest(w), syncsMark); err != nil {
		return err
	}
	l.overtaken = false
	l.files.discard(l.unneeded.Load())
	return nil
}

// SaveSnapshot replaces the snapshot on disk, unless that is newer. Later writes delete the segments that it covers.
func (l *Log) SaveSnapshot(s *consensus.Snapshot) error {
	l.saving.Lock()
	defer l.saving.Unlock()
	// The first snapshots of all lives have the same position.
	if s.Position.Before(l.saved) || s.Position == l.saved && s.Origin == l.savedOrigin {
		return nil
	}
	parts, err := encodeSnapshot(s)
	if err != nil {
		return err
	}
	if err := writeInPieces(l.snapshotPath, parts); err != nil {
		return err
	}
	l.noteSaved(s)
	return nil
}

// noteSaved keeps at least the snapshot's last entry, by which Open tells whether the log leads up to it.
func (l *Log) noteSaved(s *consensus.Snapshot) {
	l.saved, l.savedOrigin = s.Position, s.Origin
	l.unneeded.Store(s.Index - min(s.Index, l.opts.Keep+1))
}

// Close must not be called during a write.
func (l *Log) Close() error { return l.files.close() }
