package stream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Package agent tests streams against the real agent. These tests script one, for what a real one rarely or never does.

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type script struct {
	*testing.T
	listener *net.UnixListener
	accepted chan *sock.Conn
	conn     *sock.Conn
}

func newScript(t *testing.T) (*script, *Session) {
	dir := must(os.MkdirTemp("", "stream")) // the test's own may be too long for a socket
	path := filepath.Join(dir, "s")
	a := &script{T: t, listener: must(net.ListenUnix("unix", &net.UnixAddr{Name: path}))}
	s := NewSession(Unix(path))
	a.accepted = make(chan *sock.Conn, 8)
	go func() {
		defer close(a.accepted)
		for conn, err := a.listener.AcceptUnix(); err == nil; conn, err = a.listener.AcceptUnix() {
			a.accepted <- must(sock.AcceptLocal(conn, new(sock.SharedPool)))
		}
	}()
	t.Cleanup(func() {
		s.Close()
		a.listener.Close()
		for conn := range a.accepted {
			conn.Close()
		}
		a.hangUp()
		os.RemoveAll(dir)
	})
	return a, s
}

func (a *script) hangUp() {
	if a.conn != nil {
		a.conn.Finish()
		a.conn = nil
	}
}

func (a *script) hear(op wire.Op) (m wire.Local) {
	a.Helper()
	if a.conn == nil {
		a.conn = <-a.accepted
	}
	if err := m.ReadFrame(a.conn, new(bufchain.Chain)); err != nil || m.Op != op {
		a.Fatalf("heard %+v, %v; want op %d", m, err, op)
	}
	return m
}

func (a *script) say(m wire.Local, text string) {
	var payload bufchain.Chain
	payload.Append([]byte(text))
	a.conn.Queue(m.AppendFrame(nil, &payload), &payload)
	a.conn.Flush()
}

// answerConfirmation skips to the next confirmation, and acknowledges its flow.
func (a *script) answerConfirmation() {
	for m := new(wire.Local); m.ReadFrame(a.conn, new(bufchain.Chain)) == nil; {
		if m.Op == wire.OpConfirm {
			a.say(wire.Local{Op: wire.OpClosed, Stream: m.Stream}, "")
			return
		}
	}
}

func TestStreamsFailWhenTheAgentStaysAway(t *testing.T) {
	a, s := newScript(t)
	s.timeout = 20 * time.Millisecond
	w := must(s.Send(t.Context(), Flow{}, "h1", ""))
	r := must(s.Receive(t.Context(), Flow{}, false))
	a.hear(wire.OpSend)
	a.say(wire.Local{Op: wire.OpData, Stream: 2}, "a part")
	a.listener.Close()
	a.hangUp()
	if _, err := io.ReadAll(r); !errors.Is(err, wire.AgentLost) || !errors.Is(w.Close(), wire.AgentLost) {
		t.Errorf("the reader got %v and the writer %v", err, w.Close())
	}
}

func TestReaderTakesNoGapAndNoEarlyEnd(t *testing.T) {
	for _, wrong := range []wire.Local{{Op: wire.OpData, Offset: 5}, {Op: wire.OpData, Offset: 3}, {Op: wire.OpEnd, Offset: 5}, {Op: wire.OpClosed}} {
		a, s := newScript(t)
		r := must(s.Receive(t.Context(), Flow{}, false))
		wrong.Stream = a.hear(wire.OpReceive).Stream
		a.say(wire.Local{Op: wire.OpData, Stream: wrong.Stream}, "four")
		a.say(wrong, "")
		a.say(wire.Local{Op: wire.OpEnd, Stream: wrong.Stream, Offset: 4}, "")
		if _, err := io.ReadAll(r); !errors.Is(err, wire.Violation) {
			t.Errorf("after %+v the reader got %v", wrong, err)
		}
	}
}

func TestWriterCannotGoWhereItHasNoBytes(t *testing.T) {
	for _, offset := range []coflow.Bytes{1, 5} {
		a, s := newScript(t)
		w := must(s.Send(t.Context(), Flow{}, "h1", ""))
		must(io.WriteString(w, "four"))
		number := a.hear(wire.OpSend).Stream
		a.say(wire.Local{Op: wire.OpWant, Stream: number, Offset: 2, Limit: 100}, "")
		a.say(wire.Local{Op: wire.OpRewind, Stream: number, Offset: offset, Limit: 100}, "")
		if err := w.Wait(); !errors.Is(err, wire.Duplicate) {
			t.Errorf("a rewind to %d gave %v", offset, err)
		}
	}
}

