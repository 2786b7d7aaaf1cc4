package tunnel

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel/deaths"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/stream"
)

// prepareSocket is for the agent's end of a program's connection. The gate has paced the bytes that it sends.
func prepareSocket(network, address string, raw syscall.RawConn) error {
	return errors.Join(resetOnClose(network, address, raw), sock.Unpaced(network, address, raw))
}

// resetOnClose makes the kernel reset a socket, or those that it accepts, unless it is told otherwise first.
// Left alone, it would close the sockets of a killed agent cleanly, and a cut stream would pass for a whole one.
func resetOnClose(_, _ string, raw syscall.RawConn) (err error) {
	closed := raw.Control(func(fd uintptr) {
		err = syscall.SetsockoptLinger(int(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
	})
	return errors.Join(closed, err)
}

// watch cancels a connection as soon as one of its flows fails, even while nothing is using that flow.
func watch(flow interface{ Wait() error }, cancel context.CancelCauseFunc) {
	go func() { breakOn(flow.Wait(), cancel) }()
}

// splice joins a socket to its two flows, which end with ctx. Unless the connection has broken, the socket is then closed cleanly.
func splice(ctx context.Context, cancel context.CancelCauseFunc, s *socket, in *stream.Reader, out *stream.Writer) error {
	s.out = out
	spare := context.AfterFunc(ctx, s.reset)
	var sent, received error
	var sending sync.WaitGroup
	sending.Go(func() { sent = breakOn(s.drain(out), cancel) })
	received = breakOn(s.fill(ctx, in), cancel)
	sending.Wait()
	if spare() {
		return cmp.Or(s.conn.SetLinger(-1), sent, received)
	}
	s.reset()
	return context.Cause(ctx)
}

// breakOn cancels a connection if one of its flows has ended in an error that breaks it, and passes the error on.
func breakOn(err error, cancel context.CancelCauseFunc) error {
	if err != nil && !isUnconfirmed(err) {
		cancel(err)
	}
	return err
}

// A socket is a program's end of a tunnel. Its errors carry the code that blames that program.
type socket struct {
	conn       *net.TCPConn
	fault      Code
	multipath  bool // The kernel moves the program's bytes out of the socket that it shows, whether they are read or not.
	halfClosed atomic.Bool
	device     atomic.Uint32 // the interface to which the program has bound its end, if that is known
	written    atomic.Uint64 // how many bytes the program has been sent
	taken      atomic.Uint64 // how many of them it is known to have read
	wasSeen    atomic.Bool   // The kernel has shown the program's socket.
	noting     atomic.Bool   // noteLater has a timer running

	peeking sync.Mutex
	peeked  error // the report of a reset, if openWindow has taken it

	// A pooled connection does not use these.
	out      *stream.Writer // takes the program's stream
	answered atomic.Uint64  // So much of that had been read when the program was last sent a byte.
	drained  atomic.Bool    // All of it has been read.

	resetting sync.Once
	atReset   progress // what reset saw last

	// noteLater tells the flow that was last given to the program whenever the program has read beyond told.
	flow atomic.Pointer[stream.Reader]
	told atomic.Uint64
}

// newSocket turns keep-alives off for a program on this host, whose kernel reports its death. They would only reset the
// connection a minute after the program had closed, while its last bytes may still wait for their turn.
// The intake is nil for a socket that will not be read.
func newSocket(conn *net.TCPConn, fault Code, in *intake) *socket {
	s := &socket{conn: conn, fault: fault, multipath: offeredMultipath(conn)}
	if fault == ClientFailed || s.noteTaken() == nil {
		conn.SetKeepAlive(false)
	}
	if raw, err := conn.SyscallConn(); err == nil { // An urgent byte then wakes the relay, which refuses it. If this fails, the next byte does.
		raw.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_OOBINLINE, 1) })
		if in != nil {
			s.watchWindow(raw, in)
		}
	}
	return s
}

