package agent

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/control"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
)

// A fakeLeader stands for the leader, and adds up the marks that h1's agents tell it.
type fakeLeader struct {
	mu      sync.Mutex
	heard   map[uint64]bool // incarnations
	marks   map[coflow.FlowID]coflow.Bytes
	arrived coflow.Bytes // the most that had passed a gate when one of those was told
}

func (b *testbed) newFakeLeader(listener net.Listener) *fakeLeader {
	l := &fakeLeader{heard: map[uint64]bool{}, marks: map[coflow.FlowID]coflow.Bytes{}}
	server := control.NewServer(control.ServerConfig{
		TLS: b.trust.Coordinator("c").ServerTLS(trust.Agent),
		Identify: func(state tls.ConnectionState) (coflow.Host, error) {
			id, err := trust.Peer(state)
			return id.Host, err
		},
		OnReports: l.hear,
		Directory: b.directory,
	})
	server.Lead(1, 0, 1)
	ctx, stop := context.WithCancel(b.ctx)
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(ctx, listener) })
	b.Cleanup(func() { stop(); serving.Wait() })
	return l
}

func (l *fakeLeader) hear(reports []*wire.Report) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range reports {
		l.heard[r.Incarnation] = true
		if r.Host != 1 {
			continue
		}
		l.arrived = max(l.arrived, r.Ports[coflow.Ingress].Moved)
		for _, m := range r.Marks {
			l.marks[m.Flow] = max(l.marks[m.Flow], m.Bytes)
		}
		for _, ack := range r.Acks {
			l.marks[ack.Flow] = max(l.marks[ack.Flow], ack.Bytes)
		}
	}
}

// forget is as if the leader had died with no checkpoint.
func (l *fakeLeader) forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.marks)
}

func (l *fakeLeader) totals() (counted, arrived coflow.Bytes) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range l.marks {
		counted += n
	}
	return counted, l.arrived
}

// awaitArrival has h1 report all that it knows, until that many bytes have passed its gate.
func (b *testbed) awaitArrival(leader *fakeLeader, total coflow.Bytes) {
	b.eventually("the leader had a count from after the last frame", func() bool {
		a := b.agents[1]
		a.lock()
		a.core.LeaderChanged(a.now)
		a.stepAndUnlock()
		_, arrived := leader.totals()
		return arrived == total
	})
}

// awaitCount waits until the count is exactly so many bytes.
func (b *testbed) awaitCount(l *fakeLeader, want coflow.Bytes) {
	b.eventually(fmt.Sprint("the count was ", want), func() bool {
		counted, _ := l.totals()
		return counted == want
	})
}

// restartWithoutCounts restarts h1's agent without what it has saved of its flows.
func (b *testbed) restartWithoutCounts(whileDown func()) {
	b.agents[1].Close()
	_ = os.Remove(b.agents[1].acksPath()) // It may have had nothing to save.
	_ = os.Remove(b.agents[1].acks.copy.Path())
	whileDown()
	b.start(1)
}

// newLeaderBed has two hosts that report to a fakeLeader.
func newLeaderBed(t *testing.T, receiver coflow.Rate) (*testbed, *fakeLeader) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	b := newTestbed(t, 2, func(c *config.Cluster) {
		c.Coordinators = []config.Coordinator{{Agents: listener.Addr().String()}}
		c.Hosts[1].Capacity = config.Rate(receiver)
	})
	return b, b.newFakeLeader(listener)
}

// A muteClient receives flows, reads its socket only when told to, and never says how far it has come.
type muteClient struct {
	conn  *sock.Conn
	flows []wire.Local // each as it would be introduced now
	held  coflow.Bytes
}

func (c *muteClient) connect(conn *sock.Conn) {
	c.conn = conn
	for i := range c.flows {
		conn.Queue(c.flows[i].AppendFrame(nil, nil), nil)
		c.flows[i].Start = wire.Resumed
	}
	conn.Flush()
}

func (c *muteClient) readUntil(held coflow.Bytes) error {
	var m wire.Local
	var payload bufchain.Chain
	defer payload.Reset()
	for c.held < held {
		if err := m.ReadFrame(c.conn, &payload); err != nil {
			return err
		}
		if f, n := &c.flows[m.Stream-1], coflow.Bytes(payload.Len()); m.Op == wire.OpData {
			f.Offset += n
			f.Receipt = m.Receipt
			c.held += n
		}
	}
	return nil
}

