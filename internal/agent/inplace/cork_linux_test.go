package inplace_test

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

func TestACorkedTailLeavesInPlace(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.claim(b.connect(0, 1), b.register())
	for _, way := range [][2]*net.TCPConn{{p.client, p.server}, {p.server, p.client}} {
		from, to := way[0], way[1]
		must(from.SyscallConn()).Control(func(fd uintptr) { b.check(unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1)) })
		to.SetReadDeadline(time.Now().Add(20 * time.Second))
		for _, size := range []int{100, 100_000} {
			must(from.Write(make([]byte, size)))
			if n, err := io.ReadFull(to, make([]byte, size)); err != nil {
				t.Fatalf("%d of %d bytes arrived: %v", n, size, err)
			}
		}
	}

	// Each of these bytes gets a grant, and they would take over a minute to fill a segment.
	p.server.SetReadDeadline(time.Now().Add(20 * time.Second))
	arrived := make(chan error)
	go func() {
		_, err := p.server.Read(make([]byte, 1))
		arrived <- err
	}()
	for {
		must(p.client.Write([]byte{1}))
		select {
		case err := <-arrived:
			b.check(err)
			return
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func TestACorkedTailIsLostWithAResetWhoseChangeOfStateGoesUntraced(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	b.untrace(0, "on_state")
	for _, tail := range []int{0, 10} {
		cf := b.register()
		p := b.claim(b.connect(0, 1), cf)
		b.transfer(p.client, p.server, 1000)
		must(p.client.SyscallConn()).Control(func(fd uintptr) { b.check(unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1)) })
		b.check(p.client.SetLinger(0))
		time.Sleep(100 * time.Millisecond) // Any packet would show what the program has written.
		must(p.client.Write(make([]byte, tail)))
		p.close()
		if tail == 0 {
			b.expectEnd(cf, client.Unverified, "had ended its stream")
		} else {
			b.expectFailure(cf, " 10 bytes")
		}
	}
}
