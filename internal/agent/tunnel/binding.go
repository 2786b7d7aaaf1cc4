package tunnel

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel/deaths"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A pooled is one end of a connection that outlives its coflows. The connection is bound to one coflow after another, and
// in between it may be parked, with no flow and no coflow. The end of a flow ends only the binding, so there is no half-close.
type pooled struct {
	ctx     context.Context // its end resets the socket
	cancel  context.CancelCauseFunc
	slot    *slot
	orders  *orderReader // nil at the exit
	relayed uint64       // how many of the program's bytes have been read; one binding at a time adds to it

	abandoned atomic.Pointer[abandonment] // See fail.
	onAbandon chan struct{}               // closed once an abandoned socket has been reset; nil at the exit

	// The service's lock guards these.
	socket  *socket  // set before the first binding is carried
	last    *binding // the newest
	open    int      // how many bindings are not over
	closing error    // why the connection is to be reset once they are
	alone   bool     // The other end has gone, so the connection is not worth parking.
}

// An abandonment is the reset of a socket whose bindings are not all over.
type abandonment struct {
	why     error
	written uint64 // by the program, until then
}

// A binding is the time that a pooled connection spends in one coflow, with a flow each way. It carries its program's
// bytes up to an offset. The entrance takes that from the order that ends the binding. The exit takes what its program
// has written when the forward flow ends, so that no answer to a later binding's request can be among it.
//
// A binding may open while earlier ones are unfinished, but each direction of the socket belongs to one at a time, in order.
type binding struct {
	current  context.Context // ends once until is set
	end      context.CancelFunc
	until    uint64    // the offset at which the program's bytes no longer belong to the binding, or askLater
	sent     uint64    // the offset at which they did end; set before read is closed
	received uint64    // the offset at which the other program's bytes ended; set before written is closed
	cutAt    time.Time // when the far agent first could not be dialled, while an earlier binding was open

	died atomic.Bool // Its program's death has ended it.

	beforeBreak func(why error) // nil at the entrance. See reportFirst.

	// A binding ends unasked when its server or its pool closes, or at a bad order. The client may write on until its
	// owner releases the binding.
	unasked    atomic.Bool
	releasedAt atomic.Pointer[uint64] // the offset of the owner's order; kept only for such a binding
	resetting  atomic.Bool            // The kernel can no longer tell what the client has written.

	// Each of these is closed when the binding is done with a step. The next binding waits for that.
	read    chan struct{} // it has read its last byte from the socket
	written chan struct{} // it has written its last byte to the socket
	taken   chan struct{} // the program has read that byte
	over    chan struct{} // it has ended, and so have all before it

	mayRead, mayWrite, mayWatch, mayBreak <-chan struct{} // the same of the previous binding; nil for the first
}

// askLater stands for an offset that must be asked of the kernel, once the program has connected.
const askLater = math.MaxUint64

// nextBindingLocked returns the binding that follows the connection's last. It must be passed to finishBinding in the end.
func (c *pooled) nextBindingLocked() *binding {
	l := &binding{read: make(chan struct{}), written: make(chan struct{}), taken: make(chan struct{}), over: make(chan struct{})}
	l.current, l.end = context.WithCancel(c.ctx)
	if c.last != nil {
		l.mayRead, l.mayWrite, l.mayWatch, l.mayBreak = c.last.read, c.last.written, c.last.taken, c.last.over
	}
	c.last = l
	c.open++
	c.slot.unparkLocked()
	return l
}

// endBinding fixes a binding's last byte, and reports whether it was the first to do so.
// Without an offset, the binding has all that the program has written by now.
func (c *pooled) endBinding(l *binding, offset *uint64) bool {
	if l.current.Err() != nil {
		return false
	}
	mu := &c.slot.service.mu
	mu.Lock()
	socket := c.socket
	mu.Unlock()
	until := uint64(askLater)
	if offset != nil {
		until = *offset
	} else if socket != nil {
		until = c.writtenSoFar()
	}
	mu.Lock()
	defer mu.Unlock()
	if l.current.Err() != nil {
		return false
	}
	l.until = until
	l.end()
	if c.socket != nil {
		c.socket.conn.SetReadDeadline(time.Unix(1, 0)) // This wakes send.
	}
	return true
}

