package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// writePatience is how long a write may go on after its job has returned. Its connection is then reset.
const writePatience = time.Second

// A Conn is a connection that a Scope has made. It differs from other TCP connections in how it ends.
//
// Its server is shown a clean end only when the job has said that it has sent everything: by calling CloseWrite, or by
// returning nil. Close does not say that, since a job also closes its connections when it fails. If the job fails or its
// process dies first, the server gets a reset. So call CloseWrite if the job goes on to wait for what the server does at
// the end of the stream, or makes thousands of connections. If its last write has failed, only CloseWrite ends it cleanly.
// The same goes for Close and CloseWrite of a tls.Conn on top of it. A job that gives up an upload and goes on must say so,
// with SetLinger(0). A connection whose write outlasts the job by a second is reset. An io.Copy counts as one write, so a proxy
// that stops its copy must call CloseWrite.
type Conn struct {
	// TCPConn is not embedded, or net.Buffers would write to it unseen.
	TCPConn *net.TCPConn
	tcpMethods
	scope *Scope
	// library says that a protocol library may have it, which never calls CloseWrite.
	library bool

	mu       sync.Mutex
	stream   streamState
	answer   answerState
	writing  int  // how many calls of Write and ReadFrom have not returned
	abortive bool // the job has asked for a reset, with SetLinger(0)

	closed      atomic.Bool // by the job, or by its end
	copied      atomic.Bool // the job has called File, and may go on with the copy
	newDeadline atomic.Bool // SetWriteDeadline has come since the last write, as it does before TLS's closing message
	alert       heldAlert
}

// A streamState says what is known of the bytes that the job has written.
type streamState uint8

const (
	sound    streamState = iota // its last write, if any, has succeeded
	cutShort                    // that write has failed, or has outlasted the job
	whole                       // the job has called CloseWrite
)

// An answerState says what the job has read since its last write.
type answerState uint8

const (
	unanswered answerState = iota
	answeredOtherwise
	answeredInHTTP
)

var errCutShort = errors.New("its last write or copy failed or outlasted the job: if the stream is whole all the same, call CloseWrite")

