package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"syscall"
	"time"
)

// This file decides whether a Conn's server is shown a clean end or a reset. See journal/decisions/an-end-needs-a-word-or-no-reader.md.

// writePatience is how long a write may go on after its job has returned. Its connection is then reset.
const writePatience = time.Second

// maxTrailer bounds what a server sends that is no answer: TLS's session tickets and closing message, or HTTP/2's last frames.
const maxTrailer = 16 << 10

const unbounded = math.MaxInt64 - 1

// A descriptor is one of those that this package has of a connection's socket.
type descriptor interface {
	io.ReadWriteCloser
	syscall.Conn
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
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

// An ending is what a connection's server may be shown at the moment.
type ending uint8

const (
	endCleanly     ending = iota
	endWithJob            // cleanly, if that succeeds or the server closes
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
	case c.leftByHTTP && c.underTLS:
		return endCleanly
	case c.writing > 0:
		return endAfterWrites
	case c.leftByHTTP && c.answered && !c.isConnect:
		return endCleanly
	}
	return endWithJob
}

// trailer is how much the server may still send after Close, without that being an answer which nobody reads.
func (c *Conn) trailer() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.underTLS || c.library && c.isHTTP2 {
		return maxTrailer
	}
	return 0
}

// httpLeavers close a connection of net/http's that is idle, or whose server has had the last word. Others close one whose request has failed.
var httpLeavers = []string{
	"net/http.(*Transport).CloseIdleConnections", "net/http.(*Transport).putOrCloseIdleConn", "net/http.(*persistConn).closeConnIfStillIdle",
	"net/http.(*persistConn).readLoop", "net/http.(*http2ClientConn).closeIfIdle", "net/http.(*http2ClientConn).forgetStreamID",
}

// Close ends the job's use of the connection. Closing it with an answer unread breaks it, as in TCP.
func (c *Conn) Close() error {
	if c.closed.Swap(true) {
		return net.ErrClosed
	}
	defer c.scope.forget(c)
	if calledBy(httpLeavers...) != "" {
		c.locked(func() { c.leftByHTTP = true })
	}
	ending, closedAt := c.ending(), time.Now()
	if c.isResetByPeer() || ending == endInReset {
		c.scope.sawBreak.Store(true)
		return c.reset(c.TCPConn)
	} else if ending == endCleanly && c.trailer() == 0 {
		return closeCleanly(c.TCPConn)
	}
	kept, err := c.takeFromJob()
	if err != nil {
		return err
	}
	c.scope.withheld.Add(1)
	go func() {
		defer c.scope.withheld.Add(-1)
		defer context.AfterFunc(c.scope.ctx, func() { _ = c.reset(kept) })()
		switch {
		case ending == endCleanly:
			c.finish(kept, maxTrailer, closedAt)
		case c.awaitVerdict(kept):
			c.finish(kept, unbounded, closedAt)
		default:
			_ = c.reset(kept)
		}
	}()
	return nil
}

// takeFromJob closes the job's descriptor, so that its readers and writers fail. It returns another, which keeps the socket open.
func (c *Conn) takeFromJob() (descriptor, error) {
	kept, err := c.TCPConn.File()
	if err != nil {
		c.locked(func() { c.abortive = true })
		return nil, errors.Join(err, c.reset(c.TCPConn))
	}
	c.locked(func() { c.socket = kept })
	_ = c.TCPConn.Close()
	return kept, nil
}

func (c *Conn) finishLeftOpen(kept descriptor) {
	defer context.AfterFunc(c.scope.ctx, func() { _ = c.reset(kept) })()
	c.finish(kept, unbounded, time.Now())
}

// checkDiscarded follows the agent's word that all has been read. It fails if a reader still wanted what was discarded.
func (c *Conn) checkDiscarded() error {
	c.discarding.Lock()
	defer c.discarding.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	mayBeTrailer := (c.library || c.underTLS) && c.discarded <= maxTrailer
	if c.lastRead == readPending && c.discarded > 0 && !mayBeTrailer {
		return errors.New("its answer was still being read when the job returned: wait for the goroutine that reads it")
	}
	return nil
}

