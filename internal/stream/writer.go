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

func (w *Writer) start(how wire.Start) {
	m := w.flow.request(wire.OpSend)
	m.Start, m.Peer, m.Text, m.Offset = how, w.to, w.header, w.acked
	w.tell(m, nil)
	w.passed, w.limit = w.acked, w.acked+wire.FirstWindow
	w.pass()
	if w.closed {
		w.tell(wire.Local{Op: wire.OpEnd, Offset: w.written}, nil)
	}
	w.changed.Broadcast()
}

func (w *Writer) handle(m *wire.Local, _ *rope.Rope) {
	if m.Offset > w.written || m.Op == wire.OpRewind && m.Offset < w.acked {
		text := fmt.Sprintf("the receiver is at byte %d, and this sender holds %d to %d: another process has had this flow; raise its attempt",
			m.Offset, w.acked, w.written)
		go w.abort(&Error{wire.Duplicate, text})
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
		w.ready = w.written + coflow.Bytes(len(p)-n)
		for w.written >= w.limit && n < len(p) && !w.over && !w.closed {
			w.changed.Wait()
		}
		if w.over || w.closed {
			defer w.mu.Unlock()
			return n, cmp.Or(w.err, io.ErrClosedPipe)
		}
		part := max(0, min(len(p)-n, int(w.limit-w.written), rope.MaxPiece))
		w.bytes.Append(p[n : n+part])
		w.written += coflow.Bytes(part)
		w.pass()
		w.unlock()
		if n += part; n == len(p) {
			return n, nil
		}
	}
}

// Close ends the flow, and returns nil once the receiving application has taken its last byte.
func (w *Writer) Close() error {
	w.mu.Lock()
	if !w.closed && !w.over {
		w.closed = true
		w.tell(wire.Local{Op: wire.OpEnd, Offset: w.written}, nil)
		w.changed.Broadcast()
	}
	w.unlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	for !w.over {
		w.changed.Wait()
	}
	if w.err == nil {
		w.acked = w.written
	}
	return w.err
}

// Progress returns how many bytes the application has offered, and how many are known to have reached the reader.
func (w *Writer) Progress() (ready, acked int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return int64(w.ready), int64(w.acked)
}
