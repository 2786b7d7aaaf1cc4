package sock

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// AcceptLocal takes over an agent's end of a connection to a client. It sends the agent's range of protocols, which
// JoinLocal waits for, and with that shared memory, unless pool is nil or has no more.
func AcceptLocal(conn *net.UnixConn, pool *SharedPool) (*Conn, error) {
	var rights []byte
	memory := pool.share()
	if memory != nil {
		rights = unix.UnixRights(int(memory.file.Fd()))
	}
	protocols := compat.Supported().Bytes()
	_, _, err := conn.WriteMsgUnix(protocols[:], rights, nil)
	return newLocalConn(conn, memory, err)
}

// PeerUser returns the user at the other end of a connection, or -1.
func PeerUser(conn *net.UnixConn) int {
	user, _ := peerOf(conn)
	return user
}

// PeerProcess returns the process at the other end of a connection, or 0.
func PeerProcess(conn *net.UnixConn) int {
	_, pid := peerOf(conn)
	return pid
}

func peerOf(conn *net.UnixConn) (user, pid int) {
	user = -1
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				user, pid = int(peer.Uid), int(peer.Pid)
			}
		})
	}
	return user, pid
}

// NamespaceOf returns a number that names a socket's network namespace. It is 0 before Linux 5.14.
func NamespaceOf(conn syscall.Conn) (cookie uint64) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { cookie, _ = unix.GetsockoptUint64(int(fd), unix.SOL_SOCKET, unix.SO_NETNS_COOKIE) })
	}
	return cookie
}

// JoinLocal takes over a client's end of a connection to its agent, and picks the protocol.
func JoinLocal(conn *net.UnixConn, timeout time.Duration) (*Conn, error) {
	var memory *sharedMemory
	rights := make([]byte, unix.CmsgSpace(4))
	_ = conn.SetReadDeadline(time.Now().Add(timeout)) // if this fails, so does the read
	var protocols [2]byte                             // A Unix socket delivers so short a write whole.
	_, n, flags, _, err := conn.ReadMsgUnix(protocols[:], rights)
	if messages, _ := unix.ParseSocketControlMessage(rights[:max(n, 0)]); len(messages) > 0 {
		if fds, _ := unix.ParseUnixRights(&messages[0]); len(fds) > 0 {
			memory, err = joinShared(os.NewFile(uintptr(fds[0]), "shared"))
		}
	}
	if err == nil && flags&unix.MSG_CTRUNC != 0 {
		err = errors.New("the agent's shared memory did not arrive: this process may be out of file descriptors")
	}
	c, err := newLocalConn(conn, memory, err)
	if err != nil {
		return nil, err
	}
	return c.agree(protocols)
}

// newLocalConn makes a Conn of a duplicate of conn, unless err says that the greeting failed. It always closes conn.
// The memory may be nil.
func newLocalConn(conn *net.UnixConn, memory *sharedMemory, err error) (*Conn, error) {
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
	c.lending = memory.lending
	c.borrowing = memory.borrowing
	return c, nil
}

// A quietSocket is a Unix socket that wakes its user only for input. Go's poller always asks to hear of room to write,
// and a Unix socket announces room each time that its peer reads, so every message would wake its writer as well as its
// reader. A quietSocket therefore stays out of that poller, and registers there an epoll set that asks only for input.
type quietSocket struct {
	rawIO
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
	// NewFile registers only non-blocking descriptors with the poller, so the socket is made blocking. Its reads and writes
	// pass MSG_DONTWAIT.
	err = errors.Join(unix.EpollCtl(set, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.SetNonblock(set, true), unix.SetNonblock(fd, false))
	q := &quietSocket{socket: os.NewFile(uintptr(fd), "local"), input: os.NewFile(uintptr(set), "input"), fd: uintptr(fd)}
	q.socketRaw, _ = q.socket.SyscallConn() // it fails only for a nil file
	q.inputRaw, _ = q.input.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, q.Close())
	}
	q.readBound = func(uintptr) bool { return q.onRead(q.fd) }
	q.writeBound = q.writeWhenRoom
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
		_ = q.input.Close()
		_ = q.socket.Close()
	})
	return nil
}