func TestBytesCountOnceThoughTheirAgentDiesWithAClientThatIsNotReading(t *testing.T) {
	const flows, size = 48, 200_000 // each is within a flow's first room, and together they overfill a socket
	const total = flows * size
	for _, capacity := range []coflow.Rate{fastPort / 4, fastPort} {
		t.Run(fmt.Sprint("shared memory=", capacity == fastPort), func(t *testing.T) {
			b, leader := newLeaderBed(t, capacity)
			from := b.client(0)
			to := new(muteClient)
			for id := range flows {
				to.flows = append(to.flows, wire.Local{Op: wire.OpReceive, Stream: uint64(1 + id), Ticket: b.ticket, Key: coflow.FlowKey{Flow: coflow.FlowID(id)}})
				go func(w *stream.Writer) { _ = send(w, size) }(b.writer(from, id, "h1"))
			}
			to.connect(b.rawClient(1))
			defer func() { to.conn.Close() }()
			b.awaitArrival(leader, total)
			awaitCount := func(least coflow.Bytes) {
				b.eventually("what the client had read was counted", func() bool {
					counted, _ := leader.totals()
					return counted >= least
				})
			}
			b.expect(to.readUntil(total/3), nil)
			awaitCount(to.held)

			b.restartWithoutCounts(func() {
				if to.readUntil(total) == nil && capacity < fastPort {
					t.Fatal("the agent took nothing with it")
				}
				to.conn.Close()
				leader.forget()
			})

			to.connect(b.rawClient(1))
			b.expect(to.readUntil(total), nil)
			awaitCount(total)
			if counted, _ := leader.totals(); counted > total {
				t.Errorf("%d bytes were counted, of %d", counted, total)
			}
			b.awaitCount(leader, total)
		})
	}
}

// Only an answer that has reached the core lets it ask again.
func TestAReaderThatAnswersIsAskedAgain(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 2, func(c *config.Cluster) { c.Hosts[1].Capacity = config.Rate(10 * coflow.Mbps) })
	conn := b.rawClient(1)
	w := b.writer(b.client(0), 0, "h1")
	say := func(m wire.Local) {
		conn.Queue(m.AppendFrame(nil, nil), nil)
		conn.Flush()
	}
	say(wire.Local{Op: wire.OpReceive, Stream: 1, Ticket: b.ticket})
	sent := inBackground(func() error { return send(w, 100_000_000) })
	var m wire.Local
	var payload bufchain.Chain
	defer payload.Reset()
	for held, asked := coflow.Bytes(0), 0; asked < 3; held += coflow.Bytes(payload.Len()) {
		if err := m.ReadFrame(conn, &payload); err != nil {
			t.Fatal(err)
		}
		if m.Op == wire.OpReading {
			asked++
			say(wire.Local{Op: wire.OpReading, Stream: 1, Offset: held})
		}
	}
	conn.Close()
	b.expect(sent(), wire.Aborted)
}

func TestAReaderProvesItsCountThroughLostDisks(t *testing.T) {
	const size = 1000
	b, leader := newLeaderBed(t, fastPort/4)
	r := b.reader(b.client(1), 0)
	w := b.writer(b.client(0), 0, "h1")
	for range 3 {
		must(w.Write(make([]byte, size)))
		must(io.CopyN(io.Discard, r, size))
		b.restartWithoutCounts(leader.forget)
	}
	b.agents[0].Close()
	b.restartWithoutCounts(leader.forget)
	b.awaitCount(leader, 3*size)
}

func TestAReceiptOutlivesRenewalsAndALostDisk(t *testing.T) {
	const size = 1000
	b, leader := newLeaderBed(t, fastPort/4)
	r := b.reader(b.client(1), 0)
	must(b.writer(b.client(0), 0, "h1").Write(make([]byte, size)))
	must(io.CopyN(io.Discard, r, size))
	b.agents[0].Close()
	b.restartWithoutCounts(func() {
		b.trust.Renew(b.nodes[1].Trust)
		b.trust.Renew(b.nodes[1].Trust)
		b.expect(os.RemoveAll(b.nodes[1].Paths.Data), nil)
		leader.forget()
	})
	b.awaitCount(leader, size)
}

