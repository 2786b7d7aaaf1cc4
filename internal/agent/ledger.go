package agent

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// The ledger is the file in which an agent keeps its tallies of connections, so that its successor can tell the leader
// which were open when it died. Each line has a checksum and an entry. Lines are appended, and merge in any order.
//
// It is kept in the machine's memory, and not on a disk. Nothing shows that a disk is not an old copy, whereas a file in
// memory is either current or gone. See memory.go.
const (
	// ledgerName is that of the file in the data directory, which earlier releases kept. An agent that has no place in
	// memory keeps it too. Its tallies are true, but it is never taken to have them all.
	ledgerName = "connections"
	// introductionPatience is how long a connection waits for a blank agent's first lease.
	introductionPatience = 2 * time.Second
	// ledgerRetryPause follows a failed write. Writing it all anew for each connection would only add to the trouble.
	ledgerRetryPause = 25 * time.Millisecond
	// The file is written anew, without the coflows that have ended, when it has doubled and grown by ledgerSlack, or has
	// grown at all and is ledgerLifetime old.
	ledgerSlack    = 256 << 10
	ledgerLifetime = 30 * time.Second
)

// A ledgerEntry has one of its fields, but Offset comes with Since.
type ledgerEntry struct {
	Since  time.Time        `json:",omitzero"`  // The file has every tally that has been made since then. See bootTime.
	Offset *time.Duration   `json:",omitempty"` // The writer's clock.Offset, which is part of all times in the file.
	Blank  bool             `json:",omitempty"` // The writer had had no lease, nor had any agent before it. See host.Host.StartBlank.
	From   coflow.ID        `json:",omitempty"` // See host.Host.RecordsFrom.
	Tally  *host.SavedTally `json:",omitempty"`
	Spared []host.Spared    `json:",omitempty"`
	Exits  []ExitAccount    `json:",omitempty"`
}

// bootTime stands for the zero of the machine's monotonic clock, which the ledger uses since nobody can set it.
var bootTime = time.Unix(0, 0).UTC()

// A ledger is used by one goroutine, which never holds the agent's lock while it writes.
type ledger struct {
	path     string
	inMemory bool
	identity string // tells the ledger from those of other places and boots
	device   uint64 // tells it from one at the same path of another file system, such as a container's /dev/shm
	since    coflow.Time
	blank    bool // what the file says, or is to say
	from     coflow.ID
	spared   []host.Spared
	wake     chan struct{}
	next     chan struct{} // closed once the next batch has been written; the agent's lock guards it

	file      *os.File // nil if the next batch must write the file anew
	size      int
	wholeSize int // when it was last written anew
	wholeAt   coflow.Time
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

func appendAccounts(dst []byte, accounts []ExitAccount) []byte {
	if len(accounts) == 0 {
		return dst
	}
	return appendLedgerLine(dst, ledgerEntry{Exits: accounts})
}

// ledgerEntries yields the entry of each line, or nil if the line is damaged.
func ledgerEntries(file []byte) iter.Seq[*ledgerEntry] {
	return func(yield func(*ledgerEntry) bool) {
		for line := range bytes.Lines(file) {
			sum, text, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
			e := new(ledgerEntry)
			if string(sum) != fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) || json.Unmarshal(text, e) != nil {
				e = nil
			}
			if !yield(e) {
				return
			}
		}
	}
}

// parseLedger returns the tallies on the lines that are sound. The time is zero if any line may be missing.
func parseLedger(file []byte) (tallies []host.SavedTally, since time.Time) {
	whole := bytes.HasSuffix(file, []byte("\n"))
	for e := range ledgerEntries(file) {
		switch {
		case e == nil:
			whole = false
		case e.Tally != nil:
			tallies = append(tallies, *e.Tally)
		case !e.Since.IsZero():
			since = e.Since
		}
	}
	if !whole {
		return tallies, time.Time{}
	}
	return tallies, since
}

// restoreLedger gives the core what earlier agents have saved. The last one's state says which ledger it kept.
func (a *Agent) restoreLedger(last state, memory memory, noMemory error) {
	l := &a.ledger
	l.wake = make(chan struct{}, 1)
	l.next = make(chan struct{})
	onDisk := filepath.Join(a.node.Paths.Data, ledgerName)
	l.inMemory = noMemory == nil
	l.path, l.identity, l.device = memory.path, memory.identity, memory.device
	if !l.inMemory {
		l.path, l.identity = onDisk, onDisk
		a.log.Warn("there is no place in memory for the record of connections, so a restart fails the coflows that depend on it", "error", noMemory)
	}
	if _, err := os.Stat(l.path + findingsSuffix); l.inMemory && (err != nil || len(memory.rivals) > 0) {
		l.markIncomplete() // Without the findings, nothing shows whether the last agent had a pool.
	}
	for _, rival := range memory.rivals {
		_ = removeLedger(rival) // If it stays, the next agent doubts its ledger too.
	}
	file, err := os.ReadFile(l.path)
	tallies, since := parseLedger(file)
	now := clock.Now()
	l.since = now
	former, formerErr := os.ReadFile(onDisk)
	wasLastKept := last.Ledger == l.identity && (last.LedgerDevice == l.device || last.LedgerDevice == 0)
	hasNoPast := errors.Is(err, fs.ErrNotExist)
	for e := range ledgerEntries(file) {
		if e != nil {
			hasNoPast = hasNoPast || e.Blank
			a.accounts.add(e.Exits...)
		}
	}
	if hasNoPast && formerErr != nil && last.Ledger == "" {
		a.core.StartBlank()
	}
	switch {
	case a.core.IsBlank() && err != nil:
	case formerErr != nil && !since.IsZero() && (wasLastKept || last.Ledger == ""):
		var shift time.Duration
		for e := range ledgerEntries(file) {
			if e.Offset != nil {
				shift = clock.Offset() - *e.Offset
			}
			l.from = cmp.Or(e.From, l.from)
			for _, s := range e.Spared {
				s.Begin += shift
				l.spared = append(l.spared, s)
			}
		}
		l.since = since.Sub(bootTime) + shift
	default:
		more, _ := parseLedger(former)
		tallies = append(tallies, more...)
		a.log.Warn("the record of connections is incomplete, as after a reboot; a coflow that depends on it fails", "file", l.path)
	}
	a.core.RestoreTallies(now, tallies, l.since)
	a.core.CoverFrom(l.from)
	a.core.RestoreSpared(l.spared)
	if !l.inMemory {
		return
	}
	a.writeLedger()
	if !l.failing {
		_ = os.Remove(onDisk) // If it stays, the next agent doubts its ledger too.
	}
}

