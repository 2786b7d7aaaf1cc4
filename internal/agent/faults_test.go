package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/handshake"
	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestFlowsResumeThroughRestartsAndBrokenLinks(t *testing.T) {
	for _, encrypt := range []bool{false, true} {
		t.Run(fmt.Sprint("encrypt=", encrypt), func(t *testing.T) {
			const hosts, faults = 3, 60
			b := newTestbed(t, hosts, func(c *config.Cluster) { c.EncryptPayload = encrypt })
			clients := []*stream.Session{b.client(0), b.client(1), b.client(2)}
			var ids atomic.Int64
			var calm atomic.Bool
			var load sync.WaitGroup
			for range 12 {
				load.Go(func() {
					for !calm.Load() && !t.Failed() {
						to := rand.N(hosts)
						b.transfer(clients[rand.N(hosts)], clients[to], fmt.Sprint("h", to), int(ids.Add(1)), rand.N(1<<rand.N(24)))
					}
				})
			}
			for range faults {
				time.Sleep(rand.N(80 * time.Millisecond))
				if victim := rand.N(hosts + 1); victim < hosts {
					b.restart(victim)
				} else {
					b.breakLinks()
				}
			}
			calm.Store(true)
			load.Wait()
			t.Logf("%d flows", ids.Load())
			b.checkEmpty()
			b.checkUnshared(clients...)
		})
	}
}

func TestConfirmationOutlivesTheReceivingAgent(t *testing.T) {
	for _, when := range []string{"before it stops", "while it is down", "after it is back"} {
		t.Run(when, func(t *testing.T) {
			b := newTestbed(t, 3) // The third is the custodian.
			w := b.writer(b.client(0), 0, "h1")
			r := must(b.client(1).Receive(b.ctx, b.flow(0), true))
			sent := inBackground(func() error { return send(w, 1000) })
			b.expect(verify(r, 1000), nil)
			b.agents[0].Close() // so the sender cannot hear of it from this agent
			confirm := func() error { return r.Confirm(b.ctx) }
			switch when {
			case "before it stops":
				b.expect(confirm(), nil)
				b.restart(1)
			case "while it is down":
				b.agents[1].Close()
				confirm = inBackground(confirm)
				b.start(1)
			default:
				b.restart(1)
				b.eventually("the reader came back", func() bool { return b.agents[1].Stats().Core.Flows[coflow.Ingress] == 1 })
				confirm = inBackground(confirm)
			}
			b.start(0)
			b.expect(errors.Join(sent(), confirm()), nil)
		})
	}
}

func TestAbortWhileTheAgentIsDownStillArrives(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.client(0)
	r := b.reader(b.client(1), 0)
	b.agents[0].Close()
	b.writer(from, 0, "h1").Abort("changed my mind")
	b.start(0)
	b.expect(verify(r, 0), wire.Aborted)
}

// One flipped bit is nearly always in payload, and costs its flow a resume. A run of them longer than a frame reaches a
// header too, and costs the link.
func TestDamageIsCaughtAndSentAgain(t *testing.T) {
	const damageEvery = 1_500_000
	for _, run := range []int{1, 400_000} {
		b := newTestbed(t, 2)
		b.intercept(1, func(offset int, p []byte) {
			for i := range p {
				if at := offset + i; at >= damageEvery && at%damageEvery < run {
					p[i] ^= 0x10
				}
			}
		})
		b.transfer(b.client(0), b.client(1), "h1", 0, 4*damageEvery)
		s := b.agents[1].Stats()
		if s.BadFrames < 3 {
			t.Errorf("%d bad frames were noticed, want one for each damage", s.BadFrames)
		}
		if broke := s.LinksClosed >= 3; broke != (run > 1) {
			t.Errorf("%d links broke with runs of %d, want one for each damaged header", s.LinksClosed, run)
		}
	}
}

func TestLinkBreaksAndResumesWithAnyOfItsStripes(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.client(0)
	to := b.client(1)
	var ids atomic.Int64
	var calm atomic.Bool
	var load sync.WaitGroup
	for range 4 {
		load.Go(func() {
			for !calm.Load() && !t.Failed() {
				b.transfer(from, to, "h1", int(ids.Add(1)), 5_000_000)
			}
		})
	}
	var broken *link
	for victim := range 1 + stripeCount {
		var conn *net.TCPConn
		b.eventually("every stripe had carried frames", func() bool {
			a := b.agents[0]
			a.mu.Lock()
			defer a.mu.Unlock()
			l := a.links.get(coflow.Egress, 1)
			if l == nil || l == broken || len(l.outlets) < stripeCount || l.outlets[stripeCount-1].Conn.Written() <= 1<<20 {
				return false
			}
			broken = l
			return true
		})
		b.mu.Lock()
		isToCustodian := func(c net.Conn) bool { return c.RemoteAddr().String() != b.nodes[1].Self.Address }
		conn = slices.DeleteFunc(b.dialed, isToCustodian)[victim].(*net.TCPConn)
		b.dialed = nil
		b.mu.Unlock()
		_ = conn.SetLinger(0)
		conn.Close()
	}
	calm.Store(true)
	load.Wait()
	b.checkEmpty()
	b.checkUnshared(from, to)
}

