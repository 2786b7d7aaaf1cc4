package control

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// errWouldBlock is a temporary error, which both TLS and the frame reader survive in the middle of a message.
var errWouldBlock = os.ErrDeadlineExceeded

// A socket lies under an agent's TLS session. It is an ordinary connection for the handshake, and never blocks once
// it is detached.
type socket struct {
	net.Conn

	detached bool
	budget   int // bytes that the reader may still read in this turn

	mu     sync.Mutex
	fd     int
	dead   bool
	unsent []byte // what the kernel had no room for
}

// detach takes the connection out of the runtime's poller, which would otherwise wake a thread for every message.
func (s *socket) detach() error {
	conn, ok := s.Conn.(syscall.Conn)
	if !ok {
		return errors.New("the listener's connections are not sockets")
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil || err != nil {
		return errors.Join(closed, err)
	}
	s.detached = true
	_ = s.Conn.Close()
	return nil
}

func (s *socket) Read(p []byte) (int, error) {
	if !s.detached {
		return s.Conn.Read(p)
	}
	if s.budget <= 0 {
		return 0, errWouldBlock
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dead {
		return 0, net.ErrClosed
	}
	n, err := readNow(s.fd, p)
	switch {
	case err == unix.EAGAIN || err == unix.EINTR:
		return 0, errWouldBlock
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	case n < len(p):
		s.budget = 0 // The next call would find nothing.
	}
	s.budget -= n
	return n, nil
}

// Write takes all of p, since TLS cannot resume a record. The writer adds nothing more until flush succeeds.
func (s *socket) Write(p []byte) (int, error) {
	if !s.detached {
		return s.Conn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := p
	if len(s.unsent) == 0 {
		rest = s.send(p)
	}
	s.unsent = append(s.unsent, rest...)
	if len(s.unsent) > 2*maxBody {
		s.kill()
	}
	return len(p), nil
}

// flush reports whether the kernel now has everything.
func (s *socket) flush() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unsent) > 0 {
		s.unsent = s.send(s.unsent)
	}
	return len(s.unsent) == 0
}

// send writes what the kernel has room for, and returns the rest of p. After a failure, the reader finds the socket dead.
func (s *socket) send(p []byte) []byte {
	if s.dead || len(p) == 0 {
		return nil
	}
	switch n, err := writeNow(s.fd, p); {
	case err == unix.EAGAIN || err == unix.EINTR:
		return p
	case err != nil:
		s.kill()
	case n < len(p):
		return p[n:]
	}
	return nil
}

// hangUp ends the connection. It wakes the reader, which alone may release the descriptor.
func (s *socket) hangUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kill()
}

func (s *socket) kill() {
	if !s.dead {
		s.dead = true
		_ = unix.Shutdown(s.fd, unix.SHUT_RDWR)
	}
	s.unsent = nil
}

func (s *socket) release() {
	s.hangUp()
	_ = unix.Close(s.fd)
}

// acknowledge sends the TCP acknowledgement that the kernel holds, if any. Only the reader may call it.
func (s *socket) acknowledge() { acknowledgeNow(s.fd) }
