package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// A segment file holds frames end to end, and then zeros. It is named for its first frame's number.
//
//	CRC32C of all that follows (4) | length of the body (4) | frame number, rising by one (8) | body
const (
	headerBytes = 16
	suffix      = ".wal"
	spareName   = "spare"
)

// ErrCorrupt means that something is missing or damaged which a crash cannot explain.
var ErrCorrupt = errors.New("the log is damaged")

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

type segment struct {
	path    string
	highest uint64 // of the entries ever written to it
}

// files is the series of segments. They are filled with zeros ahead of use, so that a sync has no metadata to write.
type files struct {
	dir      string
	size     int64
	segments []segment // oldest first. The last one is open.
	tail     *os.File
	offset   int64
	next     uint64 // the next frame's number
	frame    []byte
	// unfinished says that an attempt to write frame number next has failed.
	unfinished bool

	// Slow work, such as preparing or deleting a segment, runs in the background, one job at a time.
	background sync.WaitGroup
	busy       atomic.Bool
	spareReady atomic.Bool
}

// openFiles hands the body of each frame to replay, which returns the highest index in it.
func openFiles(dir string, size int64, replay func([]byte) (uint64, error)) (*files, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	listing, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	f := &files{dir: dir, size: size, next: 1}
	var unread []byte
	for _, file := range listing {
		if strings.HasSuffix(file.Name(), suffix) {
			if unread, err = f.read(file.Name(), replay); err != nil {
				return nil, err
			}
		}
	}
	if len(f.segments) == 0 {
		if err = f.prepareSpare(); err == nil {
			err = f.rotate()
		}
	} else {
		err = f.resume(unread)
	}
	if err != nil {
		_ = f.close()
		return nil, err
	}
	return f, nil
}

// read replays one segment, and returns what follows its last whole frame.
func (f *files) read(name string, replay func([]byte) (uint64, error)) ([]byte, error) {
	s := segment{path: filepath.Join(f.dir, name)}
	var first uint64
	if _, err := fmt.Sscanf(name, "%x"+suffix, &first); err != nil || len(f.segments) > 0 && first != f.next {
		return nil, fmt.Errorf("%w: expected frame %x next, but found %s", ErrCorrupt, f.next, s.path)
	}
	data, err := os.ReadFile(s.path)
	if err != nil {
		return nil, err
	}
	for f.next, f.offset = first, 0; ; f.next++ {
		body, ok := parseFrame(data[f.offset:], f.next)
		if !ok {
			break
		}
		highest, err := replay(body)
		if err != nil {
			return nil, fmt.Errorf("%w: %s at byte %d: %w", ErrCorrupt, s.path, f.offset, err)
		}
		s.highest = max(s.highest, highest)
		f.offset += int64(headerBytes + len(body))
	}
	// A frame is begun only when the one before is on disk, so a bad frame with a successor is damaged, and not torn.
	if holdsFrame(data[f.offset:], f.next+1) {
		return nil, fmt.Errorf("%w: %s has a bad checksum at byte %d", ErrCorrupt, s.path, f.offset)
	}
	f.segments = append(f.segments, s)
	return data[f.offset:], nil
}

func parseFrame(b []byte, number uint64) (body []byte, ok bool) {
	if len(b) < headerBytes || order.Uint64(b[8:]) != number {
		return nil, false
	}
	end := headerBytes + int64(order.Uint32(b[4:]))
	if end > int64(len(b)) || order.Uint32(b) != crc32.Checksum(b[4:end], castagnoli) {
		return nil, false
	}
	return b[headerBytes:end], true
}

// holdsFrame searches b for a whole frame with that number, at any offset.
func holdsFrame(b []byte, number uint64) bool {
	for mark := order.AppendUint64(nil, number); len(b) >= headerBytes; b = b[1:] {
		at := bytes.Index(b[8:], mark)
		if at < 0 {
			return false
		}
		b = b[at:]
		if _, ok := parseFrame(b, number); ok {
			return true
		}
	}
	return false
}

