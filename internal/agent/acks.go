package agent

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// A task may exit as soon as it hears of its flow's success, and until a leader has saved that, only the flow's two agents
// know of it. The same goes for the bytes that a reader has had. So an agent appends each acknowledgement to a file before
// it tells the task, and each mark before the reader gets the bytes. The file then outlives a kill. It outlives a loss of
// power once it is synced, which nothing waits for, and until then the other agent's file covers that. The agent also writes
// the file anew when it stops, and while no leader answers it. A copy in memory outlives a lost disk: see ackscopy.go.
//
// The file is a series of records, which merge in any order. Each is a checksum, a length of four bytes, and either a list
// of host.SavedAcks in gob's encoding or, if the length has the bit marksRecord, a list of host.SavedMark as varints.
const (
	acksName = "acks"
	// acksFormat and the host's identity go into each checksum, so that the file counts only here and in this format.
	acksFormat  = "shufflefair acknowledgements 4"
	marksRecord = 1 << 31
	acksPeriod  = 250 * time.Millisecond
	// acksPatience is how long successes wait for a disk that does not answer. No others wait until it has.
	acksPatience = time.Second
	// marksPatience is the same for payload, which must not wait for long enough to break a promise of rates.
	marksPatience = 50 * time.Millisecond
	// slowAppends is the mean time of an append beyond which payload does not wait, since that would limit its rate.
	slowAppends = 2 * time.Millisecond
	// syncGap is the least time between two syncs, since each delays the disk's other users.
	syncGap = 50 * time.Millisecond
	// unansweredAfter is more than two heartbeats, and than most failovers.
	unansweredAfter = 500 * time.Millisecond
	// The file is written anew, without the coflows that have ended, when it has doubled and grown by acksSlack.
	// The next agent serves nobody until it has read all of it.
	acksSlack = 256 << 10
)

// An acksFile is the state of that file.
type acksFile struct {
	wake     chan struct{}
	unsynced chan struct{} // wakes syncAcks

	// The agent's lock guards these.
	payload, successes waitingList
	writing            bool          // An append is in progress.
	appendTime         time.Duration // a moving mean

	// mu guards these. It is held while the disk is waited for, so never take it under the agent's lock.
	mu      sync.Mutex
	current appendedFile
	next    *appendedFile // While the file is written anew, its successor gets every record too.
	syncErr error         // A sync has failed since the file was last written anew. Appends go on, and still outlive a kill.

	// These belong to tidyAcks.
	wholeSize int64  // when the file was last written anew
	version   uint64 // of the core's acknowledgements and marks at that time
	warned    bool   // The last attempt at that has failed.

	copy acksCopy

	// These two are scratch for appendAcks.
	marks   []host.SavedMark
	records []byte
}

// An appendedFile takes records until one fails.
type appendedFile struct {
	file *os.File // nil until it is first appended to
	size int64    // of its sound records
	err  error
}

// A waitingList has messages to clients, in order, that wait for an append.
type waitingList struct {
	held     []func() // for the next append
	flying   []func() // for the one in progress
	overdue  bool     // Messages have waited for too long, and no append has ended since.
	patience time.Duration
	timer    *time.Timer // runs while messages wait
}

func (a *Agent) acksPath() string { return filepath.Join(a.node.Paths.Data, acksName) }

func (a *Agent) sumAcks(record []byte) []byte {
	sum := sha256.New()
	fmt.Fprintln(sum, acksFormat, a.Name(), a.Host())
	sum.Write(record)
	return sum.Sum(nil)
}

// appendRecord appends a record whose body is appended by fill.
func (a *Agent) appendRecord(dst []byte, kind uint32, fill func([]byte) []byte) []byte {
	start := len(dst)
	dst = fill(append(dst, make([]byte, sha256.Size+4)...))
	record := dst[start+sha256.Size:]
	binary.LittleEndian.PutUint32(record, kind|uint32(len(record)-4))
	copy(dst[start:], a.sumAcks(record))
	return dst
}

