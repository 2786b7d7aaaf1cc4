package tunnel

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A flow is acknowledged only once its program has taken the last byte out of its socket. The kernel sends no event for
// a read, so the agent polls. Each pause is a quarter of the wait so far, within these bounds.
const (
	minReadPoll = 30 * time.Microsecond
	maxReadPoll = 100 * time.Millisecond
)

// ends returns the addresses of the program's socket and of the agent's.
func (s *socket) ends() (program, ours netip.AddrPort) {
	return s.conn.RemoteAddr().(*net.TCPAddr).AddrPort(), s.conn.LocalAddr().(*net.TCPAddr).AddrPort()
}

// awaitRead returns once the program has read the first n bytes that were written to it, or its socket is gone or
// cannot be seen. It fails only if ctx ends.
func (s *socket) awaitRead(ctx context.Context, n uint64) error {
	program, ours := s.ends()
	began := time.Now()
	for n > 0 && ctx.Err() == nil && hasYetToRead(program, ours, n) {
		pause := min(max(time.Since(began)/4, minReadPoll), maxReadPoll)
		if pause < time.Millisecond {
			clock.Nap(pause)
		} else {
			clock.Pause(ctx, pause)
		}
	}
	return context.Cause(ctx)
}
