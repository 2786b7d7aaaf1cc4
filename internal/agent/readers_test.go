package agent

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// slowClient returns a client that finds no agent while away is set.
func (b *testbed) slowClient(host int) (_ *stream.Session, away *atomic.Bool) {
	away = new(atomic.Bool)
	s := stream.NewSession(func() (*net.UnixConn, error) {
		if away.Load() {
			return nil, syscall.ECONNREFUSED
		}
		return stream.Unix(b.nodes[host].Paths.Socket)()
	})
	b.Cleanup(s.Close)
	return s, away
}

func (b *testbed) awaitFlows(host int, side coflow.Side, n int) {
	b.Helper()
	b.eventually(fmt.Sprint("the agent had ", n, " flows"), func() bool { return b.agents[host].Stats().Core.Flows[side] == n })
}

// stopAll stops both agents, and removes what they would not have saved had they been killed.
func (b *testbed) stopAll() {
	for _, a := range b.agents {
		a.Close()
		_ = os.Remove(a.acksPath())
		_ = os.Remove(a.acks.copy.Path())
	}
}

// acceptsNext checks that a listener's next flow is a new one with that ID, and not any that was opened before.
func (b *testbed) acceptsNext(l *stream.Listener, from *stream.Session, id int) {
	b.Helper()
	w := b.writer(from, id, "h1")
	sent := inBackground(func() error { return send(w, 10) })
	r := must(l.Accept())
	if got := r.Flow().ID; got != coflow.FlowID(id) {
		b.Fatalf("the listener was given flow %d", got)
	}
	b.expect(errors.Join(verify(r, 10), sent()), nil)
}

// Both agents stop as soon as the reader has had the flow's end, and that reader is the last to return.
func TestAnAttemptGoesToNoSecondReader(t *testing.T) {
	for _, size := range []int{0, 10} {
		for _, second := range []string{"a listener", "a reader that comes before the sender", "a reader that comes after it"} {
			t.Run(fmt.Sprint(size, " bytes, ", second), func(t *testing.T) {
				b := newTestbed(t, 2)
				from := b.client(0)
				slow, away := b.slowClient(1)
				r := must(slow.Receive(b.ctx, b.flow(0), true))
				w := b.writer(from, 0, "h1")
				sent := inBackground(func() error { return send(w, size) })
				b.expect(verify(r, size), nil)
				away.Store(true)
				b.stopAll()
				b.start(1)

				var other *stream.Reader
				if second == "a reader that comes before the sender" {
					other = b.reader(b.client(1), 0)
					b.awaitFlows(1, coflow.Ingress, 1)
				}
				b.start(0)
				b.awaitFlows(1, coflow.Ingress, 1)
				if second == "a reader that comes after it" {
					other = b.reader(b.client(1), 0)
				}
				if other == nil {
					b.acceptsNext(must(b.client(1).Listen(b.ctx, b.ticket, false)), from, 1)
				} else if got, err := io.ReadAll(other); len(got) > 0 || !errors.Is(err, wire.Duplicate) {
					t.Fatalf("the second reader got %d bytes and %v", len(got), err)
				}
				away.Store(false)
				b.expect(errors.Join(r.Confirm(b.ctx), sent()), nil)
			})
		}
	}
}

// The reader has seen nothing of its flow, so the sender cannot vouch for it.
func TestAListenerLeavesAFlowToTheReaderThatAskedForIt(t *testing.T) {
	for _, when := range []string{"before the listener", "after the listener", "after the offer"} {
		t.Run(when, func(t *testing.T) {
			b := newTestbed(t, 2)
			from, to := b.client(0), b.client(1)
			slow, away := b.slowClient(1)
			var r *stream.Reader
			var w *stream.Writer
			if when == "before the listener" {
				r = b.reader(slow, 0)
				b.awaitFlows(1, coflow.Ingress, 1)
			}
			l := must(to.Listen(b.ctx, b.ticket, false))
			b.acceptsNext(l, from, 1)
			switch when {
			case "after the listener":
				r = b.reader(slow, 0)
				b.awaitFlows(1, coflow.Ingress, 1)
			case "after the offer":
				w = b.writer(from, 0, "h1")
				b.awaitFlows(1, coflow.Ingress, 1)
				r = b.reader(slow, 0)
				b.expect(passEmpty(w, r), nil)
			}
			b.transfer(from, to, "h1", 2, 10) // By its end the listener has heard all that came before.
			if w == nil {
				away.Store(true)
				b.restart(1)
				w = b.writer(from, 0, "h1")
				b.awaitFlows(1, coflow.Ingress, 1)
				defer func() {
					away.Store(false)
					b.expect(passEmpty(w, r), nil)
				}()
			}
			b.acceptsNext(l, from, 3)
		})
	}
}

