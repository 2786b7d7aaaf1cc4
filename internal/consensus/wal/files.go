package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// A segment file holds frames end to end, and then zeros. It is named for its first frame's number and its salt.
//
//	CRC32C of all that follows, XOR the salt (4) | length of the body (4) | frame number, rising by one (8) | body
//
// The salt is random, so that no client can put into an entry what would pass for a frame after a torn write.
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
	salt    uint32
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
	frame    []byte // the last one that was read or written in the open segment
	torn     int    // how many bytes after it a crash has left
	salt     uint32 // for new segments
	mark     *mark
	// unfinished says that an attempt to write frame number next has failed.
	unfinished bool

	// Slow work, such as preparing or deleting a segment, runs in the background, one job at a time.
	background sync.WaitGroup
	busy       atomic.Bool
	spareReady atomic.Bool
}

// readFiles hands the body of each frame to replay, which returns the highest index in it. It changes no file: resume does.
func readFiles(dir string, size int64, replay func([]byte) (uint64, error)) (*files, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	listing, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	f := &files{dir: dir, size: size, next: 1, salt: rand.Uint32(), mark: readMark(dir)}
	for _, file := range listing {
		if strings.HasSuffix(file.Name(), suffix) {
			if err := f.read(file.Name(), replay); err != nil {
				return nil, err
			}
		}
	}
	return f, nil
}

// read replays one segment.
func (f *files) read(name string, replay func([]byte) (uint64, error)) error {
	s := segment{path: filepath.Join(f.dir, name)}
	var first uint64
	// The first segments of this format had no salt in their names.
	if found, _ := fmt.Sscanf(name, "%x-%x", &first, &s.salt); found == 0 || len(f.segments) > 0 && first != f.next {
		return fmt.Errorf("%w: expected frame %x next, but found %s", ErrCorrupt, f.next, s.path)
	}
	data, err := readFromDisk(s.path)
	if err != nil {
		return err
	}
	f.frame = nil
	for f.next, f.offset = first, 0; ; f.next++ {
		frame := s.frameAt(data[f.offset:], f.next, f.next)
		if frame == nil {
			break
		}
		highest, err := replay(frame[headerBytes:])
		if err != nil {
			return fmt.Errorf("%w: %s at byte %d: %w", ErrCorrupt, s.path, f.offset, err)
		}
		s.highest = max(s.highest, highest)
		f.frame = frame
		f.offset += int64(len(frame))
	}
	// A frame is begun only when the one before is on disk, so a bad frame with any successor is damaged, and not torn.
	rest := data[f.offset:]
	f.torn = len(bytes.TrimRight(rest, "\x00"))
	for at := range f.torn {
		if s.frameAt(rest[at:], f.next+1, f.next+1+uint64(at/headerBytes)) != nil {
			return fmt.Errorf("%w: %s has a bad checksum at byte %d", ErrCorrupt, s.path, f.offset)
		}
	}
	f.segments = append(f.segments, s)
	return nil
}

// readFromDisk leaves out what only the page cache holds, because an earlier process failed to sync it.
func readFromDisk(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	durable.DropCache(file)
	return os.ReadFile(path)
}

// frameAt returns the frame with which b begins, or nil unless that is whole and its number is in the range.
func (s segment) frameAt(b []byte, least, most uint64) []byte {
	if len(b) < headerBytes || order.Uint64(b[8:]) < least || order.Uint64(b[8:]) > most {
		return nil
	}
	end := headerBytes + int64(order.Uint32(b[4:]))
	if end > int64(len(b)) || order.Uint32(b) != s.checksum(b[:end]) {
		return nil
	}
	return b[:end]
}

func (s segment) checksum(frame []byte) uint32 { return crc32.Checksum(frame[4:], castagnoli) ^ s.salt }

// lostEnd returns an error if the frames that were read stop short of the mark.
func (f *files) lostEnd() error {
	if f.mark.number < f.next {
		return nil
	}
	return fmt.Errorf("%w: %s ends at frame %d, although frame %d had been synced", ErrCorrupt, f.dir, f.next-1, f.mark.number)
}

// resume opens the last segment, or makes the first, and erases a torn frame. It writes the last whole frame again,
// because that one's sync may have failed, and a cache may be all that holds it.
func (f *files) resume() (err error) {
	if len(f.segments) == 0 {
		if err := f.prepareSpare(); err != nil {
			return err
		}
		return f.rotate()
	}
	f.tail, err = os.OpenFile(f.segments[len(f.segments)-1].path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	f.frame = slices.Clone(f.frame) // It points into the whole segment.
	if _, err := f.tail.WriteAt(slices.Concat(f.frame, make([]byte, f.torn)), f.offset-int64(len(f.frame))); err != nil {
		return err
	}
	if err := errors.Join(f.tail.Sync(), durable.SyncDir(f.dir)); err != nil || f.lostEnd() != nil {
		return err
	}
	return f.mark.set(f.next-1, true) // The member may acknowledge that frame's entries without another write.
}

// append may be repeated after an error. It then stays in the same segment, where part of the frame may be.
// Once the frame is durable, it asks whether the mark must be too.
func (f *files) append(body []byte, highest uint64, syncsMark func() bool) error {
	if f.unfinished {
		durable.DropCache(f.tail) // The kernel may take the failed frame's pages and blocks for written.
	} else if f.wantsRotation() {
		if err := f.rotate(); err != nil {
			return err
		}
	}
	f.unfinished = true
	s := &f.segments[len(f.segments)-1]
	f.frame = order.AppendUint32(append(f.frame[:0], 0, 0, 0, 0), uint32(len(body)))
	f.frame = append(order.AppendUint64(f.frame, f.next), body...)
	order.PutUint32(f.frame, s.checksum(f.frame))
	if _, err := f.tail.WriteAt(f.frame, f.offset); err != nil {
		return err
	}
	if err := durable.SyncData(f.tail); err != nil {
		return err
	}
	if err := f.mark.set(f.next, syncsMark()); err != nil {
		return err
	}
	f.unfinished = false
	f.next++
	f.offset += int64(len(f.frame))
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
	path := filepath.Join(f.dir, fmt.Sprintf("%016x-%08x%s", f.next, f.salt, suffix))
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
	f.segments = append(f.segments, segment{path: path, salt: f.salt})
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
	f.mark.close()
	return f.tail.Close()
}
