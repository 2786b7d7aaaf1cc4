// Package wal is Raft's log and vote on disk.
//
// Every change takes effect in memory at once, and joins the batch that one goroutine writes with one fdatasync.
// So Raft never waits for the disk, and never sees it fail. The price is a duty: whoever tells another member
// about a change must first wait for it with Sync or Durable.
package wal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/shufflefair/shufflefair/internal/clock"
)

const (
	retryPeriod = 50 * time.Millisecond
	stalled     = 2 * time.Second // a write that takes longer counts as Trouble
)

// ErrClosed is returned by Sync for changes that will never be written.
var ErrClosed = errors.New("the log is closed")

// Options tune a Log. The zero value is usable.
type Options struct {
	SegmentBytes int64        // zero for 4 MiB
	Keep         uint64       // entries that compaction spares, for members that lag a little
	BeforeWrite  func() error // lets tests slow or fail the disk
}

// Log implements raft.LogStore and raft.StableStore.
type Log struct {
	opts  Options
	files *files // the writer's alone
	wake  chan struct{}
	stop  chan struct{}
	done  chan struct{}

	mu sync.Mutex
	contents
	pending   batch
	writing   batch
	began     time.Time // when the write in progress began; zero if there is none
	failure   error     // of the last attempt to write
	changes   uint64    // made so far
	synced    uint64    // how many of them are on disk
	durable   uint64    // entries up to this index are on disk
	compacted uint64    // entries up to this index are not needed on disk
	grown     int64
	advanced  chan struct{} // closed and replaced after each write
}

// batch is the changes that go into one frame.
type batch struct {
	records []byte
	highest uint64 // of the entries in records
	last    uint64 // the index that is durable once it is written
}

// Open reads the log in dir, dropping a last write that was torn by a crash.
func Open(dir string, opts Options) (*Log, error) {
	if opts.SegmentBytes == 0 {
		opts.SegmentBytes = 4 << 20
	}
	l := &Log{
		opts:     opts,
		wake:     make(chan struct{}, 1),
		stop:     make(chan struct{}),
		done:     make(chan struct{}),
		contents: contents{values: map[string][]byte{}},
		advanced: make(chan struct{}),
	}
	var err error
	if l.files, err = openFiles(dir, opts.SegmentBytes, l.replay); err != nil {
		return nil, err
	}
	l.durable = l.last()
	go l.write()
	return l, nil
}

// Close abandons the changes that nobody has waited for, as a crash might.
func (l *Log) Close() error {
	close(l.stop)
	<-l.done
	return l.files.close()
}

// Sync waits until every change made so far is on disk.
func (l *Log) Sync(ctx context.Context) error {
	l.mu.Lock()
	for wanted := l.changes; l.synced < wanted; l.mu.Lock() {
		advanced := l.advanced
		l.mu.Unlock()
		select {
		case <-advanced:
		case <-l.done:
			return ErrClosed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	l.mu.Unlock()
	return nil
}

// Durable returns the index up to which entries are on disk, and a channel that closes when that may have risen.
func (l *Log) Durable() (uint64, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.durable, l.advanced
}

// Trouble says why changes are not reaching the disk, if they are not. The log keeps trying by itself.
func (l *Log) Trouble() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failure == nil && !l.began.IsZero() && time.Since(l.began) > stalled {
		return fmt.Errorf("a write has taken over %v", stalled)
	}
	return l.failure
}

// Grown returns about how many bytes of memory the entries stored since Open have taken, compacted or not.
func (l *Log) Grown() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.grown
}

// Last returns the term and index of the last entry, or zeros.
func (l *Log) Last() (term, index uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.entries) == 0 {
		return 0, 0
	}
	return l.entries[len(l.entries)-1].term, l.last()
}

// FirstIndex is zero for an empty log.
func (l *Log) FirstIndex() (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.first, nil
}

// LastIndex is zero for an empty log.
func (l *Log) LastIndex() (uint64, error) {
	_, index := l.Last()
	return index, nil
}

// IsMonotonic asks Raft to empty the log when it installs a snapshot, instead of leaving a gap.
func (l *Log) IsMonotonic() bool { return true }

// GetLog never touches the disk.
func (l *Log) GetLog(index uint64, out *raft.Log) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.entries) == 0 || index < l.first || index > l.last() {
		return raft.ErrLogNotFound
	}
	e := l.entries[index-l.first]
	*out = raft.Log{Index: index, Term: e.term, Type: e.kind, Data: e.data}
	return nil
}

