package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

func TestFlowsOfAllSizesArriveWhole(t *testing.T) {
	for _, encrypt := range []bool{false, true} {
		t.Run(fmt.Sprint("encrypt=", encrypt), func(t *testing.T) {
			b := newTestbed(t, 2, func(c *config.Cluster) { c.EncryptPayload = encrypt })
			from := b.client(0)
			to := b.client(1)
			var flows sync.WaitGroup
			window := int(wire.FirstWindow)
			for id, size := range []int{0, 1, 1000, window - 1, window, window + 1, 1 << 20, 9_000_001} {
				flows.Go(func() { b.transfer(from, to, "h1", id, size) })
			}
			flows.Go(func() { b.transfer(from, from, "h0", 100, 500_000) })
			flows.Wait()
			b.checkEmpty()
		})
	}
}

// A slow port has small frames, small windows and no shared memory.
func TestFlowsArriveWholeOnSlowPorts(t *testing.T) {
	b := newTestbed(t, 2, func(c *config.Cluster) {
		for h := range c.Hosts {
			c.Hosts[h].Capacity = config.Rate(100 * coflow.Mbps)
		}
	})
	from := b.client(0)
	to := b.client(1)
	var flows sync.WaitGroup
	window := int(wire.FirstWindow)
	for id, size := range []int{0, window - 1, window, window + 1, 1_500_000} {
		flows.Go(func() { b.transfer(from, to, "h1", id, size) })
	}
	for range 3 {
		moved := b.agents[0].Stats().Core.Moved[coflow.Egress]
		b.eventually("more had moved", func() bool { return b.agents[0].Stats().Core.Moved[coflow.Egress] > moved+100_000 })
		b.breakLinks()
	}
	flows.Wait()
	b.checkEmpty()
}

func TestPayloadIsHiddenIfEitherEndAsks(t *testing.T) {
	secret := []byte(strings.Repeat("top secret ", 100))
	for asker, wantSeen := range map[int]bool{-1: true, 0: false, 1: false} {
		b := newTestbed(t, 2)
		if asker >= 0 {
			b.agents[asker].Close()
			b.nodes[asker].EncryptPayload = true
			b.start(asker)
		}
		var seen atomic.Bool
		b.intercept(1, func(_ int, p []byte) { seen.CompareAndSwap(false, bytes.Contains(p, secret[:22])) })
		w := b.writer(b.client(0), 0, "h1")
		must(w.Write(secret))
		closed := inBackground(w.Close)
		if got := must(io.ReadAll(b.reader(b.client(1), 0))); !bytes.Equal(got, secret) || closed() != nil || seen.Load() != wantSeen {
			t.Errorf("with host %d asking: %d bytes arrived, and seen on the wire is %v", asker, len(got), seen.Load())
		}
	}
}

func TestCloseWaitsForTheApplication(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.client(0)
	to := b.client(1)
	w := b.writer(from, 0, "h1")
	r := must(to.Receive(b.ctx, b.flow(0), true))
	b.expect(write(w, 1000), nil)
	if r.Confirm(b.ctx) == nil {
		t.Error("a flow was confirmed before its end")
	}
	var acknowledged atomic.Bool
	closed := inBackground(func() error { defer acknowledged.Store(true); return w.Close() })
	b.expect(verify(r, 1000), nil)
	b.transfer(from, to, "h1", 1, 1000) // an acknowledgement would have come before this one's
	if acknowledged.Load() {
		t.Fatal("Close returned before Confirm")
	}
	b.expect(errors.Join(r.Confirm(b.ctx), closed()), nil)
	if ready, acked := w.Progress(); ready != 1000 || acked != 1000 {
		t.Errorf("progress is %d and %d, want 1000 for both", ready, acked)
	}
}

func TestFlushWaitsUntilTheBytesHaveLeft(t *testing.T) {
	b := newTestbed(t, 2)
	w := b.writer(b.client(0), 0, "h1")
	r := b.reader(b.client(1), 0)
	read := inBackground(func() error { return verify(r, 0) })
	b.expect(errors.Join(write(w, 3_000_000), w.Flush()), nil)
	if moved := b.agents[0].Stats().Core.Moved[coflow.Egress]; moved != 3_000_000 {
		t.Errorf("%d bytes had left", moved)
	}
	w.Abort("a retry")
	b.expect(read(), wire.Aborted)
}

