package entrances

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// A FenceNote keeps the time of the last fence on the disk, so that a host which boots with its clock behind still asks the
// leader about older tickets. The note may be old, so it never lets a ticket pass. It is not safe for concurrent use.
type FenceNote struct {
	path   string
	log    *slog.Logger
	added  uint64 // as of the last write
	warned bool
}

type notedFences struct{ Until coflow.Arrival }

// OpenFenceNote also returns what earlier agents have noted, or 0.
func OpenFenceNote(path string, log *slog.Logger) (*FenceNote, coflow.Arrival) {
	var noted notedFences
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &noted)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("ignoring the note of sealed coflows, so after a boot only the clock tells old tickets from new", "file", path, "error", err)
	}
	return &FenceNote{path: path, log: log}, noted.Until
}

// Save waits for the disk if fences have been added.
func (n *FenceNote) Save(added uint64, wall time.Time) {
	if added == n.added {
		return
	}
	text, _ := json.Marshal(notedFences{coflow.Arrival(wall.UnixMicro())}) // Plain data cannot fail to encode.
	err := durable.WriteFile(n.path, text, 0o600)
	if err == nil {
		n.added = added
	} else if !n.warned {
		n.log.Warn("cannot note the sealed coflows, so after a boot only the clock would tell old tickets from new", "error", err)
	}
	n.warned = err != nil
}
