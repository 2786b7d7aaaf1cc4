package agent

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/config"
	"github.com/shufflefair/shufflefair/internal/rope"
	"github.com/shufflefair/shufflefair/internal/sock"
	"github.com/shufflefair/shufflefair/internal/stream"
	"github.com/shufflefair/shufflefair/internal/trust"
	"github.com/shufflefair/shufflefair/internal/uplink"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A ledger stands for the leader, and adds up what each incarnation of an agent says that it has received.
type ledger struct {
	mu      sync.Mutex
	counts  map[uint64]coflow.Bytes
	earlier coflow.Bytes // the most that one has said of those before it
	spent   coflow.Bytes // the most that one has called so
	arrived coflow.Bytes // the most that had passed a gate when one of those was made
}

func (b *testbed) newLedger(listener net.Listener) *ledger {
	l := &ledger{counts: map[uint64]coflow.Bytes{}}
	server := uplink.NewServer(uplink.ServerConfig{
		TLS: b.trust.Coordinator("c").ServerTLS(trust.Agent),
		Identify: func(state tls.ConnectionState) (coflow.Host, error) {
			id, err := trust.Peer(state)
			return id.Host, err
		},
		OnReports: l.hear,
		Directory: b.directory,
	})
	server.Lead(0, 1)
	ctx, stop := context.WithCancel(b.ctx)
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(ctx, listener) })
	b.Cleanup(func() { stop(); serving.Wait() })
	return l
}

func (l *ledger) hear(reports []*wire.Report) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range reports {
		for _, u := range r.Uses {
			l.counts[r.Incarnation] = u.Ports[coflow.Ingress].Bytes
			l.spent = max(l.spent, u.Spent)
			l.earlier, l.arrived = max(l.earlier, u.Earlier), max(l.arrived, r.Ports[coflow.Ingress].Moved)
		}
	}
}

func (l *ledger) totals() (counted, arrived coflow.Bytes) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range l.counts {
		counted += n
	}
	return counted, l.arrived
}

// awaitArrival has h1 report all that it knows, until that many bytes have passed its gate.
func (b *testbed) awaitArrival(leader *ledger, total coflow.Bytes) {
	b.eventually("the leader had a count from after the last frame", func() bool {
		a := b.agents[1]
		a.enter()
		a.core.LeaderChanged(a.now)
		a.settle()
		_, arrived := leader.totals()
		return arrived == total
	})
}

func (l *ledger) spentSoFar() coflow.Bytes {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.spent
}

// newLedgerBed has two hosts that report to a ledger.
func newLedgerBed(t *testing.T, receiver coflow.Rate) (*testbed, *ledger) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	b := newTestbed(t, 2, func(c *config.Cluster) {
		c.Coordinators = []config.Coordinator{{Agents: listener.Addr().String()}}
		c.Hosts[1].Capacity = config.Rate(receiver)
	})
	return b, b.newLedger(listener)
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
	var payload rope.Rope
	defer payload.Reset()
	for c.held < held {
		if err := m.ReadFrame(c.conn, &payload); err != nil {
			return err
		}
		if f, n := &c.flows[m.Stream-1], coflow.Bytes(payload.Len()); m.Op == wire.OpData {
			f.Offset, f.Receipt, c.held = f.Offset+n, m.Receipt, c.held+n
		}
	}
	return nil
}

func TestBytesCountOnceThoughTheirAgentDiesWithAClientThatIsNotReading(t *testing.T) {
	const flows, size = 48, 200_000 // each is within a flow's first room, and together they overfill a socket
	const total = flows * size
	for _, capacity := range []coflow.Rate{fastPort / 4, fastPort} {
		t.Run(fmt.Sprint("shared memory=", capacity == fastPort), func(t *testing.T) {
			b, leader := newLedgerBed(t, capacity)
			from, to := b.client(0), new(muteClient)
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

			b.agents[1].Close()
			if to.readUntil(total) == nil && capacity < fastPort {
				t.Fatal("the agent took nothing with it")
			}
			to.conn.Close()
			earlier, _ := leader.totals()
			rest := total - to.held

			b.start(1)
			to.connect(b.rawClient(1))
			b.expect(to.readUntil(total), nil)
			awaitCount(earlier + rest)
			if counted, _ := leader.totals(); counted > total {
				t.Errorf("%d bytes were counted, of %d", counted, total)
			}
			b.eventually("the new agent had told what its client proved", func() bool {
				leader.mu.Lock()
				defer leader.mu.Unlock()
				return leader.earlier == total-rest
			})
		})
	}
}

