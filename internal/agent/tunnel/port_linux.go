package tunnel

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// dropSegments makes a socket, and those that it accepts later, drop the segments that have one of the flags.
func dropSegments(raw syscall.RawConn, flags tcpFlags) (err error) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 13},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: uint32(flags), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)},
	}
	closed := raw.Control(func(fd uintptr) {
		if flags != 0 {
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
		} else if err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0); err == unix.ENOENT {
			err = nil // It had none.
		}
	})
	return errors.Join(closed, err)
}

// bytesWaiting is how much a read of a socket could return now.
func bytesWaiting(raw syscall.RawConn) (n int) {
	raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	return n
}

// orphansKeepTheirOwners finds out whether the kernel names the owner of a socket that has been closed, and whose FIN has
// not been acknowledged. Older kernels name root.
var orphansKeepTheirOwners = sync.OnceValue(func() bool {
	config := net.ListenConfig{Control: func(network, address string, raw syscall.RawConn) error {
		return errors.Join(resetOnClose(network, address, raw), dropSegments(raw, flagFIN))
	}}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", "127.0.0.1:0")
	if err != nil {
		return false
	}
	defer listener.Close()
	dialer := net.Dialer{Timeout: handshakeTimeout, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { unix.Fchown(int(fd), 1, -1) }) // Only root can, and only root needs to.
	}}
	conn, err := dialer.Dial("tcp", listener.Addr().String())
	if err != nil {
		return false
	}
	conn.Close()
	answer, err := lookUp(conn.LocalAddr().(*net.TCPAddr).AddrPort(), conn.RemoteAddr().(*net.TCPAddr).AddrPort(), 0)
	return err == nil && answer.User != 0
})
