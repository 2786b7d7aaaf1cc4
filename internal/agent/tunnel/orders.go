package tunnel

import (
	"context"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"syscall"
	"time"
)

// An orderReader reads a pool's orders, and tells when they have been applied. Orders and bytes come on different
// sockets, so a connection that has bytes must first let the orders catch up which its program wrote before them.
type orderReader struct {
	raw syscall.RawConn

	mu       sync.Mutex
	read     int64         // how many bytes have been read
	applied  int64         // the orders that end within so many bytes have been applied
	progress chan struct{} // closed when applied rises; nil while nobody waits for that
}

// Read must be called only when all whole orders in the earlier bytes have been applied.
func (r *orderReader) Read(p []byte) (n int, err error) {
	r.advance(r.read)
	closed := r.raw.Read(func(fd uintptr) (done bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		for n, err = 0, syscall.EINTR; err == syscall.EINTR; {
			n, err = syscall.Read(int(fd), p)
		}
		n = max(n, 0)
		r.read += int64(n)
		return err != syscall.EAGAIN
	})
	switch {
	case closed != nil:
		return 0, closed
	case n == 0 && err == nil:
		return 0, io.EOF
	}
	return n, err
}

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

func (r *orderReader) isCaughtUp() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.applied >= r.read+int64(bytesWaiting(r.raw))
}

// catchUp returns once the orders that have arrived by now have been applied, or ctx has ended.
func (r *orderReader) catchUp(ctx context.Context) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for arrived := r.read + int64(bytesWaiting(r.raw)); r.applied < arrived && ctx.Err() == nil; {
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

// Pools may hold up one lease for longestCatchUp, which is well within its life. In the long run, each user's may do so
// for one part in catchUpShare of the time, so a flood of orders neither starves the host nor harms other users.
const longestCatchUp, catchUpShare = 400 * time.Millisecond, 10

// CatchUp keeps a seal from overtaking a move that was ordered before it. The coflow could otherwise complete while the
// order, and the bytes that follow it, wait for an agent that has been stalled.
func (s observer) CatchUp() {
	s.catchingUp.Lock()
	defer s.catchingUp.Unlock()
	s.mu.Lock()
	pools := slices.Collect(maps.Keys(s.pools))
	s.mu.Unlock()
	var waited time.Duration
	for _, p := range pools {
		if p.orders.isCaughtUp() {
			continue
		}
		began := time.Now()
		debt := max(s.catchUpRepaid[p.owner].Sub(began), 0)
		allowed := max(longestCatchUp-max(waited, debt/catchUpShare), 0)
		ctx, cancel := context.WithTimeout(s.ctx, allowed)
		p.orders.catchUp(ctx)
		cancel()
		wait := min(time.Since(began), allowed)
		waited += wait
		s.catchUpRepaid[p.owner] = began.Add(debt + catchUpShare*wait)
	}
}
