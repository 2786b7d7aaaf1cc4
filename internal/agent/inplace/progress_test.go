package inplace_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// TCP's back-off tries again about 6.6 s and 13 s after a loss, so a cut of this length leaves it a long wait.
const longCut = 8 * time.Second

// The promise excuses a second after a fault, and then allows another.
func (b *testbed) expectProgressAfterCut(streams ...*stream) {
	b.Helper()
	healed := time.Now()
	b.await(1, streams...)
	b.Logf("every stream had moved %v after the cut", time.Since(healed))
	if time.Since(healed) > 2*time.Second {
		b.Error("that is over 2 s")
	}
}

// The receiver's agent is paused, because it would otherwise notice the cut, and its ACKs would end the back-off too.
func TestConnectionsResumeSoonAfterACut(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	for host, address := range []string{"fd00::1/64", "fd00::2/64"} {
		b.run(host, "ip", "address", "add", address, "dev", netns.Interface, "nodad")
		// A neighbour that is found unreachable causes ICMP errors, which would undo the back-off with no help from the agent.
		b.run(host, "sysctl", "net.ipv4.neigh.eth0.delay_first_probe_time=600", "net.ipv6.neigh.eth0.delay_first_probe_time=600")
	}
	var streams []*stream
	for _, server := range []netip.Addr{b.network.Addr(1), netip.MustParseAddr("fd00::2")} {
		p := b.claim(b.dial(0, 1, netip.AddrPortFrom(server, serverPort), b.servers[1]), b.register())
		streams = append(streams, flood(p.client, p.server))
	}
	b.await(coflow.MB, streams...)
	heal := must(b.network.Cut(1))
	resume := b.inject(fault.PauseAgent, 1)
	time.Sleep(longCut)
	b.check(heal())
	b.expectProgressAfterCut(streams...)
	resume()
	b.finish(streams...)
}

// The reader's window is shut when the cut begins, and the ACK that opens it is lost.
func TestALostWindowUpdateIsRepeated(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.claim(b.connect(0, 1), b.register())
	p.server.SetReadBuffer(64 << 10)
	go io.Copy(p.client, noise())
	time.Sleep(longCut) // The sender's probes of the shut window back off meanwhile.
	heal := must(b.network.Cut(1))
	s := &stream{}
	go verify(p.server, &s.received)
	time.Sleep(300 * time.Millisecond)
	b.check(heal())
	b.expectProgressAfterCut(s)
}

// A socket with IP_RECVERR would report the ICMP error that ends other sockets' back-off to its program.
func TestASocketThatAsksForErrorsGetsNoneFromItsAgent(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.claim(b.connect(0, 1), b.register())
	must(p.client.SyscallConn()).Control(func(fd uintptr) { b.check(unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_RECVERR, 1)) })
	s := flood(p.client, p.server)
	b.await(coflow.MB, s)
	heal := must(b.network.Cut(1))
	time.Sleep(1500 * time.Millisecond)
	b.check(heal())
	b.await(coflow.MB, s)
	b.finish(s)
}

// Host 2 fills host 1's ingress port, and then host 0's idle connections all use their standing windows at once.
func TestStandingWindowsCountAgainstThePorts(t *testing.T) {
	for name, ends := range map[string]struct{ from, to int }{"ingress": {2, 1}, "egress": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 3})
			cf := b.register()
			var idle []net.Conn
			for range 40 { // Their standing windows come to just under a tenth of what the port carries in 100 ms.
				p := b.claim(b.connect(0, 1), cf)
				go verify(p.server, new(atomic.Int64))
				idle = append(idle, p.client)
			}
			// Bulk moves the coflow below the other one, so that its grants do not make way for the burst at once.
			first := b.claim(b.connect(0, 1), cf)
			b.transfer(first.client, first.server, 40*coflow.MB)
			busy := b.claim(b.connect(ends.from, ends.to), b.register())
			b.await(coflow.MB, flood(busy.client, busy.server))

			watching, stop := context.WithTimeout(b.ctx, 600*time.Millisecond)
			defer stop()
			time.AfterFunc(200*time.Millisecond, func() {
				for _, conn := range idle {
					io.CopyN(conn, noise(), 4000)
				}
			})
			peak := must(b.network.Peak(watching, 100*time.Millisecond)) / capacity
			t.Logf("the busiest 100 ms on any link: %.3f", peak)
			if peak > promised {
				t.Errorf("a link carried %.1f%% of its capacity in 100 ms", 100*peak)
			}
		})
	}
}

