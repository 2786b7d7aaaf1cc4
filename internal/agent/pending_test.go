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

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/control"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// A fakeLeader stands for the leader, and adds up what each incarnation of an agent says that it has received.
type fakeLeader struct {
	mu      sync.Mutex
	counts  map[uint64]coflow.Bytes
	proved  map[uint64]coflow.Bytes // what readers have proved of each to its successors
	arrived coflow.Bytes            // the most that had passed a gate when one of those was made
}

func (b *testbed) newFakeLeader(listener net.Listener) *fakeLeader {
	l := &fakeLeader{counts: map[uint64]coflow.Bytes{}, proved: map[uint64]coflow.Bytes{}}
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
		for _, u := range r.Coflows {
			l.counts[r.Incarnation] = u.Ports[coflow.Ingress].Bytes
			l.arrived = max(l.arrived, r.Ports[coflow.Ingress].Moved)
		}
		for _, c := range r.Counts {
			if c.Host == r.Host {
				l.proved[c.Incarnation] = c.Bytes
			}
		}
	}
}

func (l *fakeLeader) totals() (counted, arrived coflow.Bytes) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range l.counts {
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

// awaitProofs waits until exactly so many bytes have been proved of dead agents.
func (b *testbed) awaitProofs(l *fakeLeader, want coflow.Bytes) {
	b.eventually("the new agent had told what its client proved", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		var proved coflow.Bytes
		for _, n := range l.proved {
			proved += n
		}
		return proved == want
	})
}

// restartWithoutCounts restarts h1's agent as a kill would: what it saves as it stops is lost.
func (b *testbed) restartWithoutCounts(whileDown func()) {
	b.agents[1].Close()
	_ = os.Remove(b.agents[1].acksPath()) // It may have had nothing to save.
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

			var earlier coflow.Bytes
			b.restartWithoutCounts(func() {
				if to.readUntil(total) == nil && capacity < fastPort {
					t.Fatal("the agent took nothing with it")
				}
				to.conn.Close()
				earlier, _ = leader.totals()
			})
			rest := total - to.held

			to.connect(b.rawClient(1))
			b.expect(to.readUntil(total), nil)
			awaitCount(earlier + rest)
			if counted, _ := leader.totals(); counted > total {
				t.Errorf("%d bytes were counted, of %d", counted, total)
			}
			b.awaitProofs(leader, total-rest)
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

func TestAReaderProvesTheCountOfEachAgentThatItHasOutlived(t *testing.T) {
	const size = 1000
	b, leader := newLeaderBed(t, fastPort/4)
	from := b.client(0)
	to := b.client(1)
	exiting := b.client(1)
	b.transfer(from, exiting, "h1", 1, 50_000)
	exiting.Close() // Its receipts go with it, and later ones cover its bytes.
	r := b.reader(to, 0)
	w := b.writer(from, 0, "h1")
	for range 3 {
		must(w.Write(make([]byte, size)))
		must(io.CopyN(io.Discard, r, size))
		b.restartWithoutCounts(func() {
			leader.mu.Lock()
			defer leader.mu.Unlock()
			clear(leader.proved) // as if the leader had died too
		})
	}
	b.awaitProofs(leader, 50_000+3*size)
}

// complete tells an agent that the coflow is, in a lease for each incarnation that has reported.
func (l *fakeLeader) complete(a *Agent) {
	l.mu.Lock()
	incarnations := slices.Collect(maps.Keys(l.counts))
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
