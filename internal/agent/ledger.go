package agent

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// The ledger is the file in which an agent keeps its tallies of connections, so that its successor can tell the leader
// which were open when it died. Each line has a checksum and an entry. Lines are appended, and merge in any order.
const (
	ledgerName = "connections"
	// ledgerPatience is how long a connection waits for the disk. After that the leader and the exit are its only witnesses.
	ledgerPatience = 250 * time.Millisecond
	// ledgerSyncPeriod is how soon lines are synced while a leader answers. While none does, a connection waits for the sync.
	ledgerSyncPeriod = 250 * time.Millisecond
	// The file is written anew, without the coflows that have ended, when it has doubled and grown by ledgerSlack, or has
	// grown at all and is ledgerLifetime old.
	ledgerSlack    = 256 << 10
	ledgerLifetime = 30 * time.Second
)

// A ledgerEntry has one of its two fields.
type ledgerEntry struct {
	Since time.Time        `json:",omitzero"` // The file has every tally that has been made since then.
	Tally *host.SavedTally `json:",omitempty"`
}

// A ledger is used by one goroutine, which never holds the agent's lock while it waits for the disk.
type ledger struct {
	path  string
	since time.Time
	wake  chan struct{}

	// The agent's lock guards these two.
	next     chan struct{} // closed once the next batch has been written
	mustSync bool          // That batch must be synced first.

	file      *os.File // nil if the next batch must write the file anew
	size      int
	wholeSize int // when it was last written anew
	wholeAt   coflow.Time
	unsynced  atomic.Pointer[os.File]
	failing   bool
}

func appendLedgerLine(dst []byte, e ledgerEntry) []byte {
	text, _ := json.Marshal(e) // Plain data cannot fail to encode.
	return fmt.Appendf(dst, "%08x %s\n", crc32.ChecksumIEEE(text), text)
}

func appendTallies(dst []byte, tallies []host.SavedTally) []byte {
	for i := range tallies {
		dst = appendLedgerLine(dst, ledgerEntry{Tally: &tallies[i]})
	}
	return dst
}

// parseLedger returns the tallies on the lines that are sound. The time is zero if any line may be missing.
func parseLedger(file []byte) (tallies []host.SavedTally, since time.Time) {
	whole := bytes.HasSuffix(file, []byte("\n"))
	for line := range bytes.Lines(file) {
		sum, text, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
		var e ledgerEntry
		switch {
		case string(sum) != fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) || json.Unmarshal(text, &e) != nil:
			whole = false
		case e.Tally != nil:
			tallies = append(tallies, *e.Tally)
		default:
			since = e.Since
		}
	}
	if !whole {
		return tallies, time.Time{}
	}
	return tallies, since
}

// restoreLedger gives the core what earlier agents have saved.
func (a *Agent) restoreLedger() {
	l := &a.ledger
	l.path = filepath.Join(a.node.Paths.Data, ledgerName)
	l.wake = make(chan struct{}, 1)
	l.next = make(chan struct{})
	file, err := os.ReadFile(l.path)
	tallies, since := parseLedger(file)
	l.since = since
	now := clock.Now()
	if since.IsZero() {
		l.since = time.Now()
		if !errors.Is(err, fs.ErrNotExist) {
			a.log.Warn("the record of connections is incomplete; a coflow that depends on it fails", "file", l.path, "error", err)
		}
	} else {
		l.file, _ = os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0) // Without it the first batch writes the file anew.
		l.size = len(file)
		l.wholeAt = now
	}
	a.core.RestoreTallies(now, tallies, now-time.Since(l.since))
	clock.Wake(l.wake)
}

// saveTalliesAndUnlock is stepAndUnlock, and returns once the tallies would outlive this agent, or the disk is overdue.
func (a *Agent) saveTalliesAndUnlock() {
	if !a.core.HasUnsavedTallies() {
		a.stepAndUnlock()
		return
	}
	written := a.ledger.next
	a.ledger.mustSync = a.ledger.mustSync || a.now-a.leasedAt > unansweredAfter
	a.stepAndUnlock()
	overdue := time.NewTimer(ledgerPatience)
	defer overdue.Stop()
	select {
	case <-written:
	case <-overdue.C:
	case <-a.ctx.Done():
	}
}

