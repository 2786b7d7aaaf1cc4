package acks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

const (
	// syncGap is the least time between two syncs, since each delays the disk's other users. A slow disk gets up to maxSyncGap.
	syncGap, maxSyncGap = 50 * time.Millisecond, 250 * time.Millisecond
	// Patience is how long payload waits for a disk that does not answer. That must not break a promise of rates.
	Patience = 50 * time.Millisecond
	// slowSyncs is the mean time of a sync beyond which payload does not wait. It is less than a receive window holds of a port.
	slowSyncs = 4 * time.Millisecond
	// Records are written anew, without the coflows that have ended, when they have doubled and grown by slack.
	// The next agent serves nobody until it has read them all.
	slack = 256 << 10
)

// A Source is the agent whose records are kept.
type Source struct {
	Owner
	All     func() Contents // all that a leader may yet need
	Version func() uint64   // grows whenever that does
	Log     *slog.Logger
}

// A File has an agent's records on its disk. Append, Sync, KeepSynced and Tidy may run at once, but each only on one goroutine.
type File struct {
	source   Source
	path     string
	unsynced chan struct{} // wakes KeepSynced
	syncTime atomic.Int64  // a moving mean
	named    atomic.Bool   // The file's name has been synced.

	// mu guards these. It is held while the disk is waited for.
	mu      sync.Mutex
	current appendedFile
	next    *appendedFile // While the file is written anew, its successor gets every record too.
	syncErr error         // A sync has failed since the file was last written anew. Appends go on, and still outlive a kill.

	// These belong to Tidy.
	wholeSize int64  // when the file was last written anew
	version   uint64 // the source's at that time
	warned    bool   // The last attempt at that has failed.
}

// OpenFile returns what earlier agents have saved. It warns of whatever it cannot read, and goes on without that.
func OpenFile(path string, source Source) (*File, Contents) {
	f := &File{source: source, path: path, unsynced: make(chan struct{}, 1)}
	records, err := os.ReadFile(path)
	saved, size := source.Decode(records)
	if size < int64(len(records)) {
		err = fmt.Errorf("from byte %d on it is damaged, or was written by another host or release", size)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		source.Log.Warn("ignoring saved acknowledgements; a coflow that lacks them fails as abandoned", "file", path, "error", err)
	}
	f.current.size = size
	if size > 0 { // The last agent may have died before its sync.
		clock.Wake(f.unsynced)
	}
	return f, saved
}

// Append adds records whose contents the source has. They then outlive a kill.
func (f *File) Append(records []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.current.err == nil { // Otherwise the next rewrite takes them.
		f.current.append(f.path, records)
		f.warn(f.current.err)
	}
	if f.next != nil {
		f.next.append("", records)
	}
	clock.Wake(f.unsynced)
}

// KeepSynced syncs the file after appends, until ctx ends. It opens the file by itself, and so holds no lock meanwhile.
func (f *File) KeepSynced(ctx context.Context) {
	for rest := time.Duration(0); clock.Pause(ctx, rest); {
		select {
		case <-f.unsynced:
		case <-ctx.Done():
			return
		}
		began := clock.Now()
		_ = f.finishSync(durable.SyncFile(f.path)) // The next Sync returns a failure too.
		f.noteSyncTime(began)
		rest = min(max(syncGap, 4*(clock.Now()-began)), maxSyncGap) // A busy disk is left mostly to others.
	}
}

// SyncsQuickly reports whether payload can afford to wait for Sync. It never waits itself.
func (f *File) SyncsQuickly() bool { return time.Duration(f.syncTime.Load()) < slowSyncs }

func (f *File) noteSyncTime(began coflow.Time) {
	took := min(clock.Now()-began, Patience) // A late sync counts for all that it can hold payload up.
	f.syncTime.Add((int64(took) - f.syncTime.Load()) / 16)
}