func TestConfirmationsAreRepeatedUntilTheirCoflowEnds(t *testing.T) {
	a, s := newScript(t)
	for id := range coflow.ID(2) {
		r := must(s.Receive(t.Context(), Flow{ID: coflow.FlowID(id)}, false))
		number := a.hear(wire.OpReceive).Stream
		a.say(wire.Local{Op: wire.OpEnd, Stream: number}, "")
		var task sync.WaitGroup
		task.Go(func() { must(io.ReadAll(r)) })
		a.hear(wire.OpConfirm)
		a.say(wire.Local{Op: wire.OpClosed, Stream: number, Key: coflow.FlowKey{Coflow: id}}, "")
		task.Wait()
	}
	must(s.Listen(t.Context(), "", false))
	a.say(wire.Local{Op: wire.OpForget}, "")
	a.hangUp()
	if m := a.hear(wire.OpReconfirm); m.Key != (coflow.FlowKey{Coflow: 1, Flow: 1}) {
		t.Errorf("%v was confirmed again", m.Key)
	}
	a.hear(wire.OpListen)
}

// A new agent may give less room than the stride that the last one asked for.
func TestReaderReportsItsFirstReadToANewAgent(t *testing.T) {
	a, s := newScript(t)
	r := must(s.Receive(t.Context(), Flow{}, false))
	a.say(wire.Local{Op: wire.OpData, Stream: a.hear(wire.OpReceive).Stream, Bytes: 1000}, "four")
	a.hangUp()
	a.hear(wire.OpReceive)
	must(r.Read(make([]byte, 1)))
	r.Abort("so that it says something")
	a.hear(wire.OpTaken)
}

// An agent has counted all that it wrote, so its successor must start no further back.
func TestReaderResumesAfterAllThatItsAgentWrote(t *testing.T) {
	for _, aborted := range []bool{false, true} {
		a, s := newScript(t)
		r := must(s.Receive(t.Context(), Flow{}, false))
		number := a.hear(wire.OpReceive).Stream
		if aborted {
			r.Abort("which the agent never reads")
		}
		s.mu.Lock() // the session stops at its first frame
		const frames, text = 100, "four"
		for i := range coflow.Bytes(frames) {
			a.say(wire.Local{Op: wire.OpData, Stream: number, Offset: i * coflow.Bytes(len(text))}, text)
		}
		a.hangUp()
		s.conn.Queue([]byte("this write fails"), nil)
		s.conn.Flush()
		s.mu.Unlock()
		if m := a.hear(wire.OpReceive); m.Offset != coflow.Bytes(frames*len(text)) {
			t.Errorf("aborted %v: it resumed at %d of %d", aborted, m.Offset, frames*len(text))
		}
	}
}

func TestPayloadWaitsInItsWriterWhileTheSocketIsFull(t *testing.T) {
	a, s := newScript(t)
	const writers = 300
	for id := range coflow.FlowID(writers) {
		must(must(s.Send(t.Context(), Flow{ID: id}, "there", "")).Write(make([]byte, wire.FirstWindow)))
	}
	if backlog := s.conn.Backlog(); backlog > 2*maxBacklog {
		t.Errorf("a new message would wait behind %d bytes", backlog)
	}
	a.hear(wire.OpSend)
	for got := 0; got < writers*int(wire.FirstWindow); {
		var payload bufchain.Chain
		if err := new(wire.Local).ReadFrame(a.conn, &payload); err != nil {
			t.Fatal(err)
		}
		got += payload.Len()
	}
}

