package sock

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/knob"
)

// Go's poller always asks to hear of room to write, and a Unix socket announces room each time that its peer reads. So
// every message would wake its writer as well as its reader. A quietSocket keeps the socket out of that poller, and puts
// in an epoll set of its own that asks only for input.
type quietSocket struct {
	socket, input       *os.File
	socketRaw, inputRaw syscall.RawConn
	fd                  uintptr
	set                 int
	closing             sync.Once

	onRead, onWrite func(fd uintptr) bool // the caller's
	read, write     func(fd uintptr) bool // bound once
}

// Local takes over a connection between a client and its agent.
func Local(conn *net.UnixConn) (*Conn, error) {
	// The default holds less than one large frame, so that writer and reader would take turns.
	_ = conn.SetWriteBuffer(int(knob.F("sndbuf", 1024)) << 10)
	if knob.F("quiet", 1) == 0 {
		return New(conn, nil)
	}
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	var fd int
	var dupErr error
	err = raw.Control(func(original uintptr) { fd, dupErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(err, dupErr); err != nil {
		return nil, err
	}
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		unix.Close(fd)
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// NewFile gives the poller just those descriptors that do not block. Calls on the socket say so themselves.
	err = errors.Join(unix.EpollCtl(set, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.SetNonblock(set, true), unix.SetNonblock(fd, false))
	q := &quietSocket{socket: os.NewFile(uintptr(fd), "local"), input: os.NewFile(uintptr(set), "input"), fd: uintptr(fd), set: set}
	q.socketRaw, _ = q.socket.SyscallConn() // it fails only for a nil file
	q.inputRaw, _ = q.input.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, q.Close())
	}
	q.read, q.write = func(uintptr) bool { return q.onRead(q.fd) }, q.writeWhenRoom
	return newConn(q, nil), nil
}

func (q *quietSocket) Read(f func(fd uintptr) bool) error {
	q.onRead = f
	return q.inputRaw.Read(q.read)
}

func (q *quietSocket) Write(f func(fd uintptr) bool) error {
	q.onWrite = f
	return q.socketRaw.Write(q.write)
}

func (q *quietSocket) writeWhenRoom(fd uintptr) bool {
	for !q.onWrite(fd) {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, -1) // the next write has any error
	}
	return true
}

// Close wakes a writer by the shutdown. Closing input waits for the reader, which therefore never sees a reused descriptor.
func (q *quietSocket) Close() error {
	q.closing.Do(func() {
		_ = unix.Shutdown(int(q.fd), unix.SHUT_RDWR)
		_, _ = q.input.Close(), q.socket.Close()
	})
	return nil
}

// expect can only turn wake-ups off and on, since a Unix socket has no low-water mark.
func (q *quietSocket) expect(fd uintptr, n int) {
	var event unix.EpollEvent
	if n < everything {
		event.Events = unix.EPOLLIN
	}
	_ = unix.EpollCtl(q.set, unix.EPOLL_CTL_MOD, int(fd), &event)
}
