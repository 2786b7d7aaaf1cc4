package stream

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/rope"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A Writer sends one flow. It takes bytes only as fast as the agent asks for them, which bounds what it holds.
type Writer struct {
	base
	to, header string

	// acked <= passed <= written, and bytes holds from acked to written.
	acked   coflow.Bytes
	passed  coflow.Bytes // to the agent
	written coflow.Bytes // by the application
	ready   coflow.Bytes // written, and what a blocked Write still holds
	limit   coflow.Bytes // up to which the agent wants bytes
	left    coflow.Bytes // the host, as far as Flush has asked
	flushAt coflow.Bytes // what Flush waits for
	closed  bool
}

// Send opens a flow to the host named to. Only tunnels have a header. The flow is aborted if ctx ends before it does.
func (s *Session) Send(ctx context.Context, flow Flow, to, header string) (*Writer, error) {
	w := &Writer{to: to, header: header, limit: wire.FirstWindow}
	if err := s.open(ctx, w, flow, wire.Fresh); err != nil {
		return nil, err
	}
	return w, nil
}

func (w *Writer) opening() wire.Local {
	m := w.flow.request(wire.OpSend)
	m.Peer, m.Text, m.Offset = w.to, w.header, w.acked
	return m
}

func (w *Writer) resend() {
	w.passed, w.limit = w.acked, w.acked+wire.FirstWindow
	w.pass()
	if w.flushAt > w.left {
		w.tell(wire.Local{Op: wire.OpFlush, Offset: w.flushAt}, nil)
	}
	if w.closed {
		w.tell(wire.Local{Op: wire.OpEnd, Offset: w.written}, nil)
	}
	w.changed.Broadcast()
}

func (w *Writer) handle(m *wire.Local, _ *rope.Rope) {
	switch m.Op {
	case wire.OpClosed:
		w.succeed()
	case wire.OpFlush:
		w.left = m.Offset
		w.changed.Broadcast()
	default:
		w.moveWindow(m)
	}
}

func (w *Writer) moveWindow(m *wire.Local) {
	if m.Offset > w.written || m.Op == wire.OpRewind && m.Offset < w.acked {
		text := fmt.Sprintf("the receiver is at byte %d, and this sender holds %d to %d: another process has had this flow; raise its attempt",
			m.Offset, w.acked, w.written)
		w.giveUp(&Error{wire.Duplicate, text})
		return
	}
	if m.Op == wire.OpRewind {
		w.passed = m.Offset
	} else if m.Offset > w.acked {
		w.bytes.Discard(int(m.Offset - w.acked))
		w.acked, w.passed = m.Offset, max(w.passed, m.Offset)
	}
	w.limit = m.Limit
	w.pass()
	if !w.closed {
		w.changed.Broadcast()
	}
}

// pass gives the agent all that it wants and that has been written.
func (w *Writer) pass() {
	for end := min(w.limit, w.written); w.passed < end && w.conn != nil; {
		var payload rope.Rope
		n := min(end-w.passed, rope.MaxPiece)
		w.bytes.Share(&payload, int(w.passed-w.acked), int(n))
		w.tell(wire.Local{Op: wire.OpData, Offset: w.passed}, &payload)
		w.passed += n
	}
}

// Write blocks while the flow has its fill of bytes waiting for their turn.
func (w *Writer) Write(p []byte) (n int, err error) {
	for {
		w.mu.Lock()
		if !w.closed {
			w.ready = w.written + coflow.Bytes(len(p)-n)
		}
		for w.written >= w.limit && n < len(p) && !w.over && !w.closed {
			w.changed.Wait()
		}
		if w.over || w.closed {
			defer w.mu.Unlock()
			return n, cmp.Or(w.err, io.ErrClosedPipe)
		}
		part := max(0, min(len(p)-n, int(w.limit-w.written), rope.MaxPiece))
		w.bytes.AppendIn(w.arena(), p[n:n+part])
		w.written += coflow.Bytes(part)
		w.pass()
		w.unlock()
		if n += part; n == len(p) {
			return n, nil
		}
	}
}

// arena is where the next bytes should be kept. A flow that fits in its first window is not worth a block of it.
func (w *Writer) arena() *rope.Arena {
	if w.conn == nil || w.written < wire.FirstWindow {
		return nil
	}
	return w.conn.Arena()
}

// Flush waits until all that has been written has passed the gates and left the host.
func (w *Writer) Flush() error {
	w.mu.Lock()
	if w.written > w.flushAt && !w.over {
		w.flushAt = w.written
		w.tell(wire.Local{Op: wire.OpFlush, Offset: w.flushAt}, nil)
	}
	return w.await(func() bool { return w.left >= w.flushAt })
}

// await is called with the lock held. It sends what is queued, and waits for done or for the stream's end.
func (w *Writer) await(done func() bool) error {
	w.unlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	for !w.over && !done() {
		w.changed.Wait()
	}
	return w.err
}

// Close ends the flow, and returns nil once the receiving application has taken its last byte.
func (w *Writer) Close() error {
	w.mu.Lock()
	// A deferred Close must not pass a part off as the whole, if it comes before the abort that is on its way.
	if w.ctx.Err() != nil {
		w.giveUp(context.Cause(w.ctx))
	} else if w.ready > w.written {
		w.giveUp(&Error{wire.Aborted, "the writer was closed in the middle of a Write"})
	}
	if !w.closed && !w.over {
		w.closed = true
		w.tell(wire.Local{Op: wire.OpEnd, Offset: w.written}, nil)
		w.changed.Broadcast()
	}
	return w.await(func() bool { return false })
}

// succeed takes the agent's word that the receiver has the whole flow.
func (w *Writer) succeed() {
	if !w.closed {
		w.finish(&Error{wire.Duplicate, "this flow was delivered before, by another writer; give a retry a higher attempt"})
		return
	}
	w.acked = w.written
	w.finish(nil)
}

// Progress returns how many bytes the application has offered, and how many are known to have reached the reader.
func (w *Writer) Progress() (ready, acked int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return int64(w.ready), int64(w.acked)
}