// StoreLog is StoreLogs for one entry.
func (l *Log) StoreLog(e *raft.Log) error { return l.StoreLogs([]*raft.Log{e}) }

// StoreLogs appends entries, and keeps their data.
func (l *Log) StoreLogs(entries []*raft.Log) error {
	const overhead = 64
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.changed()
	for _, in := range entries {
		e := entry{in.Term, in.Type, in.Data}
		if err := l.add(in.Index, e); err != nil {
			return err
		}
		l.pending.records = appendEntry(l.pending.records, in.Index, e)
		l.pending.highest = max(l.pending.highest, in.Index)
		l.grown += overhead + int64(len(e.data))
	}
	return nil
}

// DeleteRange drops a suffix of the log, or else compacts a prefix, sparing Options.Keep entries of it.
func (l *Log) DeleteRange(from, to uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case to >= l.last():
		if from <= l.first {
			from = 1 // the disk may hold entries that memory has compacted
		}
		l.truncate(from)
		l.pending.records = appendTruncation(l.pending.records, from)
		l.durable, l.writing.last = min(l.durable, from-1), min(l.writing.last, from-1)
		l.changed()
	case from > l.first:
		return fmt.Errorf("cannot delete entries %d to %d from the middle of the log", from, to)
	case to >= l.first+l.opts.Keep:
		l.compacted = to - l.opts.Keep
		l.entries, l.first = slices.Clone(l.entries[l.compacted+1-l.first:]), l.compacted+1
	}
	return nil
}

// Set stores a value.
func (l *Log) Set(key, value []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Equal(l.values[string(key)], value) {
		l.values[string(key)] = slices.Clone(value)
		l.pending.records = appendValue(l.pending.records, string(key), value)
		l.changed()
	}
	return nil
}

// Get returns nil for a key that was never set.
func (l *Log) Get(key []byte) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.values[string(key)], nil
}

// SetUint64 stores a number.
func (l *Log) SetUint64(key []byte, n uint64) error { return l.Set(key, order.AppendUint64(nil, n)) }

// GetUint64 returns zero for a key that was never set.
func (l *Log) GetUint64(key []byte) (uint64, error) {
	if value, _ := l.Get(key); len(value) == 8 {
		return order.Uint64(value), nil
	}
	return 0, nil
}

func (l *Log) changed() {
	l.changes++
	clock.Wake(l.wake)
}

// write turns whatever has changed since the last frame into the next one.
func (l *Log) write() {
	defer close(l.done)
	for {
		select {
		case <-l.wake:
		case <-l.stop:
			return
		}
		rotate := l.files.wantsRotation()

		l.mu.Lock()
		if l.synced == l.changes {
			l.mu.Unlock()
			continue
		}
		if rotate { // each segment repeats the values, so that older ones can go
			for key, value := range l.values {
				l.pending.records = appendValue(l.pending.records, key, value)
			}
		}
		l.pending.last = l.last()
		l.writing, l.pending = l.pending, batch{records: l.writing.records[:0]}
		b, changes, compacted := l.writing, l.changes, l.compacted
		l.began = time.Now()
		l.mu.Unlock()

		if !l.persist(b, rotate) {
			return
		}

		l.mu.Lock()
		l.synced, l.durable, l.began, l.failure = changes, l.writing.last, time.Time{}, nil
		close(l.advanced)
		l.advanced = make(chan struct{})
		l.mu.Unlock()
		l.files.discard(compacted)
	}
}

// persist tries until b is on disk or the log is closed. Each attempt writes the whole frame again, because a
// kernel that has failed a sync may have forgotten the pages.
func (l *Log) persist(b batch, rotate bool) bool {
	for {
		var err error
		if l.opts.BeforeWrite != nil {
			err = l.opts.BeforeWrite()
		}
		if err == nil && rotate {
			err = l.files.rotate()
			rotate = err != nil
		}
		if err == nil {
			err = l.files.append(b.records, b.highest)
		}
		if err == nil {
			return true
		}
		l.mu.Lock()
		l.failure = err
		l.mu.Unlock()
		select {
		case <-time.After(retryPeriod):
		case <-l.stop:
			return false
		}
	}
}
