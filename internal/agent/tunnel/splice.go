package tunnel

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/shufflefair/shufflefair/internal/net/stream"
)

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
	go func() {
		if err := flow.Wait(); err != nil {
			cancel(err)
		}
	}()
}

// splice joins a socket to its two flows, which end with ctx. If it returns nil, the socket may be closed cleanly.
func splice(ctx context.Context, cancel context.CancelCauseFunc, s *socket, in *stream.Reader, out *stream.Writer) error {
	spare := context.AfterFunc(ctx, func() { s.conn.Close() })
	var both sync.WaitGroup
	for _, pump := range []func() error{
		func() error { return s.drain(out) },
		func() error { return s.fill(ctx, in) },
	} {
		both.Go(func() {
			if err := pump(); err != nil {
				cancel(err)
			}
		})
	}
	both.Wait()
	if !spare() {
		return context.Cause(ctx)
	}
	return s.conn.SetLinger(-1)
}

// A socket is a program's end of a tunnel. Its errors carry the code that blames that program.
type socket struct {
	conn       *net.TCPConn
	fault      Code
	halfClosed atomic.Bool
	written    uint64 // how many bytes the program has been sent; one flow at a time adds to it
}

func (s *socket) drain(out *stream.Writer) error {
	err, writeErr := out.Relay(s.conn)
	if writeErr != nil {
		return writeErr
	}
	if err == io.EOF {
		err = s.checkNotReset()
	}
	if err != nil {
		return s.failed(err)
	}
	return out.Close()
}

// checkNotReset tells a real end of stream from a reset. The kernel reports a reset only once, and if a write has
// taken that report, a read finds what looks like a clean end. After a half-close there are no writes to take it.
func (s *socket) checkNotReset() error {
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
	program, ours := s.ends()
	in.Forwards(func() bool { return hasUnread(program, ours) })
	n, err := in.WriteTo(s)
	s.written += uint64(n)
	return err
}

// fill gives the program a flow, and withholds the FIN until the program has read the last byte. An earlier FIN would
// hide a half-closed program's socket from sock_diag. It would also outlast a reset, so that the program could read on
// to a clean end after the agent had died and the coflow had completed.
func (s *socket) fill(ctx context.Context, in *stream.Reader) error {
	if err := s.copyFrom(in); err != nil {
		return err
	}
	if err := s.awaitRead(ctx, s.written); err != nil {
		return err
	}
	s.halfClosed.Store(true)
	if err := s.conn.CloseWrite(); err != nil {
		return s.failed(err)
	}
	return in.Confirm(ctx)
}

func (s *socket) Write(p []byte) (int, error) {
	n, err := s.conn.Write(p)
	if err != nil {
		err = s.failed(err)
	}
	return n, err
}

func (s *socket) failed(err error) error { return &Error{s.fault, err.Error()} }