// Only an answer that has reached the core lets it ask again.
func TestAReaderThatAnswersIsAskedAgain(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 2, func(c *config.Cluster) { c.Hosts[1].Capacity = config.Rate(10 * coflow.Mbps) })
	conn, w := b.rawClient(1), b.writer(b.client(0), 0, "h1")
	say := func(m wire.Local) {
		conn.Queue(m.AppendFrame(nil, nil), nil)
		conn.Flush()
	}
	say(wire.Local{Op: wire.OpReceive, Stream: 1, Ticket: b.ticket})
	sent := inBackground(func() error { return send(w, 100_000_000) })
	var m wire.Local
	var payload rope.Rope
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

func TestBytesAreSpentOnceTheirClientCannotComeBackWithAReceipt(t *testing.T) {
	b, leader := newLedgerBed(t, fastPort/4)
	from := b.client(0)
	awaitSpent := func(want coflow.Bytes) {
		t.Helper()
		b.eventually(fmt.Sprint(want, " bytes were spent"), func() bool { return leader.spentSoFar() >= want })
		if got := leader.spentSoFar(); got != want {
			t.Fatalf("%d bytes are spent, want %d", got, want)
		}
	}
	begin := func(to *stream.Session, id, size int) *stream.Reader {
		r := b.reader(to, id)
		b.expect(write(b.writer(from, id, "h1"), size), nil)
		must(io.CopyN(io.Discard, r, int64(size)))
		return r
	}

	cut := b.client(1)
	b.transfer(from, cut, "h1", 1, 50_000)
	a := b.agents[1]
	a.enter()
	for s := range a.sessions {
		if len(s.confirmed) > 0 {
			s.hangUp()
			s.dropParcels(io.EOF) // as its reader may find
		}
	}
	a.settle()
	b.transfer(from, cut, "h1", 2, 60_000) // so it is back, with its confirmation

	leaving := b.client(1)
	b.transfer(from, leaving, "h1", 3, 4000)
	begin(leaving, 4, 300)
	begin(leaving, 5, 20).Abort("enough")
	awaitSpent(20)
	leaving.Close()
	awaitSpent(4320)
}

func TestAFailedFlowIsNotSpentUntilItsReaderCanKnow(t *testing.T) {
	const flows, size = 48, 200_000 // as above
	b, leader := newLedgerBed(t, fastPort/4)
	from, to := b.client(0), new(muteClient)
	for id := range flows {
		to.flows = append(to.flows, wire.Local{Op: wire.OpReceive, Stream: uint64(1 + id), Ticket: b.ticket, Key: coflow.FlowKey{Flow: coflow.FlowID(id)}})
		go func(w *stream.Writer) { _ = send(w, size) }(b.writer(from, id, "h1"))
	}
	to.connect(b.rawClient(1))
	defer to.conn.Close()
	b.awaitArrival(leader, flows*size)
	a := b.agents[1]
	a.enter()
	for s := range a.sessions {
		for _, e := range s.ends {
			e.abort("it is behind megabytes")
		}
	}
	a.settle()
	b.transfer(from, b.client(1), "h1", flows, 1)
	if b.awaitArrival(leader, flows*size+1); leader.spentSoFar() > 0 {
		t.Fatalf("%d bytes are spent that a successor would be shown receipts for", leader.spentSoFar())
	}
	b.expect(to.readUntil(flows*size), nil)
	b.eventually("all of it was spent", func() bool { return leader.spentSoFar() == flows*size })
}

// complete tells an agent that the coflow is, in a lease for each incarnation that has reported.
func (l *ledger) complete(a *Agent) {
	l.mu.Lock()
	incarnations := slices.Collect(maps.Keys(l.counts))
	l.mu.Unlock()
	a.enter()
	defer a.settle()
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
	b, leader := newLedgerBed(t, 4000*coflow.Mbps)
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
	if b.expect(m.ReadFrame(writer, new(rope.Rope)), nil); m.Op != wire.OpClosed || m.Cause != 0 || m.Offset != size {
		t.Errorf("it was told %+v", m)
	}
}