// A descriptor is one of those that this package has of a connection's socket.
type descriptor interface {
	io.ReadWriteCloser
	syscall.Conn
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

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

// control ignores a descriptor that is closed, and a socket that is broken. The agent tells what became of those.
func control(d descriptor, f func(fd int)) {
	if raw, err := d.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}

func closeCleanly(d descriptor) error {
	control(d, func(fd int) {
		_ = syscall.SetsockoptLinger(fd, syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{})
	})
	return d.Close()
}

func (c *Conn) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

// Read is as in TCP.
func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	c.locked(func() {
		switch {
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

// SetWriteDeadline is as in TCP.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	c.newDeadline.Store(true)
	return c.TCPConn.SetWriteDeadline(t)
}

// Write is as in TCP.
func (c *Conn) Write(p []byte) (int, error) {
	if c.newDeadline.Swap(false) && mayBeAlert(p) && c.alert.send(c.TCPConn) == nil {
		if _, err := c.TCPConn.Write(nil); err != nil {
			return 0, err
		}
		c.alert.hold(p)
		time.AfterFunc(alertDelay, func() { _ = c.alert.send(c.TCPConn) }) // After Close this fails, and the alert stays held.
		return len(p), nil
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
		if c.stream != whole {
			c.stream = outcome
		}
	})
	if err = c.alert.send(c.TCPConn); err == nil {
		n, err = write()
	}
	if err == nil {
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

// CloseWrite says that the job has sent everything, and shows the server a clean end at once.
func (c *Conn) CloseWrite() error {
	err := c.alert.send(c.TCPConn)
	if err == nil {
		err = c.TCPConn.CloseWrite()
	}
	if err == nil {
		c.locked(func() { c.stream = whole })
	}
	return err
}

// SetLinger with 0 makes Close reset the connection, which gives it up. Other values take that back.
func (c *Conn) SetLinger(seconds int) error {
	c.locked(func() { c.abortive = seconds == 0 })
	return nil
}

// File is as in TCP. The job or its children may go on with the copy after Close. Closing the copy ends nothing: the
// stream ends with the job, or with CloseWrite. The copy's writes are not watched, so the job must fail if one does.
func (c *Conn) File() (*os.File, error) {
	c.copied.Store(true)
	return c.TCPConn.File()
}

// An ending is what a connection's server may be shown at the moment.
type ending uint8

const (
	endCleanly     ending = iota
	endWithJob            // cleanly, if that succeeds
	endWithServer         // likewise, or once the server hangs up, since it has answered the last write
	endAfterWrites        // as those under way turn out
	endInReset
)

func (c *Conn) ending() ending {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.abortive, c.stream == cutShort:
		return endInReset
	case c.stream == whole:
		return endCleanly
	case c.writing > 0:
		return endAfterWrites
	case c.library && (c.answer == answeredInHTTP || c.answer == answeredOtherwise && c.alert.held.Load()):
		return endCleanly
	case c.answer != unanswered:
		return endWithServer
	}
	return endWithJob
}

// Close ends the job's use of the connection. Closing it with an answer unread breaks it, as in TCP.
func (c *Conn) Close() error {
	if c.closed.Swap(true) {
		return net.ErrClosed
	}
	defer c.scope.forget(c)
	ending := c.ending()
	if ending == endInReset {
		return c.reset(c.TCPConn)
	} else if ending == endCleanly && !c.alert.held.Load() {
		return closeCleanly(c.TCPConn)
	}
	// Closing the job's descriptor wakes its readers and writers. Another keeps the socket open.
	kept, err := c.TCPConn.File()
	if err != nil {
		return errors.Join(err, c.reset(c.TCPConn))
	}
	err = c.TCPConn.Close()
	c.scope.withheld.Add(1)
	go func() {
		defer c.scope.withheld.Add(-1)
		defer context.AfterFunc(c.scope.ctx, func() { _ = c.reset(kept) })()
		switch {
		case ending == endCleanly && c.alert.send(kept) == nil:
			_ = closeCleanly(kept)
		case c.awaitVerdict(kept):
			c.finish(kept)
		default:
			_ = c.reset(kept)
		}
	}()
	return err
}

// awaitVerdict reports whether a connection that the job has closed may end cleanly. It may not if it breaks first, or
// brings an answer that nobody will read.
func (c *Conn) awaitVerdict(kept descriptor) bool {
	job := c.scope.job
	if !c.copied.Load() {
		woken := make(chan struct{})
		defer context.AfterFunc(job, func() {
			defer close(woken)
			_ = kept.SetReadDeadline(time.Unix(1, 0))
		})()
		tooMuch := int64(1)
		if c.alert.held.Load() {
			tooMuch = maxTLSTrailer
		}
		if _, err := io.CopyN(io.Discard, kept, tooMuch); err == io.EOF && c.ending() == endWithServer {
			c.alert.held.Store(false) // Nobody would read it.
			return true
		} else if err != io.EOF && !errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		}
		<-woken
	}
	<-job.Done()
	return context.Cause(job) == errSucceeded
}

// awaitWrites gives the connection up if a write outlasts its job. One may have sent everything, and be about to return.
func (c *Conn) awaitWrites() {
	for began := time.Now(); c.ending() == endAfterWrites; time.Sleep(time.Millisecond) {
		if time.Since(began) > writePatience {
			c.locked(func() { c.stream, c.abortive = cutShort, true })
		}
	}
}

// finish ends the stream of a job that has succeeded, and discards what the server still sends.
func (c *Conn) finish(d descriptor) {
	c.awaitWrites()
	control(d, func(fd int) { _ = syscall.SetNonblock(fd, true) }) // A copy's Fd makes all descriptors block.
	if c.ending() == endInReset || c.alert.send(d) != nil {
		_ = c.reset(d)
		return
	}
	control(d, func(fd int) { _ = syscall.Shutdown(fd, syscall.SHUT_WR) })
	_ = d.SetReadDeadline(time.Time{})
	_, _ = io.Copy(io.Discard, d)
	_ = closeCleanly(d)
}

// reset closes one descriptor of the connection, and resets it even if the job has left a copy open.
func (c *Conn) reset(d descriptor) error {
	if c.copied.Load() && c.ending() != endCleanly {
		control(d, func(fd int) { disconnect(uintptr(fd)) })
	}
	return d.Close()
}

// explain adds this end's reason, if it has one, to the agent's word that the connection broke.
func (c *Conn) explain(broken error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stream == cutShort {
		return fmt.Errorf("%w (%w)", broken, errCutShort)
	}
	return broken
}
