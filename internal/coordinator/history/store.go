package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// One goroutine writes all files, from a bounded queue in memory. What waits there can be searched and copied as if it were stored.
//
// Lock order: a segment's turn, and then Store.mu. Only the first is held over a disk's work, and every wait for it can be given up.

// The defaults of a Config.
const (
	DefaultKeepFor  = 7 * 24 * time.Hour
	DefaultMaxBytes = 8 * coflow.GB
)

const (
	// Records are dropped from one segment at a time, so a segment has only a part of the store's size, and of its time.
	sizeParts, timeParts         = 256, 32
	leastSegment, largestSegment = 512 * coflow.KB, 32 * coflow.MB
	// maxQueued bounds the queue, in records and parcels together. It takes some 20 MB.
	maxQueued = 50_000

	// The store leaves a tenth of its disk free, or mostReserved. Raft's log may be on the same one.
	mostReserved = 2 * coflow.GB

	retryAfter = 5 * time.Second
	// hungAfter is many times what the sealing of the largest segment takes.
	hungAfter = 20 * time.Second
	// Only one segment expires in each tidyPeriod, so a clock that is far ahead for a moment costs little.
	tidyPeriod = time.Minute
	closeAfter = 2 * time.Second

	damagedName = "damaged.db"
)

// A Config says where a store is, and what it keeps.
type Config struct {
	Dir      string
	KeepFor  time.Duration // 0 for the default
	MaxBytes coflow.Bytes  // likewise
	Log      *slog.Logger
	Now      func() coflow.Time // the wall clock
	// BeforeDisk, if set, comes before each use of a file. Tests make it slow, or fail.
	BeforeDisk func() error
}

// A Store is one member's records.
type Store struct {
	Config
	stop      context.CancelFunc
	wake      chan struct{}
	done      chan struct{} // closed when the writer has ended
	loaded    chan struct{} // closed when it has first tried to read the directory
	searching chan struct{} // has a token for each search in progress
	giving    chan struct{} // likewise for Give

	mu       sync.Mutex
	segments []*segment // by number
	queue    []*Parcel
	queued   int
	problem  error // of the last write
	isLoaded bool
	squeezed bool // The disk has been nearly full, and has not had twice its reserve since.

	// Only the writer uses these.
	lastNumber int64
	tidiedAt   coflow.Time
}

type segment struct {
	path     string
	contents // guarded by Store.mu
	openedAt coflow.Time

	turn chan struct{} // has a token while an unsealed segment is in use
	file *file         // of an unsealed one, or nil; guarded by turn
}

// Open returns at once. A store that cannot read or write goes on trying, and meanwhile has gaps.
func Open(c Config) *Store {
	c.KeepFor, c.MaxBytes = cmp.Or(c.KeepFor, DefaultKeepFor), cmp.Or(c.MaxBytes, DefaultMaxBytes)
	s := &Store{Config: c, wake: make(chan struct{}, 1), done: make(chan struct{}), loaded: make(chan struct{})}
	s.searching, s.giving = make(chan struct{}, maxSearches), make(chan struct{}, maxGiving)
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	go s.write(ctx)
	return s
}

// Close writes what is queued, unless the disk takes long.
func (s *Store) Close() {
	s.stop()
	select {
	case <-s.done:
	case <-time.After(closeAfter):
		s.Log.Warn("the history's disk does not answer, so its newest records are left to the other members")
	}
}

// Offer queues a parcel, and never waits. A full queue drops its oldest.
func (s *Store) Offer(p *Parcel) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue, s.queued = append(s.queue, p), s.queued+1+weightOf(p.Records...)
	for s.queued > maxQueued && len(s.queue) > 1 {
		s.dequeue(s.queue[0])
	}
	clock.Wake(s.wake)
}

func (s *Store) dequeue(p *Parcel) {
	if len(s.queue) > 0 && s.queue[0] == p {
		s.queue[0], s.queue, s.queued = nil, s.queue[1:], s.queued-1-weightOf(p.Records...)
	}
}

