package client

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A Conn is a connection that a Scope has made. It differs from other TCP connections in how it ends.
//
// CloseWrite says that the job has sent everything, and shows the server a clean end. Without it the server gets a reset, when
// the job closes the connection, returns or dies, and Client.Coflow fails. A job that gives a connection up and goes on says
// so with SetLinger(0). The methods of a tls.Conn on top of it only write TLS's closing message, so call this CloseWrite too.
//
// A server that fails closes like one that has finished. So a job that reads to the end of a server's stream must check what
// it got, and call Scope.ConfirmReceived. A protocol such as TLS has an end of its own, which the block cannot see. So
// without that call the coflow is Unverified if a server has sent any byte at all.
//
// A connection whose write outlasts the job by a second is reset. An io.Copy counts as one write, so a proxy must call
// CloseWrite before it stops its copy. Scope.DialContext says how a library's connections end.
type Conn struct {
	// TCPConn is not embedded, or net.Buffers would write to it unseen. Read and write through the Conn.
	TCPConn *net.TCPConn
	tcpMethods
	scope  *Scope
	server string
	judged chan struct{} // closed once the agent has said how the connection ended
	// library says that a protocol library may have it, which never calls CloseWrite.
	library bool

	mu         sync.Mutex
	stream     streamState
	writing    int   // how many calls of Write and ReadFrom have not returned
	reads      int   // how many reads have brought bytes
	unanswered int64 // the size of the longest write since the last of those
	reading    bool  // The last read has not returned, or was cut off by the connection's close.
	readFailed bool  // It has timed out or met a reset, and nothing has been written since.
	framed     bool  // It began as TLS or HTTP/2 do, which send messages of their own at any time.
	alertOnly  bool  // The last write looks like TLS's closing message, and nothing else is unanswered.
	abortive   bool  // The job has asked for a reset, with SetLinger(0).
	wasReset   bool  // by its peer
	whyReset   error // by this end
	discarded  int64 // So many of the server's bytes have been dropped.

	discarding sync.Mutex // held until discarded is up to date

	closed atomic.Bool // by the job, or by its end
	copied atomic.Bool // the job has called File, and may go on with the copy
}

// A streamState says what is known of the bytes that the job has written.
type streamState uint8

const (
	empty    streamState = iota
	sound                // its last write has succeeded
	cutShort             // that write has failed
	whole                // the job has called CloseWrite
)

// tcpMethods are those of a net.TCPConn that a Conn leaves as they are.
type tcpMethods interface {
	LocalAddr() net.Addr
	RemoteAddr() net.Addr
	SetDeadline(time.Time) error
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
	SetReadBuffer(int) error
	SetWriteBuffer(int) error
	SetNoDelay(bool) error
	SetKeepAlive(bool) error
	SetKeepAlivePeriod(time.Duration) error
	SetKeepAliveConfig(net.KeepAliveConfig) error
	MultipathTCP() (bool, error)
	CloseRead() error
}

func (c *Conn) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

// Read is as in TCP. It fails once the job has returned.
func (c *Conn) Read(p []byte) (int, error) {
	c.locked(func() { c.reading = true })
	n, err := c.TCPConn.Read(p)
	if err == io.EOF {
		c.scope.noteServersEnd(c)
	}
	c.noteReset(err)
	if n > 0 {
		c.scope.unsure.Store(true)
	}
	c.locked(func() {
		if !errors.Is(err, net.ErrClosed) {
			c.reading, c.readFailed = false, err != nil && err != io.EOF
		}
		if n > 0 {
			c.reads, c.unanswered = c.reads+1, 0
		}
	})
	return n, err
}

// WriteTo is as in TCP.
func (c *Conn) WriteTo(w io.Writer) (int64, error) { return io.Copy(w, struct{ io.Reader }{c}) }

func (c *Conn) noteReset(err error) {
	if errors.Is(err, syscall.ECONNRESET) {
		c.locked(func() { c.wasReset = true })
	}
}