// nameLedger follows all that can make the records begin anew. The name changes whenever they do.
func (a *Agent) nameLedger() {
	if l := &a.ledger; l.inMemory {
		sum := sha256.Sum256(fmt.Appendf(nil, "%s %d", l.identity, l.since-clock.Offset()))
		a.core.NameLedger(binary.BigEndian.Uint64(sum[:]))
	}
}

// ErrUnheard is the refusal of an agent that could not vouch for a connection. See host.Host.StartBlank.
var ErrUnheard = errors.New("this agent is new or has lost all its records, and no coordinator has answered it yet; try again")

// awaitIntroduction returns nil once the agent may take connections for a coflow. A standing one keeps no tallies.
func (a *Agent) awaitIntroduction(id coflow.ID) error {
	if id.Standing() || !a.isBlank() {
		return nil
	}
	select {
	case <-a.leased:
	case <-time.After(introductionPatience):
	case <-a.ctx.Done():
	}
	if a.isBlank() {
		return ErrUnheard
	}
	return nil
}

func (a *Agent) isBlank() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.core.IsBlank()
}

// saveTalliesAndUnlock is stepAndUnlock, and returns once the next agent would have the tallies, or know that it lacks some.
func (a *Agent) saveTalliesAndUnlock() {
	if !a.core.HasUnsavedTallies() || !a.ledger.inMemory {
		a.stepAndUnlock()
		return
	}
	written := a.ledger.next
	a.stepAndUnlock()
	select {
	case <-written:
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

func (a *Agent) closeLedger() {
	a.writeLedger()
	if file := a.ledger.file; file != nil {
		file.Close()
	}
}

// writeLedger writes one batch.
func (a *Agent) writeLedger() {
	l := &a.ledger
	a.mu.Lock()
	tallies := a.core.SaveTallies()
	blank := a.core.IsBlank()
	anew := l.file == nil || blank != l.blank
	if anew {
		tallies = a.core.AllTallies()
	}
	accounts := a.accounts.save(anew)
	from := a.core.RecordsFrom()
	written := l.next
	l.next = make(chan struct{})
	a.mu.Unlock()
	if blank && !l.inMemory { // A file on the disk would be a trace, and the next agent would take connections before any leader had heard the host.
		close(written)
		return
	}
	l.blank = blank
	text := appendAccounts(appendTallies(nil, tallies), accounts)
	if from != l.from {
		l.from = from
		text = appendLedgerLine(text, ledgerEntry{From: from})
	}
	var err error
	if anew {
		err = l.replace(tallies, accounts)
	} else if len(text) > 0 {
		err = l.append(text)
	}
	if err != nil {
		l.markIncomplete()
	}
	close(written)
	if err != nil && !l.failing {
		a.log.Warn("cannot record connections; if this agent dies, their coflows may fail", "file", l.path, "error", err)
	}
	l.failing = err != nil
	if l.failing {
		a.pause(ledgerRetryPause)
	} else if l.size > 2*l.wholeSize+ledgerSlack || l.size > l.wholeSize && clock.Now() > l.wholeAt+ledgerLifetime {
		a.compactLedger()
	}
}

// compactLedger keeps the old file if it cannot write a new one.
func (a *Agent) compactLedger() {
	l := &a.ledger
	a.mu.Lock()
	tallies, accounts := a.core.AllTallies(), a.accounts.all()
	a.mu.Unlock()
	if l.replace(tallies, accounts) != nil {
		l.wholeSize = l.size
		l.wholeAt = clock.Now()
	}
}

func (l *ledger) append(text []byte) error {
	n, err := l.file.Write(text)
	l.size += n
	return err
}

// replace leaves the ledger with no file if the old one may no longer be at its path.
func (l *ledger) replace(tallies []host.SavedTally, accounts []ExitAccount) error {
	text := appendLedgerLine(nil, ledgerEntry{Since: bootTime.Add(l.since), Offset: new(clock.Offset())})
	if l.blank {
		text = appendLedgerLine(text, ledgerEntry{Blank: true})
	}
	if len(l.spared) > 0 {
		text = appendLedgerLine(text, ledgerEntry{Spared: l.spared})
	}
	text = appendTallies(appendLedgerLine(text, ledgerEntry{From: l.from}), tallies)
	text = appendAccounts(text, accounts)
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

// markIncomplete takes the last newline off the file, which needs no room, and has the next batch write it anew.
func (l *ledger) markIncomplete() {
	if l.file != nil {
		l.file.Close()
		l.file = nil
	}
	if text, err := os.ReadFile(l.path); err != nil || os.Truncate(l.path, int64(len(bytes.TrimRight(text, "\n")))) != nil {
		_ = os.Remove(l.path) // This needs no descriptor.
	}
}
