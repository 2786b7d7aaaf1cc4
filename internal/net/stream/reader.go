package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A Reader receives one flow. It returns io.EOF only after the flow's last byte.
type Reader struct {
	base
	id       coflow.Reader
	explicit bool // only Confirm acknowledges the flow

	held     coflow.Bytes  // the offset up to which bytes have been read or are buffered
	receipt  wire.Receipt  // for all that it holds
	writer   coflow.Writer // whose bytes those are
	sender   string        // that writer's host
	reported coflow.Bytes  // how much had been read when the agent was last told
	stride   coflow.Bytes  // how much more is read before the next report
	met      bool          // an agent has told it of its writer, or given it bytes or the end
	whole    bool          // held is the flow's size
	takenAt  time.Time     // when OpTaken was last sent, or else when the flow was opened

	// The agent asks from time to time whether the application is reading. See answer.
	asked   bool
	askedAt coflow.Bytes // held, at the time of the question
	waiting int          // how many reads are blocked

	away   time.Duration // for how long the application has been outside its reads since the last answer
	leftAt time.Time     // when its last read returned; zero during a read

	// These fields are for a reader that Forwards.
	forwardedUnread func() bool
	blind           atomic.Bool // it cannot see its program
	polling         bool        // a timer will call forwardedUnread again
	pollGap         time.Duration
}

// Receive attaches to a flow, before or after its sender opens it. Reading io.EOF confirms the flow, unless explicit
// leaves that to Confirm. The flow is aborted if ctx ends before it does.
func (s *Session) Receive(ctx context.Context, flow Flow, explicit bool) (*Reader, error) {
	return s.receive(ctx, &Reader{explicit: explicit}, flow, wire.Fresh)
}

func (s *Session) receive(ctx context.Context, r *Reader, flow Flow, how wire.Start) (*Reader, error) {
	r.id = 1 + rand.N[coflow.Reader](math.MaxUint64)
	r.takenAt = time.Now()
	r.leftAt = r.takenAt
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
	m.Reader = r.id
	m.Peer = r.sender
	m.SetWriter(r.writer)
	m.Receipt = r.receipt
	return r.report(m)
}

// hasMet reports whether an agent has taken this reader for its flow, and brought it together with a writer.
func (r *Reader) hasMet() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.met
}

// A confirmation is what a new agent must know of a flow that an earlier one has finished.
type confirmation struct {
	flow    Flow
	size    coflow.Bytes
	receipt wire.Receipt
	writer  coflow.Writer
	reader  coflow.Reader
}

func (r *Reader) confirmation() confirmation {
	return confirmation{r.flow, r.held, r.receipt, r.writer, r.id}
}

func (c confirmation) request() wire.Local {
	m := c.flow.request(wire.OpReconfirm)
	m.Offset = c.size
	m.Receipt = c.receipt
	m.Reader = c.reader
	m.SetWriter(c.writer)
	return m
}

// resend forgets the stride, since a new agent may give less room than that.
func (r *Reader) resend() {
	r.stride = 0
	r.asked = false
}

// report adds the reader's position to m.
func (r *Reader) report(m wire.Local) wire.Local {
	m.Offset = r.held
	m.Bytes = coflow.Bytes(r.bytes.Len())
	r.reported = m.Offset - m.Bytes
	return m
}

func (r *Reader) handle(m *wire.Local, payload *bufchain.Chain) {
	switch {
	case m.Op == wire.OpClosed && r.confirmed:
		r.finish(nil)
	case m.Op == wire.OpReading:
		r.asked = true
		r.askedAt = r.held
		if r.waiting > 0 {
			r.answer()
		}
		return
	case m.Op == wire.OpMet:
		r.sender = m.Peer
	case m.Op == wire.OpEnd && m.Offset == r.held:
		r.whole = true
	case m.Op == wire.OpData && m.Offset == r.held && !r.whole:
		r.held += coflow.Bytes(payload.Len())
		r.stride = m.Bytes
		r.receipt = m.Receipt
		payload.MoveTo(&r.bytes)
	default:
		r.giveUp(&Error{wire.Violation, fmt.Sprintf("the agent is at byte %d of the flow and its reader at %d", m.Offset, r.held)})
		return
	}
	r.met = true
	r.writer = cmp.Or(m.Writer(), r.writer)
	r.changed.Broadcast()
}

// await returns nil once there are bytes to read.
func (r *Reader) await() error {
	for r.bytes.Len() == 0 && !r.whole && !r.over {
		r.waiting++
		r.answer()
		if r.queued {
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
	}
	return io.EOF
}

// consumed follows each read, and tells the agent once a stride has been read, or at least once in a takenPeriod.
func (r *Reader) consumed() {
	r.leftAt = time.Now()
	stride := max(r.stride, 1)
	if r.forwardedUnread != nil && r.bytes.Len() == 0 {
		stride = min(stride, PromptAck)
	}
	if !r.whole && r.held-coflow.Bytes(r.bytes.Len())-r.reported >= stride || r.leftAt.Sub(r.takenAt) >= takenPeriod {
		r.sendTaken()
	}
}

// takenPeriod is how often a slow reader shows that it still reads, which keeps its coflow from being abandoned.
const takenPeriod = time.Second

func (r *Reader) sendTaken() {
	if !r.over && !r.confirmed {
		r.takenAt = time.Now()
		r.send(r.report(wire.Local{Op: wire.OpTaken}), nil)
	}
}

// ProgramHasRead is for a reader that Forwards. It says that the program has taken more of what was passed on to it.
func (r *Reader) ProgramHasRead() {
	r.mu.Lock()
	defer r.unlock()
	r.sendTaken()
}

// While the agent waits for an answer, a reader that forwards its bytes polls whether they have been read. The gap
// doubles from minPollGap to maxPollGap.
const minPollGap, maxPollGap = 5 * time.Millisecond, 100 * time.Millisecond

// Forwards says that the application only passes the bytes on to a program. The flow then counts as being read only
// while the function reports that none of them are unread there.
func (r *Reader) Forwards(unread func() bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forwardedUnread = unread
}

// HasHadBytes reports whether any byte of the flow has arrived, even if the flow has failed since.
func (r *Reader) HasHadBytes() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.held > 0
}

