package sock

import (
	"io"
	"net"
	"sync"
	"syscall"

	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// pipeCapacity is how much a pipe holds each way. It holds only references, so it can afford the windows of a fast port.
const pipeCapacity = 16 << 20

// Pipe returns the two ends of a connection within this process. It copies no payload, and makes no system call.
func Pipe() (*Conn, *Conn) {
	there, back := newPipeBuffer(), newPipeBuffer()
	return newPipeConn(back, there), newPipeConn(there, back)
}

func newPipeConn(in, out *pipeBuffer) *Conn {
	end := &pipeEnd{in: in, out: out}
	c := joinHalves(reader{pipe: end}, end)
	c.Protocol = compat.Newest
	return c
}

// IsPipe reports whether Pipe made the connection.
func (c *Conn) IsPipe() bool { return c.pipe != nil }

// A pipeBuffer is one direction of a pipe.
type pipeBuffer struct {
	mu                 sync.Mutex
	readable, writable sync.Cond
	bytes              bufchain.Chain
	closed             bool
}

func newPipeBuffer() *pipeBuffer {
	b := new(pipeBuffer)
	b.readable.L = &b.mu
	b.writable.L = &b.mu
	return b
}

// put shares as many of a chain's first bytes as fit.
func (b *pipeBuffer) put(from *bufchain.Chain) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := min(from.Len(), pipeCapacity-b.bytes.Len())
	switch {
	case b.closed:
		return 0, net.ErrClosed
	case n == 0:
		return 0, syscall.EAGAIN
	}
	from.Share(&b.bytes, 0, n)
	b.readable.Signal()
	return n, nil
}

func (b *pipeBuffer) awaitRoom() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.bytes.Len() == pipeCapacity && !b.closed {
		b.writable.Wait()
	}
}

// takeAll waits for bytes, and moves all that there are.
func (b *pipeBuffer) takeAll(to *bufchain.Chain) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.bytes.Len() == 0 {
		if b.closed {
			return io.EOF
		}
		b.readable.Wait()
	}
	b.bytes.MoveTo(to)
	b.writable.Signal()
	return nil
}

// close leaves the bytes for the reader.
func (b *pipeBuffer) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
	b.readable.Signal()
	b.writable.Signal()
}

// A pipeEnd is written as a socket is. Its reader takes bytes straight from the chain in which they were sent.
type pipeEnd struct {
	in, out *pipeBuffer
	taken   bufchain.Chain // These bytes have left the buffer, and are unread.
	scratch [MaxNext]byte
}

func (e *pipeEnd) Write(f func(uintptr) bool) error {
	for !f(0) {
		e.out.awaitRoom()
	}
	return nil
}

func (e *pipeEnd) write(_ uintptr, from *bufchain.Chain) (int, error) { return e.out.put(from) }

func (e *pipeEnd) Close() error {
	e.in.close()
	e.out.close()
	return nil
}

// await returns once n bytes have been taken.
func (e *pipeEnd) await(n int, beforeRead func()) error {
	for e.taken.Len() < n {
		if beforeRead != nil {
			beforeRead()
		}
		if err := e.in.takeAll(&e.taken); err != nil {
			return err
		}
	}
	return nil
}

func (e *pipeEnd) next(n int, beforeRead func()) ([]byte, error) {
	if err := e.await(n, beforeRead); err != nil {
		return nil, err
	}
	return e.scratch[:e.taken.Take(e.scratch[:n])], nil
}

func (e *pipeEnd) nextChain(dst *bufchain.Chain, n int, beforeRead func()) error {
	if err := e.await(n, beforeRead); err != nil {
		return err
	}
	e.taken.Share(dst, 0, n)
	e.taken.Discard(n)
	return nil
}
