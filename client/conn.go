package client

import (
	"bytes"
	"context"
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
// Returning nil says it too, but only of the job's one connection and of those from DialContext. Any other might be a try that
// the job gave up. Unless its server closes by itself, and so sees no end, it is reset and Client.Coflow fails. So is a library's
// whose last read has timed out. A job that gives up a connection and goes on says so with SetLinger(0).
//
// So call CloseWrite on each connection that is whole. If a server waits for an end that Close has held back, and meanwhile ignores
// another connection for 5 s, the first is reset and Client.Coflow fails. A connection whose write outlasts the job by a second
// is reset too. An io.Copy counts as one write, so a proxy must call CloseWrite before it stops its copy.
type Conn struct {
	// TCPConn is not embedded, or net.Buffers would write to it unseen.
	TCPConn *net.TCPConn
	tcpMethods
	scope  *Scope
	server string
	handle string        // by which the agent knows it
	judged chan struct{} // closed once the agent has said how the connection ended
	// library says that a protocol library may have it, which never calls CloseWrite.
	library bool

	mu          sync.Mutex
	stream      streamState
	socket      descriptor // the job's, or the one that has replaced it
	answered    bool       // The job has read something since its last write. That shows nothing about the stream's end.
	lastRead    readState
	writing     int    // how many calls of Write and ReadFrom have not returned
	wroteLate   bool   // One has begun since the job returned.
	abortive    bool   // the job has asked for a reset, with SetLinger(0)
	unread      bool   // an answer has come after Close
	discarded   int64  // So many of the server's bytes have been dropped.
	wasReset    bool   // a read or a write has shown that
	isHTTP2     bool   // its server may send frames of its own at any time
	isConnect   bool   // it began with HTTP's CONNECT, after which nothing marks a request's end
	leftByHTTP  bool   // net/http has closed it between requests
	underTLS    bool   // TLS has written its hello or its closing message
	inHandshake bool   // only TLS's handshake has read
	alert       []byte // TLS's closing message, while it is kept back together with TCP's end

	serverClosed atomic.Bool             // Its server is known to have closed, so that nobody can see how it ends.
	holdsEnd     atomic.Bool             // It is closed, and its end waits for the job.
	release      context.CancelCauseFunc // ends the wait for the job
	held         context.Context         // ends with the job, or before

	discarding sync.Mutex // held until discarded is up to date

	readTheEnd  atomic.Bool // The job has read the end of the server's stream.
	unwitnessed atomic.Bool // The far agent cannot tell that end from a death.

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

// A readState says how the job's last read has gone, if it came after its last write.
type readState uint8

const (
	readDone    readState = iota
	readPending           // It has not returned, or has been cut off.
	readTimedOut
)

var errCutShort = errors.New("its last write or copy failed or outlasted the job: call CloseWrite before you stop a copy that has sent everything")

var errAfterBreak = errors.New("a connection of the coflow has broken, so no stream ends cleanly: a job that goes on after that must call AcceptBroken first")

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
	c.locked(func() {
		c.lastRead = readPending
		c.inHandshake = c.inHandshake && calledBy(tlsHandshake) != ""
	})
	n, err := c.TCPConn.Read(p)
	c.noteReset(err)
	c.locked(func() { c.noteRead(n, err) })
	if err == io.EOF {
		c.readTheEnd.Store(true)
		c.doubtEnd()
	}
	return n, err
}

func (c *Conn) doubtEnd() {
	if c.unwitnessed.Load() && (c.readTheEnd.Load() || c.copied.Load()) {
		c.scope.fail(c.server, &TunnelError{Code: "unconfirmed", Message: "its answer may be cut short, since the server's agent needs CAP_BPF and CAP_PERFMON to see a death"})
	}
}

func (c *Conn) noteRead(n int, err error) {
	switch {
	case err == nil, err == io.EOF:
		c.lastRead = readDone
	case errors.Is(err, os.ErrDeadlineExceeded):
		c.lastRead = readTimedOut
	}
	c.answered = c.answered || n > 0 && !c.inHandshake
}

// WriteTo is as in TCP.
func (c *Conn) WriteTo(w io.Writer) (int64, error) { return io.Copy(w, struct{ io.Reader }{c}) }

func (c *Conn) noteReset(err error) {
	if errors.Is(err, syscall.ECONNRESET) {
		c.locked(func() { c.wasReset = true })
		c.scope.sawBreak.Store(true)
	}
}

// Write is as in TCP.
func (c *Conn) Write(p []byte) (int, error) {
	if len(p) == 0 { // This makes up for no write that has failed.
		return c.TCPConn.Write(p)
	}
	if method := closingMethod(p); method != "" {
		return c.closeTLS(method, p)
	}
	if bytes.HasPrefix(p, []byte("PRI * HTTP/2.0\r\n")) {
		c.locked(func() { c.isHTTP2 = c.isHTTP2 || c.stream == empty })
	} else if bytes.HasPrefix(p, []byte("CONNECT ")) {
		c.locked(func() { c.isConnect = true })
	} else if isHandshake(p) {
		c.locked(func() { c.underTLS, c.inHandshake = true, true })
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
	c.locked(func() {
		c.writing, c.answered, c.wroteLate = c.writing+1, false, c.scope.inReview.Load()
		if c.lastRead == readTimedOut {
			c.lastRead = readDone
		}
	})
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
	c.noteReset(err)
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
// or one is still blocked after a second, it resets the connection instead, and fails. It also does so if a connection
// of the Scope is known to have broken, unless the job has called AcceptBroken before.
func (c *Conn) CloseWrite() error {
	if err := c.declareWhole(); err != nil {
		return err
	}
	if err := c.sendKeptAlert(); err != nil {
		return err
	}
	return c.TCPConn.CloseWrite()
}

// declareWhole takes the job's word that it has sent everything, unless that is known to be false.
func (c *Conn) declareWhole() (err error) {
	if c.closed.Load() {
		return net.ErrClosed
	}
	if c.scope.isFailing() && c.giveUp() {
		_ = c.Close()
		return errAfterBreak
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

// giveUp has the connection end in a reset, and reports whether that is still possible.
func (c *Conn) giveUp() (inTime bool) {
	c.locked(func() {
		inTime = c.stream != whole
		c.abortive = c.abortive || inTime
	})
	return inTime
}

// SetLinger with 0 makes Close reset the connection, which gives it up. Other values take that back.
func (c *Conn) SetLinger(seconds int) error {
	c.locked(func() { c.abortive = seconds == 0 })
	return nil
}

// File is as in TCP. The job or its children may go on with the copy after Close. Closing the copy ends nothing: the
// stream ends as an upload that has had no answer. The copy's writes are not watched, so the job must fail if one does.
// Bytes that are unread when the job returns break the connection.
func (c *Conn) File() (*os.File, error) {
	c.copied.Store(true)
	return c.TCPConn.File()
}