// keepLedger writes tallies as they change, until the agent stops.
func (a *Agent) keepLedger() {
	tidy := time.NewTicker(time.Second)
	defer tidy.Stop()
	for {
		select {
		case <-a.ledger.wake:
		case <-tidy.C:
		case <-a.ctx.Done():
			return
		}
		a.writeLedger()
	}
}

// syncLedger syncs the file in the background, so that no connection waits behind that.
func (a *Agent) syncLedger() {
	for a.pause(ledgerSyncPeriod) {
		if file := a.ledger.unsynced.Swap(nil); file != nil {
			_ = file.Sync() // It may have been replaced meanwhile. A line that is lost is noticed by its checksum.
		}
	}
}

func (a *Agent) closeLedger() {
	a.writeLedger()
	if file := a.ledger.file; file != nil {
		_ = file.Sync() // as in syncLedger
		file.Close()
	}
}

// writeLedger writes one batch.
func (a *Agent) writeLedger() {
	l := &a.ledger
	a.mu.Lock()
	tallies := a.core.SaveTallies()
	if l.file == nil {
		tallies = a.core.AllTallies()
	}
	since := time.Now().Add(a.core.RecordsBegin() - clock.Now())
	written, mustSync := l.next, l.mustSync
	l.next, l.mustSync = make(chan struct{}), false
	a.mu.Unlock()
	text := appendTallies(nil, tallies)
	if since.Before(l.since.Add(-time.Second)) {
		l.since = since
		text = appendLedgerLine(text, ledgerEntry{Since: since})
	}
	var err error
	if l.file == nil {
		err = l.replace(tallies)
	} else if len(text) > 0 {
		err = l.append(text, mustSync)
	}
	close(written)
	if err != nil && !l.failing {
		a.log.Warn("cannot record connections; if this agent dies, their coflows may fail", "file", l.path, "error", err)
	}
	l.failing = err != nil
	if l.failing {
		l.markIncomplete()
		a.pause(ledgerPatience / 10) // Writing it all anew for each connection would only add to the trouble.
	} else if l.size > 2*l.wholeSize+ledgerSlack || l.size > l.wholeSize && clock.Now() > l.wholeAt+ledgerLifetime {
		a.compactLedger()
	}
}

// compactLedger keeps the old file if it cannot write a new one.
func (a *Agent) compactLedger() {
	l := &a.ledger
	a.mu.Lock()
	tallies := a.core.AllTallies()
	a.mu.Unlock()
	if l.replace(tallies) != nil {
		l.wholeSize = l.size
		l.wholeAt = clock.Now()
	}
}

func (l *ledger) append(text []byte, sync bool) error {
	n, err := l.file.Write(text)
	l.size += n
	if err == nil && sync {
		return l.file.Sync()
	}
	l.unsynced.Store(l.file)
	return err
}

// replace leaves the ledger with no file if the old one may no longer be at its path.
func (l *ledger) replace(tallies []host.SavedTally) error {
	text := appendTallies(appendLedgerLine(nil, ledgerEntry{Since: l.since}), tallies)
	err := durable.WriteFile(l.path, text, 0o600)
	if l.file == nil && err != nil {
		return err
	}
	if l.file != nil {
		l.file.Close()
	}
	var openErr error
	l.file, openErr = os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0)
	if err == nil {
		l.size, l.wholeSize, l.wholeAt = len(text), len(text), clock.Now()
	}
	return errors.Join(err, openErr)
}

// markIncomplete takes the last newline off the file, which a full disk allows, and has the next batch write it anew.
func (l *ledger) markIncomplete() {
	if l.file != nil {
		_ = l.file.Truncate(int64(max(l.size-1, 0))) // A disk that refuses this too leaves nothing to try.
		l.file.Close()
		l.file = nil
	}
}
