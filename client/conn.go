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
// Its server is shown a clean end only when the job has said that it has sent everything, and its last write has not failed.
// CloseWrite says so at once. Close does not, since a job also closes its connections when it fails. The same goes for those
// methods of a tls.Conn on top of it. If the job fails or its process dies first, the server gets a reset.
//
// Returning nil says it too, of the job's only connection, of one whose last write has been answered, and of one from
// DialContext. Any other upload might be a try that the job gave up, so it is reset, and Client.Coflow fails.
// A job that gives up a connection and goes on says so with SetLinger(0).
//
// So call CloseWrite after each of several uploads, if the job goes on to wait for what the server does at the end of the stream,
// or if it makes thousands of connections. A connection whose write outlasts the job by a second is reset. An io.Copy counts
// as one write, so a proxy must call CloseWrite before it stops its copy.
type Conn struct {
	// TCPConn is not embedded, or net.Buffers would write to it unseen.
	TCPConn *net.TCPConn
	tcpMethods
	scope  *Scope
	server string
	judged chan struct{} // closed once the agent has said how the connection ended
	// library says that a protocol library may have it, which never calls CloseWrite.
	library bool

	mu       sync.Mutex
	stream   streamState
	answer   answerState
	writing  int    // how many calls of Write and ReadFrom have not returned
	abortive bool   // the job has asked for a reset, with SetLinger(0)
	unread   bool   // an answer has come after Close
	wasReset bool   // a read or a write has shown that
	isHTTP2  bool   // its server may send frames of its own at any time
	underTLS bool   // TLS has written its closing message
	alert    []byte // that message, while it is kept back together with TCP's end

	closed atomic.Bool // by the job, or by its end
	copied atomic.Bool // the job has called File, and may go on with the copy
}

// A streamState says what is known of the bytes that the job has written.
type streamState uint8

const (
	empty    streamState = iota
	sound                // its last write has succeeded
	cutShort             // that write has failed, or has outlasted the job
	whole                // the job has called CloseWrite
)

// An answerState says what the job has read since its last write.
type answerState uint8

const (
	unanswered answerState = iota
	answeredOtherwise
	answeredInHTTP
)

var errCutShort = errors.New("its last write or copy failed or outlasted the job: call CloseWrite before you stop a copy that has sent everything")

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

// Read is as in TCP.
func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	c.noteReset(err)
	c.locked(func() {
		switch {
		case err == io.EOF && c.stream == empty: // The download was empty.
			c.answer = answeredOtherwise
		case errors.Is(err, os.ErrDeadlineExceeded) && !c.library: // What came before, such as TLS's tickets, was not all that the job awaited.
			c.answer = unanswered
		case n == 0 || c.answer != unanswered:
		case bytes.HasPrefix(p[:n], []byte("HTTP/1.")):
			c.answer = answeredInHTTP
		default:
			c.answer = answeredOtherwise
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
	if method := closingMethod(p); method != notClosing {
		return c.closeTLS(method, p)
	}
	if bytes.HasPrefix(p, []byte("PRI * HTTP/2.0\r\n")) {
		c.locked(func() { c.isHTTP2 = c.isHTTP2 || c.stream == empty })
	}
	n, err := c.watch(func() (int64, error) {
		n, err := c.TCPConn.Write(p)
		return int64(n), err
	})
	return int(n), err
}

// ReadFrom is as in TCP. The whole copy counts as one write.
func (c *Conn) ReadFrom(r io.Reader) (int64, error) {
	return c.watch(func() (int64, error) { return c.TCPConn.ReadFrom(r) })
}

// watch makes a write, and notes its outcome.
func (c *Conn) watch(write func() (int64, error)) (n int64, err error) {
	if c.closed.Load() { // What comes after Close is no part of the stream.
		return 0, &net.OpError{Op: "write", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: net.ErrClosed}
	}
	c.locked(func() { c.writing, c.answer = c.writing+1, unanswered })
	outcome := cutShort
	defer c.locked(func() { // also if a copy's source panics
		c.writing--
		overtaken := c.library && n == 0 && errors.Is(err, net.ErrClosed) && c.closed.Load() // as by the Close that gRPC calls beside its writer
		wasEmpty := n == 0 && outcome == sound                                               // It makes up for no write that has failed.
		if c.stream != whole && !overtaken && !wasEmpty {
			c.stream = outcome
		}
	})
	if n, err = write(); err == nil {
		outcome = sound
	}
	return n, err
}

// SyscallConn is as in TCP. A write through it that fails goes unseen, so the job must then fail too.
func (c *Conn) SyscallConn() (syscall.RawConn, error) {
	raw, err := c.TCPConn.SyscallConn()
	if err != nil {
		return nil, err
	}
	return struct{ syscall.RawConn }{raw}, nil // This hides the methods through which a file would copy itself without ReadFrom.
}

// CloseWrite says that the job has sent everything, and shows the server a clean end at once. If the last write has failed,
// or one is still blocked after a second, it resets the connection instead, and fails.
func (c *Conn) CloseWrite() error {
	if err := c.declareWhole(); err != nil {
		return err
	}
	return c.TCPConn.CloseWrite()
}

// declareWhole takes the job's word that it has sent everything, unless that is known to be false.
func (c *Conn) declareWhole() (err error) {
	if c.closed.Load() {
		return net.ErrClosed
	}
	if c.ending() == endAfterWrites { // An empty write waits for one that is blocked, but not for a copy that rests in its source.
		giveUp := time.AfterFunc(writePatience, func() { _ = c.reset(c.TCPConn) })
		_, err = c.TCPConn.Write(nil)
		giveUp.Stop()
	}
	c.locked(func() {
		if err != nil || c.stream == cutShort {
			c.stream, err = cutShort, errCutShort
		} else {
			c.stream = whole
		}
	})
	if err != nil {
		_ = c.Close()
	}
	return err
}

// SetLinger with 0 makes Close reset the connection, which gives it up. Other values take that back.
func (c *Conn) SetLinger(seconds int) error {
	c.locked(func() { c.abortive = seconds == 0 })
	return nil
}

// File is as in TCP. The job or its children may go on with the copy after Close. Closing the copy ends nothing: the
// stream ends as an upload that has had no answer. The copy's writes are not watched, so the job must fail if one does.
func (c *Conn) File() (*os.File, error) {
	c.copied.Store(true)
	return c.TCPConn.File()
}
