package sock

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/net/bufchain"
)

// These calls never block, so they bypass the runtime. An ordinary system call wakes its monitor thread, which in a
// process that sleeps thousands of times a second costs more than the call.

// rawIO moves bytes through a socket.
type rawIO struct{ vectors []unix.Iovec }

func result(n, _ uintptr, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func (*rawIO) read(fd uintptr, p []byte) (int, error) {
	return result(syscall.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), unix.MSG_DONTWAIT, 0, 0))
}

func (*rawIO) send(fd uintptr, p []byte) (int, error) {
	return result(syscall.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0))
}

func (*rawIO) sendBoth(fd uintptr, head, body []byte) (int, error) {
	vectors := [...]unix.Iovec{{Base: unsafe.SliceData(head)}, {Base: unsafe.SliceData(body)}}
	vectors[0].SetLen(len(head))
	vectors[1].SetLen(len(body))
	return result(syscall.RawSyscall(unix.SYS_WRITEV, fd, uintptr(unsafe.Pointer(&vectors)), uintptr(len(vectors))))
}

func (k *rawIO) write(fd uintptr, r *bufchain.Chain) (int, error) {
	k.vectors = k.vectors[:0]
	for p := range r.Pieces() {
		v := unix.Iovec{Base: &p[0]}
		v.SetLen(len(p))
		k.vectors = append(k.vectors, v)
		if len(k.vectors) == maxGather {
			break
		}
	}
	defer clear(k.vectors)
	message := unix.Msghdr{Iov: &k.vectors[0]}
	message.SetIovlen(len(k.vectors))
	return result(syscall.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL))
}

// TuneLink makes a TCP socket fail once the peer's kernel has been silent for timeout, and repeat a lost segment soon
// and often: at 200 ms and doubling, two losses would use up a coflow's second. These are improvements and not needs, so a
// kernel may refuse them.
func TuneLink(socket syscall.RawConn, timeout time.Duration) error {
	const (
		rtoMinOption = 45                    // TCP_RTO_MIN_US, since Linux 6.15
		rtoMin       = 50 * time.Millisecond // longer than a peer delays its acknowledgements
	)
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, rtoMinOption, int(rtoMin.Microseconds()))
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	})
}

// HungUp reports whether the other end of a socket has closed it, even if what it sent before has not been read.
func HungUp(conn net.Conn) (hungUp bool) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(fd uintptr) { // If the socket is closed here, its next use says so.
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		hungUp = err == nil && ready > 0
	})
	return hungUp
}

// Unpaced picks CUBIC, or else Reno, which every user may have. It must run before the connection opens: BBR turns on
// the socket's pacing as it starts, and a later choice leaves pacing on.
func Unpaced(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		if unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}

// setPriority is only an improvement, so it ignores errors.
func setPriority(fd uintptr, first bool) {
	const interactive = 6 // TC_PRIO_INTERACTIVE, the highest that needs no privilege: the first band of pfifo_fast, prio and fq
	priority := 0
	if first {
		priority = interactive
	}
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PRIORITY, priority)
}

// cork makes a TCP socket hold back part-filled segments. It is only an improvement, so it ignores errors.
func (c *Conn) cork(on bool) {
	value := 0
	if on {
		value = 1
	}
	_ = c.output.Write(func(fd uintptr) bool {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, value)
		return true
	})
}

// Unread is how much a read of a socket could return now, or 0 if that is not known.
func Unread(fd uintptr) int {
	n, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
	return n
}
