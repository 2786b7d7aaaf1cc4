package inplace_test

import (
	"errors"
	"net"
	"net/netip"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// bindToDevice needs no privilege from Linux 5.7 on. It is what `curl --interface eth0` does.
func bindToDevice(_, _ string, raw syscall.RawConn) (err error) {
	raw.Control(func(fd uintptr) { err = syscall.BindToDevice(int(fd), netns.Interface) })
	return err
}

func (b *testbed) expectHeld(p pair) {
	b.Helper()
	const size = 30 * coflow.MB
	for way, took := range map[string]time.Duration{"up": b.transfer(p.client, p.server, size), "down": b.transfer(p.server, p.client, size)} {
		if least := (promised * capacity).Time(size); took < least {
			b.Errorf("30 MB went %s in %v, at %.0f times the port's capacity; escapes counted: %s and %s", way, took,
				float64(capacity.Time(size))/float64(took), b.metric(0, "in_place_escapes_total"), b.metric(1, "in_place_escapes_total"))
		}
	}
}

func TestASocketThatIsBoundToItsInterfaceIsScheduled(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, control := range map[string]func(string, string, syscall.RawConn) error{"plain": nil, "bound": bindToDevice} {
		t.Run("unclaimed and "+name, func(t *testing.T) {
			b := newTestbed(t, intercepting(2))
			var conn net.Conn
			b.check(b.network.On(0, func() (err error) {
				conn, err = (&net.Dialer{Control: control}).Dial("tcp", netip.AddrPortFrom(b.network.Addr(1), serverPort).String())
				return err
			}))
			p := pair{client: conn.(*net.TCPConn), server: must(b.servers[1].Accept()).(*net.TCPConn), to: 1}
			b.Cleanup(p.close)
			time.Sleep(300 * time.Millisecond)
			b.expectHeld(p)
		})
	}
	t.Run("claimed and then bound", func(t *testing.T) {
		b := newTestbed(t, cluster.Options{Hosts: 2})
		cf := b.register()
		p := b.claim(b.connect(0, 1), cf)
		b.check(bindToDevice("", "", must(p.client.SyscallConn())))
		b.seal(cf)
		if state := b.stateWithin(cf, 3*time.Second); state != client.Active {
			t.Errorf("the coflow is %v, and its connection is open and still claimed", state)
		}
		b.expectHeld(p)
	})
}

func TestASocketThatIsBoundToItsInterfaceCanBeClaimed(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.connect(0, 1)
	b.check(bindToDevice("", "", must(p.client.SyscallConn())))
	cf := b.register()
	b.claim(p, cf)
	b.seal(cf)
	must(p.client.Write([]byte{1}))
	must(p.server.Read(make([]byte, 1)))
	b.check(errors.Join(p.client.Close(), p.server.Close()))
	if state := b.stateWithin(cf, time.Minute); state != allRead {
		t.Errorf("the coflow is %v", state)
	}
}

// deafToResets attaches a socket filter, which any user may do, that drops each segment with the RST flag.
func deafToResets(_, _ string, raw syscall.RawConn) (err error) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 13},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 4, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)},
	}
	raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	})
	return err
}

// The limit is all that keeps one tenant from filling the kernel's table, which all tenants share.
func TestATenantHoldsNoMoreSlotsThanItsLimit(t *testing.T) {
	testenv.Long(t)
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil || files.Cur < 19_000 {
		t.Skip("this needs 19,000 files: raise `ulimit -n`")
	}
	for name, control := range map[string]func(string, string, syscall.RawConn) error{"plain": nil, "deaf": deafToResets} {
		t.Run(name, func(t *testing.T) { // The inner test ends before the next begins, to keep within 20,000 files.
			t.Run("sockets", func(t *testing.T) {
				b := newTestbed(t, intercepting(2))
				go func() {
					for conn, err := b.servers[1].Accept(); err == nil; conn, err = b.servers[1].Accept() {
						defer conn.Close()
					}
				}()
				server := netip.AddrPortFrom(b.network.Addr(1), serverPort).String()
				b.check(b.network.On(0, func() error {
					for range 9300 {
						if conn, err := (&net.Dialer{Control: control, KeepAlive: -1}).DialContext(b.ctx, "tcp", server); err == nil {
							b.Cleanup(func() { conn.Close() })
						}
					}
					return nil
				}))
				time.Sleep(10 * time.Second)
				if held := must(strconv.Atoi(b.metric(0, "in_place_connections"))); held > 8192 {
					t.Errorf("one tenant holds %d slots, and its limit is 8192", held)
				}
			})
		})
	}
}

// The kernel catches by port alone, and only a living agent lets such a connection go.
func TestAConnectionThatLeavesTheClusterIsLeftAloneWithNoAgent(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, intercepting(2))
	outside := netip.AddrPortFrom(b.network.Hub(), serverPort)
	server := must(net.Listen("tcp", outside.String()))
	defer server.Close()
	b.inject(fault.KillAgent, 0)
	time.Sleep(300 * time.Millisecond)
	p := b.dial(0, 1, outside, server)
	if took := b.transfer(p.server, p.client, 5*coflow.MB); took > 2*time.Second {
		t.Errorf("5 MB from a server outside the cluster took %v", took)
	}
}

// The configuration takes a range that includes the agents' own port. It must either be refused, or do no harm.
func TestListingTheAgentsOwnPortStopsNoStream(t *testing.T) {
	testenv.Long(t)
	o := intercepting(2)
	edit := o.Edit
	o.Edit = func(c *config.Cluster) {
		edit(c)
		_, port, _ := net.SplitHostPort(c.Hosts[1].Address)
		n := uint16(must(strconv.Atoi(port)))
		c.InPlace.UnclaimedPorts = config.Ports{{First: serverPort, Last: serverPort}, {First: n, Last: n}}
	}
	b := newTestbed(t, o)
	address := b.entrance(b.register().Ticket)
	p := b.dial(0, 1, address, b.servers[1])
	w := watchGaps(p.client, p.server)
	b.expectProgress([]*gapWatch{w}, func() { time.Sleep(10 * time.Second) })
	t.Logf("%d bytes arrived in 10 s", w.got.Load())
}
