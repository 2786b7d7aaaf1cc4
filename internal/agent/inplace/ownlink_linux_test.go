package inplace_test

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
)

// Both hosts have Linux's default queue, with minutes of other traffic in it.
func TestASmallCoflowPassesTheQueueOnItsHostsOwnLink(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	exchange := func(p pair) {
		b.transfer(p.client, p.server, 5*coflow.KB)
		b.transfer(p.server, p.client, 5*coflow.KB)
	}
	p := b.claim(b.connect(0, 1), b.register())
	exchange(p)
	for host := range 2 {
		b.fillOwnQueue(host)
	}
	exchange(b.claim(p, b.register()))
	for host := range 2 {
		if shown := b.run(host, "tc", "-s", "qdisc", "show", "dev", netns.Interface); strings.Contains(shown, "backlog 0b") {
			b.Errorf("the coflow has waited for the queue on h%d: %s", host, shown)
		}
	}
}

func (b *testbed) fillOwnQueue(host int) {
	const datagrams, size = 10_000, 1400
	other := b.network.Addr(1 - host)
	b.run(host, "ip", "link", "set", netns.Interface, "txqueuelen", fmt.Sprint(2*datagrams))
	for _, to := range []netip.Addr{other, b.network.Hub()} { // ARP would wait in the queue.
		b.run(host, "ip", "neighbour", "change", to.String(), "dev", netns.Interface, "nud", "permanent")
	}
	b.run(host, "tc", "qdisc", "replace", "dev", netns.Interface, "root", "handle", "1:", "tbf", "rate", "1mbit", "burst", "16k", "limit", "1")
	b.run(host, "tc", "qdisc", "add", "dev", netns.Interface, "parent", "1:1", "pfifo_fast")
	b.check(b.network.On(host, func() error {
		conn := must(net.ListenUDP("udp4", nil))
		b.Cleanup(func() { conn.Close() })
		b.check(must(conn.SyscallConn()).Control(func(fd uintptr) {
			b.check(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 4*datagrams*size))
		}))
		for range datagrams {
			must(conn.WriteToUDPAddrPort(make([]byte, size), netip.AddrPortFrom(other, 9)))
		}
		return nil
	}))
}
