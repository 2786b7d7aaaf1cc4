package inplace_test

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/doctor"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func (b *testbed) escapes(host int) int {
	return must(strconv.Atoi(b.metric(host, "in_place_escapes_total")))
}

// expectEscapes waits until a host has counted so many, and expects its log and its doctor to name the cause.
func (b *testbed) expectEscapes(host, n int, cause string) {
	b.Helper()
	b.eventually(fmt.Sprint(n, " escapes are counted"), func() bool { return b.escapes(host) >= n })
	if got := b.escapes(host); got != n || !strings.Contains(b.log(host), cause) {
		b.Errorf("%d escapes are counted, want %d and the words %q in the log:\n%s", got, n, cause, b.log(host))
	}
	b.expectDoctorToFail(host, cause)
}

func (b *testbed) expectDoctorToFail(host int, words string) {
	b.Helper()
	if f := b.examine(host); f.Verdict != doctor.Failed || !strings.Contains(f.Detail, words) {
		b.Errorf("the doctor says %+v, want a failure with the words %q", f, words)
	}
}

// An unholdable is a kind of connection that a lowered window or an injected ACK would damage.
type unholdable struct {
	cause   string
	prepare func(*testbed, *net.Dialer, *net.ListenConfig)
}

var unholdables = []unholdable{
	{"Multipath", func(b *testbed, client *net.Dialer, server *net.ListenConfig) {
		b.enableMultipath()
		client.SetMultipathTCP(true)
		server.SetMultipathTCP(true)
	}},
	{"signed", func(b *testbed, client *net.Dialer, server *net.ListenConfig) {
		server.SetMultipathTCP(false)
		client.Control = func(_, _ string, raw syscall.RawConn) error { return b.sign(raw, 1) }
		server.Control = func(_, _ string, raw syscall.RawConn) error { return b.sign(raw, 0) }
	}},
}

func (b *testbed) enableMultipath() {
	for host := range b.servers {
		if err := b.network.On(host, func() error { return os.WriteFile("/proc/sys/net/mptcp/enabled", []byte("1"), 0) }); err != nil {
			testenv.Missing(b, fmt.Sprint("this kernel has no Multipath TCP: ", err))
		}
	}
}

// sign gives an IPv4 socket a TCP-MD5 key for a host.
func (b *testbed) sign(raw syscall.RawConn, peer int) (err error) {
	key := unix.TCPMD5Sig{Addr: unix.SockaddrStorage{Family: unix.AF_INET}}
	copy(key.Addr.Data[2:], b.network.Addr(peer).AsSlice())
	key.Keylen = uint16(copy(key.Key[:], "secret"))
	raw.Control(func(fd uintptr) { err = unix.SetsockoptTCPMD5Sig(int(fd), unix.IPPROTO_TCP, unix.TCP_MD5SIG, &key) })
	return err
}

// serveAs replaces the server of host 1, and returns a way to connect to it from host 0.
func (b *testbed) serveAs(prepare func(*testbed, *net.Dialer, *net.ListenConfig)) (connect func() pair) {
	var client net.Dialer
	var server net.ListenConfig
	prepare(b, &client, &server)
	address := netip.AddrPortFrom(b.network.Addr(1), serverPort).String()
	b.servers[1].Close()
	b.eventually("the port is free", func() bool {
		return b.network.On(1, func() (err error) {
			b.servers[1], err = server.Listen(b.ctx, "tcp4", address)
			return err
		}) == nil
	})
	b.Cleanup(func() { b.servers[1].Close() })
	return func() pair {
		var conn net.Conn
		b.check(b.network.On(0, func() (err error) {
			conn, err = client.DialContext(b.ctx, "tcp4", address)
			return err
		}))
		p := pair{client: conn.(*net.TCPConn), server: must(b.servers[1].Accept()).(*net.TCPConn), to: 1}
		deadline, _ := b.ctx.Deadline()
		p.client.SetDeadline(deadline)
		p.server.SetDeadline(deadline)
		b.Cleanup(p.close)
		return p
	}
}

