package client

// This file decides whether a Conn's server is shown a clean end or a reset.
//
// A job that fails closes its connections with the same calls as one that has finished, so Close says nothing about the
// stream. Every socket is therefore set to be reset when it is closed, which holds also if the process dies. Only CloseWrite
// changes that, or a library that leaves its connection idle. Either ending goes out at once, and none waits for the job.
// See journal/decisions/no-end-is-held-or-guessed.md.
//
// Lock order: Conn.discarding, Scope.mu, Conn.mu.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"syscall"
	"time"
)

const (
	// writePatience is how long a write may go on once its connection is being ended. The connection is then reset.
	writePatience = time.Second
	// maxTrailer bounds what a server sends that is no answer: TLS's session tickets and closing message, or HTTP/2's last frames.
	maxTrailer = 16 << 10
	// maxControl bounds a write that HTTP/2 makes of its own accord, to acknowledge, widen a window or say goodbye.
	maxControl = 128

	unbounded = math.MaxInt64 - 1
)

var (
	errCutShort = errors.New("its last write or copy failed or outlasted the job: call CloseWrite before you stop a copy that has sent everything")
	errGivenUp  = errors.New("the job has given it up")
	errUnread   = errors.New("it was closed with an answer unread")
	errBusy     = errors.New("its library left it with a request unanswered: if that was whole, call CloseWrite before the library closes it")
	errUnended  = errors.New("it was reset, since the job did not end it: call CloseWrite on each connection that is whole, and SetLinger(0) on one that is not, or ConfirmReceived once all answers are in")
)

// A descriptor is one of those that this package has of a connection's socket.
type descriptor interface {
	io.ReadCloser
	syscall.Conn
	SetReadDeadline(time.Time) error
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

// CloseWrite says that the job has sent everything, and shows the server a clean end at once. If the last write has failed,
// or one is still blocked after a second, it resets the connection instead, and fails.
func (c *Conn) CloseWrite() (err error) {
	if c.closed.Load() {
		return net.ErrClosed
	}
	if c.isWriting() { // An empty write waits for one that is blocked, but not for a copy that rests in its source.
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
		return err
	}
	return c.TCPConn.CloseWrite()
}

// Close ends the job's use of the connection. Unless CloseWrite came first, or a library closes it while it is idle, the
// server gets a reset. Close then fails if that cuts off bytes which have had no answer. Closing a connection with an answer
// unread breaks it, as in TCP.
func (c *Conn) Close() error {
	if c.closed.Swap(true) {
		return net.ErrClosed
	}
	defer c.scope.forget(c)
	if c.isResetByPeer() { // The agent says why.
		return c.reset(c.TCPConn)
	}
	if !c.library || !c.isWriting() { // A library's writer may have sent everything, and be about to return.
		if why := c.whyNoEnd(time.Time{}); why != nil {
			return c.refuseEnd(c.TCPConn, why)
		} else if c.trailer() == 0 {
			return closeCleanly(c.TCPConn)
		}
	}
	kept, err := c.takeFromJob()
	if err == nil {
		go c.finish(kept, c.trailer())
	}
	return err
}

// whyNoEnd returns the reason why the server may not be shown a clean end, if there is one. Until the deadline it waits for a
// write that may have sent everything. It judges in the same moment at which it finds none, since a library begins writes of
// its own at any time, and one that had only just begun would pass for one that outlasts the deadline.
func (c *Conn) whyNoEnd(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.writing > 0 && c.stream != whole && time.Now().Before(deadline) {
		c.mu.Unlock()
		time.Sleep(time.Millisecond)
		c.mu.Lock()
	}
	switch {
	case c.abortive:
		return errGivenUp
	case c.stream == whole:
		return nil
	case c.stream == cutShort, c.writing > 0:
		return errCutShort
	case !c.library:
		return errUnended
	case c.readFailed && (c.stream != empty || !c.framed): // A library may drop a spare one in its handshake.
		return errGivenUp
	case !c.isAnswered():
		return errBusy
	}
	return nil
}

// isAnswered reports whether the job has read since it last wrote more than its protocol's own messages. It needs the lock.
func (c *Conn) isAnswered() bool {
	return c.unanswered == 0 || c.library && c.framed && c.unanswered <= maxControl
}

// refuseEnd resets a connection for a reason from whyNoEnd. It returns an error if the job may take lost bytes for sent.
func (c *Conn) refuseEnd(d descriptor, why error) error {
	answered := false
	c.locked(func() { c.whyReset, answered = why, c.isAnswered() })
	unnoticed := !answered && (why == errUnended || why == errBusy)
	err := c.scope.failHere(c, why, unnoticed)
	if closed := c.reset(d); !unnoticed {
		return closed
	}
	return err
}

// trailer is how much the server may still send after Close, without that being an answer which nobody reads.
func (c *Conn) trailer() (most int64) {
	c.locked(func() {
		if c.framed {
			most = maxTrailer
		}
	})
	return most
}

// takeFromJob closes the job's descriptor, so that its readers and writers fail. It returns another, which keeps the socket open.
func (c *Conn) takeFromJob() (descriptor, error) {
	kept, err := c.TCPConn.File()
	if err != nil {
		return nil, errors.Join(err, c.reset(c.TCPConn))
	}
	_ = c.TCPConn.Close()
	return kept, nil
}

// finish ends a stream that has been taken from the job, and discards up to so much of what the server still sends.
func (c *Conn) finish(d descriptor, most int64) {
	defer context.AfterFunc(c.scope.ctx, func() { _ = c.reset(d) })()
	if why := c.whyNoEnd(time.Now().Add(writePatience)); why != nil {
		_ = c.refuseEnd(d, why)
		return
	}
	control(d, func(fd int) {
		_ = syscall.SetNonblock(fd, true) // A copy's Fd makes all descriptors block.
		_ = syscall.Shutdown(fd, syscall.SHUT_WR)
	})
	_ = d.SetReadDeadline(time.Time{})
	if c.discard(d, most) {
		_ = closeCleanly(d)
	} else {
		_ = c.reset(d)
	}
}

func (c *Conn) isWriting() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.writing > 0 && c.stream != whole
}