func TestAReaderSaysThatItIsReadingOnlyWhenItIs(t *testing.T) {
	a, s := newScript(t)
	r := must(s.Receive(t.Context(), Flow{}, false))
	stream := a.hear(wire.OpReceive).Stream
	ask := func() { a.say(wire.Local{Op: wire.OpReading, Stream: stream}, "") }
	want := func(what string, offset, unread coflow.Bytes) {
		t.Helper()
		if m := a.hear(wire.OpReading); m.Offset != offset || m.Bytes != unread {
			t.Fatalf("%s, it answered at %d with %d unread", what, m.Offset, m.Bytes)
		}
	}
	var passedOn atomic.Bool // and not read there
	r.Forwards(passedOn.Load)

	a.say(wire.Local{Op: wire.OpData, Stream: stream, Bytes: 1000}, "tw")
	ask()
	a.say(wire.Local{Op: wire.OpData, Stream: stream, Offset: 2, Bytes: 1000}, "o!")
	r.mu.Lock()
	for r.held < 4 {
		r.changed.Wait()
	}
	r.mu.Unlock()
	for range 4 {
		must(r.Read(make([]byte, 1)))
	}
	want("having sipped what it held when it was asked", 4, 2)

	var reads sync.WaitGroup
	defer reads.Wait()
	defer r.Close()
	reads.Go(func() { io.Copy(io.Discard, r) })
	ask()
	want("waiting", 4, 0)

	passedOn.Store(true)
	ask()
	a.say(wire.Local{Op: wire.OpData, Stream: stream, Offset: 4, Bytes: 1000}, "more")
	r.mu.Lock()
	for r.held == 4 || r.bytes.Len() > 0 {
		r.mu.Unlock()
		time.Sleep(time.Millisecond)
		r.mu.Lock()
	}
	r.mu.Unlock()
	passedOn.Store(false)
	want("having passed its bytes to one that was slow to read them", 8, 0)
}

// A new agent has made no offers yet, and would refuse a reader that claimed to answer one.
func TestAFlowThatIsAcceptedWhileTheAgentIsDownWaitsForItsSender(t *testing.T) {
	a, s := newScript(t)
	var down atomic.Bool
	noticed := make(chan struct{})
	notice := sync.OnceFunc(func() { close(noticed) })
	connect := s.connect
	s.connect = func() (*sock.Conn, error) {
		if down.Load() {
			notice()
			return nil, syscall.ECONNREFUSED
		}
		return connect()
	}
	l := must(s.Listen(t.Context(), "", false))
	a.say(wire.Local{Op: wire.OpOffer, Stream: a.hear(wire.OpListen).Stream}, "")
	down.Store(true)
	a.hangUp()
	<-noticed
	must(l.Accept())
	down.Store(false)
	if m := a.hear(wire.OpReceive); m.Start != wire.Resumed {
		t.Errorf("the reader starts as %d, want %d", m.Start, wire.Resumed)
	}
}

// A limited takes so many bytes, and then fails in some way.
type limited struct {
	room int
	fail func() error
}

func (l *limited) Write(p []byte) (int, error) {
	if len(p) > l.room {
		return l.room, l.fail()
	}
	l.room -= len(p)
	return len(p), nil
}

func TestWhatAFailedCopyHasNotTakenCanStillBeRead(t *testing.T) {
	for want, w := range map[string]*limited{
		"ur":   {2, func() error { return syscall.ENOSPC }},
		"r":    {3, func() error { return nil }},
		"four": {0, func() error { panic("a bug") }},
	} {
		a, s := newScript(t)
		r := must(s.Receive(t.Context(), Flow{}, false))
		number := a.hear(wire.OpReceive).Stream
		a.say(wire.Local{Op: wire.OpData, Stream: number}, "four")
		a.say(wire.Local{Op: wire.OpEnd, Stream: number, Offset: 4}, "")
		func() {
			defer func() { _ = recover() }()
			if _, err := r.WriteTo(w); err == nil {
				t.Error("the copy succeeded")
			}
		}()
		var agent sync.WaitGroup
		agent.Go(a.answerConfirmation)
		if got, err := io.ReadAll(r); string(got) != want || err != nil {
			t.Errorf("the rest is %q and %v, want %q", got, err, want)
		}
		agent.Wait()
	}
}

// The agent is slow to read, and another stream's messages fill the socket.
func TestAReaderSeesTheEndOnlyOnceItsConfirmationHasLeft(t *testing.T) {
	a, s := newScript(t)
	r := must(s.Receive(t.Context(), Flow{}, false))
	stream := a.hear(wire.OpReceive).Stream
	for r.conn.Backlog() < 1<<20 {
		must(s.Receive(t.Context(), Flow{Ticket: strings.Repeat("t", 200)}, false))
	}
	a.say(wire.Local{Op: wire.OpEnd, Stream: stream}, "")
	var reading atomic.Bool
	var agent sync.WaitGroup
	defer agent.Wait()
	agent.Go(func() {
		time.Sleep(200 * time.Millisecond)
		reading.Store(true)
		a.answerConfirmation()
	})
	if _, err := r.Read(make([]byte, 1)); err != io.EOF || !reading.Load() {
		t.Errorf("the reader got %v while its confirmation was still in its process", err)
	}
}

