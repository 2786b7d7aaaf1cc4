package inplace_test

import (
	"encoding/binary"
	"io"
	"net/netip"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func init() {
	timedTests = append(timedTests, TestForgedCreditGainsNothing, TestLostSignalsStallNothing, TestALargeCoflowAsksForWholeFrames)
}

// A signal is a TCP header of this many bytes, with one option.
const (
	signalHeader = 60
	signalOption = 253
)

// middlebox carries the packets between hosts 0 and 1 on tun0, except for the segments that it refuses.
func (b *testbed) middlebox(passes func(from int, segment []byte) bool) pair {
	ends := []io.ReadWriter{b.openTun(0, 1500), b.openTun(1, 1500)}
	for from, end := range ends {
		go func() {
			const ipHeader, protocolAt = 20, 9
			for packet := make([]byte, 1<<16); ; {
				n, err := end.Read(packet)
				if err != nil {
					return
				}
				if packet[0] == 0x45 && packet[protocolAt] == unix.IPPROTO_TCP && passes(from, packet[ipHeader:n]) {
					setChecksum(packet[12:ipHeader], packet[ipHeader:n])
					ends[1-from].Write(packet[:n])
				}
			}
		}()
		b.reconfigure(from, func(p *config.InPlace) { p.Interfaces = []string{"tun0"} })
		b.eventually("the agent has a lease", func() bool { return b.metric(from, "agent_at_floor") == "0" })
	}
	return b.dial(0, 1, netip.AddrPortFrom(netip.MustParseAddr("192.0.2.2"), serverPort), b.servers[1])
}

func setChecksum(addresses, segment []byte) {
	clear(segment[16:18])
	sum := unix.IPPROTO_TCP + len(segment)
	for _, part := range [][]byte{addresses, segment} {
		for i, octet := range part {
			sum += int(octet) << (8 * (1 - i%2))
		}
	}
	binary.BigEndian.PutUint16(segment[16:], ^uint16((sum-1)%0xffff+1))
}

func isSignal(segment []byte) bool {
	return len(segment) == signalHeader && int(segment[12]>>4) == signalHeader/4 && segment[20] == signalOption
}

func TestPathsThatAlterHeaders(t *testing.T) {
	testenv.Long(t)
	movesLittle(t)
	for name, c := range map[string]struct {
		passes  func(from int, segment []byte) bool
		relayed string
	}{
		"clearing the urgent pointer": {func(_ int, s []byte) bool { clear(s[18:20]); return true }, "0"},
		"dropping unknown options":    {func(_ int, s []byte) bool { return !isSignal(s) }, "1"},
		"dropping them one way":       {func(from int, s []byte) bool { return from == 0 || !isSignal(s) }, "1"},
		"blanking them": {func(_ int, s []byte) bool {
			if isSignal(s) {
				clear(s[20:])
			}
			return true
		}, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
			p := b.middlebox(c.passes)
			cf := b.register()
			b.expectScheduled(b.claim(p, cf))
			b.expectRelayed(c.relayed)

			up, down := flood(b.claim(p, b.register()).client, p.server), flood(p.server, p.client)
			if got := b.complete(cf); got != 6*coflow.MB {
				t.Errorf("the coflow counts %v", got)
			}
			restart := b.inject(fault.KillAgent, 1)
			b.await(300*coflow.KB, up, down)
			began := time.Now()
			b.await(coflow.MB, up, down)
			if took := time.Since(began); took < (2 * capacity * coflow.Rate(coflow.DefaultSettings().Slice)).Time(coflow.MB) {
				t.Errorf("a megabyte took %v at the floor", took)
			}
			restart()
			b.finish(up, down)
		})
	}
}

func TestALabelIsRelayedWhereSignalsAreDropped(t *testing.T) {
	const rounds, size = 10, 20 * coflow.KB
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	p, pool := b.middlebox(func(_ int, s []byte) bool { return !isSignal(s) }), b.openPool()
	even, odd := b.register(), b.register()
	for range rounds {
		pool.order(tunnel.OpClaim, p, even)
		b.fetch(p, size)
		pool.order(tunnel.OpClaim, p, odd)
		b.fetch(p, size)
		pool.order(tunnel.OpRelease, p, odd)
	}
	b.expectCount(even, rounds*(requestSize+size))
	b.expectCount(odd, rounds*(requestSize+size))
}

func TestSignalsMayStopAndResumeWhileAConnectionRuns(t *testing.T) {
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	var blocked atomic.Bool
	p := b.middlebox(func(_ int, s []byte) bool { return !blocked.Load() || !isSignal(s) })
	s := flood(b.claim(p, b.register()).client, p.server)
	for _, relayed := range []string{"0", "1", "0"} {
		blocked.Store(relayed == "1")
		b.await(2*coflow.MB, s)
		b.expectRelayed(relayed)
	}
	b.finish(s)
}

func TestLostSignalsStallNothing(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	var signals atomic.Int64
	p := b.middlebox(func(_ int, s []byte) bool { return !isSignal(s) || signals.Add(1)%7 > 1 })
	watch := watchGaps(b.claim(p, b.register()).client, p.server)
	b.expectProgress([]*gapWatch{watch}, func() { time.Sleep(4 * time.Second) })
}