// resume opens the last segment, and erases a torn frame. It syncs too, because a process that was killed may have
// left whole frames in the page cache, which have just been read as if they were on disk.
func (f *files) resume(unread []byte) (err error) {
	f.tail, err = os.OpenFile(f.segments[len(f.segments)-1].path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if _, err := f.tail.WriteAt(make([]byte, len(bytes.TrimRight(unread, "\x00"))), f.offset); err != nil {
		return err
	}
	return errors.Join(f.tail.Sync(), durable.SyncDir(f.dir))
}

// append may be repeated after an error. It then stays in the same segment, where part of the frame may be.
func (f *files) append(body []byte, highest uint64) error {
	if !f.unfinished && f.wantsRotation() {
		if err := f.rotate(); err != nil {
			return err
		}
	}
	f.unfinished = true
	f.frame = order.AppendUint32(append(f.frame[:0], 0, 0, 0, 0), uint32(len(body)))
	f.frame = append(order.AppendUint64(f.frame, f.next), body...)
	order.PutUint32(f.frame, crc32.Checksum(f.frame[4:], castagnoli))
	if _, err := f.tail.WriteAt(f.frame, f.offset); err != nil {
		return err
	}
	if err := durable.SyncData(f.tail); err != nil {
		return err
	}
	f.unfinished = false
	f.next++
	f.offset += int64(len(f.frame))
	s := &f.segments[len(f.segments)-1]
	s.highest = max(s.highest, highest)
	return nil
}

// wantsRotation reports whether the open segment is full and the next is ready. Until then, the open one grows.
func (f *files) wantsRotation() bool {
	if f.offset >= f.size/2 && !f.spareReady.Load() {
		// If this fails it is tried again, and the cause shows when the open segment cannot grow either.
		f.inBackground(func() { f.spareReady.Store(f.spareReady.Load() || f.prepareSpare() == nil) })
	}
	return f.offset >= f.size && f.spareReady.Load()
}

// prepareSpare syncs in small pieces, so that no frame queues behind much of it.
func (f *files) prepareSpare() error {
	spare, err := os.OpenFile(filepath.Join(f.dir, spareName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	zeros := make([]byte, min(f.size, 128<<10))
	for filled := int64(0); filled < f.size && err == nil; filled += int64(len(zeros)) {
		if _, err = spare.Write(zeros); err == nil {
			err = durable.SyncData(spare)
		}
	}
	return errors.Join(err, spare.Close())
}

// rotate makes the spare the open segment. It may be repeated after an error.
func (f *files) rotate() error {
	path := filepath.Join(f.dir, fmt.Sprintf("%016x%s", f.next, suffix))
	if err := os.Rename(filepath.Join(f.dir, spareName), path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := durable.SyncDir(f.dir); err != nil {
		return err
	}
	tail, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if f.tail != nil {
		_ = f.tail.Close() // All that it holds has been synced.
	}
	f.tail = tail
	f.offset = 0
	f.segments = append(f.segments, segment{path: path})
	f.spareReady.Store(false)
	return nil
}

// discard removes the oldest segment if it holds no entry above index. Segments go one at a time, so that a crash
// leaves no gap.
func (f *files) discard(index uint64) {
	if f.busy.Load() || len(f.segments) < 2 || f.segments[0].highest > index {
		return
	}
	oldest := f.segments[0].path
	if _, err := os.Stat(oldest); errors.Is(err, os.ErrNotExist) {
		f.segments = f.segments[1:]
		return
	}
	f.inBackground(func() {
		if os.Remove(oldest) == nil {
			_ = durable.SyncDir(f.dir) // At worst the segment comes back.
		}
	})
}

func (f *files) inBackground(do func()) {
	if f.busy.CompareAndSwap(false, true) {
		f.background.Go(func() {
			defer f.busy.Store(false)
			do()
		})
	}
}

func (f *files) close() error {
	f.background.Wait()
	return f.tail.Close()
}