// reset closes a socket that has not been told to end cleanly, and first notes how far its program has come.
func (s *socket) reset() {
	s.resetting.Do(func() {
		s.atReset = s.progress()
		s.conn.Close()
	})
}

func (s *socket) drain(out *stream.Writer) error {
	_, err, writeErr := out.RelayUpTo(s.conn, math.MaxUint64)
	if writeErr != nil {
		return writeErr
	}
	if err == io.EOF {
		_ = s.noteTaken() // If the program has closed, its kernel may forget the socket within moments.
		err = s.checkNotReset()
	}
	if err == nil && deaths.Ended(s.conn) {
		err = errors.New("its program has died, and may have had more to write")
	}
	if err != nil {
		return s.failed(err)
	}
	s.drained.Store(true)
	return out.Close()
}

// checkNotReset tells a real end of stream from a reset. The kernel reports a reset only once, and if a write has
// taken that report, a read finds what looks like a clean end. After a half-close there are no writes to take it.
func (s *socket) checkNotReset() error {
	s.peeking.Lock()
	defer s.peeking.Unlock()
	if s.peeked != nil {
		return s.peeked
	}
	raw, err := s.conn.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { _, err = syscall.Write(int(fd), nil) })
	if s.halfClosed.Load() {
		return closed
	}
	return errors.Join(closed, err)
}

// copyFrom gives the program a whole flow.
func (s *socket) copyFrom(in *stream.Reader) error {
	s.flow.Store(in)
	in.Forwards(func() bool {
		unread, seen := s.hasUnread()
		in.SetBlind(!seen)
		return unread
	})
	_, err := in.WriteTo(s)
	return err
}

// confirm acknowledges a flow if awaitRead has returned nil for it, and otherwise tells its sender why not.
func confirm(ctx context.Context, in *stream.Reader, unread error) error {
	if unread != nil {
		in.Abort(unread.Error())
		return unread
	}
	return in.Confirm(ctx)
}

// fill gives the program a flow, and withholds the FIN until the program has read the last byte. An earlier FIN would
// hide a half-closed program's socket from sock_diag. It would also outlast a reset, so that the program could read on
// to a clean end after the agent had died and the coflow had completed.
func (s *socket) fill(ctx context.Context, in *stream.Reader) error {
	if err := s.copyFrom(in); err != nil {
		return err
	}
	unread := s.awaitRead(ctx, s.written.Load())
	if unread != nil && !isUnconfirmed(unread) {
		return unread
	}
	s.halfClosed.Store(true)
	if err := s.conn.CloseWrite(); err != nil {
		return s.failed(err)
	}
	return confirm(ctx, in, unread)
}

// A listener that has answered with a SYN cookie knows nothing of the connection until it lets a segment in. Many kernels
// take that segment for the stream's start even if it begins up to maxCookieShift bytes later, and acknowledge what they missed.
const maxCookieShift = 3

// awaitStart keeps a segment from following so few bytes, until the server's kernel has answered. A FIN waits for their read anyway.
func (s *socket) awaitStart() error {
	if n := s.written.Load(); s.fault != TargetFailed || n == 0 || n > maxCookieShift {
		return nil
	}
	for began := time.Now(); ; time.Sleep(min(max(time.Since(began)/4, minReadPoll), maxReadPoll)) {
		if own, err := stateOf(s.conn); err != nil || own.reset || own.unacked == 0 || own.received > 0 {
			return nil // The write will tell of any failure.
		}
		if _, err := s.conn.Write(nil); err != nil { // Its deadline may have passed.
			return err
		}
	}
}

func (s *socket) Write(p []byte) (int, error) {
	if err := s.awaitStart(); err != nil {
		return 0, s.failed(err)
	}
	if s.out != nil && len(p) > 0 {
		relayed, _ := s.out.Progress()
		s.answered.Store(uint64(relayed))
	}
	n, err := s.conn.Write(p)
	s.written.Add(uint64(n))
	s.noteLater()
	if err != nil {
		err = s.failed(err)
	}
	return n, err
}

func (s *socket) failed(err error) error { return &Error{s.fault, err.Error()} }
