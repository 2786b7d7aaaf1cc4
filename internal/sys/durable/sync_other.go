//go:build !linux

package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// SyncData is file.Sync.
func SyncData(file *os.File) error { return file.Sync() }

// SyncFileSystem syncs every file system, since only Linux can sync a single one.
func SyncFileSystem(string) error { return unix.Sync() }

// DropCache does nothing, since only Linux offers it.
func DropCache(*os.File) {}