// passEmpty passes an empty flow from w to r.
func passEmpty(w *stream.Writer, r *stream.Reader) error {
	sent := inBackground(w.Close)
	return errors.Join(verify(r, 0), sent())
}

func TestAFlowThatAListenerHasAbortedIsNotAcceptedAgain(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.client(0)
	l := must(b.client(1).Listen(b.ctx, b.ticket, false))
	w := b.writer(from, 0, "h1")
	b.awaitFlows(1, coflow.Ingress, 1)
	b.agents[0].Close()
	must(l.Accept()).Abort("no, thank you")
	b.awaitFlows(1, coflow.Ingress, 0)
	b.restart(1)
	b.start(0)
	b.expect(w.Close(), wire.Aborted)
	b.acceptsNext(l, from, 1)
}

// The listener has the offer of an agent that has died since, and the reader comes to the next before the sender does.
func TestAnOfferOutlivesItsAgent(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.client(0)
	to, away := b.slowClient(1)
	l := must(to.Listen(b.ctx, b.ticket, false))
	w := b.writer(from, 0, "h1")
	b.transfer(from, to, "h1", 1, 10)
	away.Store(true)
	b.stopAll()
	r := must(l.Accept())
	b.start(1)
	away.Store(false)
	b.awaitFlows(1, coflow.Ingress, 1)
	b.start(0)
	b.expect(passEmpty(w, r), nil)
	b.acceptsNext(l, from, 2)
}

// Both tasks have exited, so only the agent's file knows of the flow.
func TestADeliveredAttemptTakesNoSecondWriterOrReader(t *testing.T) {
	b := newTestbed(t, 2)
	from, to := b.client(0), b.client(1)
	b.transfer(from, to, "h1", 0, 10)
	from.Close()
	to.Close()
	b.restart(0)
	b.restart(1)
	w, r := b.writer(b.client(0), 0, "h1"), b.reader(b.client(1), 0)
	sent := inBackground(func() error { return send(w, 10) })
	b.expect(verify(r, 10), wire.Duplicate)
	b.expect(sent(), wire.Duplicate)
}

// The writer's agent has told the receiver, but both have restarted by the time that the reader comes.
func TestAWritersAbortOutlivesBothAgents(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.client(0)
	b.writer(from, 0, "h1").Abort("the task failed")
	b.transfer(from, b.client(1), "h1", 1, 10)
	for round := range 2 {
		b.stopAll()
		b.start(0)
		b.start(1)
		b.transfer(from, b.client(1), "h1", 2+round, 10)
	}
	b.expect(verify(b.reader(b.client(1), 0), 0), wire.Aborted)
}

