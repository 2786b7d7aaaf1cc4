package load

import (
	"cmp"
	"io"
	"net"
	"syscall"
)

// readSize is the most that a receiving application takes from a connection at once.
const readSize = 32 << 10

// A peekingConn leaves what it has returned in its socket until the next read or write. An agent watches the socket, so a
// rightful acknowledgement comes after the reader's record of the bytes, however long the reader is held up in between.
type peekingConn struct {
	net.Conn
	socket syscall.RawConn
	peeked int
}

func newPeekingConn(conn *net.TCPConn) *peekingConn {
	socket, _ := conn.SyscallConn() // It fails only for a nil connection.
	return &peekingConn{Conn: conn, socket: socket}
}

func (c *peekingConn) Read(p []byte) (n int, err error) {
	if err := c.consume(); err != nil {
		return 0, err
	}
	closed := c.socket.Read(func(fd uintptr) (done bool) {
		for err = syscall.EINTR; err == syscall.EINTR; {
			n, _, err = syscall.Recvfrom(int(fd), p, syscall.MSG_PEEK)
		}
		return err != syscall.EAGAIN
	})
	if n <= 0 {
		return 0, cmp.Or(closed, err, io.EOF)
	}
	c.peeked = n
	return n, nil
}

func (c *peekingConn) Write(p []byte) (int, error) {
	if err := c.consume(); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

// consume has the kernel discard the bytes, so that peeking costs no second copy.
func (c *peekingConn) consume() (err error) {
	if c.peeked == 0 {
		return nil
	}
	closed := c.socket.Control(func(fd uintptr) {
		for n := 1; c.peeked > 0 && (n > 0 || err == syscall.EINTR); c.peeked -= max(n, 0) {
			n, _, err = syscall.Recvfrom(int(fd), discarded[:min(c.peeked, readSize)], syscall.MSG_TRUNC)
		}
	})
	if c.peeked > 0 {
		return cmp.Or(closed, err, io.ErrUnexpectedEOF)
	}
	return nil
}

// discarded only tells the kernel how much to discard.
var discarded [readSize]byte
