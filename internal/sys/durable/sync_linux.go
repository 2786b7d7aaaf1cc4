package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// SyncData is file.Sync without the times of access and change, which would cost a second write.
func SyncData(file *os.File) error {
	if err := unix.Fdatasync(int(file.Fd())); err != nil {
		return &os.PathError{Op: "fdatasync", Path: file.Name(), Err: err}
	}
	return nil
}

// SyncFileSystem makes every write to the file system that holds path durable.
func SyncFileSystem(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(file.Fd())))
}

// DropCache makes later reads and writes of a file start from what the disk holds. After a failed sync Linux keeps the pages
// as if they had been written, so they would be read back, and no later sync would write them.
func DropCache(file *os.File) {
	_ = SyncData(file) // Only clean pages can be dropped. The error may be an earlier writer's.
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
