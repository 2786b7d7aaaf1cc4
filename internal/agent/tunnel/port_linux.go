package tunnel

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// dropSegments makes a socket, and those that it accepts later, drop the segments that have one of the flags.
// Newer kernels allow that only with CAP_NET_ADMIN. Without it, nothing is dropped.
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
	if err == unix.EPERM {
		return closed
	}
	return errors.Join(closed, err)
}

// MayFilter reports whether the kernel lets this process drop a TCP socket's segments, and so hold back a program's close.
func MayFilter() bool {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	passAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &passAll}) != unix.EPERM
}

// hasDropped reports whether a socket may have dropped a segment.
func hasDropped(conn *net.TCPConn) bool {
	drops, err := dropsOf(conn)
	return err != nil || drops > 0
}

// dropsOf returns how many segments a socket has dropped.
func dropsOf(conn syscall.Conn) (uint32, error) {
	var memory [unix.SK_MEMINFO_VARS]uint32
	length, errno := uint32(unsafe.Sizeof(memory)), unix.EBADF
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			_, _, errno = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&length)), 0)
		})
	}
	if errno != 0 {
		return 0, errno
	}
	return memory[unix.SK_MEMINFO_DROPS], nil
}

// saveSYNs makes a listener keep each connection's first segment, for savedSYN.
func saveSYNs(raw syscall.RawConn) (err error) {
	closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_SAVE_SYN, 1) })
	return errors.Join(closed, err)
}

// savedSYN returns the TCP header of an accepted connection's first segment, or nil. It can be asked only once.
func savedSYN(conn *net.TCPConn) []byte {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil
	}
	var packet [256]byte
	length := uint32(len(packet))
	raw.Control(func(fd uintptr) {
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_SAVED_SYN, uintptr(unsafe.Pointer(&packet)), uintptr(unsafe.Pointer(&length)), 0)
		if errno != 0 {
			length = 0
		}
	})
	start := uint32(ipv6Header)
	if packet[0]>>4 == 4 {
		start = 4 * uint32(packet[0]&15)
	}
	if length < start+tcpHeader {
		return nil
	}
	return packet[start:length]
}

// mayLackItsStart reports whether an accepted connection may have lost up to maxCookieShift bytes. It must come before savedSYN.
// Each such byte takes a SYN cookie's segment size one step down, so a connection that has the largest has lost none.
// Nor has one whose SYN was saved, since that had no cookie.
func mayLackItsStart(conn *net.TCPConn) (doubt bool) {
	const secondLargestMSS = 1440 // in both of the kernel's tables, for IPv4 and IPv6
	raw, err := conn.SyscallConn()
	if err != nil {
		return false
	}
	raw.Control(func(fd uintptr) {
		mss, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
		doubt = err == nil && mss <= secondLargestMSS
	})
	return doubt && hadCookie(conn)
}

// hadCookie reports whether an accepted connection's SYN was answered with a cookie, which saves none. It must come before savedSYN.
func hadCookie(conn *net.TCPConn) (had bool) {
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			_, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_SAVED_SYN) // A SYN does not fit, and so is kept.
			had = err == nil
		})
	}
	return had
}

// These are the headers' lengths without options.
const ipv6Header, tcpHeader = 40, 20

// offeredMultipath reports whether a connection was accepted from a socket of Multipath TCP. It uses up savedSYN.
func offeredMultipath(conn *net.TCPConn) bool {
	const optionNone, optionMultipath = 1, 30
	syn := savedSYN(conn)
	for at := tcpHeader; at+1 < len(syn); {
		switch syn[at] {
		case optionMultipath:
			return true
		case optionNone:
			at++
		default:
			at += max(int(syn[at+1]), 2)
		}
	}
	return false
}

// bytesWaiting is how much a read of a socket could return now.
func bytesWaiting(raw syscall.RawConn) (n int) {
	raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	return n
}

// makeRoom lets a socket hold about n unread bytes. SO_RCVBUF is bounded by rmem_max, which is mostly small. But the kernel
// also makes room for a low-water mark, up to half of what tcp_rmem allows, and does not take it back.
func makeRoom(raw syscall.RawConn, n int) {
	raw.Control(func(fd uintptr) {
		if unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, n) == nil {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1) // It has just worked.
		}
	})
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
