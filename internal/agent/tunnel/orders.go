package tunnel

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/sock"
)

// An orderReader reads a pool's orders, and tells when they have been applied. Orders and bytes come on different
// sockets, so a connection that has bytes must first let the orders catch up which its program wrote before them.
//
// Its positions count bytes from the start of the orders.
type orderReader struct {
	conn   *net.TCPConn
	raw    syscall.RawConn
	waited time.Duration // by Read, since it was stopped

	mu       sync.Mutex
	read     int64         // What follows is still in the socket.
	applied  int64         // The orders that end by then have been applied.
	progress chan struct{} // closed when applied rises; nil while nobody waits for that
	last     int64         // where stop has ended the orders, or else MaxInt64
}

// stoppedPatience is how long a stopped reader waits, in all, for orders that are still in their owner's socket.
const stoppedPatience = time.Second

func newOrderReader(conn *net.TCPConn) *orderReader {
	raw, _ := conn.SyscallConn() // It fails only for a nil connection.
	return &orderReader{conn: conn, raw: raw, applied: -1, last: math.MaxInt64}
}

// Read must be called only when all whole orders in the earlier bytes have been applied.
func (r *orderReader) Read(p []byte) (n int, err error) {
	r.advance(r.read)
	try := func(fd uintptr) (done bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		n, err = r.readLocked(int(fd), p)
		return err != syscall.EAGAIN
	}
	closed := r.raw.Read(try)
	if !errors.Is(closed, os.ErrDeadlineExceeded) {
		return n, cmp.Or(closed, err)
	}
	for {
		if closed := r.raw.Control(func(fd uintptr) { try(fd) }); closed != nil || err != syscall.EAGAIN {
			return n, cmp.Or(closed, err)
		} else if r.waited > stoppedPatience {
			return 0, io.EOF
		}
		began := time.Now()
		time.Sleep(time.Millisecond)
		r.waited += min(time.Since(began), stoppedPatience/10) // The process may have stood still.
	}
}

func (r *orderReader) readLocked(fd int, p []byte) (int, error) {
	if r.read >= r.last {
		return 0, io.EOF
	}
	n, err := sock.ReadNow(uintptr(fd), p)
	if err == nil && n == 0 || err == syscall.ECONNRESET {
		return 0, io.EOF
	} else if err != nil {
		return 0, err
	}
	r.read += int64(n)
	return n, nil
}

// stop makes Read end after the orders that the owner has sent by now.
func (r *orderReader) stop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last = min(r.last, r.sentLocked())
	r.conn.SetReadDeadline(time.Unix(1, 0)) // This wakes Read.
}

// sentLocked returns the position up to which the owner has written, or a little more. What does not fit the agent's
// socket waits in the owner's.
func (r *orderReader) sentLocked() int64 {
	written := (&socket{conn: r.conn, fault: ClientFailed}).writtenSoFar()
	own, _ := stateOf(r.conn)
	return r.arrivedLocked() + int64(written-min(written, own.received))
}

func (r *orderReader) arrivedLocked() int64 { return r.read + int64(bytesWaiting(r.raw)) }

// finish says that no more orders will be applied.
func (r *orderReader) finish() { r.advance(math.MaxInt64) }

func (r *orderReader) advance(applied int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.applied = applied
	if r.progress != nil {
		close(r.progress)
		r.progress = nil
	}
}

// catchUp returns once the orders that have arrived by now have been applied, or ctx has ended.
func (r *orderReader) catchUp(ctx context.Context) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for arrived := r.arrivedLocked(); r.applied < arrived && ctx.Err() == nil; {
		if r.progress == nil {
			r.progress = make(chan struct{})
		}
		progress := r.progress
		r.mu.Unlock()
		select {
		case <-progress:
		case <-ctx.Done():
		}
		r.mu.Lock()
	}
}
