package client

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// disconnect resets a connection however many descriptors it has. Linux does that for a connect to no address.
func disconnect(fd uintptr) {
	nowhere := unix.RawSockaddr{Family: unix.AF_UNSPEC}
	unix.Syscall(unix.SYS_CONNECT, fd, uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere))
}
