package tunnel

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/stream"
)

// A pooled is one end of a connection that outlives its coflows. The connection is bound to one coflow after another, and
// in between it may be parked, with no flow and no coflow. The end of a flow ends only the binding, so there is no half-close.
type pooled struct {
	ctx    context.Context // its end resets the socket
	cancel context.CancelCauseFunc
	socket *socket
	slot   *slot
	last   *binding // guarded by the service's lock
}

// A binding is the time that a pooled connection spends in one coflow, with a flow each way. A binding may open while the
// one before is still closing, but each direction of the socket belongs to one binding at a time, in order.
type binding struct {
	ending  context.Context // its end stops the binding from reading the socket
	end     context.CancelFunc
	latest  context.Context // ends when another binding follows this one
	retire  context.CancelFunc
	read    chan struct{} // closed once the binding has read its last byte from the socket
	written chan struct{} // closed once it has written its last byte to the socket
	over    chan struct{} // closed once both flows are over

	mayRead, mayWrite <-chan struct{} // the previous binding's read and written; nil for the first
}

// nextBindingLocked ends the connection's last binding, and returns the one that follows it.
func (c *pooled) nextBindingLocked() *binding {
	l := &binding{read: make(chan struct{}), written: make(chan struct{}), over: make(chan struct{})}
	l.ending, l.end = context.WithCancel(c.ctx)
	l.latest, l.retire = context.WithCancel(c.ctx)
	if c.last != nil {
		c.last.end()
		c.last.retire()
		l.mayRead = c.last.read
		l.mayWrite = c.last.written
	}
	c.last = l
	c.slot.unparkLocked()
	return l
}

// carryBinding carries a binding to its end, and parks the connection if no other binding follows. Either
// agent may end a binding, and the other then does too. The incoming flow is given as a function,
// so that bytes can leave before the far end has answered.
func (c *pooled) carryBinding(l *binding, incoming func() (*stream.Reader, error), out *stream.Writer) {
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
	breakOn(err, c.cancel)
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

func (c *pooled) send(l *binding, out *stream.Writer) error {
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

func (c *pooled) receive(l *binding, incoming func() (*stream.Reader, error)) error {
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
	written := c.socket.written.Load()
	close(l.written)
	l.end()
	// A move ends this wait. The program may need the next binding before it reads on, and only two bindings can be open.
	unread := c.socket.awaitRead(l.latest, written)
	if l.latest.Err() != nil {
		unread = context.Cause(c.ctx)
	}
	return confirm(c.ctx, in, unread)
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