// The writer leaves its socket full, so the word of its reader would die with the agent.
func TestNoByteLeavesBeforeTheWriterCanKnowOfItsReader(t *testing.T) {
	b := newTestbed(t, 2)
	writer := b.rawClient(0)
	defer writer.Close()
	var payload bufchain.Chain
	payload.Append([]byte("hello"))
	m := wire.Local{Op: wire.OpSend, Stream: 1, Ticket: b.ticket, Peer: "h1"}
	m.SetWriter(1)
	writer.Queue(m.AppendFrame(nil, nil), nil)
	writer.Queue((&wire.Local{Op: wire.OpData, Stream: 1}).AppendFrame(nil, &payload), &payload)
	writer.Flush()
	a := b.agents[0]
	b.awaitFlows(1, coflow.Ingress, 1)
	var from *source
	a.WithLock(func() {
		for s := range a.sessions {
			from = s.ends[1].(*source)
			for range 1000 {
				s.conn.Queue((&wire.Local{Op: wire.OpForget, Text: string(make([]byte, wire.MaxText))}).AppendFrame(nil, nil), nil)
			}
		}
	})
	r := b.reader(b.client(1), 0)
	b.eventually("the flow was held back", func() (held bool) {
		a.WithLock(func() { held = from.introduction == readerUnwritten })
		return held
	})
	time.Sleep(50 * time.Millisecond)
	if n := a.Stats().Core.Moved[coflow.Egress]; n > 0 {
		t.Errorf("%d bytes have left", n)
	}
	for m.Op != wire.OpMet {
		if err := m.ReadFrame(writer, &payload); err != nil {
			t.Fatal(err)
		}
	}
	must(io.ReadFull(r, make([]byte, 5)))
}

// A tenant is at both ends of its flows, and puts the most that a frame can hold, or that an agent takes, in each field.
func TestNoNumberFromAClientBreaksALink(t *testing.T) {
	b := newTestbed(t, 2)
	from, to := b.client(0), b.client(1)
	w, r := b.writer(from, 0, "h1"), b.reader(to, 0)
	id := 0
	extremes := []coflow.Bytes{0, wire.MaxStart, 1<<60 - 1}
	for _, start := range extremes {
		for _, held := range extremes {
			for _, other := range extremes {
				id += 2
				key := coflow.FlowKey{Flow: coflow.FlowID(id), Attempt: uint32(other)}
				writer, reader := b.rawClient(0), b.rawClient(1)
				open := wire.Local{Op: wire.OpReceive, Stream: 1, Ticket: b.ticket, Key: key, Offset: held, Bytes: min(other, held), Reader: coflow.Reader(other), Peer: "h0"}
				reader.Queue(open.AppendFrame(nil, nil), nil)
				reader.Flush()
				open = wire.Local{Op: wire.OpSend, Stream: 1, Ticket: b.ticket, Key: key, Offset: start, Bytes: other, Peer: "h1"}
				writer.Queue(open.AppendFrame(nil, nil), nil)
				for _, offset := range []coflow.Bytes{start, held} {
					var payload bufchain.Chain
					payload.Append([]byte("hello"))
					writer.Queue((&wire.Local{Op: wire.OpData, Stream: 1, Offset: offset}).AppendFrame(nil, &payload), &payload)
					writer.Flush()
					time.Sleep(5 * time.Millisecond) // It is told to rewind meanwhile.
				}
				writer.Queue((&wire.Local{Op: wire.OpEnd, Stream: 1, Offset: other}).AppendFrame(nil, nil), nil)
				writer.Flush()
				b.transfer(from, to, "h1", id+1, 10)
				writer.Close()
				reader.Close()
			}
		}
	}
	// Whatever else may come to be out of range costs only its flow.
	doomed := b.writer(from, 1, "h1")
	b.transfer(from, to, "h1", id+2, 10)
	a := b.agents[0]
	a.WithLock(func() {
		a.links.send(1, &wire.Message{Kind: wire.Ask, Key: coflow.FlowKey{Coflow: 1, Flow: 1}, Busiest: -1})
	})
	b.expect(doomed.Wait(), wire.Aborted)

	b.expect(passEmpty(w, r), nil)
	for _, a := range b.agents {
		if n := a.Stats().BadFrames; n > 0 {
			t.Errorf("%s had %d bad frames", a.Name(), n)
		}
	}
}

func TestAnAbortsReasonIsCutByItsBytes(t *testing.T) {
	b := newTestbed(t, 2)
	b.writer(b.client(0), 0, "h1").Abort(strings.Repeat("𝄞", maxReason))
	_, err := io.ReadAll(b.reader(b.client(1), 0))
	if !errors.Is(err, wire.Aborted) || strings.Count(err.Error(), "𝄞") > maxReason/4 {
		t.Errorf("the reader got: %v", err)
	}
}
