package stream

import (
	"cmp"
	"errors"
	"io"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A writer whose session has a budget may always hold minHeld. It then waits for an acknowledgement, which must come if
// the far program reads. So when a flow runs dry, the far reader and the near agent each leave less than PromptAck
// unacknowledged.
const (
	minHeld   coflow.Bytes = 32 << 10
	PromptAck coflow.Bytes = 8 << 10
)

// A relay that read each segment of a long write as it came would pass each on as a frame, which costs the two agents many
// wake-ups. So it lets a program write on for as long as each relayPause brings longWrite, which is nearly a segment of
// the loopback interface. See journal/decisions/what-one-link-costs.md.
const (
	longWrite  = 60 << 10
	relayPause = 200 * time.Microsecond

	// MaxRelayBatch is the most that a relay reads at once.
	MaxRelayBatch = wire.MaxPayload
)

// Bound charges what the session's writers hold to their tenants' part of a pool. It is for a session that writes for
// programs whom it does not trust, and its readers at the far end must use Forwards. Call it before the first stream.
func (s *Session) Bound(pool *budget.Pool) {
	s.pool = pool
	s.pauses = clock.NewCoalescer()
}

func (s *Session) claimFor(flow Flow) *budget.Claim {
	if s.pool == nil {
		return nil
	}
	ticket, _ := trust.ReadTicket(flow.Ticket) // the agent refuses a bad one
	return new(s.pool.Claim(ticket.Tenant))
}

// charge updates the claim after each change to the bytes that a writer holds. It leaves out minHeld, or a few thousand
// writers that only wait would leave no room for those that are being served.
func (b *base) charge() {
	if b.claim != nil {
		b.claim.Set(max(b.bytes.Len()-int(minHeld), 0))
	}
}

// affordable is how much more a writer may hold. Beyond minHeld each may have a quarter of its tenant's room, which leaves some
// for the next.
func (w *Writer) affordable() coflow.Bytes {
	return minHeld + coflow.Bytes(w.claim.Room()/4-w.bytes.Len())
}

// RelayUpTo writes what it reads from a socket, until either gives an error; the socket's end is io.EOF. It stops with no error
// after so many bytes, and returns how many it has read. It reads only what the flow has room for, so an idle or stalled
// connection holds no buffer. Nothing else may write meanwhile.
func (w *Writer) RelayUpTo(from syscall.Conn, most uint64) (total uint64, readErr, writeErr error) {
	raw, readErr := from.SyscallConn()
	var batch bufchain.Chain
	defer batch.Reset()
	var wanted, left int
	read := func(fd uintptr) (done bool) {
		w.mu.Lock()
		room := w.room()
		w.mu.Unlock()
		if room <= 0 {
			return true
		}
		wanted = int(min(uint64(room), most-total, MaxRelayBatch))
		left, readErr = readBatch(fd, &batch, w.Gather(fd, wanted), wanted)
		return readErr != syscall.EAGAIN
	}
	for readErr == nil && writeErr == nil && total < most {
		if err := raw.Read(read); err != nil {
			return total, err, nil
		}
		if batch.Len() > 0 {
			total += uint64(batch.Len())
			writeErr = w.keepAll(&batch, batch.Len() == wanted, coflow.Bytes(min(uint64(left), most-total)))
		} else if readErr == nil || readErr == syscall.EAGAIN {
			readErr = nil
			writeErr = w.awaitRoom()
		}
	}
	return total, readErr, writeErr
}

// Gather waits while a program is in the middle of a long write, at most until its socket holds the wanted bytes. It returns
// how many that holds, or 0 if that is not known.
func (w *Writer) Gather(fd uintptr, wanted int) (unread int) {
	unread = sock.Unread(fd)
	for had := 0; unread-had >= longWrite && unread < wanted; had, unread = unread, sock.Unread(fd) {
		w.session.pauses.Nap(relayPause)
	}
	return unread
}

// readBatch reads from a socket that holds so many bytes, until the batch has the wanted ones. It returns how many are left.
func readBatch(fd uintptr, batch *bufchain.Chain, unread, wanted int) (left int, err error) {
	for left = cmp.Or(unread, wanted); left > 0 && batch.Len() < wanted; left = sock.Unread(fd) {
		err = batch.Fill(min(left, wanted-batch.Len()), func(p []byte) (int, error) { return readOnce(fd, p) })
		if err == syscall.EAGAIN && batch.Len() > 0 {
			return 0, nil
		} else if err != nil {
			return 0, err
		}
	}
	return left, nil
}

// A flow cannot mark a byte as urgent. Whether such a byte is part of the stream is its reader's choice, so both dropping it
// and passing it on would be a guess.
var errUrgent = errors.New("it sent urgent data (MSG_OOB), which a tunnel cannot carry: use a connection in place")

// awaitsReading returns nil if a socket has something to read, and that is no urgent byte. A read stops before one that comes later.
func awaitsReading(fd uintptr) error {
	socket := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN | unix.POLLPRI}}
	switch n, err := unix.Poll(socket, 0); {
	case err != nil:
		return err
	case n == 0:
		return syscall.EAGAIN
	case socket[0].Revents&unix.POLLPRI != 0 && runtime.GOOS == "linux": // Other systems also raise it without cause.
		return errUrgent
	}
	return nil
}

// readOnce reads from a socket that does not block.
func readOnce(fd uintptr, p []byte) (int, error) {
	for {
		n, err := 0, awaitsReading(fd)
		if err == nil {
			n, err = syscall.Read(int(fd), p)
		}
		switch {
		case err == syscall.EINTR:
		case err == syscall.EAGAIN || err == errUrgent:
			return 0, err
		case err != nil:
			return 0, os.NewSyscallError("read", err)
		case n == 0:
			return 0, io.EOF
		default:
			return n, nil
		}
	}
}

// keepAll takes bytes for which there was room when they were read. To wait for room again would hold their buffer.
// So many more are left in the socket.
func (w *Writer) keepAll(batch *bufchain.Chain, more bool, left coflow.Bytes) error {
	w.mu.Lock()
	defer w.unlock()
	if err := w.failure(); err != nil {
		return err
	}
	w.written += coflow.Bytes(batch.Len())
	w.ready = w.written
	w.ahead = w.written + left
	w.more = more
	batch.MoveTo(&w.bytes)
	w.charge()
	w.pass()
	return nil
}

func (w *Writer) awaitRoom() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.room() <= 0 && w.failure() == nil {
		w.changed.Wait()
	}
	return w.failure()
}
