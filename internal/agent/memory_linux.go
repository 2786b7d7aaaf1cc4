package agent

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// isInMemory is false for a tmpfs that is read-only here. A ledger in it could not even be marked as out of date.
func isInMemory(dir string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && fs.Type == unix.TMPFS_MAGIC && fs.Flags&unix.ST_RDONLY == 0
}

// hasRoom reports whether a tmpfs can take so many more bytes. One that has no limit shows no blocks.
func hasRoom(dir string, size int) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && (fs.Blocks == 0 || fs.Bavail*uint64(fs.Bsize) >= uint64(size))
}

// bootID is empty if the kernel does not tell it.
func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
}
