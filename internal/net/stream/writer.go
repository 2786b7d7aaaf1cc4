package stream

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"sync"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const (
	// headStart is how much an application can write on a fast port while its agent checks the ticket and asks for more.
	headStart = 2 << 20
	// fewStreams is the most streams that a session may have for a new one to get a head start. More keep it busy anyway.
	fewStreams = 4

	// longCopy is the least that is copied without the lock.
	longCopy = 32 << 10
	// maxBacklog is how much may wait for the socket before payload is delayed, since all of the session's streams wait
	// behind it.
	maxBacklog = 512 << 10
)

// A Writer sends one flow. After its head start it takes bytes only as fast as the agent asks for them, which bounds what it holds.
type Writer struct {
	base
	to, header string
	id         coflow.Writer
	reader     coflow.Reader // the one that it has met, or 0
	writing    sync.Mutex    // one Write at a time

	// These are offsets in the flow. Invariant: acked <= passed <= written <= ready, and bytes holds from acked to written.
	acked   coflow.Bytes // the reader holds the bytes below it
	passed  coflow.Bytes // given to the agent
	written coflow.Bytes // taken from the application
	ready   coflow.Bytes // written, and what a blocked Write still holds
	ahead   coflow.Bytes // the file or socket that is being copied has the bytes below it
	limit   coflow.Bytes // the agent wants the bytes below it
	start   coflow.Bytes // the head start: bytes below it are taken from the application even if not yet wanted
	left    coflow.Bytes // the bytes below it have left the host, as far as the agent has said
	flushAt coflow.Bytes // what Flush waits for

	copies int  // how many calls of ReadFrom have not returned
	more   bool // RelayUpTo has probably left bytes in its socket

	cutShort bool // the last write was a copy that failed
	closed   bool // the application has ended the flow
	vacating bool // vacate is running
	delayed  bool // a goroutine waits to pass more bytes
}

// Send opens a flow to the host named to. Only tunnels have a header. The flow is aborted if ctx ends before it does.
func (s *Session) Send(ctx context.Context, flow Flow, to, header string) (*Writer, error) {
	w := &Writer{to: to, header: header, id: 1 + rand.N(coflow.MaxWriter-1), limit: wire.FirstWindow}
	w.claim = s.claimFor(flow)
	if err := s.open(ctx, w, flow, wire.Fresh); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn != nil && s.conn.Arena() != nil && len(s.streams) <= fewStreams {
		w.start = headStart
	}
	return w, nil
}

func (w *Writer) opening() wire.Local {
	m := w.flow.request(wire.OpSend)
	m.Peer = w.to
	m.Text = w.header
	m.Offset = w.acked
	m.Reader = w.reader
	m.SetWriter(w.id)
	return m
}

func (w *Writer) resend() {
	w.passed = w.acked
	w.limit = w.acked + wire.FirstWindow
	w.pass()
	if w.flushAt > w.left {
		w.send(wire.Local{Op: wire.OpFlush, Offset: w.flushAt}, nil)
	}
	if w.closed {
		w.send(wire.Local{Op: wire.OpEnd, Offset: w.written}, nil)
	}
	w.changed.Broadcast()
}

func (w *Writer) handle(m *wire.Local, _ *bufchain.Chain) {
	switch m.Op {
	case wire.OpClosed:
		w.succeed(m.Offset)
	case wire.OpMet:
		w.reader = m.Reader
	case wire.OpFlush:
		w.left = max(w.left, m.Offset)
		w.changed.Broadcast()
	default:
		w.moveWindow(m)
	}
}