func TestRefusalsAreSpecificAndHarmNoOtherFlow(t *testing.T) {
	b := newTestbed(t, 3)
	from := b.client(0)
	to := b.client(1)
	w := b.writer(from, 0, "h1")
	r := b.reader(to, 0)
	b.transfer(from, to, "h1", 1, 10)
	sendErr := func(flow stream.Flow, to string) error {
		return send(must(from.Send(b.ctx, flow, to, "")), 10)
	}
	receiveErr := func(flow stream.Flow) error { return verify(must(to.Receive(b.ctx, flow, false)), 10) }

	forged := trusttest.New(t).Ticket(coflow.Ticket{Coflow: 1, Weight: 1})
	for _, ticket := range []string{"", "nonsense", b.ticket[:100], forged} {
		b.expect(sendErr(stream.Flow{Ticket: ticket, ID: 2}, "h1"), wire.Denied)
		b.expect(receiveErr(stream.Flow{Ticket: ticket}), wire.Denied)
	}
	b.expect(sendErr(b.flow(2), "nowhere"), wire.UnknownHost)
	b.expect(sendErr(stream.Flow{Ticket: b.ticket, ID: coflow.FirstTunnelFlow}, "h1"), wire.Violation)
	for _, openOrFinished := range []stream.Flow{b.flow(0), b.flow(1)} {
		b.expect(sendErr(openOrFinished, "h1"), wire.Duplicate)
		b.expect(receiveErr(openOrFinished), wire.Duplicate)
	}
	b.expect(send(b.writer(b.client(2), 0, "h1"), 10), wire.Duplicate)
	b.restart(0)
	b.expect(sendErr(b.flow(1), "h1"), wire.Duplicate)

	// The same ID under another tenant's ticket is another flow.
	unrelated := must(to.Receive(b.ctx, stream.Flow{Ticket: b.trust.Ticket(coflow.Ticket{Coflow: 2, Tenant: 1, Weight: 1})}, false))
	unrelated.Abort("not mine")

	sent := inBackground(func() error { return send(w, 100_000) })
	b.expect(errors.Join(verify(r, 100_000), sent()), nil)
}

func (b *testbed) directory() (d wire.Directory) {
	for _, n := range b.nodes {
		d.Hosts = append(d.Hosts, wire.HostEntry{Host: n.Self.Number, Name: n.Self.Name, Address: n.Self.Address})
	}
	return d
}

func (b *testbed) publish(edit func(*wire.Directory)) {
	d := b.directory()
	edit(&d)
	for _, a := range b.agents {
		a.takeDirectory(d)
	}
}

func TestDrainedHostFinishesItsFlowsAndTakesNoMore(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.client(0)
	to := b.client(1)
	w := b.writer(from, 0, "h1")
	r := b.reader(to, 0)
	b.transfer(from, to, "h1", 1, 10)
	b.publish(func(d *wire.Directory) { d.Hosts[1].Drained = true })
	b.restart(0) // it must remember
	b.restart(1)
	b.expect(b.writer(from, 2, "h1").Close(), wire.Draining)
	b.expect(b.writer(to, 3, "h0").Close(), wire.Draining)
	b.expect(verify(b.reader(to, 4), 0), wire.Draining)
	sent := inBackground(func() error { return send(w, 100_000) })
	b.expect(errors.Join(verify(r, 100_000), sent()), nil)
}

func TestADrainedHostRefusesASenderThatHasNotHeard(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t, 2)
	d := b.directory()
	d.Hosts[1].Drained = true
	b.agents[1].takeDirectory(d)
	time.Sleep(8 * time.Second) // Until then a flow may be one of an earlier agent.
	w := b.writer(b.client(0), 0, "h1")
	defer time.AfterFunc(30*time.Second, func() { w.Abort("it was taken") }).Stop()
	if err := w.Close(); err == nil || !strings.Contains(err.Error(), "takes no new flows") {
		t.Errorf("the writer got %v", err)
	}
}