// converse checks a short request, its answer, and that nothing follows the request.
func (b *testbed) converse(p pair) {
	b.Helper()
	b.transfer(p.client, p.server, 16)
	b.transfer(p.server, p.client, 100*coflow.KB)
	b.check(p.client.CloseWrite())
	if rest, err := io.ReadAll(p.server); len(rest) > 0 || err != nil {
		b.Fatalf("after the request the server read %q: %v", rest, err)
	}
}

// The server of a Multipath client read the first byte twice.
func TestWhatCannotBeHeldIsLeftAloneAndCounted(t *testing.T) {
	movesLittle(t)
	for _, kind := range unholdables {
		t.Run(kind.cause, func(t *testing.T) {
			const connections = 40
			b := newTestbed(t, intercepting(2))
			connect := b.serveAs(kind.prepare)
			for range connections {
				b.converse(connect())
			}
			b.expectEscapes(0, connections, kind.cause)
		})
	}
}

func TestAMultipathClientOfAListedPortIsScheduled(t *testing.T) {
	if !testenv.ExpectedToFail(t, testenv.Bug{ID: "U25", Symptom: neverTakenUp, Parallel: true}) {
		b := newTestbed(t, intercepting(2))
		b.expectTakenUp(b.serveAs(unholdables[0].prepare)())
	}
}

func TestWhatCannotBeHeldCannotBeClaimed(t *testing.T) {
	movesLittle(t)
	for _, kind := range unholdables {
		t.Run(kind.cause, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			p, cf := b.serveAs(kind.prepare)(), b.register()
			b.expectRefusal(b.caller(0).Claim(b.ctx, p.claimFor(cf)), tunnel.NotInPlace, kind.cause)
			b.converse(p)
			b.complete(cf)
		})
	}
}

// Go's servers offer Multipath unasked.
func TestAPlainClientOfAMultipathServerIsScheduled(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	b.expectScheduled(b.serveAs(func(b *testbed, _ *net.Dialer, server *net.ListenConfig) {
		b.enableMultipath()
		server.SetMultipathTCP(true)
	})())
	if n := b.escapes(0) + b.escapes(1); n != 0 {
		t.Errorf("%d escapes are counted", n)
	}
}

func TestAConnectionThatIsSignedAfterItsClaimIsLetGo(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.serveAs(func(_ *testbed, _ *net.Dialer, server *net.ListenConfig) { server.SetMultipathTCP(false) })(), cf)
	b.check(b.sign(must(p.client.SyscallConn()), 1))
	b.check(b.sign(must(p.server.SyscallConn()), 0))
	b.converse(p)
	b.expectEscapes(0, 1, "signed")
	p.close()
	b.complete(cf)
}

// reroute has the packets between hosts 0 and 1 take interfaces that are not listed.
func (b *testbed) reroute() (undo func()) {
	near, far := b.openTun(0, 1500), b.openTun(1, 1500)
	go relayPackets(near, far)
	go relayPackets(far, near)
	route := func(verb string) {
		for host := range 2 {
			b.run(host, "ip", "route", verb, b.network.Addr(1-host).String(), "dev", "tun0", "src", b.network.Addr(host).String())
		}
	}
	route("add")
	return func() { route("del") }
}