func TestEveryWayToGiveUpIsAnErrorAtBothEnds(t *testing.T) {
	type ends struct {
		from, to *stream.Session
		w        *stream.Writer
		r        *stream.Reader
		cancel   context.CancelFunc
	}
	for name, giveUp := range map[string]func(ends){
		"writer aborts":       func(e ends) { e.w.Abort("no more") },
		"reader aborts":       func(e ends) { e.r.Abort("no more") },
		"reader closes early": func(e ends) { e.r.Close() },
		"closed in a write": func(e ends) {
			go e.w.Write(make([]byte, 50<<20))
			for ready := int64(0); ready < 50<<20; ready, _ = e.w.Progress() {
				runtime.Gosched()
			}
			e.w.Close()
		},
		"closed after cancel":  func(e ends) { e.cancel(); go e.r.Read(nil); e.w.Close() },
		"context ends":         func(e ends) { e.cancel() },
		"writer's client dies": func(e ends) { e.from.Close() },
		"reader's client dies": func(e ends) { e.to.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, 2)
			ctx, cancel := context.WithCancel(b.ctx)
			defer cancel()
			e := ends{from: b.client(0), to: b.client(1), cancel: cancel}
			e.w = must(e.from.Send(ctx, b.flow(0), "h1", ""))
			e.r = b.reader(e.to, 0)
			must(e.w.Write([]byte("half")))
			must(io.ReadFull(e.r, make([]byte, 4)))
			giveUp(e)
			_, readErr := io.ReadAll(e.r)
			if closeErr := e.w.Close(); readErr == nil || closeErr == nil || !errors.Is(errors.Join(readErr, closeErr), wire.Aborted) {
				t.Errorf("the reader got %v and the writer %v", readErr, closeErr)
			}
			b.checkEmpty()
		})
	}
}

func TestSlowReaderHoldsBackOnlyItsOwnFlow(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.client(0)
	to := b.client(1)
	const size = 20_000_000
	w := b.writer(from, 0, "h1")
	r := b.reader(to, 0)
	sent := inBackground(func() error { return send(w, size) })
	b.transfer(from, to, "h1", 1, size)
	if ready, _ := w.Progress(); ready > size/2 {
		t.Errorf("%d bytes were taken from a writer whose reader reads nothing", ready)
	}
	b.expect(errors.Join(verify(r, size), sent()), nil)
}

// A flow that had much room, and so reports rarely, is given little once its client has thousands of others.
func TestShrinkingRoomNeverSilencesAReader(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		b := newTestbed(t, 2)
		from := b.client(0)
		to := b.client(1)
		const size, others = 12_000_000, 16_000
		w := b.writer(from, 0, "h1")
		r := b.reader(to, 0)
		check := &checker{want: content(0)}
		sent := inBackground(func() error { return send(w, size) })
		must(io.CopyN(check, r, 4_000_000))
		for id := range others {
			b.reader(to, 1+id)
		}
		if restart {
			b.restart(1)
		}
		b.eventually("all had readers", func() bool { return b.agents[1].Stats().Core.Flows[coflow.Ingress] > others })
		b.agents[1].mu.Lock()
		for s := range b.agents[1].sessions {
			for _, tenant := range s.tenants {
				s.addUnread(tenant, clientReceiveBudget) // as if the others had filled it, which would take long
			}
		}
		b.agents[1].mu.Unlock()
		_, err := io.CopyBuffer(check, struct{ io.Reader }{r}, make([]byte, 100_000))
		b.expect(errors.Join(err, sent()), nil)
	}
}

