package tunnel

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/stream"
)

// A pooled is one end of a connection that outlives its coflows. Its bytes travel in one leg after another, and between
// two legs it may be parked, with no flow and no coflow. The end of a flow ends only the leg, so there is no half-close.
type pooled struct {
	ctx    context.Context // its end resets the socket
	cancel context.CancelCauseFunc
	socket *socket
	slot   *slot
	last   *leg // guarded by the service's lock
}

// A leg is the part of a pooled connection that travels in one coflow, as a flow each way. A leg may open while the one
// before it is still closing, but each direction of the socket belongs to one leg at a time, in order.
type leg struct {
	ending  context.Context // its end stops the leg from reading the socket
	end     context.CancelFunc
	read    chan struct{} // closed once the leg has read its last byte from the socket
	written chan struct{} // closed once it has written its last byte to the socket
	over    chan struct{} // closed once both flows are over

	mayRead, mayWrite <-chan struct{} // the previous leg's read and written; nil for the first
}

// nextLegLocked ends the connection's last leg, and returns the one that follows it.
func (c *pooled) nextLegLocked() *leg {
	l := &leg{read: make(chan struct{}), written: make(chan struct{}), over: make(chan struct{})}
	l.ending, l.end = context.WithCancel(c.ctx)
	if c.last != nil {
		c.last.end()
		l.mayRead = c.last.read
		l.mayWrite = c.last.written
	}
	c.last = l
	c.slot.unparkLocked()
	return l
}

// travel carries a leg to its end, and parks the connection if no other leg follows. Either end's agent may end a leg, and
// the other then does too. The incoming flow is a function, so that bytes can leave before the far end has answered.
func (c *pooled) travel(l *leg, incoming func() (*stream.Reader, error), out *stream.Writer) {
	defer close(l.over)
	var sending sync.WaitGroup
	sending.Go(func() { c.failOn(c.send(l, out)) })
	c.failOn(c.receive(l, incoming))
	sending.Wait()

	c.slot.service.mu.Lock()
	defer c.slot.service.mu.Unlock()
	if c.last == l && c.ctx.Err() == nil {
		c.slot.parkLocked(c.cancel)
	}
}

func (c *pooled) failOn(err error) {
	if err != nil {
		c.cancel(err)
	}
}

func (c *pooled) await(turn <-chan struct{}) error {
	if turn != nil {
		select {
		case <-turn:
		case <-c.ctx.Done():
		}
	}
	return context.Cause(c.ctx)
}

func (c *pooled) send(l *leg, out *stream.Writer) error {
	if err := c.await(l.mayRead); err != nil {
		return err
	}
	conn := c.socket.conn
	defer context.AfterFunc(l.ending, func() { conn.SetReadDeadline(time.Unix(1, 0)) })()
	readErr, writeErr := out.Relay(c.socket.conn)
	switch {
	case writeErr != nil:
		return writeErr
	case readErr == io.EOF:
		return c.socket.failed(errors.New("it closed the connection"))
	case !errors.Is(readErr, os.ErrDeadlineExceeded):
		return c.socket.failed(readErr)
	}
	conn.SetReadDeadline(time.Time{})
	close(l.read)
	return out.Close()
}

func (c *pooled) receive(l *leg, incoming func() (*stream.Reader, error)) error {
	in, err := incoming()
	if err != nil {
		return err
	}
	if err := c.await(l.mayWrite); err != nil {
		return err
	}
	if err := c.socket.copyFrom(in); err != nil {
		return err
	}
	close(l.written)
	l.end()
	return in.Confirm(c.ctx)
}

// hungUp reports whether the program has closed or reset its end. It takes no byte, and does not wait for a reader.
func (s *socket) hungUp() bool {
	raw, err := s.conn.SyscallConn()
	if err != nil {
		return true
	}
	var n int
	closed := raw.Control(func(fd uintptr) {
		n, _, err = syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	})
	return closed != nil || n <= 0 && err != syscall.EAGAIN
}