// Write is as in TCP.
func (c *Conn) Write(p []byte) (int, error) {
	if len(p) == 0 { // This makes up for no write that has failed.
		return c.TCPConn.Write(p)
	}
	n, err := c.watch(p, func() (int64, error) {
		n, err := c.TCPConn.Write(p)
		return int64(n), err
	})
	return int(n), err
}

// ReadFrom is as in TCP. The whole copy counts as one write.
func (c *Conn) ReadFrom(r io.Reader) (int64, error) {
	return c.watch(nil, func() (int64, error) { return c.TCPConn.ReadFrom(r) })
}

// classify notes what a write looks like, and reports whether it is TLS's own, and no part of a request. It needs the lock.
func (c *Conn) classify(p []byte) (own bool) {
	c.framed = c.framed || c.stream == empty && (isHandshake(p) || c.library && bytes.HasPrefix(p, []byte("PRI * HTTP/2.0\r\n")))
	c.alertOnly = c.framed && mayBeAlert(p) && c.unanswered == 0
	return c.framed && (isHandshake(p) || c.alertOnly)
}

// watch makes a write of p, which is nil for a copy, and notes its outcome. One that is TLS's own needs no answer, and makes
// up for no failure.
func (c *Conn) watch(p []byte, write func() (int64, error)) (n int64, err error) {
	var reads int
	var own, closed bool
	c.locked(func() { // Whoever closes it and then takes the lock either sees this write, or is sure that none begins.
		closed = c.closed.Load()
		if !closed {
			own = c.classify(p)
			c.writing, reads, c.readFailed = c.writing+1, c.reads, c.readFailed && own
		}
	})
	if closed { // What comes after Close is no part of the stream.
		return 0, &net.OpError{Op: "write", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: net.ErrClosed}
	}
	outcome := cutShort
	defer c.locked(func() { // also if a copy's source panics
		c.writing--
		if c.reads == reads && !own { // An answer can be read before its request's write has returned.
			c.unanswered = max(c.unanswered, n)
		}
		overtaken := c.library && n == 0 && errors.Is(err, net.ErrClosed) && c.closed.Load() // as by the Close that gRPC calls beside its writer
		wasEmpty := n == 0 && outcome == sound                                               // It makes up for no write that has failed.
		if c.stream != whole && !overtaken && !wasEmpty && !own {
			c.stream = outcome
		}
	})
	if n, err = write(); err == nil {
		outcome = sound
	}
	c.noteReset(err)
	return n, err
}

// SyscallConn is as in TCP. A write through it that fails goes unseen, so the job must then fail too. A read through it
// counts as one that has reached the server's end, and a call of Control as one that has brought bytes.
func (c *Conn) SyscallConn() (syscall.RawConn, error) {
	raw, err := c.TCPConn.SyscallConn()
	if err != nil {
		return nil, err
	}
	return rawConn{raw, c}, nil
}

// A rawConn also hides the methods through which a file would copy itself without ReadFrom.
type rawConn struct {
	syscall.RawConn
	conn *Conn
}

func (r rawConn) Control(f func(fd uintptr)) error {
	r.conn.scope.unsure.Store(true)
	return r.RawConn.Control(f)
}

func (r rawConn) Read(f func(fd uintptr) (done bool)) error {
	r.conn.scope.noteServersEnd(r.conn)
	return r.RawConn.Read(f)
}

// SetLinger with 0 makes Close reset the connection, which gives it up. Other values take that back.
func (c *Conn) SetLinger(seconds int) error {
	c.locked(func() { c.abortive = seconds == 0 })
	return nil
}

// File is as in TCP. The job or its children may go on with the copy, and the job calls CloseWrite on the Conn once they have
// written everything. Closing the copy ends nothing. Its writes are not watched, so the job must fail if one does. Nor are
// its reads, so the job needs Scope.ConfirmReceived. Bytes that are unread when the job returns break the connection.
func (c *Conn) File() (*os.File, error) {
	c.copied.Store(true)
	c.scope.noteServersEnd(c)
	return c.TCPConn.File()
}