// A stallMeter is a reader that notes its waits for bytes.
type stallMeter struct {
	net.Conn
	waits       *waits
	firstWrites *sync.Map
}

// A timedListener notes when each server first writes, by its client's address. Until then nothing is backlogged.
type timedListener struct {
	net.Listener
	firstWrites *sync.Map
}

func (l timedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return timedConn{conn, sync.OnceFunc(func() { l.firstWrites.Store(conn.RemoteAddr().String(), time.Now()) })}, err
}

type timedConn struct {
	net.Conn
	noteWrite func()
}

func (c timedConn) Write(p []byte) (int, error) {
	c.noteWrite()
	return c.Conn.Write(p)
}

func (m stallMeter) Read(p []byte) (int, error) {
	began := time.Now()
	n, err := m.Conn.Read(p)
	if at, found := m.firstWrites.LoadAndDelete(m.LocalAddr().String()); found {
		began = at.(time.Time)
	}
	m.waits.add(since(began))
	return n, err
}

// New coflows keep the ports full, so the old ones live on the slice and probes. The links drop packets.
func TestNoConnectionStallsAcrossFailovers(t *testing.T) {
	testenv.Long(t)
	for _, congestion := range []string{"cubic", "bbr"} {
		t.Run(congestion, func(t *testing.T) {
			links := netns.Config{Rate: capacity, Queue: 5 * time.Millisecond, Congestion: congestion}
			b := newTestbedOn(t, links, cluster.Options{Hosts: 4, Members: 3})
			for _, server := range b.servers {
				go serveNoise(server)
			}
			ctx, stop := context.WithTimeout(b.ctx, 2**churn)
			defer stop()
			var clients sync.WaitGroup
			longest := make([]waits, 32)
			for i := range longest {
				clients.Go(func() {
					for dice := rand.New(rand.NewPCG(*seed, uint64(i))); ctx.Err() == nil; {
						from := dice.IntN(len(b.servers))
						to := (from + 1 + dice.IntN(len(b.servers)-1)) % len(b.servers)
						b.fetchAsCoflow(ctx, from, to, 1<<(16+dice.IntN(9)), &longest[i])
					}
				})
			}
			for clock.Pause(ctx, 2*time.Second) {
				restart := b.inject(fault.KillLeader, 0)
				clock.Pause(ctx, time.Second)
				restart()
			}
			clients.Wait()
			b.expectNoStall(longest)
		})
	}
}

func (b *testbed) expectNoStall(longest []waits) {
	b.Helper()
	var worstByClock, worst time.Duration
	stalls := stallsSoFar()
	for i := range longest {
		byClock, had := longest[i].worst(stalls)
		worstByClock, worst = max(worstByClock, byClock), max(worst, had)
	}
	summary := fmt.Sprintf("the longest stall took %v, or %v of the machine's time, and must be under a second", worstByClock, worst)
	b.judge(worstByClock < time.Second, worst < time.Second, summary)
}

// fetchAsCoflow downloads from serveNoise on a new connection, until it has all or the context ends.
func (b *testbed) fetchAsCoflow(ctx context.Context, from, to int, size int64, longestStall *waits) {
	cf := b.register()
	defer b.seal(cf)
	conn := must(b.network.Dial(b.ctx, from, netip.AddrPortFrom(b.network.Addr(to), serverPort).String()))
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	err := b.caller(from).Claim(b.ctx, pair{client: conn.(*net.TCPConn), to: to}.claimFor(cf))
	if err == nil {
		err = fetch(stallMeter{conn, longestStall, &b.firstWrites}, size)
	}
	if err != nil && ctx.Err() == nil {
		b.Error(err)
	}
}