func TestRevokedHostsAndTenantsAreRefused(t *testing.T) {
	b := newTestbed(t, 2)
	b.publish(func(d *wire.Directory) {
		d.Hosts, d.NextHost = d.Hosts[1:], 2
		for tenant := range coflow.Tenant(7) {
			d.Tenants = append(d.Tenants, wire.TenantEntry{Tenant: tenant, Weight: 1})
		}
		d.NextTenant = 8
	})
	revoked := stream.Flow{Ticket: b.trust.Ticket(coflow.Ticket{Coflow: 2, Tenant: 7, Weight: 1})}
	b.expect(must(b.client(1).Send(b.ctx, revoked, "h1", "")).Close(), wire.Denied)
	b.writer(b.client(0), 0, "h1")
	b.eventually("the link was refused", func() bool { return b.agents[1].Stats().PeersRefused > 0 })
	if s := b.agents[1].Stats(); s.FramesReceived > 0 {
		t.Error("a revoked host was heard")
	}
}

// X94 and X95. The directory has no entry for a host that was removed or undone, nor for one that has only just joined.
func TestAnUnlistedHostIsRefusedUnlessItMayBeNewerThanTheDirectory(t *testing.T) {
	b := newTestbed(t, 2)
	acceptor := b.agents[0]
	acceptor.mu.Lock()
	d := acceptor.directory.Directory
	acceptor.mu.Unlock()
	d.Hosts = []wire.HostEntry{{Host: 0, Name: "h0", Address: b.nodes[0].Self.Address}}
	for _, d.NextHost = range []coflow.Host{1, 2} {
		acceptor.takeDirectory(d)
		m, err := b.agents[1].links.dialAndGreet(b.ctx, 0, nil, b.agents[1].links.local())
		if err == nil {
			m.Close()
		}
		if mayBeNewer := d.NextHost == 1; (err == nil) != mayBeNewer {
			t.Errorf("with %d as the next number, the handshake of host 1 ends with %v", d.NextHost, err)
		}
	}
}

func TestLinkReachesOnlyTheHostThatWasMeant(t *testing.T) {
	b := newTestbed(t, 3)
	b.mu.Lock()
	b.detour[b.nodes[1].Self.Address] = b.nodes[2].Self.Address
	b.mu.Unlock()
	b.writer(b.client(0), 0, "h1")
	b.eventually("the wrong host was refused", func() bool { return b.agents[0].Stats().PeersRefused > 0 })

	b.agents[1].Close()
	b.nodes[1].Trust = trusttest.New(t).Agent(1)
	b.start(1)
	if _, err := b.agents[1].links.dialStripe(2, handshake.Header{}); err == nil {
		t.Error("an agent of another cluster got a link")
	}
	if s := b.agents[2].Stats(); s.LinksOpened > 0 {
		t.Error("a link was opened")
	}
}

func TestGarbageClosesOnlyItsConnection(t *testing.T) {
	b := newTestbed(t, 2)
	garbage := []byte(strings.Repeat("GET / HTTP/1.1\r\n", 20))
	peer := must(net.Dial("tcp", b.nodes[1].Self.Address))
	defer peer.Close()
	must(peer.Write(garbage))
	_, _ = io.ReadAll(peer)

	job := b.rawClient(1)
	defer job.Close()
	job.Queue(garbage, nil)
	job.Flush()
	var m wire.Local
	if err := m.ReadFrame(job, new(bufchain.Chain)); err != nil || m.Cause != wire.Violation || !strings.Contains(m.Text, "version") {
		t.Errorf("the answer to garbage was %+v, %v", m, err)
	}
	b.transfer(b.client(0), b.client(1), "h1", 0, 1000)
}

func TestRandomRequestsLeaveNothingBehind(t *testing.T) {
	b := newTestbed(t, 2)
	offset := func() coflow.Bytes { return []coflow.Bytes{0, 0, 0, 1, 100, 70_000, 1 << 59}[rand.N(7)] }
	for round := range 300 {
		job := b.rawClient(0)
		for range 20 {
			m := wire.Local{
				Op: wire.Op(1 + rand.N(int(wire.OpAbort))), Start: wire.Start(rand.N(3)), Stream: rand.Uint64N(30), Ticket: b.ticket,
				Key: coflow.FlowKey{Flow: coflow.FlowID(round*3 + rand.N(3))}, Peer: "h0", Offset: offset(), Bytes: offset(),
			}
			var payload bufchain.Chain
			if m.Op == wire.OpData {
				payload.Append(make([]byte, rand.N(100_000)))
			}
			job.Queue(m.AppendFrame(nil, &payload), &payload)
			job.Flush()
		}
		job.Wait()
		job.Close()
	}
	b.transfer(b.client(0), b.client(1), "h1", 1000, 1000)
	b.eventually("the sessions ended", func() bool { return b.agents[0].Stats().Clients == 1 })
	b.checkEmpty()
}

