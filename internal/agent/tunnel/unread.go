package tunnel

import (
	"context"
	"errors"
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

// notePeriod is how often the agent notes what a program has read, while its flow goes on. The kernel forgets a closed
// socket after a minute, and the flow may end later than that.
const notePeriod = 2 * time.Second

// errUnconfirmed ends a flow whose bytes have all reached a socket that the agent cannot see. The connection goes on.
var errUnconfirmed = &Error{Unconfirmed, "the agent cannot see whether the receiving program has read its bytes, as when it is in another network namespace, uses Multipath TCP, or has closed and is forgotten"}

func isUnconfirmed(err error) bool { return err != nil && WithCode(err).Code == Unconfirmed }

// ownState is what the kernel tells of the agent's own socket.
type ownState struct {
	reset    bool
	unacked  uint64 // bytes that the program's kernel has not acknowledged
	acked    uint64 // about how many it has
	received uint64 // bytes that have come from the program
}

// ends returns the addresses of the program's socket and of the agent's.
func (s *socket) ends() (program, ours netip.AddrPort) {
	return s.conn.RemoteAddr().(*net.TCPAddr).AddrPort(), s.conn.LocalAddr().(*net.TCPAddr).AddrPort()
}

// awaitRead returns nil once the program is known to have read the first n bytes that were written to it. A socket that
// has vanished proves nothing, since a program that closes with bytes unread makes it vanish.
func (s *socket) awaitRead(ctx context.Context, n uint64) error {
	began := time.Now()
	var giveUpAt time.Time // This is set once the socket has been searched for.
	for ctx.Err() == nil {
		overdue := !giveUpAt.IsZero() && time.Now().After(giveUpAt)
		if s.taken.Load() >= n {
			return nil
		}
		written := s.written.Load()
		own, err := stateOf(s.conn)
		if errors.Is(err, errors.ErrUnsupported) {
			return errUnconfirmed
		} else if err != nil {
			return s.failed(err)
		}
		hidden := s.noteTaken() == errHidden
		switch {
		case s.taken.Load() >= n:
			return nil
		case own.reset:
			return s.failed(errors.New("it closed the connection before it was seen to read all that it had been sent"))
		case hidden && written >= n+own.unacked && overdue:
			return errUnconfirmed
		case hidden && written >= n+own.unacked && giveUpAt.IsZero():
			s.searchInterfaces()
			giveUpAt = time.Now().Add(s.resetPatience())
		}
		pause := min(max(time.Since(began)/4, minReadPoll), maxReadPoll)
		if pause < time.Millisecond {
			clock.Nap(pause)
		} else {
			clock.Pause(ctx, pause)
		}
	}
	return context.Cause(ctx)
}

// resetPatience is how long a reset may follow the vanishing of the program's socket. The kernel drops a socket before it sends
// the reset, and may lose its processor in between. A program that was never in sight is not waited for.
func (s *socket) resetPatience() time.Duration {
	if s.wasSeen.Load() || s.fault == ClientFailed && !s.multipath {
		return time.Second
	}
	return 0
}

var errHidden = errors.New("the socket has closed already, or cannot be seen")

// noteTaken raises s.taken to what the kernel shows to have been read.
func (s *socket) noteTaken() error {
	n, err := s.readSoFar()
	if err == nil {
		s.wasSeen.Store(true)
	}
	for old := s.taken.Load(); n > old && !s.taken.CompareAndSwap(old, n); {
		old = s.taken.Load()
	}
	return err
}

// noteLater calls noteTaken from time to time, until the program has caught up. It also tells the flow whenever the
// program has read on. All that shows of a program that is out of sight is the room that it makes in its socket.
func (s *socket) noteLater() {
	if s.noting.Load() || s.noting.Swap(true) {
		return
	}
	time.AfterFunc(notePeriod, func() {
		s.noting.Store(false)
		own, closed := stateOf(s.conn)
		if closed != nil || s.taken.Load() >= s.written.Load() {
			return
		}
		hidden := s.noteTaken() == errHidden
		if !hidden || own.unacked > 0 {
			s.noteLater()
		}
		reached := s.taken.Load()
		if hidden {
			reached = own.acked
		}
		if in := s.flow.Load(); in != nil && s.told.Swap(reached) < reached {
			in.ProgramHasRead()
		}
	})
}
