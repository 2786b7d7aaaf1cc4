package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/rope"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A Reader receives one flow. It returns io.EOF only after the flow's last byte.
type Reader struct {
	base
	explicit bool

	held     coflow.Bytes  // read, or in bytes
	receipt  uint64        // for held
	writer   coflow.Writer // whose bytes those are
	reported coflow.Bytes  // how much had been read when the agent was last told
	stride   coflow.Bytes  // how much more it wants to be told of
	whole    bool          // held is the flow's size

	asked   bool         // by the agent, whether the application is reading
	askedAt coflow.Bytes // what it held then
	waiting int          // reads that have no bytes yet
	onward  func() (unread bool)
	looking bool // a timer will call that again
	lookIn  time.Duration
}

// Receive attaches to a flow, before or after its sender opens it. Reading io.EOF confirms the flow, unless explicit
// leaves that to Confirm. The flow is aborted if ctx ends before it does.
func (s *Session) Receive(ctx context.Context, flow Flow, explicit bool) (*Reader, error) {
	return s.receive(ctx, flow, explicit, wire.Fresh)
}

func (s *Session) receive(ctx context.Context, flow Flow, explicit bool, how wire.Start) (*Reader, error) {
	r := &Reader{explicit: explicit}
	if err := s.open(ctx, r, flow, how); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Reader) opening() wire.Local {
	if r.confirmed {
		return r.confirmation().request()
	}
	m := r.flow.request(wire.OpReceive)
	m.SetWriter(r.writer)
	return r.report(m)
}

// A confirmation is what a new agent must know of a flow that an earlier one has finished.
type confirmation struct {
	flow    Flow
	size    coflow.Bytes
	receipt uint64
	writer  coflow.Writer
}

func (r *Reader) confirmation() confirmation {
	return confirmation{r.flow, r.held, r.receipt, r.writer}
}

func (c confirmation) request() wire.Local {
	m := c.flow.request(wire.OpReconfirm)
	m.Offset, m.Receipt = c.size, c.receipt
	m.SetWriter(c.writer)
	return m
}

// resend forgets the stride, since a new agent may give less room than that.
func (r *Reader) resend() { r.stride, r.asked = 0, false }

// report adds the reader's position to m.
func (r *Reader) report(m wire.Local) wire.Local {
	m.Offset, m.Bytes, m.Receipt = r.held, coflow.Bytes(r.bytes.Len()), r.receipt
	r.reported = m.Offset - m.Bytes
	return m
}

func (r *Reader) handle(m *wire.Local, payload *rope.Rope) {
	switch {
	case m.Op == wire.OpClosed && r.confirmed:
		r.finish(nil)
	case m.Op == wire.OpReading:
		if r.asked, r.askedAt = true, r.held; r.waiting > 0 {
			r.answer()
		}
		return
	case m.Op == wire.OpEnd && m.Offset == r.held:
		r.whole = true
	case m.Op == wire.OpData && m.Offset == r.held && !r.whole:
		r.held, r.receipt, r.stride = r.held+coflow.Bytes(payload.Len()), m.Receipt, m.Bytes
		payload.MoveTo(&r.bytes)
	default:
		r.giveUp(&Error{wire.Violation, fmt.Sprintf("the agent is at byte %d of the flow and its reader at %d", m.Offset, r.held)})
		return
	}
	r.writer = cmp.Or(m.Writer(), r.writer)
	r.changed.Broadcast()
}

// await returns nil once there are bytes to read.
func (r *Reader) await() error {
	for r.bytes.Len() == 0 && !r.whole && !r.over {
		r.waiting++
		if r.answer(); r.queued {
			r.unlock()
			r.mu.Lock()
		} else {
			r.changed.Wait()
		}
		r.waiting--
	}
	switch {
	case r.bytes.Len() > 0:
		return nil
	case r.err != nil && !r.confirmed:
		return r.err
	case !r.explicit:
		r.confirm()
	}
	return io.EOF
}

func (r *Reader) consumed() {
	stride := max(r.stride, 1)
	if r.onward != nil && r.bytes.Len() == 0 {
		stride = min(stride, PromptAck)
	}
	if !r.whole && r.held-coflow.Bytes(r.bytes.Len())-r.reported >= stride {
		r.tell(r.report(wire.Local{Op: wire.OpTaken}), nil)
	}
}

// While the agent asks, a reader that passes its bytes on looks whether they have been read, less and less often.
const firstLook, lastLook = 5 * time.Millisecond, 100 * time.Millisecond

// PassesOn says that the application only passes the bytes to another, which counts as reading while none of them are unread.
func (r *Reader) PassesOn(unread func() bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.onward = unread
}

// answer is called when the application comes for bytes. It counts as reading only once it has had all that were here when
// the agent asked: one that is slower has a stock, and needs nothing from the slice.
func (r *Reader) answer() {
	switch {
	case !r.asked || r.whole || r.over || r.looking || r.held-coflow.Bytes(r.bytes.Len()) < r.askedAt:
	case r.onward != nil && r.onward():
		r.looking, r.lookIn = true, min(max(2*r.lookIn, firstLook), lastLook)
		time.AfterFunc(r.lookIn, func() {
			r.mu.Lock()
			defer r.unlock()
			if r.looking = false; r.waiting > 0 {
				r.answer()
			}
		})
	default:
		r.asked, r.lookIn = false, 0
		r.tell(r.report(wire.Local{Op: wire.OpReading}), nil)
	}
}

func (r *Reader) confirm() {
	if !r.confirmed && !r.over {
		r.confirmed = true
		r.tell(wire.Local{Op: wire.OpConfirm}, nil)
	}
}

// take moves up to n bytes to batch, from where they can be copied without holding up the session.
func (r *Reader) take(batch *rope.Rope, n int) error {
	r.mu.Lock()
	defer r.unlock()
	if err := r.await(); err != nil {
		return err
	}
	r.answer()
	n = min(n, r.bytes.Len())
	r.bytes.Share(batch, 0, n)
	r.bytes.Discard(n)
	r.consumed()
	return nil
}

func (r *Reader) Read(p []byte) (int, error) {
	var batch rope.Rope
	err := r.take(&batch, len(p))
	return batch.Take(p), err
}

// WriteTo writes the rest of the flow to w without copying it first.
func (r *Reader) WriteTo(w io.Writer) (total int64, err error) {
	var batch rope.Rope
	defer batch.Reset()
	for {
		if err := r.take(&batch, rope.MaxPiece); err == io.EOF {
			return total, nil
		} else if err != nil {
			return total, err
		}
		for p := range batch.Pieces() {
			n, err := w.Write(p)
			if total += int64(n); err != nil {
				return total, err
			}
		}
		batch.Reset()
	}
}

// Confirm acknowledges a flow that has been read to its end, and waits until the agent knows.
func (r *Reader) Confirm(ctx context.Context) error {
	r.mu.Lock()
	if !r.over && (!r.whole || r.bytes.Len() > 0) {
		r.mu.Unlock()
		return errors.New("the flow cannot be confirmed yet: read it to io.EOF first")
	}
	r.confirm()
	r.unlock()
	defer context.AfterFunc(ctx, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.changed.Broadcast()
	})()
	r.mu.Lock()
	defer r.mu.Unlock()
	for !r.over {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		r.changed.Wait()
	}
	return r.err
}

// Close aborts the flow, unless it has been confirmed.
func (r *Reader) Close() error {
	r.Abort("the reader was closed before it had confirmed the flow")
	return nil
}