func TestPacketsOnAnUnlistedInterface(t *testing.T) {
	t.Parallel()
	const cause = "not in in_place.interfaces: tun0"
	t.Run("have a claim refused", func(t *testing.T) {
		b := newTestbed(t, cluster.Options{Hosts: 2})
		undo := b.reroute()
		b.expectDoctorToFail(1, cause)
		p, cf := b.connect(0, 1), b.register()
		b.expectRefusal(b.caller(0).Claim(b.ctx, p.claimFor(cf)), tunnel.NotInPlace, cause)
		b.converse(p)
		b.complete(cf)
		undo()
		if f := b.examine(1); f.Verdict != doctor.OK {
			t.Errorf("after the repair the doctor says %+v", f)
		}
	})
	t.Run("are counted on a listed port", func(t *testing.T) {
		b := newTestbed(t, intercepting(2))
		b.reroute()
		b.converse(b.connect(0, 1))
		b.expectEscapes(0, 1, cause)
	})
	t.Run("fail no coflow that has claimed them before", func(t *testing.T) {
		const size = 12 * coflow.MB
		b := newTestbed(t, cluster.Options{Hosts: 2})
		cf := b.register()
		p := b.claim(b.connect(0, 1), cf)
		undo := b.reroute()
		b.transfer(p.server, p.client, size)
		b.expectEscapes(1, 1, cause)
		undo()
		b.eventually("the connection is held again", func() bool {
			return b.transfer(p.server, p.client, size/4) > (promised * capacity).Time(size/4)
		})
		p.close()
		if got := b.complete(cf); got < size {
			t.Errorf("the coflow has a count of %v", got)
		}
	})
}

// cutIn attaches programs in front of a host's, which keep every packet from those.
func (b *testbed) cutIn(host int) (isFirst func() bool) {
	const pass = 0 // TCX_PASS
	program := must(ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, Instructions: asm.Instructions{asm.Mov.Imm(asm.R0, pass), asm.Return()}}))
	defer program.Close()
	id, _ := must(program.Info()).ID()
	onHooks := func(f func(device int, hook ebpf.AttachType)) {
		b.network.On(host, func() error {
			for _, hook := range []ebpf.AttachType{ebpf.AttachTCXIngress, ebpf.AttachTCXEgress} {
				f(must(net.InterfaceByName(netns.Interface)).Index, hook)
			}
			return nil
		})
	}
	onHooks(func(device int, hook ebpf.AttachType) {
		attached := must(link.AttachTCX(link.TCXOptions{Interface: device, Program: program, Attach: hook, Anchor: link.Head()}))
		b.Cleanup(func() { attached.Close() })
	})
	return func() (first bool) {
		onHooks(func(device int, hook ebpf.AttachType) {
			first = first || must(link.QueryPrograms(link.QueryOptions{Target: device, Attach: hook})).Programs[0].ID == id
		})
		return first
	}
}

func TestAnotherToolsProgramInFrontIsOvertaken(t *testing.T) {
	const size = 12 * coflow.MB
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	near, far := b.cutIn(0), b.cutIn(1)
	if took := b.transfer(p.server, p.client, size); took < (promised * capacity).Time(size) {
		b.expectEscapes(1, 1, "another program in front")
	}
	b.eventually("the agents' programs are first", func() bool { return !near() && !far() })
	later := b.claim(b.connect(0, 1), cf)
	b.expectScheduled(later)
	p.close()
	later.close()
	b.complete(cf)
}

// Releases up to protocol 11 named no layout among their pins.
func TestTheMapsOfAnotherReleaseAreReplaced(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	p := b.connect(0, 1)
	up, down := flood(p.client, p.server), flood(p.server, p.client)
	b.await(coflow.MB, up, down)
	restart := b.inject(fault.KillAgent, 0)
	for _, pattern := range []string{"layout_*", "program_*"} {
		for _, pin := range must(filepath.Glob(filepath.Join(b.pins(0), pattern))) {
			b.check(os.Remove(pin))
		}
	}
	restart()
	if b.escapes(0) != 1 || !strings.Contains(b.log(0), "another release held them") {
		t.Errorf("%d escapes are counted, and the log is:\n%s", b.escapes(0), b.log(0))
	}
	b.await(coflow.MB, up, down)
	b.eventually("the agent takes the connection up", func() bool { // It may know the connection from its peer before it holds it.
		return b.metric(0, "in_place_unclaimed_total") != "0" && b.metric(0, "in_place_connections") == "1"
	})
	b.await(coflow.MB, up, down)
	b.expectLoadsUnder(promised)
	b.finish(up, down)
	b.expectScheduled(b.connect(0, 1))
}
