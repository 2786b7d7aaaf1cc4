package agent

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The file of acknowledgements and marks has a copy in the machine's memory, for when the disk comes back
// empty or old without a reboot. A new agent merges the two. All that either says stays true, so the copy
// need not be whole or current, and an agent does without it whenever it is a burden.
//
// It has the file's records, after a header. It is written anew on the same terms as the file, but never synced.
const (
	// maxAcksCopy bounds the copy when it is written anew. That is some 400,000 acknowledgements, and takes a few milliseconds.
	maxAcksCopy = 4 << 20
	// markRoom is about what a mark takes of that.
	markRoom = 24
	// othersRoom is how much of the file system the copy leaves free for other programs.
	othersRoom = 16 << 20
	// acksCopyPause is how long an agent does without the copy before it tries again.
	acksCopyPause = 5 * time.Second
)

var (
	errTooManyToCopy = errors.New("the coflows that are running have too many")
	errMemoryIsShort = errors.New("its file system is nearly full")
)

// An acksCopy belongs to the goroutine that appends to the file.
type acksCopy struct {
	path        string   // empty if the machine has no place in memory
	file        *os.File // nil if it must be written anew
	size, limit int      // It is written anew before it passes the limit.
	retryAt     coflow.Time
	failing     bool
}

// acksCopyHeader tells this cluster from an earlier one with the same names. Whoever removed that has removed its data
// directories, but not what it left in memory. The records' checksums name the host, and their entries the life.
func (a *Agent) acksCopyHeader() []byte { return a.node.Trust.Lineage() }

// readAcksCopy returns the records of the copy, if there is one of this cluster's.
func (a *Agent) readAcksCopy() []byte {
	file, _ := os.ReadFile(a.acks.copy.path)
	if records, ours := bytes.CutPrefix(file, a.acksCopyHeader()); ours {
		return records
	}
	return nil
}

// appendToAcksCopy adds records whose contents the core has.
func (a *Agent) appendToAcksCopy(records []byte) {
	c := &a.acks.copy
	if c.file != nil && c.size+len(records) <= c.limit {
		if _, err := c.file.Write(records); err == nil {
			c.size += len(records)
			return
		}
	}
	a.rewriteAcksCopy()
}

// rewriteAcksCopy replaces the copy with all that the core has, or else removes it.
func (a *Agent) rewriteAcksCopy() {
	c := &a.acks.copy
	if c.path == "" || c.failing && clock.Now() < c.retryAt {
		return
	}
	c.close()
	err := a.draftAcksCopy()
	if err != nil {
		c.close()
		_ = os.Remove(c.path + draftSuffix) // Either may not be there.
		_ = os.Remove(c.path)
		c.retryAt = clock.Now() + acksCopyPause
	}
	if err != nil && !c.failing {
		a.log.Warn("keeping no copy of acknowledgements in memory for now, so only the disk has them", "file", c.path, "error", err)
	}
	c.failing = err != nil
}

func (a *Agent) draftAcksCopy() (err error) {
	c := &a.acks.copy
	a.mu.Lock()
	acks, _ := a.core.SaveAcks()
	marks := a.core.AllMarks()
	a.mu.Unlock()
	estimate := len(marks) * markRoom
	for _, s := range acks {
		estimate += len(s.Logs[0]) + len(s.Logs[1])
	}
	if estimate > maxAcksCopy { // Payload waits meanwhile, so they are not even encoded.
		return errTooManyToCopy
	}
	text := a.encodeAcks(a.acksCopyHeader(), acks, marks)
	c.size, c.limit = len(text), 2*len(text)+acksSlack
	switch {
	case c.size > maxAcksCopy:
		return errTooManyToCopy
	case !hasRoom(filepath.Dir(c.path), c.limit+othersRoom):
		return errMemoryIsShort
	}
	c.file, err = os.OpenFile(c.path+draftSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err := c.file.Write(text); err != nil {
		return err
	}
	return os.Rename(c.path+draftSuffix, c.path)
}

func (c *acksCopy) close() {
	if c.file != nil {
		c.file.Close()
		c.file = nil
	}
}