// restartAfterManyFlows has a running flow and a reader that still waits for its writer lose their agent.
func restartAfterManyFlows(t *testing.T) (_ *script, running *Reader) {
	a, s := newScript(t)
	running = must(s.Receive(t.Context(), Flow{ID: 1}, false))
	a.say(wire.Local{Op: wire.OpData, Stream: a.hear(wire.OpReceive).Stream}, "four")
	ticket := trusttest.New(t).Ticket(coflow.Ticket{Coflow: 1})
	must(s.Receive(t.Context(), Flow{Ticket: ticket, ID: 2}, false))
	a.hear(wire.OpReceive)
	s.mu.Lock()
	for i := range coflow.FlowID(100_000) { // Those of flows 4, 3 and 2 have the last turns.
		s.confirmed.add(1, confirmation{flow: Flow{ID: 100_001 - i}})
	}
	s.mu.Unlock()
	a.hangUp()
	a.conn = <-a.accepted
	return a, running
}

// skipConfirmations returns the next message that is no repeated confirmation, and how many of those came before it.
func (a *script) skipConfirmations() (m wire.Local, skipped int) {
	for m.ReadFrame(a.conn, new(bufchain.Chain)) == nil && m.Op == wire.OpReconfirm {
		skipped++
	}
	return m, skipped
}

// A million confirmations take a new agent longer than it waits for a running flow's reader.
func TestARunningFlowResumesAheadOfOldConfirmations(t *testing.T) {
	a, _ := restartAfterManyFlows(t)
	if m, ahead := a.skipConfirmations(); m.Key.Flow != 1 || ahead > 0 {
		t.Fatalf("flow %d comes first, behind %d confirmations", m.Key.Flow, ahead)
	}
	if confirmed, second := a.hear(wire.OpReconfirm), a.hear(wire.OpReceive); confirmed.Key.Flow != 2 || second.Key.Flow != 2 {
		t.Errorf("the second reader of flow %d follows the confirmation of flow %d", second.Key.Flow, confirmed.Key.Flow)
	}
	for i := range coflow.FlowID(100_000) {
		if m := a.hear(wire.OpReconfirm); m.Key != (coflow.FlowKey{Coflow: 1, Flow: 100_001 - i}) {
			t.Fatalf("confirmation %d is of %v", i, m.Key)
		}
	}
}

// C90. The agent reads nothing meanwhile, so most confirmations have yet to be sent when the streams open.
func TestNewStreamsWaitOnlyForTheConfirmationsOfTheirOwnFlows(t *testing.T) {
	a, running := restartAfterManyFlows(t)
	a.skipConfirmations()
	a.skipConfirmations()
	s, ticket := running.session, trusttest.New(t).Ticket(coflow.Ticket{Coflow: 1})
	told := map[coflow.FlowID]bool{}
	next := func() (m wire.Local) {
		for m.ReadFrame(a.conn, new(bufchain.Chain)) == nil && m.Op == wire.OpReconfirm {
			told[m.Key.Flow] = true
		}
		return m
	}
	must(s.Receive(t.Context(), Flow{Ticket: ticket, ID: 3}, false))
	listener := must(s.Listen(t.Context(), ticket, false))
	if m := next(); m.Op != wire.OpReceive || !told[3] {
		t.Fatalf("op %d came ahead of flow 3's confirmation", m.Op)
	}
	listening := next()
	if listening.Op != wire.OpListen || told[5] {
		t.Fatalf("op %d waited for %d confirmations", listening.Op, len(told))
	}
	for _, flow := range []coflow.FlowID{4, 200_000} {
		a.say(wire.Local{Op: wire.OpOffer, Stream: listening.Stream, Key: coflow.FlowKey{Coflow: 1, Flow: flow}}, "")
	}
	if accepted := must(listener.Accept()).Flow().ID; accepted != 200_000 {
		t.Errorf("flow %d was accepted again", accepted)
	}
	if m := next(); m.Key.Flow != 200_000 || !told[4] {
		t.Errorf("flow %d came next, and the agent has heard that flow 4 is over: %v", m.Key.Flow, told[4])
	}
}