// SetBlind says whether a reader that Forwards is unable to tell what its program has read. The function that was given
// to Forwards may call it.
func (r *Reader) SetBlind(blind bool) { r.blind.Store(blind) }

// answer is called when the application comes for bytes, and answers the agent's question if it can. The application
// counts as reading only once it has had all that was buffered when the agent asked. A slower one has bytes to spare,
// and needs nothing from the slice.
func (r *Reader) answer() {
	switch {
	case !r.asked || r.whole || r.over || r.polling || r.held-coflow.Bytes(r.bytes.Len()) < r.askedAt:
	case r.forwardedUnread != nil && r.forwardedUnread():
		r.polling = true
		r.pollGap = min(max(2*r.pollGap, minPollGap), maxPollGap)
		time.AfterFunc(r.pollGap, func() {
			r.mu.Lock()
			defer r.unlock()
			r.polling = false
			if r.waiting > 0 {
				r.answer()
			}
		})
	default:
		r.asked = false
		r.pollGap = 0
		m := wire.Local{Op: wire.OpReading}
		if r.blind.Load() {
			m.Op = wire.OpPassedOn
		}
		if r.forwardedUnread == nil {
			m.SetAway(r.away)
		}
		r.away = 0
		r.send(r.report(m), nil)
	}
}

// take moves up to n bytes to batch, from where they can be copied without holding up the session.
func (r *Reader) take(batch *bufchain.Chain, n int) (err error) {
	defer func() {
		if err == io.EOF && !r.explicit {
			err = r.confirmAtEnd()
		}
	}()
	r.mu.Lock()
	defer r.unlock()
	if !r.leftAt.IsZero() {
		r.away += time.Since(r.leftAt)
		r.leftAt = time.Time{}
	}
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

// confirmAtEnd gives the result of the last read. A task may exit as soon as it sees io.EOF, and could then repeat nothing to
// a new agent, so this waits for an agent's answer. But a confirmed flow ends in io.EOF however that wait ends. An agent may
// have told the writer without answering, which its successor need not know, and a task that fails drops its bytes.
func (r *Reader) confirmAtEnd() error {
	err := r.Confirm(r.ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil && !r.confirmed {
		return err
	}
	return io.EOF
}

func (r *Reader) wake() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.changed.Broadcast()
}

func (r *Reader) Read(p []byte) (int, error) {
	var batch bufchain.Chain
	err := r.take(&batch, len(p))
	return batch.Take(p), err
}

// copyPiece is what WriteTo gives a writer at a time. It is a page, which is the least room that a pipe's reader can make.
const copyPiece = 4 << 10

// WriteTo writes the rest of the flow to w without copying it first. What a failed write has not taken stays unread. The flow
// is seen to move only between two writes, so all are small: a writer that has been quick may only have been filling a buffer.
func (r *Reader) WriteTo(w io.Writer) (total int64, err error) {
	var batch bufchain.Chain
	defer r.putBack(&batch)
	piece := copyPiece
	r.mu.Lock()
	if r.forwardedUnread != nil { // It says by itself what its program has read.
		piece = bufchain.MaxPiece
	}
	r.mu.Unlock()
	for {
		if err := r.take(&batch, piece); err == io.EOF {
			return total, nil
		} else if err != nil {
			return total, err
		}
		n, err := writeOut(w, &batch)
		total += int64(n)
		if err != nil {
			return total, err
		}
	}
}

// writeOut removes from batch what w takes of it, even if w then panics.
func writeOut(w io.Writer, batch *bufchain.Chain) (written int, err error) {
	defer func() { batch.Discard(written) }()
	for p := range batch.Pieces() {
		n, err := w.Write(p)
		written += min(max(n, 0), len(p))
		if err != nil || n != len(p) {
			return written, cmp.Or(err, io.ErrShortWrite)
		}
	}
	return written, nil
}

// putBack undoes take, for the bytes that are left in batch.
func (r *Reader) putBack(batch *bufchain.Chain) {
	defer batch.Reset()
	r.mu.Lock()
	defer r.mu.Unlock()
	if batch.Len() > 0 && !r.over {
		r.bytes.MoveTo(batch)
		batch.MoveTo(&r.bytes)
		r.changed.Broadcast()
	}
}

// Confirm acknowledges a flow that has been read to its end, and waits until the agent knows.
func (r *Reader) Confirm(ctx context.Context) error {
	r.mu.Lock()
	if !r.over && (!r.whole || r.bytes.Len() > 0) {
		r.mu.Unlock()
		return errors.New("the flow cannot be confirmed yet: read it to io.EOF first")
	}
	if !r.confirmed && !r.over {
		r.confirmed = true
		r.send(wire.Local{Op: wire.OpConfirm}, nil)
	}
	r.unlock()
	defer context.AfterFunc(ctx, r.wake)()
	r.mu.Lock()
	defer r.mu.Unlock()
	for !r.over {
		if ctx.Err() != nil {
			return whyEnded(ctx)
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
