package homes

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

const (
	// The file is written anew when it has doubled and grown by diskSlack.
	diskSlack = 256 << 10
	// diskPause is how long a disk that has failed is left alone.
	diskPause = time.Second
)

// A disk has the records that must outlast a reboot, as lines of one file. Records that come together share one append and
// one sync, and nobody who holds a lock waits for either. Only calls to the leader are kept here, since those are safe to
// repeat: the file may be old, and a removal is not synced.
type disk struct {
	path string
	log  *slog.Logger
	wake chan struct{}

	mu        sync.Mutex
	lines     map[string][]byte // of all records, by name
	unwritten map[string]func() // the records that the next append takes, and what waits for each
	written   map[string]bool   // the records that the file may have
	removals  []byte            // lines for the next append

	// These belong to run.
	file        *os.File // nil if it must be written anew
	size, limit int
}

// A line without a record removes the one of its name.
type line struct {
	Name   string
	Record json.RawMessage `json:",omitempty"`
	Sum    uint32
}

func (l line) sum() uint32 { return crc32.ChecksumIEEE(append([]byte(l.Name), l.Record...)) }

func (l line) encode() []byte {
	l.Sum = l.sum()
	text, _ := json.Marshal(l) // Its record has just been encoded.
	return append(text, '\n')
}

// openDisk returns what earlier agents have left. It skips a line that a loss of power has torn.
func openDisk(path string, log *slog.Logger) (*disk, map[string]json.RawMessage) {
	d := &disk{path: path, log: log, wake: make(chan struct{}, 1), lines: map[string][]byte{}, unwritten: map[string]func(){}, written: map[string]bool{}}
	text, err := os.ReadFile(path)
	records := map[string]json.RawMessage{}
	for one := range bytes.Lines(text) {
		var l line
		switch {
		case json.Unmarshal(one, &l) != nil || l.Sum != l.sum():
			err = errors.New("a line is damaged")
		case l.Record == nil:
			delete(records, l.Name)
			delete(d.lines, l.Name)
		default:
			records[l.Name], d.lines[l.Name] = l.Record, l.encode()
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("ignoring calls that the last agent has saved", "file", path, "error", err)
	}
	return d, records
}

// put calls synced, with no lock held, once a record would outlast a loss of power. It may not if the record is removed first.
func (d *disk) put(name string, record any, synced func()) {
	text, _ := json.Marshal(record) // Records are plain data.
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lines[name], d.unwritten[name] = line{Name: name, Record: text}.encode(), synced
	clock.Wake(d.wake)
}

func (d *disk) remove(name string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.written[name] {
		d.removals = append(d.removals, line{Name: name}.encode()...)
		clock.Wake(d.wake)
	}
	delete(d.lines, name)
	delete(d.unwritten, name)
	delete(d.written, name)
}

// run writes until ctx ends, and then once more.
func (d *disk) run(ctx context.Context) {
	defer func() { d.file.Close() }()
	for failing := false; ; {
		last, err := ctx.Err() != nil, d.write()
		if err != nil && !failing {
			d.log.Warn("cannot save jobs' calls on the disk, so provisional registrations will wait for the leader", "file", d.path, "error", err)
		}
		failing = err != nil
		switch {
		case last:
			return
		case failing:
			clock.Pause(ctx, diskPause)
		default:
			await(ctx, d.wake)
		}
	}
}

func (d *disk) write() (err error) {
	d.mu.Lock()
	text, waiting, anew := d.removals, d.unwritten, d.file == nil || d.size > d.limit
	d.removals, d.unwritten = nil, map[string]func(){}
	names := maps.Keys(waiting)
	if anew {
		text, names = nil, maps.Keys(d.lines)
	}
	for name := range names {
		text, d.written[name] = append(text, d.lines[name]...), true
	}
	d.mu.Unlock()

	if anew {
		err = d.replace(text)
	} else {
		err = d.append(text, len(waiting) > 0)
	}
	if err != nil {
		d.startOver(waiting)
		return err
	}
	for _, synced := range waiting {
		synced()
	}
	return nil
}

func (d *disk) replace(text []byte) (err error) {
	d.file.Close()
	d.file, d.size, d.limit = nil, len(text), 2*len(text)+diskSlack
	if err := durable.WriteFile(d.path, text, 0o600); err != nil {
		return err
	}
	d.file, err = os.OpenFile(d.path, os.O_WRONLY|os.O_APPEND, 0)
	return err
}

func (d *disk) append(text []byte, sync bool) error {
	d.size += len(text)
	if _, err := d.file.Write(text); err != nil || !sync {
		return err
	}
	return durable.SyncData(d.file)
}

// startOver has the file written anew, since a second sync would not bring back the pages that the kernel has dropped.
func (d *disk) startOver(waiting map[string]func()) {
	d.file.Close()
	d.file = nil
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, synced := range waiting {
		if d.lines[name] != nil && d.unwritten[name] == nil {
			d.unwritten[name] = synced
		}
	}
}