// A flow gets no more room until its agent hears what has been read.
func TestARunningFlowMovesWhileOldConfirmationsAreRepeated(t *testing.T) {
	a, running := restartAfterManyFlows(t)
	a.hear(wire.OpReceive)
	var task sync.WaitGroup
	defer task.Wait()
	task.Go(func() { must(running.Read(make([]byte, 4))) })
	ahead := 0
	for m := new(wire.Local); m.Op != wire.OpTaken && m.ReadFrame(a.conn, new(bufchain.Chain)) == nil; {
		if m.Op == wire.OpReconfirm {
			ahead++
		}
	}
	if ahead > 10_000 {
		t.Errorf("the running flow waits behind %d confirmations", ahead)
	}
}

func TestAReaderSeesTheEndOnlyOnceARestartedAgentCanHearOfIt(t *testing.T) {
	a, s := newScript(t)
	var away atomic.Bool
	connect := s.connect
	s.connect = func() (*sock.Conn, error) {
		if away.Load() {
			return nil, syscall.ECONNREFUSED
		}
		return connect()
	}
	r := must(s.Receive(t.Context(), Flow{}, false))
	stream := a.hear(wire.OpReceive).Stream
	a.say(wire.Local{Op: wire.OpEnd, Stream: stream}, "")
	away.Store(true)
	a.hangUp()
	for lost := false; !lost; time.Sleep(time.Millisecond) {
		s.mu.Lock()
		lost = s.conn == nil
		s.mu.Unlock()
	}
	time.AfterFunc(200*time.Millisecond, func() { away.Store(false) })
	var task sync.WaitGroup
	task.Go(func() {
		if _, err := r.Read(make([]byte, 1)); err != io.EOF || away.Load() {
			t.Errorf("the reader got %v while no agent could hear of it", err)
		}
	})
	a.say(wire.Local{Op: wire.OpClosed, Stream: a.hear(wire.OpReconfirm).Stream}, "")
	task.Wait()
}

type slowWriter struct{ largest int }

func (w *slowWriter) Write(p []byte) (int, error) {
	w.largest = max(w.largest, len(p))
	time.Sleep(takenPeriod / 4)
	return len(p), nil
}

func TestACopyGivesASlowWriterLittleAtATime(t *testing.T) {
	a, s := newScript(t)
	r := must(s.Receive(t.Context(), Flow{}, true))
	stream := a.hear(wire.OpReceive).Stream
	a.say(wire.Local{Op: wire.OpData, Stream: stream}, strings.Repeat("x", 16<<10))
	a.say(wire.Local{Op: wire.OpEnd, Stream: stream, Offset: 16 << 10}, "")
	var slow slowWriter
	if n, err := io.Copy(&slow, r); n != 16<<10 || err != nil || slow.largest > 4<<10 {
		t.Errorf("it copied %d bytes, %d of them in one write: %v", n, slow.largest, err)
	}
}

// readAcrossARestart returns the result of a last read. The first agent reads the confirmation and stops without a word,
// and the second answers with cause.
func readAcrossARestart(t *testing.T, cause wire.Cause) (read, confirmed error) {
	a, s := newScript(t)
	r := must(s.Receive(t.Context(), Flow{}, false))
	stream := a.hear(wire.OpReceive).Stream
	a.say(wire.Local{Op: wire.OpEnd, Stream: stream}, "")
	ended := make(chan error, 1)
	go func() {
		_, err := r.Read(make([]byte, 1))
		ended <- err
	}()
	a.hear(wire.OpConfirm)
	a.hangUp()
	a.hear(wire.OpReconfirm)
	select {
	case err := <-ended:
		t.Fatalf("the reader got %v, and no agent has answered its confirmation", err)
	case <-time.After(20 * time.Millisecond):
	}
	a.say(wire.Local{Op: wire.OpClosed, Stream: stream, Cause: cause}, "")
	return <-ended, r.Confirm(t.Context())
}

// A task exits once it has seen the end.
func TestAReaderSeesTheEndOnlyOnceItsAgentHasTakenTheConfirmation(t *testing.T) {
	if read, confirmed := readAcrossARestart(t, 0); read != io.EOF || confirmed != nil {
		t.Errorf("the reader got %v, and then %v", read, confirmed)
	}
}

// T220. The first agent may have acknowledged the flow, and the second have lost its disk. A reader that failed would drop
// the bytes of a coflow that is complete.
func TestOnlyConfirmTellsOfAFlowThatHasFailedAtTheNextAgent(t *testing.T) {
	if read, confirmed := readAcrossARestart(t, wire.PeerLost); read != io.EOF || !errors.Is(confirmed, wire.PeerLost) {
		t.Errorf("the reader got %v, and then %v", read, confirmed)
	}
}

