package acks

import (
	"golang.org/x/sys/unix"
)

// hasRoom reports whether a tmpfs can take so many more bytes. One that has no limit shows no blocks.
func hasRoom(dir string, size int) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && (fs.Blocks == 0 || fs.Bavail*uint64(fs.Bsize) >= uint64(size))
}
