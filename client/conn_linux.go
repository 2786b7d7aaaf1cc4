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

// stopKeepAliveAfterEnd spares a socket the reset with which a kernel answers once it has forgotten its own, a minute after the close.
func stopKeepAliveAfterEnd(fd int) {
	if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.State == unix.BPF_TCP_CLOSE_WAIT {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 0)
	}
}
