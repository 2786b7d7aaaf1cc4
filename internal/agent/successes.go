package agent

import (
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A task may exit as soon as it hears of its flow's success, and its coflow cannot complete without the acknowledgement. So a
// success is told only once that is synced on this host's disk. If the disk fails or is slow, the coordinators' log stands in:
// reports name the flows that wait, and leases those of them that the log has. With neither, the task waits.
const (
	// acksPatience is how long successes wait for the disk alone.
	acksPatience = time.Second
	// maxHeldSuccesses bounds those of one client, which is hung up on beyond that.
	maxHeldSuccesses = 1 << 17
)

// successes are those that have yet to be told.
type successes struct {
	held []success // by batch
	// Acknowledgements go to the file in numbered batches. These are the last that have come so far.
	taken, appended, synced uint64
	restored                bool        // The next batch stands for what earlier agents have left, perhaps unsynced.
	needLog                 bool        // The disk has failed or is overdue, and no sync has succeeded since.
	timer                   *time.Timer // runs while any is held
}

type success struct {
	to      streamAddress
	message wire.Local
	batch   uint64 // No later one has its acknowledgement.
}

// tellIf tells the successes that are saved.
func (s *successes) tellIf(saved func(success) bool) {
	s.held = slices.DeleteFunc(s.held, func(one success) bool {
		switch session := one.to.session; {
		case !session.isOpen():
		case saved(one):
			session.heldSuccesses--
			one.to.send(one.message, nil)
		default:
			return false
		}
		return true
	})
	if len(s.held) == 0 {
		s.timer.Stop()
	}
}

// unsaved returns a report's UnsavedAcks.
func (s *successes) unsaved() (keys []coflow.FlowKey) {
	if !s.needLog {
		return nil
	}
	for _, one := range s.held[:min(len(s.held), wire.MaxUnsavedAcks)] {
		keys = append(keys, one.to.key)
	}
	return keys
}

// logged takes a lease's SavedAcks.
func (s *successes) logged(keys []coflow.FlowKey) {
	if len(keys) == 0 {
		return
	}
	saved := make(map[coflow.FlowKey]bool, len(keys))
	for _, key := range keys {
		saved[key] = true
	}
	s.tellIf(func(one success) bool { return saved[one.to.key] })
}

// sendOnceSaved sends a flow's success, behind the payload so far.
func (f *acksWriter) sendOnceSaved(to streamAddress, message wire.Local) {
	one := success{to, message, f.successes.taken}
	if f.hasNewAcks() {
		one.batch++
	}
	f.behindPayload(func() { f.holdIfUnsaved(one) })
}

func (f *acksWriter) holdIfUnsaved(one success) {
	switch s, session := &f.successes, one.to.session; {
	case !session.isOpen():
	case one.batch <= s.synced:
		one.to.send(one.message, nil)
	case session.heldSuccesses == maxHeldSuccesses:
		session.hangUp(fmt.Errorf("%d of its successes wait for the disk", maxHeldSuccesses))
	default:
		if len(s.held) == 0 {
			s.timer.Reset(acksPatience)
		}
		session.heldSuccesses++
		s.held = append(s.held, one)
		f.askForSync()
		if s.needLog {
			f.turnToLog()
		}
	}
}

// sendEnded tells a client that a coflow has ended. The log has that, so its flows' successes go first.
func (f *acksWriter) sendEnded(to *session, id coflow.ID) {
	f.behindPayload(func() {
		f.successes.tellIf(func(one success) bool { return one.to.key.Coflow == id })
		if to.isOpen() {
			streamAddress{session: to}.send(wire.Local{Op: wire.OpForget, Key: coflow.FlowKey{Coflow: id}}, nil)
		}
	})
}

func (f *acksWriter) hasNewAcks() bool { return f.successes.restored || f.acks.HasNew() }

// takeNewAcks returns the next batch, if there is one.
func (f *acksWriter) takeNewAcks() []host.SavedAcks {
	if f.hasNewAcks() {
		f.successes.taken++
	}
	news := append(f.acks.TakeNew(), f.copied...)
	f.copied, f.successes.restored = nil, false
	return news
}

func (f *acksWriter) awaitsSync() bool {
	holdsPayload := len(f.unsynced.held) > 0 || f.unsynced.overdue
	return holdsPayload || len(f.successes.held) > 0 && f.successes.held[0].batch <= f.successes.appended
}

func (f *acksWriter) askForSync() {
	if f.awaitsSync() {
		clock.Wake(f.wakeSyncs)
	}
}

// syncSuccesses syncs the file, and then sends the payload and the successes whose records were appended before.
func (f *acksWriter) syncSuccesses() {
	s := &f.successes
	f.loop.mu.Lock()
	due, batch, marks := f.awaitsSync(), s.appended, f.marksAppended
	f.unsynced.beginAppend()
	f.loop.mu.Unlock()
	if !due {
		return
	}
	err := f.file.Sync()
	f.loop.lock()
	defer f.loop.stepAndUnlock()
	defer f.unsynced.endAppend() // A failed sync must not stop flows.
	f.marksSynced = marks
	if err != nil {
		f.turnToLog()
		return
	}
	s.synced, s.needLog = batch, false
	s.timer.Reset(acksPatience)
	s.tellIf(func(one success) bool { return one.batch <= batch })
}

func (f *acksWriter) turnToLog() {
	if len(f.successes.held) > 0 {
		f.successes.needLog = true
		f.acks.Hurry(f.loop.now)
	}
}
