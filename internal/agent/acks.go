package agent

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// A task may exit as soon as it hears of its flow's success, and until a leader has saved that, only the flow's two agents
// know of it. So an agent appends each acknowledgement to a file before it tells the task. The file then outlives a kill,
// and the other agent's covers a loss of power. The agent also writes the file anew, with its counts and a sync, when
// it stops and while no leader answers it.
//
// The file is a series of records: a checksum, a length of four bytes, and a list of host.SavedAcks.
const (
	acksName = "acks"
	// acksFormat and the host's identity go into each checksum, so that the file counts only here and in this format.
	acksFormat = "shufflefair acknowledgements 4"
	acksPeriod = 250 * time.Millisecond
	// acksPatience is how long tasks wait for a disk that does not answer. No others wait until it has. An append may
	// have to follow a rewrite, so this covers two syncs of a busy disk.
	acksPatience = time.Second
	// unansweredAfter is more than two heartbeats, and than most failovers.
	unansweredAfter = 500 * time.Millisecond
	// The file is written anew, without the coflows that have ended, when it has doubled and grown by acksSlack.
	acksSlack = 1 << 20
)

// An acksFile is the state of that file.
type acksFile struct {
	wake chan struct{}

	// The agent's lock guards these.
	held     []func()    // messages to clients, in order, that wait for the next append
	flying   []func()    // those that wait for the append in progress
	writing  bool        // An append is in progress.
	overdue  bool        // Messages have waited for acksPatience, and no append has ended since.
	patience *time.Timer // runs while messages wait

	// These belong to persistAcks.
	file      *os.File // nil until it is first appended to
	size      int64    // of its sound records
	wholeSize int64    // when it was last written anew
	version   uint64   // of the core's acknowledgements and counts at that time
	failing   bool
}

func (a *Agent) acksPath() string { return filepath.Join(a.node.Paths.Data, acksName) }

func (a *Agent) sumAcks(record []byte) []byte {
	sum := sha256.New()
	fmt.Fprintln(sum, acksFormat, a.Name(), a.Host())
	sum.Write(record)
	return sum.Sum(nil)
}

func (a *Agent) encodeAcks(saved []host.SavedAcks) []byte {
	var text bytes.Buffer
	_ = gob.NewEncoder(&text).Encode(saved) // Plain data cannot fail to encode.
	record := append(binary.LittleEndian.AppendUint32(nil, uint32(text.Len())), text.Bytes()...)
	return append(a.sumAcks(record), record...)
}

// decodeAcks reads records up to the first that is not sound, and returns how many bytes they took.
func (a *Agent) decodeAcks(file []byte) (saved []host.SavedAcks, size int64) {
	for rest := file; len(rest) >= sha256.Size+4; rest = file[size:] {
		sum, record := rest[:sha256.Size], rest[sha256.Size:]
		length := 4 + int64(binary.LittleEndian.Uint32(record))
		if length > int64(len(record)) || !bytes.Equal(sum, a.sumAcks(record[:length])) {
			break
		}
		var more []host.SavedAcks
		if gob.NewDecoder(bytes.NewReader(record[4:length])).Decode(&more) != nil {
			break
		}
		saved = append(saved, more...)
		size += sha256.Size + length
	}
	return saved, size
}

// restoreAcks gives the core what earlier agents have saved.
func (a *Agent) restoreAcks() {
	a.acks.wake = make(chan struct{}, 1)
	file, err := os.ReadFile(a.acksPath())
	saved, size := a.decodeAcks(file)
	if size < int64(len(file)) {
		err = fmt.Errorf("from byte %d on it is damaged, or was written by another host or release", size)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.log.Warn("ignoring saved acknowledgements; a coflow that lacks them fails as abandoned", "file", a.acksPath(), "error", err)
	}
	a.acks.size = size
	for _, s := range saved {
		_ = a.checkLife(s.Ticket) // It may be newer than the saved directory. The core skips those of other lives.
	}
	a.core.RestoreAcks(clock.Now(), saved)
}

