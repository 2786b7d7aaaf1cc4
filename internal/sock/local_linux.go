package sock

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Welcome takes over an agent's end of a connection to a client. It sends the one byte that Enter waits for, and with
// it shared memory, unless store is nil or has no more.
func Welcome(conn *net.UnixConn, store *Store) (*Conn, error) {
	var rights []byte
	memory := store.share()
	if memory != nil {
		rights = unix.UnixRights(int(memory.file.Fd()))
	}
	_, _, err := conn.WriteMsgUnix([]byte{0}, rights, nil)
	return local(conn, memory, err)
}

// Enter takes over a client's end of a connection to its agent.
func Enter(conn *net.UnixConn, patience time.Duration) (*Conn, error) {
	var memory *sharedMemory
	rights := make([]byte, unix.CmsgSpace(4))
	_ = conn.SetReadDeadline(time.Now().Add(patience)) // if this fails, so does the read
	_, n, flags, _, err := conn.ReadMsgUnix([]byte{0}, rights)
	if messages, _ := unix.ParseSocketControlMessage(rights[:max(n, 0)]); len(messages) > 0 {
		if fds, _ := unix.ParseUnixRights(&messages[0]); len(fds) > 0 {
			memory, err = joinShared(os.NewFile(uintptr(fds[0]), "shared"))
		}
	}
	if err == nil && flags&unix.MSG_CTRUNC != 0 {
		err = errors.New("the agent's shared memory did not arrive: this process may be out of file descriptors")
	}
	return local(conn, memory, err)
}

// local closes conn, having taken what it needs of it unless err says that the welcome failed. memory may be nil.
func local(conn *net.UnixConn, memory *sharedMemory, err error) (*Conn, error) {
	defer conn.Close()
	var q *quietSocket
	if err == nil {
		q, err = newQuietSocket(conn)
	}
	switch {
	case err != nil:
		memory.close()
		return nil, err
	case memory == nil:
		return newConn(q, nil), nil
	}
	c := newConn(&sealingSocket{quietSocket: q, file: memory.file, sealed: memory.file == nil}, nil)
	c.lending, c.borrowing = memory.lending, memory.borrowing
	return c, nil
}

// Go's poller always asks to hear of room to write, and a Unix socket announces room each time that its peer reads. So
// every message would wake its writer as well as its reader. A quietSocket keeps the socket out of that poller, and puts
// in an epoll set of its own that asks only for input.
type quietSocket struct {
	kernel
	socket, input       *os.File
	socketRaw, inputRaw syscall.RawConn
	fd                  uintptr
	closing             sync.Once

	onRead, onWrite       func(fd uintptr) bool // the caller's
	readBound, writeBound func(fd uintptr) bool
}

func newQuietSocket(conn *net.UnixConn) (*quietSocket, error) {
	// The default holds less than one large frame, so that writer and reader would take turns.
	_ = conn.SetWriteBuffer(1 << 20)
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
	q := &quietSocket{socket: os.NewFile(uintptr(fd), "local"), input: os.NewFile(uintptr(set), "input"), fd: uintptr(fd)}
	q.socketRaw, _ = q.socket.SyscallConn() // it fails only for a nil file
	q.inputRaw, _ = q.input.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, q.Close())
	}
	q.readBound, q.writeBound = func(uintptr) bool { return q.onRead(q.fd) }, q.writeWhenRoom
	return q, nil
}

func (q *quietSocket) Read(f func(fd uintptr) bool) error {
	q.onRead = f
	return q.inputRaw.Read(q.readBound)
}

func (q *quietSocket) Write(f func(fd uintptr) bool) error {
	q.onWrite = f
	return q.socketRaw.Write(q.writeBound)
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
