package sock

import (
	"io"
	"net"
	"syscall"
)

// A DirectConn is a TCP connection that reads and writes as a Conn does, without waking the runtime's monitor thread.
// It is for code that needs a net.Conn, such as an HTTP server.
type DirectConn struct {
	*net.TCPConn
	raw syscall.RawConn
}

// A DirectListener accepts a DirectConn each time.
type DirectListener struct{ *net.TCPListener }

// Accept implements net.Listener.
func (l DirectListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return Direct(conn), nil
}

// Direct makes a DirectConn of a TCP connection, and returns any other as it is.
func Direct(conn net.Conn) net.Conn {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
	return &DirectConn{tcp, raw}
}

func (c *DirectConn) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	var calls rawIO
	interrupted := c.raw.Read(func(fd uintptr) (done bool) {
		for err = syscall.EINTR; err == syscall.EINTR; {
			n, err = calls.read(fd, p)
		}
		return err != syscall.EAGAIN
	})
	syncForRaceDetector()
	switch {
	case interrupted != nil:
		return 0, interrupted
	case err != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// Write leaves what the socket does not take at once to an ordinary write, which waits or explains the failure.
func (c *DirectConn) Write(p []byte) (n int, err error) {
	var calls rawIO
	syncForRaceDetector()
	_ = c.raw.Write(func(fd uintptr) (done bool) {
		n, _ = calls.send(fd, p)
		return true
	})
	if n == len(p) {
		return n, nil
	}
	rest, err := c.TCPConn.Write(p[n:])
	return n + rest, err
}

// WriteBoth writes two pieces as one. It leaves it to an ordinary write to explain a failure.
func (c *DirectConn) WriteBoth(head, body []byte) error {
	var calls rawIO
	syncForRaceDetector()
	_ = c.raw.Write(func(fd uintptr) (done bool) {
		for len(head)+len(body) > 0 {
			n, err := calls.sendBoth(fd, head, body)
			if err != nil {
				return err != syscall.EAGAIN
			}
			ofHead := min(n, len(head))
			head, body = head[ofHead:], body[n-ofHead:]
		}
		return true
	})
	if len(head)+len(body) == 0 {
		return nil
	}
	_, err := (&net.Buffers{head, body}).WriteTo(c.TCPConn)
	return err
}

// ReadNow reads a socket that does not block into p, which must not be empty, without waking the runtime's monitor thread.
func ReadNow(fd uintptr, p []byte) (int, error) { return new(rawIO).read(fd, p) }