// Stats are a store's figures.
type Stats struct {
	Bytes   coflow.Bytes
	Queued  int   // records and parcels that wait for the disk
	Problem error // why the last write failed or has not returned, or nil
}

// Stats never waits for the disk.
func (s *Store) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := Stats{Queued: s.queued, Problem: s.problem}
	for _, seg := range s.segments {
		stats.Bytes += coflow.Bytes(seg.size)
	}
	return stats
}

// A view is a store at one moment.
type view struct {
	segments []viewed
	queue    []*Parcel

	isLoaded, squeezed bool
}

type viewed struct {
	contents
	of *segment
}

func (s *Store) view() view {
	s.mu.Lock()
	defer s.mu.Unlock()
	v := view{queue: slices.Clone(s.queue), isLoaded: s.isLoaded, squeezed: s.squeezed}
	for _, seg := range s.segments {
		v.segments = append(v.segments, viewed{seg.contents, seg})
	}
	return v
}

func (v view) spans() (all []span) {
	for _, seg := range v.segments {
		all = append(all, seg.spans...)
	}
	for _, p := range v.queue {
		all = append(all, spanOf(p.Span))
	}
	return joined(all)
}

// write runs until the store is closed.
func (s *Store) write(ctx context.Context) {
	defer close(s.done)
	defer s.closeFiles()
	noteLoaded := sync.OnceFunc(func() { close(s.loaded) })
	tidy := time.NewTicker(tidyPeriod)
	defer tidy.Stop()
	for {
		closing := ctx.Err() != nil
		hung := time.AfterFunc(hungAfter, func() { s.noteProblem(errHung) })
		err := s.load()
		noteLoaded()
		if err == nil {
			err = s.drain(hung)
		}
		hung.Stop()
		s.noteProblem(err)
		if closing {
			return
		}
		if err != nil {
			clock.Pause(ctx, retryAfter)
			continue
		}
		select {
		case <-s.wake:
		case <-tidy.C:
		case <-ctx.Done():
		}
	}
}

var errHung = fmt.Errorf("the disk has not answered for %v", hungAfter)

func (s *Store) noteProblem(err error) {
	s.mu.Lock()
	was := s.problem
	s.problem = err
	s.mu.Unlock()
	if err != nil && was == nil {
		s.Log.Warn("cannot store the history, which the other members still do; scheduling goes on", "dir", s.Dir, "error", err)
	} else if err == nil && was != nil {
		s.Log.Info("the history is stored again")
	}
}

func (s *Store) beforeDisk() error {
	if s.BeforeDisk == nil {
		return nil
	}
	return s.BeforeDisk()
}

