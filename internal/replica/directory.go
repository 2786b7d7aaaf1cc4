package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/hashicorp/raft"
	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/durable"
	"github.com/shufflefair/shufflefair/internal/replica/wal"
)

const (
	// format numbers the layout of a data directory and of a backup.
	format    = 1
	ownerFile = "member.json"

	mendByEmptying = "if the other members are healthy, empty the directory and start again, and it will catch up from them"
)

var (
	// ErrDirectoryInUse means that another process has the data directory open.
	ErrDirectoryInUse = errors.New("the data directory is in use")
	// ErrForeign means that a data directory or backup belongs to another cluster, member or version.
	ErrForeign = errors.New("not this coordinator's data")
)

// termKey is where the library stores the current term.
var termKey = []byte("CurrentTerm")

// owner says whose a data directory is.
type owner struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	Member  string `json:"member,omitempty"`
}

func (o owner) accept(found owner, where string) error {
	switch {
	case found.Format != o.Format:
		return fmt.Errorf("%w: %s is in format %d and this version reads format %d; run the version that wrote it", ErrForeign, where, found.Format, o.Format)
	case found.Cluster != o.Cluster:
		return fmt.Errorf("%w: %s belongs to cluster %q, not %q; check the path", ErrForeign, where, found.Cluster, o.Cluster)
	case found.Member != o.Member:
		return fmt.Errorf("%w: %s belongs to member %q, not %q; give each member its own directory", ErrForeign, where, found.Member, o.Member)
	}
	return nil
}

// directory is all that a member keeps on disk: member.json, log/ and snapshots/.
type directory struct {
	lock      *os.File
	log       *wal.Log
	snapshots *raft.FileSnapshotStore
}

func openDirectory(cfg Config) (_ *directory, err error) {
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	d := new(directory)
	if d.lock, err = os.Open(cfg.Dir); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = d.close()
		}
	}()
	if err := unix.Flock(int(d.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("%w: stop the coordinator that runs on %s, or name another directory", ErrDirectoryInUse, cfg.Dir)
	} else if err != nil {
		return nil, fmt.Errorf("locking %s: %w", cfg.Dir, err)
	}
	if err := claim(filepath.Join(cfg.Dir, ownerFile), owner{format, cfg.Cluster, cfg.Name}); err != nil {
		return nil, err
	}
	if d.snapshots, err = raft.NewFileSnapshotStoreWithLogger(cfg.Dir, 1, libraryLogger(cfg.Logger)); err != nil {
		return nil, err
	}
	unfinished, _ := filepath.Glob(filepath.Join(cfg.Dir, "snapshots", "*.tmp"))
	for _, path := range unfinished {
		_ = os.RemoveAll(path) // they only waste space
	}
	d.log, err = wal.Open(filepath.Join(cfg.Dir, "log"), wal.Options{
		SegmentBytes: cfg.snapshotBytes / 4,
		Keep:         maxProposals,
		BeforeWrite:  cfg.BeforeWrite,
	})
	if errors.Is(err, wal.ErrCorrupt) {
		return nil, fmt.Errorf("%w; %s", err, mendByEmptying)
	} else if err != nil {
		return nil, err
	}
	if d.last() == (Position{}) { // a term without a log would keep it from forming a cluster, and the guard knows better
		_ = d.log.SetUint64(termKey, 0)
	}
	return d, errors.Join(d.dropOvertakenLog(), durable.SyncDir(cfg.Dir), durable.SyncDir(filepath.Dir(cfg.Dir)))
}

// claim checks who owns a directory, or else records it.
func claim(path string, self owner) error {
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		text, _ = json.Marshal(self) // it has only strings and a number
		return durable.WriteFile(path, text, 0o600)
	} else if err != nil {
		return err
	}
	var found owner
	if err := json.Unmarshal(text, &found); err != nil {
		return fmt.Errorf("%s is damaged: %w; %s", path, err, mendByEmptying)
	}
	return self.accept(found, filepath.Dir(path))
}

// dropOvertakenLog empties a log that does not lead up to the snapshot, as when a crash came between the two.
func (d *directory) dropOvertakenLog() error {
	at, err := d.snapshotPosition()
	first, _ := d.log.FirstIndex()
	if err != nil || first == 0 || first == at.Index+1 {
		return err
	}
	if first > at.Index {
		return fmt.Errorf("the log starts at entry %d, but no snapshot reaches it; %s", first, mendByEmptying)
	}
	if d.holds(at) {
		return nil
	}
	return d.log.DeleteRange(first, math.MaxUint64)
}

func (d *directory) snapshotPosition() (Position, error) {
	newestFirst, err := d.snapshots.List()
	if len(newestFirst) == 0 {
		return Position{}, err
	}
	return Position{newestFirst[0].Term, newestFirst[0].Index}, nil
}

// last returns where the log ends. If the snapshot cannot be read it errs low, which only makes the guard wait.
func (d *directory) last() Position {
	if term, index := d.log.Last(); index > 0 {
		return Position{term, index}
	}
	at, _ := d.snapshotPosition()
	return at
}

func (d *directory) close() (err error) {
	if d.log != nil {
		err = d.log.Close()
	}
	return errors.Join(err, d.lock.Close())
}