// encodeAcks appends a record for each of the lists that is not empty.
func (a *Agent) encodeAcks(dst []byte, acks []host.SavedAcks, marks []host.SavedMark) []byte {
	if len(acks) > 0 {
		dst = a.appendRecord(dst, 0, func(b []byte) []byte {
			text := bytes.NewBuffer(b)
			_ = gob.NewEncoder(text).Encode(acks) // Plain data cannot fail to encode.
			return text.Bytes()
		})
	}
	if len(marks) > 0 {
		dst = a.appendRecord(dst, marksRecord, func(b []byte) []byte { return appendMarks(b, marks) })
	}
	return dst
}

func appendMarks(b []byte, marks []host.SavedMark) []byte {
	for _, m := range marks {
		attemptAndFlags := uint64(m.Attempt)<<2 | protowire.EncodeBool(m.Sum)<<1 | protowire.EncodeBool(m.Final)
		for _, n := range [...]uint64{uint64(m.Life), uint64(m.Tenant), uint64(m.Coflow), uint64(m.Flow), uint64(m.Bytes), attemptAndFlags, uint64(m.Sink)} {
			b = binary.AppendUvarint(b, n)
		}
	}
	return b
}

// parseMarks appends the marks up to the first that is not sound.
func parseMarks(marks []host.SavedMark, b []byte) []host.SavedMark {
	for {
		var n [7]uint64
		for i := range n {
			value, width := binary.Uvarint(b)
			if width <= 0 {
				return marks
			}
			n[i] = value
			b = b[width:]
		}
		m := wire.Mark{Coflow: coflow.ID(n[2]), Flow: coflow.FlowID(n[3]), Bytes: coflow.Bytes(n[4]), Attempt: uint32(n[5] >> 2), Sink: wire.Sink(n[6])}
		m.Sum, m.Final = n[5]&2 != 0, n[5]&1 != 0
		marks = append(marks, host.SavedMark{Life: coflow.Life(n[0]), Tenant: coflow.Tenant(n[1]), Mark: m})
	}
}

// decodeAcks reads records up to the first that is not sound, and returns how many bytes they took.
func (a *Agent) decodeAcks(file []byte) (acks []host.SavedAcks, marks []host.SavedMark, size int64) {
	for rest := file; len(rest) >= sha256.Size+4; rest = file[size:] {
		sum, record := rest[:sha256.Size], rest[sha256.Size:]
		head := binary.LittleEndian.Uint32(record)
		length := 4 + int64(head&^marksRecord)
		if length > int64(len(record)) || !bytes.Equal(sum, a.sumAcks(record[:length])) {
			break
		}
		var more []host.SavedAcks
		if head&marksRecord != 0 {
			marks = parseMarks(marks, record[4:length])
		} else if gob.NewDecoder(bytes.NewReader(record[4:length])).Decode(&more) != nil {
			break
		}
		acks = append(acks, more...)
		size += sha256.Size + length
	}
	return acks, marks, size
}

// restoreAcks gives the core what earlier agents have saved. The path is empty if there is no copy in memory.
func (a *Agent) restoreAcks(memoryPath string) {
	f := &a.acks
	f.wake = make(chan struct{}, 1)
	f.unsynced = make(chan struct{}, 1)
	a.initWaitingList(&f.payload, marksPatience)
	a.initWaitingList(&f.successes, acksPatience)
	file, err := os.ReadFile(a.acksPath())
	acks, marks, size := a.decodeAcks(file)
	if size < int64(len(file)) {
		err = fmt.Errorf("from byte %d on it is damaged, or was written by another host or release", size)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.log.Warn("ignoring saved acknowledgements; a coflow that lacks them fails as abandoned", "file", a.acksPath(), "error", err)
	}
	f.current.size = size
	if size > 0 { // The last agent may have died before its sync.
		clock.Wake(f.unsynced)
	}
	if memoryPath != "" {
		f.copy.path = memoryPath + acksSuffix
		moreAcks, moreMarks, _ := a.decodeAcks(a.readAcksCopy())
		acks, marks = append(acks, moreAcks...), append(marks, moreMarks...)
	}
	// A life may be newer than the saved directory. The core skips what belongs to others.
	for _, s := range acks {
		_ = a.checkLife(s.Ticket)
	}
	for _, m := range marks {
		_ = a.checkLife(coflow.Ticket{Life: m.Life})
	}
	a.core.RestoreMarks(clock.Now(), marks)
	a.core.RestoreAcks(clock.Now(), acks)
	a.rewriteAcksCopy()
}