// onceAcksAreSaved calls tell, under the agent's lock, once the acknowledgements so far are in the file. Calls keep
// their order.
func (a *Agent) onceAcksAreSaved(tell func()) {
	f := &a.acks
	switch {
	case f.overdue, !f.writing && len(f.held) == 0 && !a.core.HasNewAcks():
		tell()
		return
	case f.patience == nil:
		f.patience = time.AfterFunc(acksPatience, a.giveUpOnAcksFile)
	case len(f.held)+len(f.flying) == 0:
		f.patience.Reset(acksPatience)
	}
	f.held = append(f.held, tell)
	clock.Wake(f.wake)
}

// giveUpOnAcksFile lets the tasks go on, since a sick disk must not stop flows.
func (a *Agent) giveUpOnAcksFile() {
	a.lock()
	defer a.stepAndUnlock()
	f := &a.acks
	for _, tell := range append(f.flying, f.held...) {
		f.overdue = true
		tell()
	}
	f.flying, f.held = nil, nil
}

// persistAcks writes the file until the agent stops. It never holds the agent's lock while it waits for the disk.
func (a *Agent) persistAcks() {
	f := &a.acks
	tick := time.NewTicker(acksPeriod)
	defer tick.Stop()
	for restUntil := coflow.Time(0); ; {
		select {
		case <-f.wake:
			a.appendAcks()
		case <-tick.C:
			a.mu.Lock()
			began := clock.Now()
			unanswered := began-a.leasedAt > unansweredAfter
			a.mu.Unlock()
			if began >= restUntil && (unanswered || f.failing || f.size > 2*f.wholeSize+acksSlack) {
				a.rewriteAcks()
				restUntil = clock.Now() + 4*(clock.Now()-began) // Millions of them must not keep the disk busy.
			}
		case <-a.ctx.Done():
			return
		}
	}
}

// appendAcks adds the new acknowledgements to the file, and then lets their tasks hear of them.
func (a *Agent) appendAcks() {
	f := &a.acks
	a.mu.Lock()
	news := a.core.TakeNewAcks()
	f.flying, f.held = f.held, nil
	f.writing = true
	a.mu.Unlock()
	if len(news) > 0 && !f.failing { // Otherwise the next rewrite takes them.
		a.noteAcksWritten(f.append(a.acksPath(), a.encodeAcks(news)))
	}
	a.lock()
	defer a.stepAndUnlock()
	for _, tell := range f.flying {
		tell()
	}
	f.flying = nil
	f.writing = false
	f.overdue = false
	if len(f.held) > 0 {
		f.patience.Reset(acksPatience)
	} else if f.patience != nil {
		f.patience.Stop()
	}
}

func (f *acksFile) append(path string, record []byte) (err error) {
	if f.file == nil {
		f.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		if err := f.file.Truncate(f.size); err != nil { // Whatever follows the sound records would hide new ones.
			return err
		}
	}
	if _, err := f.file.WriteAt(record, f.size); err != nil {
		return err
	}
	f.size += int64(len(record))
	return nil
}

// rewriteAcks replaces the file with all that the core has, unless that has not changed.
func (a *Agent) rewriteAcks() {
	f := &a.acks
	a.mu.Lock()
	saved, version := a.core.SaveAcks()
	a.mu.Unlock()
	if version == f.version && f.size == f.wholeSize && !f.failing {
		return
	}
	f.close()
	var record []byte
	if len(saved) > 0 {
		record = a.encodeAcks(saved)
	}
	err := durable.WriteFile(a.acksPath(), record, 0o600)
	a.noteAcksWritten(err)
	if err == nil {
		f.size, f.wholeSize, f.version = int64(len(record)), int64(len(record)), version
	}
}

func (f *acksFile) close() {
	if f.file != nil {
		f.file.Close()
		f.file = nil
	}
}

// noteAcksWritten logs only the first failure of a series.
func (a *Agent) noteAcksWritten(err error) {
	if err != nil && !a.acks.failing {
		a.log.Warn("cannot save acknowledgements; a restart before a leader has heard them would lose them", "error", err)
	}
	a.acks.failing = err != nil
}