func TestStartSaysWhatIsInTheWay(t *testing.T) {
	b := newTestbed(t, 2)
	refused := func(want string, edit func(*config.Node[config.Host])) {
		t.Helper()
		node := *b.nodes[1]
		cluster := *b.nodes[1].Cluster
		node.Cluster = &cluster
		edit(&node)
		if _, err := Start(&node, Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a mention of %q", err, want)
		}
	}
	b.publish(func(*wire.Directory) {})
	b.agents[1].Close()
	refused("--listen", func(n *config.Node[config.Host]) { n.Self.Listen = b.nodes[0].Self.Listen })
	refused("another agent", func(n *config.Node[config.Host]) { n.Paths.Socket = b.nodes[0].Paths.Socket })
	refused("shorter", func(n *config.Node[config.Host]) { n.Paths.Socket += strings.Repeat("x", 100) })
	refused("--data-dir", func(n *config.Node[config.Host]) { n.Name = "another" })

	b.expect(os.WriteFile(b.agents[1].statePath(), []byte("{half"), 0o600), nil)
	b.start(1)
	_, err := stream.NewSession(stream.Unix(b.nodes[0].Paths.Socket+".not")).Send(b.ctx, b.flow(0), "h1", "")
	b.expect(err, wire.AgentLost)
}

// A client that finds no socket does not wait for an agent.
func TestARestartingAgentsSocketIsNeverMissing(t *testing.T) {
	b := newTestbed(t, 1)
	b.agents[0].Close()
	short := b.nodes[0].Paths.Socket
	for _, path := range []string{short, short + strings.Repeat("x", maxSocketPath-len(short))} {
		must(b.agents[0].ListenLocal(path)).Close()
		var done atomic.Bool
		looked := inBackground(func() (err error) {
			for err == nil && !done.Load() {
				_, err = os.Stat(path)
			}
			return err
		})
		for range 100 {
			must(b.agents[0].ListenLocal(path)).Close()
		}
		done.Store(true)
		b.expect(looked(), nil)
		listener := must(b.agents[0].ListenLocal(path))
		must(net.Dial("unix", path)).Close()
		listener.Close()
	}
}

func TestLinksAreWarmedAndIdleOnesClosed(t *testing.T) {
	b := newTestbed(t, 4)
	b.agents[0].Close()
	a := must(Start(b.nodes[0], Options{WarmLinks: 2}))
	b.agents[0] = a
	links := func() int { return a.Stats().Links[coflow.Egress] }
	b.eventually("two links were warm", func() bool { return links() == 2 })
	b.transfer(b.client(0), b.client(3), "h3", 0, 10)
	if links() != 3 {
		t.Fatalf("%d links, want 3", links())
	}
	a.mu.Lock()
	for _, l := range a.links.outbound() {
		l.usedAt -= 2 * idleLinkLife
	}
	a.mu.Unlock()
	b.eventually("the idle link was closed", func() bool { return links() == 2 })
	stats := a.Stats()
	if opened := int(stats.LinksOpened) - stats.Links[coflow.Ingress]; opened != 3 { // The reader's agent has dialled a custodian.
		t.Errorf("%d links were opened, so a warm one was closed", opened)
	}
}

func TestDialThatIsNeverAnsweredIsOvertaken(t *testing.T) {
	b := newTestbed(t, 2)
	var dials atomic.Int32
	lost := make(chan error, 1)
	b.agents[0].Close()
	b.agents[0] = must(Start(b.nodes[0], Options{WarmLinks: -1, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != b.nodes[1].Self.Address || dials.Add(1) > 1 {
			return b.dial(ctx, network, address)
		}
		<-ctx.Done()
		lost <- ctx.Err()
		return nil, ctx.Err()
	}}))
	w := b.writer(b.client(0), 0, "h1")
	r := b.reader(b.client(1), 0)
	sent := inBackground(func() error { return send(w, 1000) })
	_, err := io.Copy(&checker{want: content(0)}, r)
	b.expect(errors.Join(err, sent()), nil)
	b.expect(<-lost, context.Canceled) // and not its deadline
}

// After a long cut the callee has given its end up, and a caller with nothing left to repeat hears no reset.
func TestHandshakeThatIsNeverAnsweredIsOvertaken(t *testing.T) {
	b := newTestbed(t, 2)
	void := must(net.Listen("tcp", "127.0.0.1:0"))
	defer void.Close()
	target := b.nodes[1].Self.Address
	b.mu.Lock()
	b.detour[target] = void.Addr().String()
	b.mu.Unlock()
	w := b.writer(b.client(0), 0, "h1")
	r := b.reader(b.client(1), 0)
	sent := inBackground(func() error { return send(w, 1000) })
	stuck := must(void.Accept())
	defer stuck.Close()
	must(stuck.Read(make([]byte, 1)))

	b.mu.Lock()
	delete(b.detour, target)
	b.mu.Unlock()
	healed := time.Now()
	b.expect(errors.Join(verify(r, 1000), sent()), nil)
	t.Logf("the flow was through %v after the heal", time.Since(healed))
	if b.agents[0].Stats().DialsFailed > 0 {
		t.Error("the link waited for its first handshake to time out")
	}
}