// initWaitingList has a list give up on the disk after a while, since a sick one must not stop flows.
func (a *Agent) initWaitingList(l *waitingList, patience time.Duration) {
	l.patience = patience
	l.timer = time.AfterFunc(math.MaxInt64, func() {
		a.lock()
		defer a.stepAndUnlock()
		l.overdue = !l.isEmpty() || l.overdue
		l.tellAll()
	})
}

func (l *waitingList) isEmpty() bool { return len(l.held)+len(l.flying) == 0 }

// add calls tell at once if it need not wait, and nothing waits before it.
func (l *waitingList) add(tell func(), mustWait bool) {
	if l.overdue || !mustWait && l.isEmpty() {
		tell()
		return
	}
	if l.isEmpty() {
		l.timer.Reset(l.patience)
	}
	l.held = append(l.held, tell)
}

func (l *waitingList) beginAppend() { l.flying, l.held = l.held, l.flying }

func (l *waitingList) endAppend() {
	l.overdue = false
	if len(l.flying) == 0 {
		return
	}
	l.flying = tellEach(l.flying)
	if len(l.held) > 0 {
		l.timer.Reset(l.patience)
	} else {
		l.timer.Stop()
	}
}

func (l *waitingList) tellAll() {
	l.flying = tellEach(l.flying)
	l.held = tellEach(l.held)
	l.timer.Stop()
}

func tellEach(messages []func()) (emptied []func()) {
	for _, tell := range messages {
		tell()
	}
	clear(messages)
	return messages[:0]
}

// onceMarksAreSaved calls tell, under the agent's lock, once the marks so far are in the file. Calls keep their order.
func (a *Agent) onceMarksAreSaved(tell func()) {
	f := &a.acks
	f.payload.add(tell, f.appendTime < slowAppends && (f.writing || a.core.HasUnsavedMarks()))
}

// onceAcksAreSaved is the same for acknowledgements. Its calls also follow the earlier ones of onceMarksAreSaved.
func (a *Agent) onceAcksAreSaved(tell func()) {
	f := &a.acks
	f.successes.add(tell, f.writing || !f.payload.isEmpty() || a.core.HasNewAcks())
}

// wakeAcksFile follows each step, so that one append takes a whole batch of frames.
func (a *Agent) wakeAcksFile() {
	f := &a.acks
	if len(f.payload.held)+len(f.successes.held) > 0 || a.core.HasNewAcks() || a.core.HasUnsavedMarks() {
		clock.Wake(f.wake)
	}
}

// persistAcks appends to the file until the agent stops. It never holds the agent's lock while it waits for the disk.
func (a *Agent) persistAcks() {
	for {
		select {
		case <-a.acks.wake:
			a.appendAcks()
		case <-a.ctx.Done():
			return
		}
	}
}

// appendAcks adds the new acknowledgements and marks to the file, and then sends the messages that have waited for them.
func (a *Agent) appendAcks() {
	f := &a.acks
	a.mu.Lock()
	acks := a.core.TakeNewAcks()
	f.marks = a.core.SaveMarks(f.marks[:0])
	f.payload.beginAppend()
	f.successes.beginAppend()
	f.writing = true
	a.mu.Unlock()

	f.records = a.encodeAcks(f.records[:0], acks, f.marks)
	if len(f.records) > 0 {
		a.appendToAcksCopy(f.records)
	}
	began := clock.Now()
	if len(f.records) > 0 {
		a.appendRecords(f.records)
	}
	took := min(clock.Now()-began, 4*slowAppends) // One pause of the process says nothing of the disk.

	a.lock()
	f.writing = false
	if len(f.records) > 0 {
		f.appendTime += (took - f.appendTime) / 16
	}
	waited := !f.payload.isEmpty() || !f.successes.isEmpty()
	f.payload.endAppend()
	f.successes.endAppend()
	if f.appendTime >= slowAppends {
		f.payload.tellAll()
	}
	if waited {
		a.stepAndUnlock()
	} else {
		a.unlock()
	}
}

func (a *Agent) appendRecords(records []byte) {
	f := &a.acks
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.current.err == nil { // Otherwise the next rewrite takes them.
		f.current.append(a.acksPath(), records)
		a.warnOfAcksFile(f.current.err)
	}
	if f.next != nil {
		f.next.append("", records)
	}
	clock.Wake(f.unsynced)
}