// moveWindow takes an OpWant or an OpRewind.
func (w *Writer) moveWindow(m *wire.Local) {
	if m.Offset > w.written || m.Op == wire.OpRewind && m.Offset < w.acked {
		text := fmt.Sprintf("the receiver is at byte %d, and this sender holds %d to %d: another process has had this flow; raise its attempt",
			m.Offset, w.acked, w.written)
		w.giveUp(&Error{wire.Duplicate, text})
		return
	}
	if m.Op == wire.OpRewind {
		w.passed = m.Offset
		if m.Limit < w.written && w.conn.Arena() != nil && !w.vacating {
			w.vacating = true
			go w.vacate()
		}
	} else if m.Offset > w.acked {
		w.bytes.Discard(int(m.Offset - w.acked))
		w.charge()
		w.acked = m.Offset
		w.passed = max(w.passed, m.Offset)
	}
	w.limit = m.Limit
	w.pass()
	if !w.closed {
		w.changed.Broadcast()
	}
}

// vacate moves the bytes of a flow that has lost its window out of shared memory, which the flows being served need.
func (w *Writer) vacate() {
	var moved bufchain.Chain
	defer moved.Reset()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.over {
		return
	}
	from := w.acked
	to := w.written
	w.bytes.Share(&moved, 0, int(to-from))
	w.mu.Unlock()
	moved.LeaveArenas()
	w.mu.Lock()
	w.vacating = false
	if !w.over && w.acked < to {
		moved.Discard(int(w.acked - from))
		w.bytes.Discard(moved.Len())
		w.bytes.Share(&moved, 0, w.bytes.Len())
		w.bytes, moved = moved, w.bytes
	}
}

// pass gives the agent all that it wants and that has been written.
func (w *Writer) pass() {
	for end := min(w.limit, w.written); w.passed < end && w.conn != nil; {
		var payload bufchain.Chain
		n := min(end-w.passed, bufchain.MaxPiece)
		w.bytes.Share(&payload, int(w.passed-w.acked), int(n))
		if arena := w.arena(w.passed + n); arena != nil && !payload.InArena() {
			payload.EnterArena(arena) // the socket alone cannot fill a fast port
		}
		if !payload.InArena() && (w.delayed || w.conn.Backlog() > maxBacklog) {
			payload.Reset()
			w.delay()
			return
		}
		m := wire.Local{Op: wire.OpData, Offset: w.passed, Limit: max(w.ready, w.ahead)}
		if w.more {
			m.Bytes = 1
		}
		w.send(m, &payload)
		w.passed += n
	}
}

// delay passes the bytes on once the socket has room, in turn with other writers. Meanwhile the agent may change its
// mind about them, and messages and lent bytes go ahead.
func (w *Writer) delay() {
	if w.delayed {
		return
	}
	w.delayed = true
	go func(conn *sock.Conn) {
		w.session.socketTurn.Lock()
		defer w.session.socketTurn.Unlock()
		conn.Flush()
		conn.Wait()
		w.mu.Lock()
		defer w.unlock()
		w.delayed = false
		if !w.over {
			w.pass()
		}
	}(w.conn)
}

// Write blocks while the flow has its fill of bytes waiting for their turn.
func (w *Writer) Write(p []byte) (n int, err error) {
	w.writing.Lock()
	defer w.writing.Unlock()
	for {
		w.mu.Lock()
		if !w.closed {
			w.ready = w.written + coflow.Bytes(len(p)-n)
		}
		for w.room() <= 0 && n < len(p) && !w.over && !w.closed {
			w.changed.Wait()
		}
		if err := w.failure(); err != nil {
			w.mu.Unlock()
			return n, err
		}
		part := max(0, min(len(p)-n, int(w.room()), bufchain.MaxPiece))
		w.keep(p[n : n+part])
		w.cutShort = w.cutShort && part == 0
		w.unlock()
		n += part
		if n == len(p) {
			return n, nil
		}
	}
}

// ReadFrom writes all that r has. If that is a file, the agent is told that the rest of it waits.
// If r fails, Close aborts the flow, unless a later write has succeeded.
func (w *Writer) ReadFrom(r io.Reader) (int64, error) {
	w.beginCopy(restOfFile(r))
	whole := false
	defer func() { w.endCopy(whole) }() // also if r panics
	n, err := io.CopyBuffer(struct{ io.Writer }{w}, struct{ io.Reader }{r}, make([]byte, bufchain.MaxPiece))
	whole = err == nil
	return n, err
}