// One coflow at a time has the port. The others get the slice and probes, and the gates' probes are far smaller than a segment.
func TestStarvedConnectionsKeepMoving(t *testing.T) {
	testenv.Long(t)
	runAtOnce(t, 1) // Under the race detector, 150 servers that fill their sockets take all that a few cores can give.
	for _, links := range []netns.Config{{MTU: 1500, Congestion: "cubic"}, {MTU: 9000, Congestion: "bbr"}, {MTU: 60_000, Congestion: "cubic"}, {MTU: 60_000, Congestion: "bbr"}} {
		t.Run(fmt.Sprint(links.Congestion, " with MTU ", links.MTU), func(t *testing.T) {
			b := newTestbedOn(t, links, cluster.Options{Hosts: 2})
			go serveNoise(timedListener{b.servers[1], &b.firstWrites}) // The last servers wait for a core while the first fill their sockets.
			ctx, stop := context.WithTimeout(b.ctx, 12*time.Second)
			defer stop()
			var clients sync.WaitGroup
			longest := make([]waits, 150)
			for i := range longest {
				clients.Go(func() { b.fetchAsCoflow(ctx, 0, 1, int64(coflow.GB), &longest[i]) })
			}
			clients.Wait()
			b.expectNoStall(longest)
		})
	}
}

// The route's rto_min stands for a handshake that a cut has given an RTT of seconds.
func TestALongRetransmissionTimeoutStallsNothing(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	b.run(1, "ip", "route", "add", b.network.Addr(0).String(), "dev", netns.Interface, "rto_min", "4s")
	go serveNoise(b.servers[1])
	ctx, stop := context.WithTimeout(b.ctx, 8*time.Second)
	defer stop()
	var clients sync.WaitGroup
	longest := make([]waits, 40)
	for i := range longest {
		clients.Go(func() { b.fetchAsCoflow(ctx, 0, 1, int64(coflow.GB), &longest[i]) })
	}
	clients.Wait()
	b.expectNoStall(longest)
}

// With TCP_DEFER_ACCEPT the server's host has no socket for a second, as if the handshake's last ACK had been lost.
func TestAClaimWaitsForTheHandshake(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	must(b.servers[1].(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) {
		b.check(unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_DEFER_ACCEPT, 1))
	})
	go serveNoise(b.servers[1])
	b.fetchAsCoflow(b.ctx, 0, 1, 1000, new(waits))
}

func TestNothingPilesUpDuringACut(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	for host := range 2 { // Large buffers leave TCP room for many grants.
		b.run(host, "sysctl", "net.ipv4.tcp_wmem=4096 4194304 4194304", "net.ipv4.tcp_rmem=4096 8388608 8388608")
	}
	b.servers[1].Close() // A listener takes its buffers' sizes when it opens.
	b.servers[1] = b.listen(1, serverPort)
	p := b.claim(b.connect(0, 1), b.register())
	s := &stream{}
	go io.Copy(p.client, noise())
	go verify(p.server, &s.received)
	b.await(10*coflow.MB, s)
	heal := must(b.network.Cut(1))
	for b.metric(0, "in_place_connections_at_floor") != "1" {
		b.check(b.ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(3 * time.Second) // The floor would grant two windows of 100 ms in this time.
	b.check(heal())
	watching, stop := context.WithTimeout(b.ctx, 2*time.Second)
	defer stop()
	if peak := must(b.network.Peak(watching, 100*time.Millisecond)) / capacity; peak > 1.15 { // Lost segments are sent again.
		t.Errorf("after the cut a link carried %.0f%% of its capacity in 100 ms", 100*peak)
	}
}
