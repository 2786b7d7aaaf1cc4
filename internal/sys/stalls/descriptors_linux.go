package stalls

import "golang.org/x/sys/unix"

// descriptors take 0.5 MB of the kernel's memory.
const descriptors = 1 << 16

// GrowDescriptors enlarges the process's table of descriptors now. Linux doubles it on demand, and each time stops for about
// 30 ms the thread that has opened a socket, which keeps its place in Go's scheduler meanwhile. The call takes as long once.
func GrowDescriptors() {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It cannot fail.
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, descriptors))-1); err == nil {
		unix.Close(fd)
	}
}