func TestFlowRunsFurtherAheadOnlyWhileLittleIsUnread(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 2)
	from := b.client(0)
	to := b.agents[1].Session()
	defer to.Close()
	const readers, flows = 1500, 40 // A fair window is 34 KB, and a flow's first full window 1 MB.
	for id := range readers {
		b.reader(to, readers-id)
	}
	for id := range flows {
		go b.writer(from, 1+id, "h1").Write(make([]byte, 2_000_000)) // until its client is closed
	}
	received := func() coflow.Bytes { return b.agents[1].Stats().Core.Moved[coflow.Ingress] }
	b.eventually("the flows had run ahead of their equal parts", func() bool { return received() > tunnelReceiveBudget/4 })
	b.transfer(from, to, "h1", 0, 5_000_000)
	if unread := received() - 5_000_000; unread > tunnelReceiveBudget/2 {
		t.Errorf("%d bytes wait in the client", unread)
	}
}

func TestBytesThatWereReadUnreportedDoNotCrowdAClient(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 2)
	from := b.client(0)
	to := b.client(1)
	w := b.writer(from, 0, "h1")
	r := b.reader(to, 0)
	must(w.Write(make([]byte, 50_000))) // less than a stride
	must(io.CopyN(io.Discard, r, 50_000))
	b.agents[1].mu.Lock()
	defer b.agents[1].mu.Unlock()
	for s := range b.agents[1].sessions {
		if s.unread != 0 {
			t.Errorf("%d bytes count as unread", s.unread)
		}
	}
}

// A client keeps what it has written until that is acknowledged. If a few frames earned a flow its full window, a coflow
// whose thousands of flows take turns would cost its job twice the memory.
func TestOnASlowPortAWindowGrowsOnlyByWhatItsFlowHasSent(t *testing.T) {
	b := newTestbed(t, 2, func(c *config.Cluster) {
		for h := range c.Hosts {
			c.Hosts[h].Capacity = config.Rate(2 * coflow.Mbps)
		}
	})
	const size, chunk = 150_000, 1000
	r := b.reader(b.client(1), 0)
	received := inBackground(func() error {
		_, err := io.Copy(io.Discard, r)
		return err
	})
	w := b.writer(b.client(0), 0, "h1")
	for written := coflow.Bytes(chunk); written <= size; written += chunk {
		must(w.Write(make([]byte, chunk)))
		if sent := b.agents[0].Stats().Core.Moved[coflow.Egress]; written > wire.FirstWindow+2*sent {
			t.Fatalf("the client has taken %d bytes, of which only %d have been sent", written, sent)
		}
	}
	b.expect(w.Close(), nil)
	b.expect(received(), nil)
}

func TestManyWaitingFlowsStayWithinTheBudget(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.client(0)
	to := b.client(1)
	// Their first windows alone exceed the budget, so it runs short however late they write.
	const flows, size = 900, 200_000 // nearly four times the budget
	var writers sync.WaitGroup
	for id := range flows {
		w := b.writer(from, id, "h1")
		writers.Go(func() { b.expect(send(w, size), nil) })
	}
	b.transfer(from, to, "h1", flows, 5_000_000)
	var idle []*stream.Writer // These take the room that the long flow has given back, in which short ones would fit for ever.
	b.eventually("windows were reclaimed", func() bool {
		idle = append(idle, b.writer(from, 1<<30+len(idle), "h1"))
		b.transfer(from, to, "h1", flows+1+int(b.agents[0].Stats().FlowsDone[coflow.Egress]), 100_000)
		return b.agents[0].Stats().WindowsReclaimed > 0
	})
	if reserved := b.agents[0].Stats().Reserved; reserved > windowBudget+flows*minWindow {
		t.Errorf("%d bytes are reserved", reserved)
	}
	for _, w := range idle {
		w.Abort("it has done its part")
	}
	for id := range flows {
		writers.Go(func() { b.expect(verify(b.reader(to, id), size), nil) })
	}
	writers.Wait()
	b.checkEmpty()
}

func TestStoppedClientGetsNoMoreCredit(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.client(0)
	stopped := b.rawClient(1)
	defer stopped.Close()
	const flows = 80
	var writers sync.WaitGroup
	for id := range flows {
		m := wire.Local{Op: wire.OpReceive, Stream: uint64(1 + id), Ticket: b.ticket, Key: coflow.FlowKey{Flow: coflow.FlowID(id)}}
		stopped.Queue(m.AppendFrame(nil, nil), nil)
		w := b.writer(from, id, "h1")
		writers.Go(func() { b.expect(send(w, 2_000_000), wire.Aborted) })
	}
	stopped.Flush()
	received := func() coflow.Bytes { return b.agents[1].Stats().Core.Moved[coflow.Ingress] }
	b.eventually("the client's queue filled", func() bool { return received() > maxCongestion })
	const other = 20_000_000
	b.transfer(from, b.client(1), "h1", flows, other)
	if queued := received() - other; queued > maxCongestion*3/2 {
		t.Errorf("%d bytes were taken for a client that reads nothing", queued)
	}
	stopped.Close()
	writers.Wait()
}