// Sync returns nil once the records so far outlive a loss of power. After an error, only Tidy can bring that about. While the
// file is written anew, either of the two may be the one that survives.
func (f *File) Sync() error {
	defer f.noteSyncTime(clock.Now())
	f.mu.Lock()
	current, failure := f.current.file, cmp.Or(f.current.err, f.syncErr)
	var next *os.File
	if f.next != nil {
		next, failure = f.next.file, cmp.Or(failure, f.next.err)
	}
	f.mu.Unlock()
	var err error
	switch {
	case failure != nil:
		return failure
	case current == nil: // It has only what earlier agents have saved.
		err = durable.SyncFile(f.path)
	default:
		err = current.Sync()
	}
	if err == nil && next != nil {
		err = next.Sync()
	}
	if errors.Is(err, os.ErrClosed) { // Tidy has finished meanwhile.
		return f.Sync()
	}
	return f.finishSync(err)
}

// finishSync takes the result of a sync. The first that succeeds is followed by one of the file's name.
func (f *File) finishSync(err error) error {
	if err == nil && !f.named.Load() {
		err = durable.SyncDir(filepath.Dir(f.path))
		f.named.Store(err == nil)
	}
	if err != nil {
		f.failedToSync(err)
	}
	return err
}

// failedToSync has the file written anew, since a second sync would not bring back the pages that the kernel has dropped.
func (f *File) failedToSync(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.syncErr == nil && f.current.err == nil {
		f.warn(err)
	}
	f.syncErr = err
	if f.next != nil {
		f.next.err = cmp.Or(f.next.err, err) // It may be the one that has failed.
	}
}

// Tidy replaces the file with all that the source has, if it has grown or failed. If eager is set, any change is enough.
func (f *File) Tidy(eager bool) {
	f.mu.Lock()
	size, failed := f.current.size, f.current.err != nil || f.syncErr != nil
	f.mu.Unlock()
	if !failed && size <= 2*f.wholeSize+slack && (!eager || size == f.wholeSize && f.source.Version() == f.version) {
		return
	}
	version, next := f.source.Version(), new(appendedFile)
	replaced, err := f.draft(next)

	f.mu.Lock()
	f.next = nil
	if replaced {
		f.current, *next = *next, f.current
		f.wholeSize, f.version = f.current.size, version
		f.syncErr = err        // The new name may not have been synced.
		clock.Wake(f.unsynced) // It may have had appends since the draft's own sync.
	}
	f.mu.Unlock()
	next.file.Close() // It is the one of the two that is not in use, or nil.
	if !f.warned {
		f.warn(err)
	}
	f.warned = err != nil
}

// draft fills next with all that the source has, and reports whether that file has taken the old one's place.
func (f *File) draft(next *appendedFile) (replaced bool, err error) {
	draft, err := durable.Create(f.path, 0o600)
	if err != nil {
		return false, err
	}
	defer draft.Discard()
	next.file, err = os.OpenFile(draft.Name(), os.O_WRONLY, 0) // This one stays open after the commit.
	if err != nil {
		return false, err
	}
	f.mu.Lock()
	f.next = next
	f.mu.Unlock()

	records := f.source.Encode(nil, f.source.All())

	f.mu.Lock()
	next.append("", records)
	err = next.err
	f.mu.Unlock()
	if err != nil {
		return false, err
	}
	if err := draft.Commit(); err != nil { // It may have failed after its rename.
		ours, _ := next.file.Stat()
		atPath, _ := os.Stat(f.path)
		return os.SameFile(ours, atPath), err
	}
	return true, nil
}

// Close writes the file anew. It follows the end of all other use.
func (f *File) Close() {
	f.Tidy(true)
	f.current.file.Close()
}

func (f *File) warn(err error) {
	if err != nil {
		f.source.Log.Warn("cannot save acknowledgements; a restart before a leader has heard them would lose them", "error", err)
	}
}

// An appendedFile takes records until one fails.
type appendedFile struct {
	file *os.File // nil until it is first appended to
	size int64    // of its sound records
	err  error
}

// append opens the file at path if it has none.
func (f *appendedFile) append(path string, records []byte) {
	if f.err == nil && f.file == nil {
		f.file, f.err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		if f.err == nil {
			f.err = f.file.Truncate(f.size) // Whatever follows the sound records would hide new ones.
		}
	}
	if f.err == nil {
		_, f.err = f.file.WriteAt(records, f.size)
		f.size += int64(len(records))
	}
}
