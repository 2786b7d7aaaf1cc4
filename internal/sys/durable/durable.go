// Package durable replaces files so that a crash leaves either the old one or the whole of the new one. It writes and
// syncs a temporary file, renames that, and syncs the directory.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const draftPattern = ".draft-*"

// A Draft is a file that nobody sees at its path until Commit.
type Draft struct {
	*os.File
	path string
	mode fs.FileMode
}

// Create starts a draft beside path. Call Discard when done with it, committed or not.
func Create(path string, mode fs.FileMode) (*Draft, error) {
	file, err := os.CreateTemp(filepath.Dir(path), draftPattern)
	if err != nil {
		return nil, err
	}
	if old, err := os.Stat(path); err == nil && os.Geteuid() == 0 {
		// A file that root replaces must stay readable by the user whose it was.
		owner := old.Sys().(*syscall.Stat_t)
		_ = file.Chown(int(owner.Uid), int(owner.Gid))
	}
	return &Draft{file, path, mode}, nil
}

// Commit puts the draft at its path, and returns once that would survive a loss of power.
func (d *Draft) Commit() error {
	if err := errors.Join(d.Chmod(d.mode), d.Sync(), d.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(d.Name(), d.path), SyncDir(filepath.Dir(d.path)))
}

// Discard removes a draft that has not been committed.
func (d *Draft) Discard() {
	_ = d.Close()
	_ = os.Remove(d.Name())
}

// RemoveDrafts removes the drafts that a crash has left in a directory. Nobody may be writing there.
func RemoveDrafts(dir string) {
	drafts, _ := filepath.Glob(filepath.Join(dir, draftPattern)) // at worst they stay
	for _, path := range drafts {
		_ = os.Remove(path)
	}
}

// WriteFile replaces the file at path with text.
func WriteFile(path string, text []byte, mode fs.FileMode) error {
	d, err := Create(path, mode)
	if err != nil {
		return err
	}
	defer d.Discard()
	if _, err := d.Write(text); err != nil {
		return err
	}
	return d.Commit()
}

// SyncDir makes the names in a directory durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
