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

// maxFarewell is the longest write that may be a protocol's closing message, such as that of TLS.
const maxFarewell = 64

// copyBuffer is the most that io.Copy takes from its source at once.
const copyBuffer = 32 << 10

// writePatience is how long a write may go on after its job has returned. Its connection is then reset.
const writePatience = time.Second

// A Conn is a connection that a Scope has made. It differs from other TCP connections in how it ends.
//
// Its server is shown a clean end only when the job has said that it has sent everything: by calling CloseWrite, or by
// returning nil. Close does not say that, since a job also closes its connections when it fails. If the job fails or its
// process dies first, the server gets a reset. So call CloseWrite if the job goes on to wait for what the server does at
// the end of the stream, or makes thousands of connections. If its last write has failed, only CloseWrite ends it cleanly.
// The same goes for Close and CloseWrite of a tls.Conn on top of it.
type Conn struct {
	// TCPConn is not embedded, or net.Buffers would write to it unseen.
	TCPConn *net.TCPConn
	tcpMethods
	scope *Scope
	// library says that a protocol library may have it, which never calls CloseWrite.
	library bool

	heard      atomic.Bool  // the job has read something
	unanswered atomic.Int64 // how much it has written since
	http       atomic.Bool  // its last write has been answered in HTTP, whose requests mark their own ends
	cutShort   atomic.Bool  // its last write has failed
	relayEnded atomic.Bool  // its last copy has ended because it closed the source, with all writes answered
	hungUp     atomic.Bool  // the server is known to have ended its stream
	writing    atomic.Int64 // how many writes have not returned
	writes     atomic.Int64 // how many have begun
	copying    atomic.Int64 // how many calls of ReadFrom may make further writes
	whole      atomic.Bool  // it has called CloseWrite
	abortive   atomic.Bool  // it has asked for a reset, with SetLinger(0)
	copied     atomic.Bool  // it has called File, and may go on with the copy

	farewell  atomic.Pointer[[]byte] // the closing message of TLS, while it is kept back
	closeOnce sync.Once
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

// resetOnClose makes the kernel reset a socket. Left alone, it would close those of a process that dies cleanly.
func resetOnClose(_, _ string, raw syscall.RawConn) (err error) {
	closed := raw.Control(func(fd uintptr) {
		err = syscall.SetsockoptLinger(int(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
	})
	return errors.Join(closed, err)
}

func closeCleanly(conn *net.TCPConn) error {
	return errors.Join(conn.SetLinger(-1), conn.Close())
}

// noteRead takes in the beginning of what the job has read.
func (c *Conn) noteRead(start []byte) {
	c.heard.Store(true)
	if c.unanswered.Swap(0) > 0 {
		c.http.Store(bytes.HasPrefix(start, []byte("HTTP/1.")))
	}
}

// noteWrite comes before the write, which its answer may overtake.
func (c *Conn) noteWrite(length int) {
	c.http.Store(false)
	c.unanswered.Add(int64(length))
}

func (c *Conn) noteWritten(n int64, err error) {
	if n > 0 || !errors.Is(err, net.ErrClosed) { // What comes after Close is no part of the stream.
		c.relayEnded.Store(false)
		c.cutShort.Store(err != nil)
	}
}

// Read is as in TCP.
func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	if n > 0 {
		c.noteRead(p[:n])
	}
	if err == io.EOF {
		c.hungUp.Store(true)
	}
	return n, err
}

// WriteTo copies through Read, since it matters which writes came before each read.
func (c *Conn) WriteTo(w io.Writer) (int64, error) { return io.Copy(w, struct{ io.Reader }{c}) }

// Write is as in TCP.
func (c *Conn) Write(p []byte) (int, error) {
	c.sendFarewell(c.TCPConn)
	if isClosingTLS(p) {
		c.farewell.Store(new(bytes.Clone(p)))
		return len(p), nil
	}
	c.writing.Add(1) // It is not over until its outcome has been noted.
	defer c.writing.Add(-1)
	n, err := c.countedWrite(p)
	c.noteWritten(int64(n), err)
	return n, err
}

// countedWrite lets awaitWrites see a write.
func (c *Conn) countedWrite(p []byte) (int, error) {
	c.noteWrite(len(p))
	c.writes.Add(1)
	c.writing.Add(1)
	defer c.writing.Add(-1)
	return c.TCPConn.Write(p)
}

// A copyWriter makes the writes of one copy.
type copyWriter struct {
	conn *Conn
	// midway says that the last write has failed, or that an answer overtook it while the source seemed to have more.
	midway bool
}

func (w *copyWriter) Write(p []byte) (int, error) {
	n, err := w.conn.countedWrite(p)
	w.midway = err != nil || n >= copyBuffer && w.conn.unanswered.Load() == 0
	return n, err
}

// ReadFrom is as in TCP.
func (c *Conn) ReadFrom(r io.Reader) (n int64, err error) {
	c.sendFarewell(c.TCPConn)
	if isRegularFile(r) {
		c.noteWrite(maxFarewell + 1) // The length is not known yet.
		c.writing.Add(1)
		defer c.writing.Add(-1)
		n, err = c.TCPConn.ReadFrom(r)
	} else { // Such a source may be resting, with all that it has brought sent, so only its writes count.
		c.copying.Add(1)
		defer c.copying.Add(-1)
		w := &copyWriter{conn: c}
		n, err = io.Copy(w, r)
		if !w.midway && saysClosed(err) && c.heard.Load() && c.unanswered.Load() == 0 && (n > 0 || !errors.Is(err, net.ErrClosed)) {
			c.relayEnded.Store(true) // That is how a proxy stops its copy.
			return n, err
		}
	}
	c.noteWritten(n, err)
	return n, err
}

// saysClosed reports whether a read has failed because this process has closed its source.
func saysClosed(err error) bool {
	return errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrClosed) || errors.Is(err, io.ErrClosedPipe)
}

func isRegularFile(r io.Reader) bool {
	if part, is := r.(*io.LimitedReader); is {
		r = part.R
	}
	file, is := r.(interface{ Stat() (os.FileInfo, error) })
	if !is {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

// awaitWrites reports whether the writes of a job that has returned are over. One may have sent everything, and be about to return.
// A copy that has not returned is over only if it has rested in its source all that time.
func (c *Conn) awaitWrites() bool {
	before := c.writes.Load()
	for began := time.Now(); c.writing.Load() > 0 || c.copying.Load() > 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > writePatience {
			return c.writing.Load() == 0 && c.writes.Load() == before
		}
	}
	return true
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
	c.sendFarewell(c.TCPConn)
	err := c.TCPConn.CloseWrite()
	if err == nil {
		c.whole.Store(true)
	}
	return err
}

// SetLinger with 0 makes Close reset the connection, which gives it up. Other values take that back.
func (c *Conn) SetLinger(seconds int) error {
	c.abortive.Store(seconds == 0)
	return nil
}

// File is as in TCP. The job or its children may go on with the copy after Close. Closing the copy ends nothing: the
// stream ends with the job, or with CloseWrite. The copy's writes are not watched, so the job must fail if one does.
func (c *Conn) File() (*os.File, error) {
	c.copied.Store(true)
	return c.TCPConn.File()
}

// unblock undoes what a copy's Fd does to all descriptors of a socket. Nothing could interrupt a read otherwise.
func (c *Conn) unblock() {
	if raw, err := c.SyscallConn(); err == nil && c.copied.Load() {
		_ = raw.Control(func(fd uintptr) { _ = syscall.SetNonblock(int(fd), true) })
	}
}

// reset closes one descriptor of the connection, and resets it even if the job has left a copy open.
func (c *Conn) reset(descriptor interface {
	syscall.Conn
	io.Closer
}) error {
	if raw, err := descriptor.SyscallConn(); err == nil && c.copied.Load() && (c.givenUp() || !c.whole.Load()) {
		_ = raw.Control(disconnect) // It may have been closed already.
	}
	return descriptor.Close()
}

// givenUp reports whether the connection must be reset, even if the job succeeds.
func (c *Conn) givenUp() bool {
	return c.abortive.Load() || !c.whole.Load() && (c.cutShort.Load() || c.relayEnded.Load() && !c.hungUp.Load())
}

// Close ends the job's use of the connection. Closing it with an answer unread breaks it, as in TCP.
func (c *Conn) Close() error {
	err := net.ErrClosed
	c.closeOnce.Do(func() {
		defer c.scope.forget(c)
		switch {
		case c.givenUp():
			err = c.reset(c.TCPConn)
		case c.whole.Load(), c.library && c.http.Load():
			err = closeCleanly(c.TCPConn)
		default:
			err = c.withholdEnd()
		}
	})
	return err
}

// withholdEnd closes the job's descriptor, and keeps the socket open with another. On an error the socket is reset.
func (c *Conn) withholdEnd() error {
	file, err := c.TCPConn.File()
	if err != nil {
		_ = c.reset(c.TCPConn)
		return err
	}
	_ = c.TCPConn.Close()
	if c.copied.Load() {
		c.scope.withheld.Add(1)
		context.AfterFunc(c.scope.job, func() { c.endWithJob(file) })
		return nil
	}
	defer file.Close()
	kept, err := net.FileConn(file)
	if err != nil {
		return err
	}
	c.scope.withheld.Add(1)
	go func() {
		defer c.scope.withheld.Add(-1)
		if c.awaitVerdict(kept) {
			c.sendFarewell(kept)
			_ = kept.(*net.TCPConn).CloseWrite()  // Another descriptor may hold the socket open.
			_ = closeCleanly(kept.(*net.TCPConn)) // the agent tells what became of it
		} else {
			_ = kept.Close()
		}
	}()
	return nil
}

// endWithJob ends a connection that the job has closed, and of which it had a copy. Until the job's end, the answer and the
// socket's mode were left to that copy.
func (c *Conn) endWithJob(file *os.File) {
	defer c.scope.withheld.Add(-1)
	var kept net.Conn
	if c.endedWhole() {
		kept, _ = net.FileConn(file)
	}
	if kept == nil {
		_ = c.reset(file)
		return
	}
	_ = file.Close()
	defer context.AfterFunc(c.scope.ctx, func() { _ = kept.Close() })()
	c.sendFarewell(kept)
	_ = kept.(*net.TCPConn).CloseWrite() // the agent tells what became of it
	_, _ = io.Copy(io.Discard, kept)
	_ = closeCleanly(kept.(*net.TCPConn))
}

// endedWhole reports whether a job that is over has sent everything on a connection that it has closed. Close may have
// interrupted a write, or a copy that has yet to notice.
func (c *Conn) endedWhole() bool {
	return context.Cause(c.scope.job) == errSucceeded && c.awaitWrites() && !c.givenUp()
}

// sentAll reports whether no write or copy is under way, and none has been cut short. Only the job's success says that
// of a copy whose source it has closed.
func (c *Conn) sentAll() bool {
	return c.writing.Load() == 0 && c.copying.Load() == 0 && !c.relayEnded.Load() && !c.givenUp()
}

// awaitVerdict reports whether a connection that the job has closed may end cleanly.
func (c *Conn) awaitVerdict(kept net.Conn) bool {
	job := c.scope.job
	defer context.AfterFunc(job, func() { _ = kept.SetReadDeadline(time.Unix(1, 0)) })()
	_, err := kept.Read(make([]byte, 1))
	if err == io.EOF {
		c.hungUp.Store(true)
	}
	unanswered := c.unanswered.Load()
	switch {
	case err == io.EOF && c.heard.Load() && c.sentAll() && (unanswered == 0 || c.library && unanswered <= maxFarewell):
		// The server has given its last answer and hung up. A library may write a closing message after that answer.
		c.farewell.Store(nil) // Nobody would read it.
		return true
	case err == io.EOF, errors.Is(err, os.ErrDeadlineExceeded):
		<-job.Done()
		return c.endedWhole()
	}
	return false // It is broken, or an answer has come that nobody will read.
}

// A libraryConn hides ReadFrom and WriteTo, in which a Conn cannot see what passes.
type libraryConn struct{ net.Conn }

func (c libraryConn) CloseWrite() error { return c.Conn.(*Conn).CloseWrite() }
