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
	recent   []byte        // The bytes before read, from the start of the first order that may not have been applied.
	applied  int64         // The orders that end by then have been applied.
	progress chan struct{} // closed when applied rises; nil while nobody waits for that
	quietAt  int64         // where isCaughtUp last found that no more had been sent
	last     int64         // where stop has ended the orders, or else MaxInt64
	waiting  []milestone   // in order
}

// A milestone is something to do once the orders before a position have been applied.
type milestone struct {
	position int64
	reached  func()
}

// stoppedPatience is how long a stopped reader waits, in all, for orders that are still in their owner's socket.
const stoppedPatience = time.Second

func newOrderReader(conn *net.TCPConn, early []byte) *orderReader {
	raw, _ := conn.SyscallConn() // It fails only for a nil connection.
	return &orderReader{conn: conn, raw: raw, recent: bytes.Clone(early), applied: -1, last: math.MaxInt64}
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
	unfinished := r.recent[bytes.LastIndexByte(r.recent, '\n')+1:]
	r.recent = append(append(r.recent[:0], unfinished[max(len(unfinished)-MaxRequest, 0):]...), p[:n]...)
	return n, nil
}

// peek returns the whole orders from a position on that have arrived and may not have been applied, and where they end.
// It also reports whether all that the owner had written before due has arrived.
func (r *orderReader) peek(from, due int64) (lines []byte, end int64, whole bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	due = min(due, r.sentLocked()) // It may have been a little too high.
	text := make([]byte, len(r.recent)+bytesWaiting(r.raw))
	length := copy(text, r.recent)
	r.raw.Control(func(fd uintptr) {
		n, _, _ := syscall.Recvfrom(int(fd), text[length:], syscall.MSG_PEEK|syscall.MSG_DONTWAIT) // A socket that fails has no orders.
		length += max(n, 0)
	})
	start := r.read - int64(len(r.recent))
	text = text[:bytes.LastIndexByte(text[:length], '\n')+1]
	end = start + int64(len(text))
	return text[min(max(from, start), end)-start:], end, start+int64(length) >= due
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

func (r *orderReader) hasApplied(position int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.applied >= position
}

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

// onceApplied calls f when the orders that the owner has sent by now have been applied. It returns where those end.
func (r *orderReader) onceApplied(f func()) (sent int64) {
	r.mu.Lock()
	sent = r.sentLocked()
	r.waiting = append(r.waiting, milestone{sent, f})
	r.mu.Unlock()
	r.callIfDue()
	return sent
}

func (r *orderReader) callIfDue() {
	var due []milestone
	r.mu.Lock()
	for len(r.waiting) > 0 && r.waiting[0].position <= r.applied {
		due, r.waiting = append(due, r.waiting[0]), r.waiting[1:]
	}
	r.mu.Unlock()
	for _, m := range due {
		m.reached()
	}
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
	for i := range r.waiting { // These may have been a little too high.
		r.waiting[i].position = r.applied
	}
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