// carryBinding carries a binding to its end, and returns nil if both programs have taken all of its bytes. The incoming
// flow is given as a function, so that bytes can leave before the far end has answered.
func (c *pooled) carryBinding(l *binding, incoming func() (*stream.Reader, error), out *stream.Writer) error {
	var sent error
	var sending sync.WaitGroup
	sending.Go(func() { sent = c.breakOn(l, c.send(l, out)) })
	received := c.breakOn(l, c.receive(l, incoming))
	sending.Wait()
	return cmp.Or(sent, received)
}

// breakOn is fail for an error that breaks the connection, and passes the error on.
func (c *pooled) breakOn(l *binding, err error) error {
	if a := c.abandoned.Load(); a != nil && err != nil && !c.lacksOnlyItsExit(l, err) {
		err = a.why
	}
	c.announce(l, err)
	return breakOn(err, c.breaker(l))
}

// lacksOnlyItsExit reports whether a binding is cut off after its client has moved on. What the client did next is no loss of its.
func (c *pooled) lacksOnlyItsExit(l *binding, err error) bool {
	c.slot.service.mu.Lock()
	defer c.slot.service.mu.Unlock()
	return c.orders != nil && l != c.last && isClosed(l.read) && isCutOff(err)
}

// announce comes before an error ends a binding's flows. Once the agent has reset the socket, errors say nothing of the program.
func (c *pooled) announce(l *binding, err error) {
	if err != nil && l.beforeBreak != nil && c.abandoned.Load() == nil {
		l.beforeBreak(err)
	}
}

func (c *pooled) breaker(l *binding) context.CancelCauseFunc {
	return func(why error) { c.fail(l, why) }
}

// fail breaks the connection for the sake of one binding, and does not block. The socket is reset at once. But an earlier
// binding needs no socket if its program is done with it, so those may first finish, as their coflows may have lost nothing.
func (c *pooled) fail(l *binding, why error) {
	if errors.Is(why, wire.CoflowEnded) && c.isPast(l) {
		return
	}
	// A connection is stale if its exit has gone. What the owner must then be told depends on how the earlier bindings end.
	stale := WithCode(why).Code == Stale && c.abandoned.Load() == nil
	if isClosed(l.mayBreak) || stale || c.ctx.Err() != nil {
		c.cancel(why)
		return
	}
	first := c.abandoned.Load() == nil && c.abandoned.CompareAndSwap(nil, &abandonment{why, c.socket.writtenSoFar()})
	go func() {
		if first {
			c.socket.noteTaken()
			c.closeAfterBindings(why)
			c.socket.reset()
			if c.onAbandon != nil {
				close(c.onAbandon)
			}
		}
		c.await(l.mayBreak)
		c.cancel(why)
	}()
}

// isPast reports whether the socket has been given all of a binding's bytes, and has moved on to a later one. The end of that
// binding's coflow then leaves no gap, and a reset would withhold nothing. If the other end lacks bytes, it resets the connection.
func (c *pooled) isPast(l *binding) bool {
	c.slot.service.mu.Lock()
	defer c.slot.service.mu.Unlock()
	return l != c.last && isClosed(l.read) && isClosed(l.written) && c.abandoned.Load() == nil
}

// isClosed is true of a nil channel too.
func isClosed(turn <-chan struct{}) bool {
	select {
	case <-turn:
		return true
	default:
		return turn == nil
	}
}

// writtenSoFar is the socket's, also after that has been abandoned.
func (c *pooled) writtenSoFar() uint64 {
	n := c.socket.writtenSoFar()
	if a := c.abandoned.Load(); a != nil {
		return a.written
	}
	return n
}

