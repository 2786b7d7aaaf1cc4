package replica

import "golang.org/x/sys/unix"

// isInMemory reports whether a directory's files end with the boot, and are in no copy of a disk.
func isInMemory(dir string) bool {
	var info unix.Statfs_t
	return unix.Statfs(dir, &info) == nil && info.Type == unix.TMPFS_MAGIC
}