// discard reads until that fails, and reports false if more than so many bytes have come.
func (c *Conn) discard(d descriptor, most int64) bool {
	c.discarding.Lock()
	defer c.discarding.Unlock()
	var n int64
	var err error
	if c.copied.Load() { // Whoever has the copy would find a gap, and then a clean end.
		err = awaitByte(d)
	} else {
		n, err = io.CopyN(io.Discard, d, most+1)
	}
	c.locked(func() {
		c.discarded = n
		if err == nil {
			c.whyReset = errUnread
		}
	})
	return err != nil
}

// awaitByte is a read that takes nothing.
func awaitByte(d descriptor) (failure error) {
	raw, err := d.SyscallConn()
	if err != nil {
		return err
	}
	err = raw.Read(func(fd uintptr) bool {
		var n int
		n, _, failure = syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
		if n == 0 && failure == nil {
			failure = io.EOF
		}
		return failure != syscall.EAGAIN
	})
	return cmp.Or(err, failure)
}

// reset closes one descriptor of the connection, and resets it even if the job has left a copy open.
func (c *Conn) reset(d descriptor) error {
	if c.copied.Load() {
		control(d, func(fd int) { disconnect(uintptr(fd)) })
	}
	return d.Close()
}

// isResetByPeer also asks the kernel, and remembers its answer. A socket that has sent no end loses its peer in no other way.
func (c *Conn) isResetByPeer() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	control(c.TCPConn, func(fd int) {
		_, err := syscall.Getpeername(fd)
		c.wasReset = c.wasReset || err != nil && c.stream != whole
	})
	return c.wasReset
}

// judge tells the Scope how the connection has ended, given the agent's verdict.
func (c *Conn) judge(broken error) {
	if broken == nil { // All has been read, but perhaps by discard.
		c.discarding.Lock()
		defer c.discarding.Unlock()
	}
	c.mu.Lock()
	why, alertOnly := c.whyReset, c.library && c.alertOnly && !c.readFailed
	wanted := c.reading || c.reads > 0 && c.unanswered == 0 // The job has asked for an answer, or has begun on one.
	stolen := wanted && c.discarded > 0 && !((c.library || c.framed) && c.discarded <= maxTrailer)
	unread := c.discarded > 0
	c.mu.Unlock()
	switch {
	case broken == nil && stolen:
		_ = c.scope.failHere(c, errors.New("part of its answer was unread when the job returned: read all of it, and wait for any goroutine that does"), false)
	case broken == nil && unread:
		c.scope.unsure.Store(true)
	case broken == nil:
	case why != nil:
		c.scope.fail(c.server, fmt.Errorf("%w (%w)", broken, why))
	case alertOnly:
		c.scope.alertBroke.Store(true)
	default:
		c.scope.fail(c.server, broken)
	}
}
