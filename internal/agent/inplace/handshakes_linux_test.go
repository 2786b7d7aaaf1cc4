package inplace_test

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// These tests have servers that lack their sockets for a while, although their clients are connected.

// onListener calls f with the descriptor of a host's server.
func (b *testbed) onListener(host int, f func(fd int) error) {
	b.check(must(b.servers[host].(syscall.Conn).SyscallConn()).Control(func(fd uintptr) { b.check(f(int(fd))) }))
}

// tcpCounter reads one of the counters that nstat shows.
func (b *testbed) tcpCounter(host int, name string) int {
	_, rest, _ := strings.Cut(b.run(host, "nstat", "--ignore", "--noupdate", "--zeros", name), name)
	return must(strconv.Atoi(strings.Fields(rest)[0]))
}

func TestABurstThatOverflowsABacklogUnderSYNCookiesIsNotReset(t *testing.T) {
	const clients, request = 8, 1000 // Plain TCP would send that in one segment.
	for name, dead := range map[string][]int{"with both agents": nil, "without the client's": {0}, "without the server's": {1}} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, intercepting(2))
			for _, host := range dead {
				b.inject(fault.KillAgent, host)
			}
			b.onListener(1, func(fd int) error { return syscall.Listen(fd, 1) })
			b.run(1, "sysctl", "net.ipv4.tcp_syncookies=2")
			b.run(1, "nft", "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp dport 8080 tcp flags ack drop")
			var conns []net.Conn
			for range clients { // The backlog is empty, so each gets its cookie.
				conn := must(b.network.Dial(b.ctx, 0, netip.AddrPortFrom(b.network.Addr(1), serverPort).String()))
				defer conn.Close()
				b.check(conn.SetDeadline(time.Now().Add(time.Minute)))
				conns = append(conns, conn)
			}
			b.run(1, "nft", "delete table inet t")
			for _, conn := range conns {
				must(conn.Write(make([]byte, request)))
			}
			b.eventually("the requests have been refused again and again", func() bool {
				return b.tcpCounter(1, "TcpExtListenOverflows") >= 3*clients || b.tcpCounter(1, "TcpExtSyncookiesFailed") > 0
			})
			b.onListener(1, func(fd int) error { return syscall.Listen(fd, clients) })
			go echoAll(b.servers[1])
			for i, conn := range conns {
				if _, err := io.ReadFull(conn, make([]byte, request)); err != nil {
					t.Errorf("client %d: %v", i, err)
				}
			}
		})
	}
}

func echoAll(server net.Listener) {
	for conn, err := server.Accept(); !errors.Is(err, net.ErrClosed); conn, err = server.Accept() {
		if err == nil {
			go func() {
				defer conn.Close()
				io.Copy(conn, conn)
			}()
		}
	}
}

// With TCP_DEFER_ACCEPT, the server's host has no socket to take up until the request has come.
func TestAServerThatDefersItsAcceptGetsTheRequestBeforeItsAgentIsOverdue(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	b.onListener(1, func(fd int) error {
		return syscall.SetsockoptInt(fd, syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT, 30)
	})
	fetch := func() (p pair, took time.Duration) {
		began := time.Now()
		p.client = must(b.network.Dial(b.ctx, 0, netip.AddrPortFrom(b.network.Addr(1), serverPort).String())).(*net.TCPConn)
		must(p.client.Write(make([]byte, 100)))
		p.server = must(b.servers[1].Accept()).(*net.TCPConn)
		b.Cleanup(p.close)
		must(io.ReadFull(p.server, make([]byte, 100)))
		b.transfer(p.server, p.client, 10*coflow.KB)
		return p, time.Since(began)
	}
	const overdue = 100 * time.Millisecond // No fetch could be quicker if it waited for that.
	var last pair
	b.eventually("a fetch does not wait", func() bool {
		p, took := fetch()
		t.Logf("a fetch took %v", took)
		last = p
		return took < overdue
	})
	b.expectScheduled(last)
	if n := b.escapes(0); n != 0 {
		t.Errorf("%d connections have escaped", n)
	}
}

// ZK5. The client idles for longer than an agent waits for an answer, as a pool's connection does.
func TestAConnectionThatIsAcceptedLateIsScheduledAndBilled(t *testing.T) {
	testenv.Long(t)
	const size = 100 * coflow.KB
	b := newTestbed(t, intercepting(2))
	b.control(b.servers[1].(syscall.Conn), func(fd int) error {
		return syscall.SetsockoptInt(fd, syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT, 60)
	})
	conn := must(b.network.Dial(b.ctx, 0, netip.AddrPortFrom(b.network.Addr(1), serverPort).String()))
	defer conn.Close()
	time.Sleep(4 * time.Second)
	must(conn.Write([]byte{1}))
	server := must(b.servers[1].Accept())
	defer server.Close()
	b.eventually("the server's host has it, or it has escaped", func() bool {
		return b.metric(1, "in_place_connections") == "1" || b.metric(0, "in_place_escapes_total") != "0"
	})
	if escapes := b.metric(0, "in_place_escapes_total"); escapes != "0" {
		t.Fatalf("%s connections have escaped", escapes)
	}
	b.transfer(server, conn, size)
	b.expectUsage(1+size, time.Minute)
}

func TestAConnectionThatTheServersHostRefusesIsStillBilled(t *testing.T) {
	testenv.Long(t)
	const size = 100 * coflow.KB
	b := newTestbed(t, intercepting(2))
	b.reconfigure(1, func(p *config.InPlace) { p.Interfaces, p.UnclaimedPorts, p.Users, p.DefaultTenant = nil, nil, nil, "" })
	p := b.connect(0, 1)
	b.eventually("it has escaped", func() bool { return b.metric(0, "in_place_escapes_total") == "1" })
	b.exchange(p, size)
	p.close()
	b.expectUsage(2*size, 30*time.Second)
	b.eventually("it is forgotten", func() bool { return b.metric(0, "in_place_connections") == "0" })
}
