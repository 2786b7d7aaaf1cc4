// Package durable replaces files so that a crash leaves either the old one or the whole of the new one. It writes and
// syncs a temporary file, renames that, and syncs the directory.
package durable

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

const draftPattern = ".draft-*"

// A Draft is a file that nobody sees at its path until Commit.
type Draft struct {
	*os.File
	path string
	mode fs.FileMode
	name string // beside path, or empty while the draft has none
}

// Create starts a draft beside path. Call Discard when done with it, committed or not.
func Create(path string, mode fs.FileMode) (*Draft, error) {
	file, err := os.CreateTemp(filepath.Dir(path), draftPattern)
	if err != nil {
		return nil, err
	}
	if old, err := os.Stat(path); err == nil && os.Geteuid() == 0 {
		keepOwner(file, old)
	}
	return &Draft{file, path, mode, file.Name()}, nil
}

// keepOwner lets a file's replacement be read by the same user and group, as far as this process may.
func keepOwner(file *os.File, old fs.FileInfo) {
	owner := old.Sys().(*syscall.Stat_t)
	_ = file.Chown(-1, int(owner.Gid))
	_ = file.Chown(int(owner.Uid), -1)
}

// GiveToDirectorysOwner keeps a file that root has made from locking out the daemon whose directory it is in.
func GiveToDirectorysOwner(file *os.File) {
	if dir, err := os.Stat(filepath.Dir(file.Name())); err == nil {
		keepOwner(file, dir)
	}
}

// CreateForUser is like Create, for a directory that nobody tidies. Where the file system allows, the draft has no name,
// so a process that is killed leaves nothing. It gets the mode of the file that it replaces, or else what the umask allows.
func CreateForUser(path string) (*Draft, error) {
	mode := fs.FileMode(0o666)
	old, err := os.Stat(path)
	if err == nil {
		mode = 0o600 // until it has the old file's owner
	}
	d := &Draft{path: path}
	d.File, err = openUnnamed(path, mode)
	if err != nil {
		d.name = draftName(path)
		d.File, err = os.OpenFile(d.name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	}
	if err != nil {
		return nil, err
	}
	like := old
	if old != nil {
		keepOwner(d.File, old)
	} else if like, err = d.Stat(); err != nil {
		d.Discard()
		return nil, err
	}
	d.mode = like.Mode().Perm()
	return d, nil
}

func draftName(path string) string {
	return filepath.Join(filepath.Dir(path), strings.Replace(draftPattern, "*", rand.Text(), 1))
}

// Commit puts the draft at its path, and returns once that would survive a loss of power.
func (d *Draft) Commit() error {
	if err := errors.Join(d.Chmod(d.mode), d.Sync()); err != nil {
		return err
	}
	if d.name == "" { // Only a rename replaces a file, and that takes a name. The second sync is for the count of links.
		d.name = draftName(d.path)
		if err := errors.Join(giveName(d.File, d.name), d.Sync()); err != nil {
			return err
		}
	}
	if err := d.Close(); err != nil {
		return err
	}
	return errors.Join(os.Rename(d.name, d.path), SyncDir(filepath.Dir(d.path)))
}

// Discard removes a draft that has not been committed.
func (d *Draft) Discard() {
	_ = d.Close()
	if d.name != "" {
		_ = os.Remove(d.name)
	}
}

// RemoveDrafts removes the drafts that a crash has left in a directory. Nobody may be writing there.
func RemoveDrafts(dir string) {
	drafts, _ := filepath.Glob(filepath.Join(dir, draftPattern)) // at worst they stay
	for _, path := range drafts {
		_ = os.Remove(path)
	}
}

// WriteFile replaces a node's file with text. If root writes one that was missing, it goes to the directory's owner.
func WriteFile(path string, text []byte, mode fs.FileMode) error {
	d, err := Create(path, mode)
	if err != nil {
		return err
	}
	defer d.Discard()
	if os.Geteuid() == 0 {
		if _, err := os.Stat(path); err != nil {
			GiveToDirectorysOwner(d.File)
		}
	}
	if _, err := d.Write(text); err != nil {
		return err
	}
	return d.Commit()
}

// SyncDir makes the names in a directory durable.
func SyncDir(path string) error { return SyncFile(path) }

// SyncFile makes durable what has been written to a file, through any descriptor.
func SyncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// SyncTree makes a new directory durable, with all that is in it. Unlike SyncFileSystem, it does not wait for others' writes.
func SyncTree(root string) error {
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() && !entry.Type().IsRegular() {
			return err
		}
		return SyncFile(path)
	})
	return errors.Join(err, SyncDir(filepath.Dir(filepath.Clean(root))))
}
