package tunnel_test

import (
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestAnExitWaitsForAServerWhoseBacklogIsFull(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	keptWaiting := func(t *testing.T) (*testbed, *tunnel.Tunnel, net.Listener) {
		t.Parallel()
		b := newTestbed(t)
		target := b.listen(allowedPort)
		must(target.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) { b.check(unix.Listen(int(fd), 0)) })
		b.own(must(net.Dial("tcp", target.Addr().String())))
		entrance := b.open(b.request())
		near := b.own(must(net.Dial("tcp", entrance.Address)))
		must(io.WriteString(near, "hello"))
		b.check(near.Close())
		time.Sleep(6 * time.Second) // The exit has answered by now.
		return b, entrance, target
	}
	t.Run("until it accepts", func(t *testing.T) {
		b, entrance, target := keptWaiting(t)
		must(target.Accept()).Close()
		target.(*net.TCPListener).SetDeadline(time.Now().Add(40 * time.Second))
		far, err := target.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(b.own(far)); string(got) != "hello" || err != nil {
			t.Errorf("the server read %q: %v", got, err)
		}
		far.Close()
		b.expect(entrance, tunnel.Finished, "")
		b.finish()
	})
	t.Run("until it has gone", func(t *testing.T) {
		b, entrance, target := keptWaiting(t)
		target.Close()
		b.expect(entrance, tunnel.Broken, tunnel.TargetFailed)
		b.expectLoss()
	})
}

// awaitDials returns the sockets' addresses once so many different ones have been seen to wait for a listener's answer to their SYNs.
// One search of /proc/net/tcp can outlast a dial, on a machine with many sockets.
func (b *testbed) awaitDials(target net.Listener, sockets int) map[string]bool {
	at := netip.MustParseAddrPort(target.Addr().String())
	seen := map[string]bool{}
	for ; len(seen) < sockets; time.Sleep(100 * time.Millisecond) {
		if b.ctx.Err() != nil {
			b.Fatalf("only %d sockets have dialled, want %d", len(seen), sockets)
		}
		for own, peers := range must(tunnel.ListPeers(true, unix.BPF_TCP_SYN_SENT)) {
			if slices.Contains(peers, at) {
				seen[own.String()] = true
			}
		}
	}
	return seen
}

// K120. A socket that an exit gives up may just have connected, and the server would then get that connection twice.
func TestAnExitDialsAConnectionOnlyOnce(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	must(target.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) { b.check(unix.Listen(int(fd), 0)) })
	b.own(must(net.Dial("tcp", target.Addr().String())))
	b.own(must(net.Dial("tcp", b.open(b.request()).Address)))
	seen := b.awaitDials(target, 1)
	for range 25 {
		time.Sleep(100 * time.Millisecond)
		maps.Copy(seen, b.awaitDials(target, 1))
	}
	if len(seen) > 1 {
		t.Errorf("%d sockets have dialled for one connection", len(seen))
	}
}

// K130. The exit's agent is paused, so that it cannot answer between its dial and its death.
func TestTheNextAgentOfAnExitDialsNoConnectionAgain(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	must(target.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) { b.check(unix.Listen(int(fd), 0)) })
	b.own(must(net.Dial("tcp", target.Addr().String())))
	near := b.own(must(net.Dial("tcp", b.open(b.request()).Address)))
	b.awaitDials(target, 1)
	resume := b.pause(1)
	must(target.Accept()).Close()
	target.(*net.TCPListener).SetDeadline(time.Now().Add(40 * time.Second))
	first, err := target.Accept()
	if err != nil {
		t.Skip("the machine is so slow that the connection broke before the pause")
	}
	must(io.WriteString(first, "the first item"))
	b.check(first.Close())
	go func() {
		if second, err := target.Accept(); err == nil {
			second.Close()
		}
	}()
	b.restart(1)
	b.check(resume())
	b.expectReset("the client", near)
	b.expectLoss()
}

// K113. The server's kernel forgets handshakes for which it has no room. Each upload arrives whole, or else is reported and fails the coflow.
func TestNoUploadThatWaitsForABacklogIsLostInSilence(t *testing.T) {
	t.Parallel()
	overflowBacklog(t)
}

func TestAPauseOfTheExitBreaksNoUploadThatWaitsForABacklog(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "K113", Symptom: "uploads have broken", Parallel: true}) {
		return
	}
	for range 12 { // About one round in five shows nothing.
		if broken := overflowBacklog(t); broken > 0 {
			t.Fatal(broken, "uploads have broken")
		}
	}
}

func overflowBacklog(t *testing.T) (broken int) {
	const uploads, backlog = 60, 5
	b := newTestbed(t)
	target := b.listen(allowedPort)
	must(target.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) {
		b.check(unix.Listen(int(fd), backlog))
		b.check(unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_SYNCNT, 1)) // It forgets a handshake after 3 s, and not a minute.
	})
	for range backlog + 1 {
		b.own(must(net.Dial("tcp", target.Addr().String())))
	}
	entrance := b.open(b.request())
	for range uploads {
		near := b.own(must(net.Dial("tcp", entrance.Address)))
		must(near.Write(noise(20_000)))
		b.check(near.Close())
	}
	b.awaitDials(target, uploads/2)
	resume := b.pause(1)
	for range backlog + 1 {
		must(target.Accept()).Close()
	}
	time.Sleep(5 * time.Second) // The kernel repeats the SYNs.
	b.check(resume())
	whole := make(chan struct{}, 2*uploads)
	go func() {
		for far, err := target.Accept(); err == nil; far, err = target.Accept() {
			go func() {
				defer far.Close()
				if n, err := io.Copy(io.Discard, far); err == nil && n != 20_000 {
					t.Errorf("the server had a clean end after %d bytes", n)
				} else if err == nil {
					whole <- struct{}{}
				}
			}()
		}
	}()
	events := map[tunnel.Kind]int{}
	for events[tunnel.Finished]+events[tunnel.Broken] < uploads {
		events[must(entrance.Next()).Kind]++
	}
	if len(whole) != events[tunnel.Finished] {
		t.Errorf("the server had %d uploads, and the owner was told %v", len(whole), events)
	}
	if events[tunnel.Broken] > 0 {
		b.expectLoss()
	} else {
		b.expectAllRead(b.coflow)
	}
	return events[tunnel.Broken]
}