// wasAbandonedAfter reports whether a binding that has a successor has read all that the program wrote to an abandoned
// socket. The exit may not have heard of that binding's end yet.
func (c *pooled) wasAbandonedAfter(l *binding) bool {
	a := c.abandoned.Load()
	c.slot.service.mu.Lock()
	defer c.slot.service.mu.Unlock()
	return a != nil && c.relayed >= a.written && l != c.last
}

// finishBinding waits for the earlier bindings. It then parks the connection if no other is open, or resets it if it was closing.
func (c *pooled) finishBinding(l *binding) {
	c.await(l.mayBreak)
	close(l.over)
	c.slot.service.mu.Lock()
	defer c.slot.service.mu.Unlock()
	c.open--
	switch {
	case c.open > 0 || c.ctx.Err() != nil:
	case c.closing != nil:
		c.cancel(c.closing)
	case c.alone:
		c.cancel(errGone)
	default:
		c.slot.parkLocked(c.cancel)
	}
}

// closeAfterBindings resets the connection once its bindings are over, so that they lose nothing.
func (c *pooled) closeAfterBindings(why error) {
	c.slot.service.mu.Lock()
	defer c.slot.service.mu.Unlock()
	c.closing = cmp.Or(c.closing, why)
	if c.open == 0 {
		c.cancel(c.closing)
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

const closedByProgram = "it closed the connection"

func (c *pooled) send(l *binding, out *stream.Writer) error {
	if err := c.await(l.mayRead); err != nil {
		return err
	}
	for {
		c.socket.conn.SetReadDeadline(time.Time{})
		n, err := c.nextStretch(l, out)
		if n == 0 && err == nil {
			break
		}
		if err == nil {
			var writeErr error
			n, err, writeErr = out.RelayUpTo(c.socket.conn, n)
			c.relayed += n
			if writeErr != nil {
				return writeErr
			}
		}
		if err == io.EOF {
			if err = c.socket.checkNotReset(); err == nil {
				l.died.Store(deaths.Ended(c.socket.conn))
				c.closeAfterBindings(&Error{c.socket.fault, closedByProgram})
				c.endBinding(l, new(c.relayed))
				break
			}
		}
		if err != nil && c.wasAbandonedAfter(l) {
			break
		}
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return cmp.Or(context.Cause(c.ctx), c.socket.failed(err))
		}
	}
	l.sent = c.relayed
	close(l.read)
	return out.Close()
}

// nextStretch returns how many more of the program's bytes certainly belong to the binding. It returns 0 only at its end.
func (c *pooled) nextStretch(l *binding, out *stream.Writer) (uint64, error) {
	if l.current.Err() == nil {
		n, err := c.socket.awaitBytes(out)
		if err != nil {
			return 0, err
		}
		if c.orders != nil {
			c.orders.catchUp(l.current)
		}
		if l.current.Err() == nil {
			return max(n, 1), nil // With no byte waiting, the read will find the stream's end.
		}
	}
	if err := c.ctx.Err(); err != nil {
		return 0, err
	}
	if l.until == askLater {
		l.until = c.writtenSoFar()
	}
	return l.until - min(c.relayed, l.until), nil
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
	// The exit ends a binding of its own accord only when its program has closed.
	if c.orders != nil && l.current.Err() == nil {
		l.unasked.Store(true)
	}
	serverClosed := c.endBinding(l, nil) && c.orders != nil
	if serverClosed {
		c.closeAfterBindings(&Error{TargetFailed, closedByProgram})
	}
	l.received = c.socket.written.Load()
	close(l.written)
	if err := c.await(l.mayWatch); err != nil {
		return err
	}
	unread := c.socket.awaitRead(c.ctx, l.received)
	close(l.taken)
	var late error
	if unread == nil && l.unasked.Load() {
		late = c.checkNothingFollows(l, serverClosed)
	}
	if late != nil && !isUnconfirmed(late) {
		return late
	}
	if unread == nil && l.died.Load() {
		unread = errDiedInBinding
	}
	c.announce(l, unread)
	return cmp.Or(confirm(c.ctx, in, unread), late)
}

var errDiedInBinding = &Error{Unconfirmed, "the program of a pooled connection has died, or closed unseen by an agent with no CAP_PERFMON, before that was parked, and may have had more to write"}

// nextRequestGrace is the time that a client has to close or be parked before it is reset, once its binding has ended unasked
// and it has read the last answer. Its owner has as long again to tell how much it had written.
const nextRequestGrace = 300 * time.Millisecond

var errLastWrite = &Error{Unconfirmed, "a pooled connection was reset before it was parked, so its client may have written more: park each before its server or its pool closes"}

// checkNothingFollows ends the client's time to write under a binding that has ended unasked. No call of Linux both looks
// at a socket and resets it, so only the owner's order or the client's close can show that no more was written.
func (c *pooled) checkNothingFollows(l *binding, serverClosed bool) error {
	if err := c.await(l.read); err != nil {
		return err
	}
	c.awaitRelease(l)
	var written uint64
	if l.releasedAt.Load() == nil {
		l.resetting.Store(true)
		c.socket.reset()
		written = c.socket.atReset.written
		if serverClosed {
			c.awaitRelease(l)
		}
	}
	switch {
	case l.hasLateBytes(written) && serverClosed:
		return &Error{TargetFailed, "it closed the connection, and its client wrote more after that"}
	case l.hasLateBytes(written):
		return &Error{ClientFailed, "it wrote more after its pool had given the connection up"}
	case l.releasedAt.Load() == nil:
		return errLastWrite
	}
	return nil
}

// hasLateBytes reports whether the client is known to have written more under a binding than that has carried. It takes what
// the kernel has last shown, which the owner's order overrides.
func (l *binding) hasLateBytes(written uint64) bool {
	return l.unasked.Load() && *cmp.Or(l.releasedAt.Load(), &written) > l.sent
}

// awaitRelease waits up to nextRequestGrace for the owner's order, or the client's close.
func (c *pooled) awaitRelease(l *binding) {
	for until := time.Now().Add(nextRequestGrace); l.releasedAt.Load() == nil; {
		if c.socket.hungUp() && c.socket.checkNotReset() == nil && !deaths.Ended(c.socket.conn) {
			l.releasedAt.CompareAndSwap(nil, &l.sent)
		} else if time.Now().After(until) || !clock.Pause(c.ctx, nextRequestGrace/30) {
			reading, cancel := context.WithTimeout(c.ctx, parkGrace) // The agent may have stood still, with the order unread.
			defer cancel()
			c.orders.catchUp(reading)
			return
		}
	}
}

// peek returns what a read of one byte would, but takes no byte and does not wait.
func peek(fd uintptr) (int, error) {
	n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	return n, err
}

// awaitBytes waits until a read would not block, and returns how many bytes it could have.
func (s *socket) awaitBytes(out *stream.Writer) (uint64, error) {
	raw, err := s.conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Read(func(fd uintptr) (done bool) {
		out.Gather(fd, stream.MaxRelayBatch)
		_, err = peek(fd)
		return err != syscall.EAGAIN
	})
	return uint64(bytesWaiting(raw)), cmp.Or(closed, os.NewSyscallError("read", err))
}

// hungUp reports whether the program has closed or reset its end. It takes no byte, and does not wait for a reader.
func (s *socket) hungUp() bool {
	raw, err := s.conn.SyscallConn()
	if err != nil {
		return true
	}
	var n int
	closed := raw.Control(func(fd uintptr) { n, err = peek(fd) })
	return closed != nil || n <= 0 && err != syscall.EAGAIN
}
