package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/consensus/wal"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

const (
	// format numbers the layout of a data directory. It changes only if a new field of protobuf will not do.
	format    = 2
	ownerFile = "member.json"
	// disownedFile says why the log beside it is not the cluster's. See consensus.Node.Disown.
	disownedFile = "disowned"

	mendByEmptying = "if the other members are healthy, empty the directory and start again, and it will catch up from them; if there are none, move it aside and restore a backup"
	mendByBackup   = "Take a backup with the version that wrote it, move the data directories aside, and restore the backup with this version"
)

var (
	// ErrDirectoryInUse means that another process has the data directory open.
	ErrDirectoryInUse = errors.New("the data directory is in use")
	// ErrForeign means that a data directory or backup belongs to another cluster, member or version.
	ErrForeign = errors.New("not this coordinator's data")
)

// owner says whose a data directory is.
type owner struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	Member  string `json:"member,omitempty"`
}

func (o owner) accept(found owner, where string) error {
	switch {
	case found.Format < o.Format:
		return fmt.Errorf("%w: %s is in format %d and this version reads format %d; nothing was changed. %s", ErrForeign, where, found.Format, o.Format, mendByBackup)
	case found.Format > o.Format:
		return fmt.Errorf("%w: %s is in format %d and this version reads format %d; run the version that wrote it", ErrForeign, where, found.Format, o.Format)
	case found.Cluster != o.Cluster:
		return fmt.Errorf("%w: %s belongs to cluster %q, not %q; check the path", ErrForeign, where, found.Cluster, o.Cluster)
	case found.Member != o.Member:
		return fmt.Errorf("%w: %s belongs to member %q, not %q; give each member its own directory", ErrForeign, where, found.Member, o.Member)
	}
	return nil
}

// directory is all that a member keeps on disk: member.json, and the files of package wal.
type directory struct {
	*wal.Log
	lock    *os.File
	lostEnd error // why the log is known to have lost its last entries, if it is

	departure []string // the files of the last run's; see departure.go
}

func openDirectory(cfg Config) (_ *directory, disk consensus.Disk, err error) {
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, disk, err
	}
	lock, err := os.Open(cfg.Dir)
	if err != nil {
		return nil, disk, err
	}
	defer func() {
		if err != nil {
			_ = lock.Close()
		}
	}()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return nil, disk, fmt.Errorf("%w: stop the coordinator that runs on %s, or name another directory", ErrDirectoryInUse, cfg.Dir)
	} else if err != nil {
		return nil, disk, fmt.Errorf("locking %s: %w", cfg.Dir, err)
	}
	if err := claim(cfg.Dir, owner{format, cfg.Cluster, cfg.Name}); err != nil {
		return nil, disk, err
	}
	d := &directory{lock: lock}
	accept := func(disk *consensus.Disk, lostEnd error) error {
		// Such a log is like an old copy. The guard makes up for that, if the others are a majority and are asked.
		if lostEnd != nil && (cfg.TrustDisk || len(disk.Roster().Voters) < 3) {
			return lostEnd
		}
		d.lostEnd = lostEnd
		return cfg.checkProtocol(disk)
	}
	d.Log, disk, err = wal.Open(cfg.Dir, wal.Options{SegmentBytes: cfg.snapshotBytes / 4, Keep: consensus.KeptEntries, Accept: accept})
	if errors.Is(err, wal.ErrCorrupt) {
		err = fmt.Errorf("%w; %s", err, mendByEmptying)
	}
	if err != nil {
		return nil, disk, err
	}
	return d, disk, d.readDeparture(&disk.State)
}

// checkProtocol refuses a disk before the member has voted or written anything.
func (c *Config) checkProtocol(disk *consensus.Disk) error {
	var stored compat.Protocol
	note := func(data []byte) {
		if len(data) > 0 && c.WrittenIn != nil {
			stored = max(stored, c.WrittenIn(data))
		}
	}
	note(disk.Snapshot.State)
	for _, e := range disk.Entries {
		note(e.Data)
	}
	if stored == 0 || compat.OldestStored <= stored && stored <= compat.Newest {
		return nil
	}
	mend := "The cluster has been upgraded, so run the release that wrote it; the only way back is to move the directory aside and restore a backup from before then"
	if stored < compat.OldestStored {
		mend = mendByBackup
	}
	return fmt.Errorf("%w: %s is in protocol %d and this release speaks %v; nothing was changed. %s",
		ErrForeign, c.Dir, stored, compat.Supported(), mend)
}

// claim checks who owns a directory, or else records it.
func claim(dir string, self owner) error {
	path := filepath.Join(dir, ownerFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return claimEmpty(dir, self)
	} else if err != nil {
		return err
	}
	var found owner
	if err := json.Unmarshal(text, &found); err != nil {
		return fmt.Errorf("%s is damaged: %w; %s", path, err, mendByEmptying)
	}
	return self.accept(found, dir)
}

// claimEmpty refuses a directory that has data and no owner, since nothing says how to read that.
func claimEmpty(dir string, self owner) error {
	for _, name := range []string{wal.LogDir, wal.SnapshotDir} {
		files, _ := os.ReadDir(filepath.Join(dir, name)) // If it is there and cannot be read, opening the log says so.
		if len(files) > 0 {
			return fmt.Errorf("%w: %s has files in %s/, but no %s; put that back, or %s", ErrForeign, dir, name, ownerFile, mendByEmptying)
		}
	}
	text, _ := json.Marshal(self) // Strings and a number cannot fail to encode.
	return errors.Join(durable.WriteFile(filepath.Join(dir, ownerFile), text, 0o600), durable.SyncDir(filepath.Dir(dir)))
}

// checkDisowned keeps a member from starting again on a log that it has disowned, unless an operator vouches for that.
func (c *Config) checkDisowned() error {
	why, err := os.ReadFile(filepath.Join(c.Dir, disownedFile))
	switch {
	case err != nil:
		return nil
	case c.TrustDisk:
		return c.forgetDisowned()
	}
	return fmt.Errorf("%w: in an earlier run %s", ErrForeign, why)
}

func (c *Config) forgetDisowned() error {
	return errors.Join(os.RemoveAll(filepath.Join(c.Dir, disownedFile)), durable.SyncDir(c.Dir))
}

func (d *directory) close() error { return errors.Join(d.Log.Close(), d.lock.Close()) }