func (w *Writer) beginCopy(waiting coflow.Bytes) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.copies++
	w.ahead = w.written + min(waiting, wire.MaxStart)
}

func (w *Writer) endCopy(whole bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.copies--
	w.ahead, w.cutShort = w.written, w.cutShort || !whole
}

// restOfFile is how many bytes a regular file has left to read, and 0 for any other reader.
func restOfFile(r io.Reader) coflow.Bytes {
	file, isFile := r.(interface {
		fs.File
		io.Seeker
	})
	if !isFile {
		return 0
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return 0
	}
	at, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0
	}
	return coflow.Bytes(info.Size() - at)
}

// failure is why the writer takes no more bytes, or nil.
func (w *Writer) failure() error {
	if w.over || w.closed {
		return cmp.Or(w.err, io.ErrClosedPipe)
	}
	return nil
}

func (w *Writer) room() coflow.Bytes {
	wanted := max(w.limit, w.start) - w.written
	if w.claim == nil {
		return wanted
	}
	return min(wanted, w.affordable())
}

// arena is where the bytes up to end belong, or nil. A short flow, or one with a small window, is not worth shared memory.
func (w *Writer) arena(end coflow.Bytes) *bufchain.Arena {
	if w.conn == nil || end <= wire.FirstWindow || max(w.limit, w.start)-w.acked < bufchain.MaxPiece {
		return nil
	}
	return w.conn.Arena()
}

// keep buffers p, and passes it on if the agent wants it.
func (w *Writer) keep(p []byte) {
	end := w.written + coflow.Bytes(len(p))
	if arena := w.arena(end); arena == nil || len(p) < longCopy {
		w.bytes.AppendIn(arena, p)
	} else {
		w.appendUnlocked(arena, p)
	}
	if !w.over {
		w.written = end
		w.charge()
		w.pass()
	}
}

// appendUnlocked lets go of the lock while it copies, or one busy writer would keep the session from its other streams.
func (w *Writer) appendUnlocked(arena *bufchain.Arena, p []byte) {
	from := w.bytes.Len()
	for n := len(p); n > 0; {
		n -= len(w.bytes.GrowIn(arena, n))
	}
	var blank bufchain.Chain
	w.bytes.Share(&blank, from, len(p))
	w.mu.Unlock()
	defer w.mu.Lock()
	for space := range blank.Pieces() {
		p = p[copy(space, p):]
	}
	blank.Presum()
	blank.Reset()
}

// Flush waits until all that has been written has passed the gates and left the host.
func (w *Writer) Flush() error {
	w.mu.Lock()
	if w.written > w.flushAt && !w.over {
		w.flushAt = w.written
		w.send(wire.Local{Op: wire.OpFlush, Offset: w.flushAt}, nil)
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
		w.giveUp(whyEnded(w.ctx))
	} else if w.ready > w.written || w.copies > 0 && !w.closed {
		w.giveUp(&Error{wire.Aborted, "the writer was closed in the middle of a Write"})
	} else if w.cutShort && !w.closed {
		w.giveUp(&Error{wire.Aborted, "the writer was closed after a copy whose source had failed"})
	}
	if !w.closed && !w.over {
		w.closed = true
		w.send(wire.Local{Op: wire.OpEnd, Offset: w.written}, nil)
		w.changed.Broadcast()
	}
	return w.await(func() bool { return false })
}

// succeed takes the agent's report that the receiver has the whole flow. After a restart of the agent, only the writer
// can tell whether the size delivered is its own.
func (w *Writer) succeed(delivered coflow.Bytes) {
	if !w.closed || delivered != 0 && delivered != w.written {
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