// load reads the directory, unless that has been done. It leaves the files of other versions alone.
func (s *Store) load() error {
	if s.isLoaded { // Only this goroutine changes it.
		return nil
	}
	if err := s.beforeDisk(); err != nil {
		return err
	}
	names, err := os.ReadDir(s.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.makePrivate(names)
	var found []*segment
	for _, name := range names {
		var number int64
		if _, err := fmt.Sscanf(name.Name(), segmentName, &number); err != nil || name.Name() != fmt.Sprintf(segmentName, number) {
			continue
		}
		s.lastNumber = max(s.lastNumber, number)
		seg := s.newSegment(number)
		if err := seg.readContents(); isDamage(err) || errors.Is(err, sqlite3.ERROR) { // A crash may have left it with no tables.
			s.setAside(seg, err)
		} else if err != nil {
			return fmt.Errorf("%s: %w", name.Name(), err)
		} else {
			found = append(found, seg)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments, s.isLoaded = found, true
	return nil
}

func (s *Store) newSegment(number int64) *segment {
	return &segment{path: filepath.Join(s.Dir, fmt.Sprintf(segmentName, number)), openedAt: s.Now(), turn: make(chan struct{}, 1)}
}

// readContents opens the file for writing, since a crash may have left a journal to be played.
func (seg *segment) readContents() error {
	f := &file{path: seg.path}
	defer f.close()
	return guard(func() (err error) {
		f.Conn, err = openPrivately(seg.path, sqlite3.OPEN_READWRITE)
		if err != nil {
			return err
		}
		if err = f.Exec("PRAGMA locking_mode = EXCLUSIVE"); err == nil {
			seg.contents, err = f.contents()
		}
		for _, sp := range seg.spans {
			seg.openedAt = min(seg.openedAt, sp.until)
		}
		return err
	})
}

// use lends a segment's file, and says whether that is sealed. It gives up a segment that turns out to be damaged.
func (s *Store) use(ctx context.Context, seg *segment, do func(f *file, sealed bool) error) (err error) {
	select {
	case seg.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	endTurn := sync.OnceFunc(func() { <-seg.turn })
	defer endTurn()
	s.mu.Lock()
	sealed, kept := seg.sealed, slices.Contains(s.segments, seg)
	s.mu.Unlock()
	if !kept {
		return fs.ErrNotExist
	}
	if sealed {
		endTurn()
	}
	if err = s.beforeDisk(); err != nil {
		return err
	}
	var f *file
	if sealed {
		f, err = openFile(seg.path, sqlite3.OPEN_READONLY)
	} else if seg.file != nil {
		f = seg.file
	} else {
		f, err = openFile(seg.path, sqlite3.OPEN_READWRITE)
		seg.file = f
	}
	if err == nil {
		err = guard(func() error { return do(f, sealed) })
		if sealed {
			f.close()
		} else if err != nil && !errors.Is(err, sqlite3.INTERRUPT) {
			seg.closeFile()
		}
	}
	if isDamage(err) && s.forget(seg) {
		s.setAside(seg, err)
	}
	return err
}

func (seg *segment) closeFile() {
	if seg.file != nil {
		seg.file.close()
		seg.file = nil
	}
}

func (s *Store) closeFiles() {
	for _, seg := range s.view().segments {
		seg.of.turn <- struct{}{}
		seg.of.closeFile()
		s.forget(seg.of)
		<-seg.of.turn
	}
}

// forget reports whether the store still had a segment.
func (s *Store) forget(seg *segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.segments, seg)
	if i >= 0 {
		s.segments = slices.Delete(s.segments, i, i+1)
	}
	return i >= 0
}

// setAside keeps the last damaged file for whoever wants to look at it. Its spans are now missing, so the store pulls them again.
func (s *Store) setAside(seg *segment, why error) {
	s.Log.Warn("a file of the history is lost, and its records will be copied from the other members", "file", seg.path, "error", why)
	_ = os.Rename(seg.path, filepath.Join(s.Dir, damagedName))
	removeFiles(seg.path)
}

// removeFiles leaves what it cannot remove to the next start.
func removeFiles(path string) {
	for _, suffix := range []string{"", "-wal", "-journal"} {
		_ = os.Remove(path + suffix)
	}
}

// drain writes the queue. Each parcel puts the timer off.
func (s *Store) drain(hung *time.Timer) error {
	for {
		hung.Reset(hungAfter)
		v := s.view()
		s.dropExcess(v)
		if len(v.queue) == 0 {
			return nil
		}
		if err := s.store(v.queue[0]); err != nil {
			return err
		}
		s.mu.Lock()
		s.dequeue(v.queue[0])
		s.mu.Unlock()
	}
}

// store writes the part of a parcel that no segment has.
func (s *Store) store(p *Parcel) error {
	spans := spanOf(p.Span).without(view{segments: s.view().segments}.spans())
	if len(spans) == 0 {
		return nil
	}
	records := slices.DeleteFunc(slices.Clone(p.Records), func(r *Record) bool {
		return !slices.ContainsFunc(spans, func(sp span) bool { return sp.holds(r.Stamp) })
	})
	if err := errors.Join(s.beforeDisk(), s.makeDir()); err != nil {
		return err
	}
	if err := s.checkRoom(); err != nil {
		return err
	}
	seg, err := s.writable()
	if err != nil {
		return err
	}
	return s.use(context.Background(), seg.of, func(f *file, _ bool) error {
		if _, err := os.Stat(f.path); err != nil { // Somebody has removed it.
			return err
		}
		now, err := f.add(seg.contents, spans, records)
		if err == nil {
			s.setContents(seg.of, now)
		}
		return err
	})
}

// makeDir makes no parent, since that may be a disk which is not mounted, or a member's directory which has been removed.
func (s *Store) makeDir() error {
	if err := os.Mkdir(s.Dir, 0o700); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func (s *Store) setContents(seg *segment, c contents) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.contents = c
}

func (s *Store) segmentSize() coflow.Bytes {
	return min(max(s.MaxBytes/sizeParts, leastSegment), largestSegment)
}

// writable seals the segments that are full or old, and returns one that is not sealed.
func (s *Store) writable() (viewed, error) {
	for _, seg := range s.view().segments {
		if seg.sealed {
			continue
		}
		// The indexes will add about a third.
		if seg.size < int64(s.segmentSize())*3/4 && (s.Now()-seg.of.openedAt).Abs() < s.KeepFor/timeParts && !seg.isThinned() {
			return seg, nil
		}
		if err := s.seal(seg.of); err != nil {
			return viewed{}, err
		}
	}
	return s.addSegment()
}

func (s *Store) seal(seg *segment) error {
	return s.use(context.Background(), seg, func(f *file, _ bool) error {
		if err := f.seal(); err != nil {
			return err
		}
		sealed, err := f.contents()
		if err == nil {
			seg.closeFile()
			sealed.size = f.size()
			s.setContents(seg, sealed)
		}
		return err
	})
}

func (s *Store) addSegment() (viewed, error) {
	s.lastNumber++
	seg := s.newSegment(s.lastNumber)
	f, err := openFile(seg.path, sqlite3.OPEN_READWRITE|sqlite3.OPEN_CREATE)
	if err == nil {
		seg.file = f
		err = guard(func() (err error) { seg.contents, err = f.contents(); return err })
	}
	if err != nil {
		seg.closeFile()
		removeFiles(seg.path)
		return viewed{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments = append(s.segments, seg)
	return viewed{seg.contents, seg}, nil
}

var errNoRoom = errors.New("the disk is nearly full, and the rest is left to Raft's log")

// checkRoom gives up the oldest segment if the disk is nearly full. So the store keeps its newest records, in what room there is.
func (s *Store) checkRoom() error {
	for range 2 {
		var disk unix.Statfs_t
		if err := unix.Statfs(s.Dir, &disk); err != nil {
			return err
		}
		block := coflow.Bytes(disk.Bsize)
		free, reserve := coflow.Bytes(disk.Bavail)*block, min(coflow.Bytes(disk.Blocks)*block/10, mostReserved)
		reserve += s.segmentSize() // That is more than a write and a sealing take.
		s.mu.Lock()
		s.squeezed = free < reserve || s.squeezed && free < 2*reserve
		s.mu.Unlock()
		if free >= reserve {
			return nil
		}
		if oldest, found := s.view().oldest(); found && oldest.sealed {
			s.drop(oldest.of)
		}
	}
	return errNoRoom
}

func (v view) oldest() (viewed, bool) {
	if len(v.segments) == 0 {
		return viewed{}, false
	}
	return slices.MinFunc(v.segments, func(a, b viewed) int { return cmp.Compare(a.lastStamp(), b.lastStamp()) }), true
}

func (v view) size() (size coflow.Bytes) {
	for _, seg := range v.segments {
		size += coflow.Bytes(seg.size)
	}
	return size
}

// dropExcess keeps the store to its size and its time.
func (s *Store) dropExcess(v view) {
	for ; len(v.segments) > 1 && v.size() > s.MaxBytes; v = s.view() {
		s.makeRoom(v)
	}
	now := s.Now()
	if oldest, found := v.oldest(); found && oldest.lastStamp() < now-s.KeepFor && (now-s.tidiedAt).Abs() >= min(tidyPeriod, s.KeepFor/timeParts)/2 {
		s.tidiedAt = now
		s.drop(oldest.of)
	}
}

func (s *Store) drop(seg *segment) {
	s.forget(seg)
	seg.turn <- struct{}{}
	seg.closeFile()
	<-seg.turn
	removeFiles(seg.path)
}
