package entrances

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// A FenceNote keeps the highest fenced coflow on the disk, so that a host which boots with its clock behind still asks the
// leader about those up to it. The note may be old, so it never lets a ticket pass. It is not safe for concurrent use.
type FenceNote struct {
	path   string
	log    *slog.Logger
	saved  notedFences
	warned bool
}

type notedFences struct{ Highest coflow.ID }

// OpenFenceNote also returns what earlier agents have noted, or 0.
func OpenFenceNote(path string, log *slog.Logger) (*FenceNote, coflow.ID) {
	n := &FenceNote{path: path, log: log}
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &n.saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("ignoring the note of sealed coflows, so after a boot only the clock tells old tickets from new", "file", path, "error", err)
	}
	return n, n.saved.Highest
}

// Save waits for the disk if highest has changed.
func (n *FenceNote) Save(highest coflow.ID) {
	next := notedFences{highest}
	if next == n.saved {
		return
	}
	text, _ := json.Marshal(next) // Plain data cannot fail to encode.
	err := durable.WriteFile(n.path, text, 0o600)
	if err == nil {
		n.saved = next
	} else if !n.warned {
		n.log.Warn("cannot note the sealed coflows, so after a boot only the clock would tell old tickets from new", "error", err)
	}
	n.warned = err != nil
}