// syncAcks syncs the file after appends, until the agent stops. It opens the file by itself, and so holds no lock meanwhile.
func (a *Agent) syncAcks() {
	f := &a.acks
	named := false // The file's name has been synced.
	for rest := time.Duration(0); a.pause(rest); {
		select {
		case <-f.unsynced:
		case <-a.ctx.Done():
			return
		}
		began := clock.Now()
		err := durable.SyncFile(a.acksPath())
		if err == nil && !named {
			err = durable.SyncDir(a.node.Paths.Data)
			named = err == nil
		}
		if err != nil {
			a.failedToSyncAcks(err)
		}
		rest = min(max(syncGap, 4*(clock.Now()-began)), acksPeriod) // A busy disk is left mostly to others.
	}
}

// failedToSyncAcks has the file written anew, since a second sync would not bring back the pages that the kernel has dropped.
func (a *Agent) failedToSyncAcks(err error) {
	f := &a.acks
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.syncErr == nil && f.current.err == nil {
		a.warnOfAcksFile(err)
	}
	f.syncErr = err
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

// tidyAcks writes the file anew whenever that is due, until the agent stops.
func (a *Agent) tidyAcks() {
	f := &a.acks
	for rest := acksPeriod; a.pause(rest); {
		a.mu.Lock()
		began := clock.Now()
		unanswered := began-a.leasedAt > unansweredAfter
		a.mu.Unlock()
		f.mu.Lock()
		due := unanswered || f.current.err != nil || f.syncErr != nil || f.current.size > 2*f.wholeSize+acksSlack
		f.mu.Unlock()
		if due {
			a.rewriteAcks()
		}
		rest = max(acksPeriod, 4*(clock.Now()-began)) // Millions of them must not keep the disk busy.
	}
}

// rewriteAcks replaces the file with all that the core has, unless that has not changed. Appends go on meanwhile.
func (a *Agent) rewriteAcks() {
	f := &a.acks
	a.mu.Lock()
	_, version := a.core.SaveAcks()
	a.mu.Unlock()
	f.mu.Lock()
	was, syncErr := f.current, f.syncErr
	f.mu.Unlock()
	if version == f.version && was.size == f.wholeSize && was.err == nil && syncErr == nil {
		return
	}
	next := new(appendedFile)
	replaced, err := a.draftAcks(next)

	f.mu.Lock()
	f.next = nil
	if replaced {
		f.current, *next = *next, f.current
		f.wholeSize, f.version = f.current.size, version
		f.syncErr = nil
		clock.Wake(f.unsynced) // It may have had appends since the draft's own sync.
	}
	f.mu.Unlock()
	next.file.Close() // It is the one of the two that is not in use, or nil.
	if !f.warned {
		a.warnOfAcksFile(err)
	}
	f.warned = err != nil
}

// draftAcks fills next with all that the core has, and reports whether that file has taken the old one's place.
func (a *Agent) draftAcks(next *appendedFile) (replaced bool, err error) {
	f := &a.acks
	draft, err := durable.Create(a.acksPath(), 0o600)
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

	a.mu.Lock()
	acks, _ := a.core.SaveAcks()
	marks := a.core.AllMarks()
	a.mu.Unlock()
	records := a.encodeAcks(nil, acks, marks)

	f.mu.Lock()
	next.append("", records)
	err = next.err
	f.mu.Unlock()
	if err != nil {
		return false, err
	}
	if err := draft.Commit(); err != nil { // It may have failed after its rename.
		ours, _ := next.file.Stat()
		atPath, _ := os.Stat(a.acksPath())
		return os.SameFile(ours, atPath), err
	}
	return true, nil
}

// closeAcks follows the end of all other use of the file.
func (a *Agent) closeAcks() {
	f := &a.acks
	a.mu.Lock()
	f.payload.tellAll() // Their clients are gone, and their payload must be let go.
	f.successes.tellAll()
	a.mu.Unlock()
	a.rewriteAcksCopy()
	f.copy.close()
	a.rewriteAcks()
	f.current.file.Close()
}

func (a *Agent) warnOfAcksFile(err error) {
	if err != nil {
		a.log.Warn("cannot save acknowledgements; a restart before a leader has heard them would lose them", "error", err)
	}
}