func TestTheKernelGrantsWhenNothingWaits(t *testing.T) {
	const messages, size = 20, 2 * coflow.KB
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.claim(b.connect(0, 1), b.register())
	for range messages {
		b.transfer(p.client, p.server, size)
		b.metric(0, "in_place_connections") // Meanwhile the bucket fills.
	}
	for host := range 2 {
		b.eventually("the kernel has granted most of them", func() bool {
			return must(strconv.ParseFloat(b.metric(host, "in_place_kernel_granted_bytes_total"), 64)) > float64(messages*size/2)
		})
	}
}

func TestUrgentDataArrivesAsSuch(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.claim(b.connect(0, 1), b.register())
	go func() {
		io.CopyN(p.client, noise(), int64(coflow.MB))
		must(p.client.SyscallConn()).Write(func(fd uintptr) bool { return unix.Send(int(fd), []byte("!"), unix.MSG_OOB) != unix.EAGAIN })
	}()
	must(io.CopyN(io.Discard, p.server, int64(coflow.MB)))
	urgent := make([]byte, 1)
	b.eventually("the urgent byte arrives", func() bool {
		must(p.server.SyscallConn()).Control(func(fd uintptr) { unix.Recvfrom(int(fd), urgent, unix.MSG_OOB) })
		return urgent[0] == '!'
	})
	b.transfer(p.client, p.server, coflow.MB)
}

// starve returns a connection from host 0 to host 1 that gets only its part of the slice, since its tenant fills host 1's port from host 2.
func (b *testbed) starve() pair {
	hog := b.claim(b.connect(2, 1), b.register())
	b.await(coflow.MB, flood(hog.client, hog.server))
	return b.claim(b.connect(0, 1), client.Coflow{Ticket: must(b.job.StandingTicket(b.ctx))})
}

// A program on the receiving host can read a signal's key. One on another host can borrow the receiver's address.
func TestForgedCreditGainsNothing(t *testing.T) {
	testenv.Long(t)
	for name, forger := range map[string]int{"with the key": 1, "from another host": 2} {
		t.Run(name, func(t *testing.T) {
			b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 3})
			var sniffer, raw int
			b.check(b.network.On(1, func() (err error) {
				sniffer, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.ETH_P_ALL<<8)
				return err
			}))
			defer unix.Close(sniffer)
			b.check(b.network.On(forger, func() (err error) {
				raw, err = unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
				return err
			}))
			defer unix.Close(raw)
			p := b.starve()
			s, began := flood(p.client, p.server), time.Now()

			const ipHeader, keyAt, creditAt = 20, 24, 36
			victim := b.network.Addr(0).As4()
			for packet, forged := make([]byte, 2000), 0; forged < 8 || time.Since(began) < time.Second; b.check(b.ctx.Err()) {
				n, _ := unix.Read(sniffer, packet)
				if n != ipHeader+signalHeader || [4]byte(packet[16:]) != victim || !isSignal(packet[ipHeader:n]) {
					continue
				}
				signal := packet[ipHeader:n]
				binary.BigEndian.PutUint32(signal[creditAt:], binary.BigEndian.Uint32(signal[creditAt:])+100_000_000)
				if forger != 1 {
					signal[keyAt]++
				}
				setChecksum(packet[12:ipHeader], signal)
				unix.Sendto(raw, packet[:n], 0, &unix.SockaddrInet4{Addr: victim})
				forged++
			}
			if got := s.received.Load(); got > int64(0.2*float64(capacity.Over(time.Since(began)))) {
				t.Errorf("%d bytes have passed", got)
			}
		})
	}
}

// On these ports a large coflow's frame takes 2.5 ms, and its window 3.5. The rest of the window is not worth an ask of its own.
func TestALargeCoflowAsksForWholeFrames(t *testing.T) {
	const readyAt, wantAt, halfAFrame = 28, 32, 1250 * time.Microsecond
	b := newTestbed(t, scaled(cluster.Options{Hosts: 2}, 1000))
	var want uint32
	var asks, scraps atomic.Int64
	p := b.claim(b.middlebox(func(from int, s []byte) bool {
		if from == 0 && isSignal(s) {
			more := int32(binary.BigEndian.Uint32(s[wantAt:]) - want)
			want += uint32(more)
			if more > 0 {
				asks.Add(1)
			}
			leavesSome := int32(binary.BigEndian.Uint32(s[readyAt:])-want) > 0
			if more > 0 && leavesSome && coflow.Bytes(more) < capacity.Over(halfAFrame) {
				scraps.Add(1)
			}
		}
		return true
	}), b.register())
	s := flood(p.client, p.server)
	b.await(2*coflow.MB, s)
	asks.Store(0)
	scraps.Store(0)
	b.await(10*coflow.MB, s)
	t.Logf("%d of %d asks were for less than half a frame", scraps.Load(), asks.Load())
	if scraps.Load() > asks.Load()/8 {
		t.Error("that is over an eighth")
	}
	b.finish(s)
}
