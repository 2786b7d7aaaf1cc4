package agent

import (
	"math"
	"path/filepath"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/acks"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A task may exit as soon as it hears of its flow's success, and until a leader has saved that, only the flow's two agents
// know of it. The same goes for the bytes that a reader has had. So an agent appends each acknowledgement to a file before
// it tells the task, and each mark before the reader gets the bytes. The file then outlives a kill. It outlives a loss of
// power once it is synced, which nothing waits for, and until then the other agent's file covers that. The agent also writes
// the file anew when it stops, and while no leader answers it. A copy in memory outlives a lost disk: see package acks.
const (
	acksName   = "acks"
	acksPeriod = 250 * time.Millisecond
	// acksPatience is how long successes wait for a disk that does not answer. No others wait until it has.
	acksPatience = time.Second
	// marksPatience is the same for payload, which must not wait for long enough to break a promise of rates.
	marksPatience = 50 * time.Millisecond
	// marksPeriod is how often marks are appended that no message waits for, such as those of connections in place.
	marksPeriod = 100 * time.Millisecond
	// slowAppends is the mean time of an append beyond which payload does not wait, since that would limit its rate.
	slowAppends = 2 * time.Millisecond
	// unansweredAfter is more than two heartbeats, and than most failovers.
	unansweredAfter = 500 * time.Millisecond
)

// An acksWriter appends to the file and its copy, and holds back the messages that wait for that.
type acksWriter struct {
	owner acks.Owner
	file  *acks.File
	copy  *acks.Copy
	wake  chan struct{}

	// The agent's lock guards these.
	payload, successes waitingList
	writing            bool          // An append is in progress.
	appendTime         time.Duration // a moving mean
	wokenAt            coflow.Time

	// mu is held for an append, and guards the copy. Never take it under the agent's lock.
	mu sync.Mutex

	// These two are scratch for appendAcks.
	marks   []counts.Saved
	records []byte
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

// restoreAcks gives the core what earlier agents have saved. The path is from memoryPath, and may be empty.
func (a *Agent) restoreAcks(inMemory string) {
	f := &a.acks
	f.owner = acks.Owner{Name: a.Name(), Host: a.Host()}
	f.wake = make(chan struct{}, 1)
	a.initWaitingList(&f.payload, marksPatience)
	a.initWaitingList(&f.successes, acksPatience)
	if inMemory != "" {
		inMemory += acksSuffix
	}
	source := acks.Source{Owner: f.owner, All: a.allAcks, Version: a.acksVersion, Log: a.log}
	var saved, copied acks.Contents
	f.file, saved = acks.OpenFile(a.acksPath(), source)
	f.copy, copied = acks.OpenCopy(inMemory, a.node.Trust.Lineage, source)
	saved.Add(copied)
	// A life may be newer than the saved directory. The core skips what belongs to others.
	for _, s := range saved.Acks {
		_ = a.checkLife(s.Ticket)
	}
	for _, m := range saved.Marks {
		_ = a.checkLife(coflow.Ticket{Life: m.Life})
	}
	a.core.Counts.Restore(clock.Now(), saved.Marks)
	a.core.RestoreAcks(clock.Now(), saved.Acks)
	f.copy.Rewrite()
}

func (a *Agent) allAcks() acks.Contents {
	a.mu.Lock()
	defer a.mu.Unlock()
	saved, _ := a.core.Acks.Save()
	return acks.Contents{Acks: saved, Marks: a.core.Counts.All()}
}

func (a *Agent) acksVersion() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, version := a.core.Acks.Save()
	return version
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
	f.payload.add(tell, f.appendTime < slowAppends && (f.writing || a.core.Counts.HasUnsaved()))
}

// onceAcksAreSaved is the same for acknowledgements. Its calls also follow the earlier ones of onceMarksAreSaved.
func (a *Agent) onceAcksAreSaved(tell func()) {
	f := &a.acks
	f.successes.add(tell, f.writing || !f.payload.isEmpty() || a.core.Acks.HasNew())
}

// wakeAcksFile follows each step, so that one append takes a whole batch of frames. It returns when to call it again.
func (a *Agent) wakeAcksFile() coflow.Time {
	f := &a.acks
	isAwaited := len(f.payload.held)+len(f.successes.held) > 0 || a.core.Acks.HasNew()
	switch {
	case !isAwaited && !a.core.Counts.HasUnsaved():
	case !isAwaited && a.now < f.wokenAt+marksPeriod:
		return f.wokenAt + marksPeriod
	default:
		f.wokenAt = a.now
		clock.Wake(f.wake)
	}
	return coflow.Never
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
	news := a.core.Acks.TakeNew()
	f.marks = a.core.Counts.AppendUnsaved(f.marks[:0])
	f.payload.beginAppend()
	f.successes.beginAppend()
	f.writing = true
	a.mu.Unlock()

	f.records = f.owner.Encode(f.records[:0], acks.Contents{Acks: news, Marks: f.marks})
	var took time.Duration
	if len(f.records) > 0 {
		took = min(f.append(f.records), 4*slowAppends) // One pause of the process says nothing of the disk.
	}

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

// append returns how long the disk took.
func (f *acksWriter) append(records []byte) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.copy.Append(records)
	began := clock.Now()
	f.file.Append(records)
	return clock.Now() - began
}

// tidyAcks writes the file anew whenever that is due, until the agent stops.
func (a *Agent) tidyAcks() {
	for rest := acksPeriod; a.pause(rest); {
		a.mu.Lock()
		began := clock.Now()
		unanswered := began-a.leasedAt > unansweredAfter
		a.mu.Unlock()
		a.acks.file.Tidy(unanswered)
		rest = max(acksPeriod, 4*(clock.Now()-began)) // Millions of them must not keep the disk busy.
	}
}

// closeAcks follows the end of all other use of the file.
func (a *Agent) closeAcks() {
	f := &a.acks
	a.mu.Lock()
	f.payload.tellAll() // Their clients are gone, and their payload must be let go.
	f.successes.tellAll()
	a.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.copy.Rewrite()
	f.copy.Close()
	f.file.Close()
}