// awaitVerdict reports whether a connection that the job has closed may end cleanly. It may not if it breaks first, or
// brings an answer that nobody will read.
func (c *Conn) awaitVerdict(kept descriptor) bool {
	c.holdsEnd.Store(true)
	defer c.holdsEnd.Store(false)
	job := c.held
	if !c.copied.Load() {
		woken := make(chan struct{})
		defer context.AfterFunc(job, func() {
			defer close(woken)
			_ = kept.SetReadDeadline(time.Unix(1, 0))
		})()
		if err := c.discard(kept, c.trailer()); err == io.EOF && c.awaitServersClose(func(serverView, error) bool { return false }) {
			return true
		} else if err != io.EOF && !errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		}
		<-woken
	}
	<-job.Done()
	return context.Cause(job) == errSucceeded
}

func (s *Scope) isFailing() bool { return s.sawBreak.Load() && !s.acceptBroken.Load() }

var errUnread = errors.New("it was closed with an answer unread")

// discard reads until that fails, or until more than so many bytes have come.
func (c *Conn) discard(d descriptor, most int64) error {
	c.discarding.Lock()
	defer c.discarding.Unlock()
	var n int64
	var err error
	if c.copied.Load() { // Whoever has the copy would find a gap, and then a clean end.
		err = awaitByte(d)
	} else {
		n, err = io.CopyN(io.Discard, d, most+1)
	}
	c.noteReset(err)
	c.locked(func() { c.discarded, c.unread = c.discarded+n, c.unread || err == nil })
	return cmp.Or(err, errUnread)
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

// awaitWrites gives the connection up if a write outlasts its job. One may have sent everything, and be about to return.
func (c *Conn) awaitWrites(deadline time.Time) {
	for ; c.ending() == endAfterWrites; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.locked(func() { c.stream, c.abortive = cutShort, true })
		}
	}
}

// finish ends a stream for which the job has vouched, and discards up to so much of what the server still sends.
func (c *Conn) finish(d descriptor, most int64, closedAt time.Time) {
	c.awaitWrites(time.Now().Add(writePatience))
	control(d, func(fd int) { _ = syscall.SetNonblock(fd, true) }) // A copy's Fd makes all descriptors block.
	if c.ending() == endInReset || c.sendAlert(d, closedAt) != nil {
		_ = c.reset(d)
		return
	}
	control(d, func(fd int) { _ = syscall.Shutdown(fd, syscall.SHUT_WR) })
	_ = d.SetReadDeadline(time.Time{})
	if c.discard(d, most) == errUnread {
		_ = c.reset(d)
		return
	}
	_ = closeCleanly(d)
}

// reset closes one descriptor of the connection, and resets it even if the job has left a copy open.
func (c *Conn) reset(d descriptor) error {
	if c.copied.Load() && c.ending() != endCleanly {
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

// whyGivenUp returns this end's reason to reset the connection, if it has one.
func (c *Conn) whyGivenUp() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.stream == cutShort:
		return errCutShort
	case c.unread:
		return errUnread
	case c.abortive && c.stream != whole:
		return errors.New("the job has given it up")
	}
	return nil
}

// mayBeGivenUp reports whether a server could take a part for the whole, if one of several connections ended with its job.
func (c *Conn) mayBeGivenUp() bool {
	c.mu.Lock()
	ended, timedOut := c.stream == whole || c.leftByHTTP, c.lastRead == readTimedOut && !c.inHandshake
	c.mu.Unlock()
	return !ended && (timedOut || !c.library && (c.copied.Load() || !c.endsByItself()))
}

// explain adds this end's reason, if it has one, to the agent's word that the connection broke.
func (c *Conn) explain(broken error) error {
	if why := c.whyGivenUp(); why != nil {
		return fmt.Errorf("%w (%w)", broken, why)
	}
	return broken
}
