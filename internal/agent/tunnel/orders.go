package tunnel

import (
	"bytes"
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
)

// An orderReader reads a pool's orders, and tells when they have been applied. Orders and bytes come on different
// sockets, so a connection that has bytes must first let the orders catch up which its program wrote before them.
//
// It only peeks at orders, and takes them out of the socket once they are applied and recorded. Whenever the agent dies,
// each move is therefore in its ledger, or in the socket for its survivor to find.
//
// Its positions count bytes from the start of the orders.
type orderReader struct {
	conn   *net.TCPConn
	raw    syscall.RawConn
	record func()        // returns once what has been applied would outlive the agent
	waited time.Duration // by Read, since it was stopped

	mu       sync.Mutex
	taken    int64         // What follows is still in the socket.
	begun    []byte        // what has been taken of an order whose end has not
	read     int64         // Read has returned what comes before.
	applied  int64         // The orders that end by then have been applied.
	progress chan struct{} // closed when applied rises; nil while nobody waits for that
	quietAt  int64         // where isCaughtUp last found that no more had been sent
	last     int64         // where stop has ended the orders, or else MaxInt64
	due      int64         // See onceApplied.
	onDue    func()
}

// stoppedPatience is how long a stopped reader waits, in all, for orders that are still in their owner's socket.
const stoppedPatience = time.Second

func newOrderReader(conn *net.TCPConn, record func()) *orderReader {
	raw, _ := conn.SyscallConn() // It fails only for a nil connection.
	return &orderReader{conn: conn, raw: raw, record: record, applied: -1, last: math.MaxInt64}
}

// Read must be called only when all whole orders in the earlier bytes have been applied.
func (r *orderReader) Read(p []byte) (n int, err error) {
	r.advance(r.read)
	r.record()
	try := func(fd uintptr) (done bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		n, err = r.takeAndPeek(int(fd), p)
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

// takeAndPeek returns whole lines if there is any, so that what is left in the socket starts with an order.
func (r *orderReader) takeAndPeek(fd int, p []byte) (int, error) {
	for r.taken < r.read {
		n, _, err := syscall.Recvfrom(fd, p[:min(int64(len(p)), r.read-r.taken)], syscall.MSG_DONTWAIT)
		if n <= 0 {
			return 0, cmp.Or(err, io.EOF)
		}
		r.taken += int64(n)
		r.begun = append(r.begun, p[:n]...)
		r.begun = r.begun[max(bytes.LastIndexByte(r.begun, '\n')+1, len(r.begun)-maxRequest):]
	}
	if r.read >= r.last {
		return 0, io.EOF
	}
	n, _, err := syscall.Recvfrom(fd, p, syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	if err == nil && n == 0 || err == syscall.ECONNRESET {
		return 0, io.EOF
	} else if err != nil {
		return 0, err
	}
	n = cmp.Or(bytes.LastIndexByte(p[:n], '\n')+1, n)
	r.read += int64(n)
	return n, nil
}

// lookAhead returns the orders from a position on that have arrived and may not have been applied, and where they end.
func (r *orderReader) lookAhead(from int64) (text []byte, end int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	text = make([]byte, len(r.begun)+bytesWaiting(r.raw))
	length := copy(text, r.begun)
	r.raw.Control(func(fd uintptr) {
		n, _, _ := syscall.Recvfrom(int(fd), text[length:], syscall.MSG_PEEK|syscall.MSG_DONTWAIT) // A socket that fails has no orders.
		length += max(n, 0)
	})
	start := r.taken - int64(len(r.begun))
	end = start + int64(length)
	return text[min(max(from, start), end)-start : length], end
}

// positions returns how far the orders have come at each stage.
func (r *orderReader) positions() (arrived, sent, applied int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	sent = r.sentLocked()
	return r.arrivedLocked(), sent, r.applied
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
	var unsent uint64
	if r.conn.RemoteAddr() != nil { // A socket that had been reset when the survivor took it up has no peer.
		written := (&socket{conn: r.conn, fault: ClientFailed}).writtenSoFar()
		own, _ := stateOf(r.conn)
		unsent = written - min(written, own.received)
	}
	return r.arrivedLocked() + int64(unsent)
}

func (r *orderReader) arrivedLocked() int64 { return r.taken + int64(bytesWaiting(r.raw)) }

// finish says that no more orders will be applied.
func (r *orderReader) finish() { r.advance(math.MaxInt64) }

func (r *orderReader) advance(applied int64) {
	r.mu.Lock()
	r.applied = applied
	if r.progress != nil {
		close(r.progress)
		r.progress = nil
	}
	r.mu.Unlock()
	r.callIfDue()
}

// onceApplied calls f when the orders that the owner has sent by now have been applied, or when onceApplied is called again.
func (r *orderReader) onceApplied(f func()) {
	r.mu.Lock()
	replaced := r.onDue
	r.due, r.onDue = r.sentLocked(), f
	r.mu.Unlock()
	if replaced != nil {
		replaced()
	}
	r.callIfDue()
}

func (r *orderReader) callIfDue() {
	r.mu.Lock()
	f := r.onDue
	if f == nil || r.applied < r.due {
		r.mu.Unlock()
		return
	}
	r.onDue = nil
	r.mu.Unlock()
	f()
}

// isCaughtUp reports whether every order that the owner has sent by now has been applied.
func (r *orderReader) isCaughtUp() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.applied < r.arrivedLocked() {
		return false
	}
	// Orders wait in the owner's socket only behind others, so that need not be looked at while none come.
	if r.applied > r.quietAt && r.applied < r.sentLocked() {
		return false
	}
	r.quietAt = r.applied
	r.due = min(r.due, r.applied) // It may have been a little too high.
	return true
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
