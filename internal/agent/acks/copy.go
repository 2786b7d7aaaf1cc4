package acks

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	// maxCopy bounds the copy when it is written anew. That is some 400,000 acknowledgements, and takes a few milliseconds.
	maxCopy = 4 << 20
	// markRoom is about what a watermark takes of that.
	markRoom = 24
	// spareRoom is how much of its file system the copy leaves to other programs.
	spareRoom = 16 << 20
	// copyPause is how long an agent does without the copy before it tries again.
	copyPause = 5 * time.Second
	// DraftSuffix follows the copy's name while it is written anew.
	DraftSuffix = ".draft"
)

var (
	errTooManyToCopy = errors.New("the coflows that are running have too many")
	errMemoryIsShort = errors.New("its file system is nearly full")
)

// A Copy has an agent's records in the machine's memory, for when the disk comes back empty or old without a reboot. It is
// never synced, and the agent does without it whenever it is a burden. It is not safe for concurrent use.
type Copy struct {
	source Source
	path   string
	// header tells this cluster from an earlier one with the same names. Whoever removed that has removed its data
	// directories, but not what it left in memory.
	header func() []byte

	file        *os.File // nil if it must be written anew
	size, limit int      // It is written anew before it passes the limit.
	retryAt     coflow.Time
	failing     bool
}

// OpenCopy returns what earlier agents have left under that header. The path is empty if the machine has no place in memory.
func OpenCopy(path string, header func() []byte, source Source) (_ *Copy, saved Contents) {
	file, _ := os.ReadFile(path) // The disk has the same, unless it is lost too.
	c := &Copy{source: source, path: path, header: header}
	if records, ours := bytes.CutPrefix(file, header()); ours {
		saved, _ = source.Decode(records)
	}
	return c, saved
}

// Path returns where the copy is kept.
func (c *Copy) Path() string { return c.path }

// Append adds records whose contents the source has.
func (c *Copy) Append(records []byte) {
	if c.file != nil && c.size+len(records) <= c.limit {
		if _, err := c.file.Write(records); err == nil {
			c.size += len(records)
			return
		}
	}
	c.Rewrite()
}

// Rewrite replaces the copy with all that the source has, or else removes it.
func (c *Copy) Rewrite() {
	if c.path == "" || c.failing && clock.Now() < c.retryAt {
		return
	}
	c.Close()
	err := c.draft()
	if err != nil {
		c.Close()
		_ = os.Remove(c.path + DraftSuffix) // Either may not be there.
		_ = os.Remove(c.path)
		c.retryAt = clock.Now() + copyPause
	}
	if err != nil && !c.failing {
		c.source.Log.Warn("keeping no copy of acknowledgements in memory for now, so only the disk has them", "file", c.path, "error", err)
	}
	c.failing = err != nil
}

func (c *Copy) draft() (err error) {
	all := c.source.All()
	estimate := len(all.Marks) * markRoom
	for _, s := range all.Acks {
		estimate += len(s.Logs[0]) + len(s.Logs[1])
	}
	if estimate > maxCopy { // Payload waits meanwhile, so they are not even encoded.
		return errTooManyToCopy
	}
	text := c.source.Encode(c.header(), all)
	c.size, c.limit = len(text), 2*len(text)+slack
	switch {
	case c.size > maxCopy:
		return errTooManyToCopy
	case !hasRoom(filepath.Dir(c.path), c.limit+spareRoom):
		return errMemoryIsShort
	}
	c.file, err = os.OpenFile(c.path+DraftSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err := c.file.Write(text); err != nil {
		return err
	}
	return os.Rename(c.path+DraftSuffix, c.path)
}

// Close leaves the copy as it is.
func (c *Copy) Close() {
	if c.file != nil {
		c.file.Close()
		c.file = nil
	}
}