func TestListenerAcceptsUnclaimedFlows(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.client(0)
	to := b.client(1)
	var flows sync.WaitGroup
	open := func(id int) {
		w := b.writer(from, id, "h1")
		flows.Go(func() { b.expect(send(w, 1000*id), nil) })
	}
	open(1)
	b.eventually("the flow was offered", func() bool { return b.agents[1].Stats().Core.Flows[coflow.Ingress] == 1 })
	l := must(to.Listen(b.ctx, b.ticket, false))
	open(2)
	for range 2 {
		r := must(l.Accept())
		b.expect(verify(r, 1000*int(r.Flow().ID)), nil)
	}
	flows.Wait()
	_, err := must(to.Listen(b.ctx, b.ticket, false)).Accept()
	b.expect(err, wire.Duplicate)

	b.restart(1)
	open(3)
	b.expect(verify(must(l.Accept()), 3000), nil)
	flows.Wait()
	l.Close()
	_, err = l.Accept()
	b.expect(err, net.ErrClosed)
}

// A sender opens its flow again after a broken link. A job that accepted the flow twice would see the second one fail.
func TestListenerAcceptsAFlowOnceThoughItsLinkBreaks(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.client(0)
	l := must(b.client(1).Listen(b.ctx, b.ticket, false))
	defer l.Close()
	awaitFrame := func(after func()) {
		before := b.agents[1].Stats().FramesReceived
		after()
		b.eventually("the flow was opened", func() bool { return b.agents[1].Stats().FramesReceived > before })
	}
	var first *stream.Writer
	awaitFrame(func() { first = b.writer(from, 1, "h1") })
	awaitFrame(b.breakLinks)

	var flows sync.WaitGroup
	flows.Go(func() { b.expect(send(first, 1000), nil) })
	flows.Go(func() { b.expect(send(b.writer(from, 2, "h1"), 2000), nil) })
	for _, id := range []coflow.FlowID{1, 2} {
		r := must(l.Accept())
		if r.Flow().ID != id {
			t.Fatalf("accepted flow %d, want %d", r.Flow().ID, id)
		}
		b.expect(verify(r, 1000*int(id)), nil)
	}
	flows.Wait()
}

type tunnelObserver chan string

func (tunnelObserver) Unreachable(string, error)     {}
func (tunnelObserver) HungUp(coflow.FlowKey, string) {}
func (tunnelObserver) Revoked(error)                 {}
func (tunnelObserver) Linked(string, uint64)         {}
func (o tunnelObserver) Offered(_ coflow.FlowKey, from, header string, _ bool) {
	o <- from + " " + header
}
func (tunnelObserver) Sealed(coflow.ID)              {}
func (tunnelObserver) Ended(coflow.ID, coflow.State) {}

func TestTunnelsCarryAHeaderToTheObserver(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.agents[0].Session()
	to := b.agents[1].Session()
	defer from.Close()
	defer to.Close()
	flow := stream.Flow{Ticket: b.ticket, ID: coflow.FirstTunnelFlow}
	b.expect(must(from.Send(b.ctx, flow, "h1", "port 80")).Close(), wire.Aborted)

	offers := make(tunnelObserver, 1)
	b.agents[1].Observe(offers)
	flow.ID++
	w := must(from.Send(b.ctx, flow, "h1", "port 80"))
	sent := inBackground(func() error { return send(w, 100_000) })
	if got := <-offers; got != "h0 port 80" {
		t.Errorf("the observer was told %q", got)
	}
	b.expect(errors.Join(verify(must(to.Receive(b.ctx, flow, false)), 100_000), sent()), nil)
}