// In each case the agent has read the confirmation, and so may have told the writer and the leader.
func TestAReaderNeverFailsAFlowThatMayBeAcknowledged(t *testing.T) {
	for name, endWait := range map[string]func(*script, *Session, context.CancelFunc){
		"the context ends":     func(_ *script, _ *Session, cancel context.CancelFunc) { cancel() },
		"the client is closed": func(_ *script, s *Session, _ context.CancelFunc) { s.Close() },
		"the agent stays away": func(a *script, _ *Session, _ context.CancelFunc) {
			a.listener.Close()
			a.hangUp()
		},
		"the next agent refuses the ticket": func(a *script, _ *Session, _ context.CancelFunc) {
			a.hangUp()
			a.say(wire.Local{Op: wire.OpClosed, Stream: a.hear(wire.OpReconfirm).Stream, Cause: wire.Denied}, "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, s := newScript(t)
			s.timeout = 20 * time.Millisecond
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			r := must(s.Receive(ctx, Flow{}, false))
			a.say(wire.Local{Op: wire.OpEnd, Stream: a.hear(wire.OpReceive).Stream}, "")
			var task sync.WaitGroup
			task.Go(func() {
				if _, err := io.Copy(io.Discard, r); err != nil {
					t.Errorf("the copy ended with %v", err)
				}
			})
			a.hear(wire.OpConfirm)
			endWait(a, s, cancel)
			task.Wait()
			if r.Confirm(ctx) == nil {
				t.Error("Confirm succeeded without an agent's word")
			}
		})
	}
}

func TestAContextThatEndsBecauseOfAnEOFEndsNoFlowCleanly(t *testing.T) {
	for _, cause := range []error{io.EOF, io.ErrUnexpectedEOF, fmt.Errorf("reading the index: %w", io.EOF)} {
		a, s := newScript(t)
		ctx, cancel := context.WithCancelCause(t.Context())
		r := must(s.Receive(ctx, Flow{}, false))
		a.say(wire.Local{Op: wire.OpData, Stream: a.hear(wire.OpReceive).Stream}, "a part")
		must(r.Read(make([]byte, 1)))
		cancel(cause)
		if _, err := io.ReadAll(r); !errors.Is(err, context.Canceled) || errors.Is(err, io.EOF) {
			t.Errorf("after the cause %q, a part of a flow ended with %v", cause, err)
		}
	}
}

// A bufferedWriter takes 64 KB at once, as a pipe does, and is slow after that.
type bufferedWriter struct{ taken, largestSlow int }

func (w *bufferedWriter) Write(p []byte) (int, error) {
	w.taken += len(p)
	if w.taken > 64<<10 {
		w.largestSlow = max(w.largestSlow, len(p))
		time.Sleep(takenPeriod / 3)
	}
	return len(p), nil
}

func TestACopyGivesAFullPipeLittleAtATime(t *testing.T) {
	a, s := newScript(t)
	r := must(s.Receive(t.Context(), Flow{}, true))
	stream := a.hear(wire.OpReceive).Stream
	a.say(wire.Local{Op: wire.OpData, Stream: stream}, strings.Repeat("x", 128<<10))
	a.say(wire.Local{Op: wire.OpEnd, Stream: stream, Offset: 128 << 10}, "")
	var pipe bufferedWriter
	must(io.Copy(&pipe, r))
	if pipe.largestSlow > 4<<10 {
		t.Errorf("it gave %d bytes in one slow write", pipe.largestSlow)
	}
}

func TestAReaderSaysForHowLongItsApplicationWasAway(t *testing.T) {
	const nap = 5 * time.Millisecond
	a, s := newScript(t)
	r := must(s.Receive(t.Context(), Flow{}, false))
	stream := a.hear(wire.OpReceive).Stream
	ask := func() (time.Duration, bool) {
		a.say(wire.Local{Op: wire.OpReading, Stream: stream}, "")
		answer := a.hear(wire.OpReading)
		return answer.Away()
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	defer r.Close()
	reads.Go(func() {
		<-time.After(nap)
		io.Copy(io.Discard, r)
	})
	if away, known := ask(); !known || away < nap {
		t.Errorf("after a nap of %v it was away for %v (known: %v)", nap, away, known)
	}
	if away, known := ask(); !known || away != 0 {
		t.Errorf("blocked in one read, it was away for %v (known: %v)", away, known)
	}
}