// What a kill would leave is what the file holds at that moment.
func TestAReaderGetsNoByteBeforeItsMarkIsInTheFile(t *testing.T) {
	const size = 1000
	b, _ := newLeaderBed(t, fastPort/4)
	a := b.agents[1]
	r := b.reader(b.client(1), 0)
	w := b.writer(b.client(0), 0, "h1")
	for round := range coflow.Bytes(3) {
		a.mu.Lock()
		a.acks.payload.patience, a.acks.appendTime = time.Minute, 0 // A crowded machine must not pass for a sick disk.
		a.mu.Unlock()
		a.acks.mu.Lock() // The disk is busy for a moment.
		time.AfterFunc(20*time.Millisecond, a.acks.mu.Unlock)
		must(w.Write(make([]byte, size)))
		must(io.CopyN(io.Discard, r, size))
		file, _ := os.ReadFile(a.acksPath())
		marks := decodeAcks(a, file).Marks
		if !slices.ContainsFunc(marks, func(m counts.Saved) bool { return m.Bytes == (round+1)*size }) {
			t.Fatalf("%d bytes have been read, and the file has %+v", (round+1)*size, marks)
		}
	}
}

func TestPayloadGoesOnWhileTheDiskStalls(t *testing.T) {
	const size = 8_000_000
	b := newTestbed(t, 2)
	for _, a := range b.agents {
		a.acks.mu.Lock()
		defer a.acks.mu.Unlock()
	}
	r := b.reader(b.client(1), 0)
	go b.writer(b.client(0), 0, "h1").Write(make([]byte, size))
	must(io.CopyN(io.Discard, r, size))
}

func TestNoMarkIsLostWhileTheFileIsWrittenAnew(t *testing.T) {
	const size, rounds = 100, 1000
	b := newTestbed(t, 2) // With no leader the file is written anew again and again.
	a := b.agents[1]
	r := b.reader(b.client(1), 0)
	w := b.writer(b.client(0), 0, "h1")
	for round, began := coflow.Bytes(1), time.Now(); time.Since(began) < 5*acksPeriod && round <= rounds; round++ {
		must(w.Write(make([]byte, size)))
		must(io.CopyN(io.Discard, r, size))
		b.eventually("the file had the last mark", func() bool {
			file, _ := os.ReadFile(a.acksPath())
			marks := decodeAcks(a, file).Marks
			return slices.ContainsFunc(marks, func(m counts.Saved) bool { return m.Bytes == round*size })
		})
		time.Sleep(time.Millisecond)
	}
}

// complete tells an agent that the coflow is, in a lease for each incarnation that has reported.
func (l *fakeLeader) complete(a *Agent) {
	l.mu.Lock()
	incarnations := slices.Collect(maps.Keys(l.heard))
	l.mu.Unlock()
	a.lock()
	defer a.stepAndUnlock()
	settings, capacity := a.core.Terms()
	for _, incarnation := range incarnations {
		a.core.Lease(a.now, &wire.Lease{
			Host: a.Host(), Incarnation: incarnation, Fence: wire.Fence{Term: 1, Seq: 1}, Answers: a.now,
			Settings: settings, Capacity: capacity, Ended: []wire.Ended{{Coflow: 1, State: coflow.Complete}},
		})
	}
}

func TestAWriterThatResumesAfterItsCoflowCompletedHearsOfItsDelivery(t *testing.T) {
	const size = 10
	b, leader := newLeaderBed(t, 4000*coflow.Mbps)
	b.transfer(b.client(0), b.client(1), "h1", 0, size)
	b.restart(0)
	b.reader(b.client(0), 1) // so that the new agent knows of the coflow
	b.eventually("the reader came", func() bool { return b.agents[0].Stats().Core.Flows[coflow.Ingress] == 1 })
	b.eventually("the coflow ended", func() bool {
		leader.complete(b.agents[0])
		return b.agents[0].Stats().Core.Flows[coflow.Ingress] == 0
	})

	writer := b.rawClient(0)
	defer writer.Close()
	m := wire.Local{Op: wire.OpSend, Stream: 1, Ticket: b.ticket, Peer: "h1", Start: wire.Resumed}
	writer.Queue(m.AppendFrame(nil, nil), nil)
	writer.Flush()
	b.expect(m.ReadFrame(writer, new(bufchain.Chain)), nil)
	if m.Op != wire.OpClosed || m.Cause != 0 || m.Offset != size {
		t.Errorf("it was told %+v", m)
	}
}
