package inplace_test

import (
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// openTun gives a host a tun device with the address 192.0.2.(host+1), and returns the file that carries its packets.
func (b *testbed) openTun(host, mtu int) *os.File {
	var fd int
	err := b.network.On(host, func() (err error) {
		fd, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		request := must(unix.NewIfreq("tun0"))
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		return unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	})
	if err != nil {
		testenv.Missing(b, fmt.Sprint("this test needs /dev/net/tun: ", err))
	}
	device := os.NewFile(uintptr(fd), "tun0")
	b.Cleanup(func() { device.Close() })
	b.run(host, "ip", "address", "add", fmt.Sprintf("192.0.2.%d/24", host+1), "dev", "tun0")
	b.run(host, "ip", "link", "set", "tun0", "up", "mtu", fmt.Sprint(mtu))
	return device
}

func relayPackets(from io.Reader, to io.Writer) {
	packet := make([]byte, 1<<16)
	for {
		n, err := from.Read(packet)
		if err != nil {
			return
		}
		to.Write(packet[:n])
	}
}

func TestAnInterfaceWithNoLinkHeader(t *testing.T) {
	t.Parallel()
	for _, mtu := range []int{1420, 60_000} {
		t.Run(fmt.Sprint("MTU ", mtu), func(t *testing.T) {
			const size = 3 * coflow.MB
			b := newTestbed(t, cluster.Options{Hosts: 2})
			near := b.openTun(0, mtu)
			far := b.openTun(1, mtu)
			go relayPackets(near, far)
			go relayPackets(far, near)
			for host := range 2 {
				b.reconfigure(host, func(p *config.InPlace) { p.Interfaces = []string{"tun0"} })
			}
			b.check(b.AwaitLeases(b.ctx))
			cf := b.register()
			p := b.claim(b.dial(0, 1, netip.AddrPortFrom(netip.MustParseAddr("192.0.2.2"), serverPort), b.servers[1]), cf)
			b.expectScheduled(p)
			p.close()
			if got := b.complete(cf); got != 2*size {
				t.Errorf("the coflow counts %d bytes, want %d", got, 2*size)
			}

			// The reset is a segment that the agent injects, so it shows that those arrive on such an interface.
			cf = b.register()
			p = b.claim(b.dial(0, 1, p.claimFor(cf).Remote, b.servers[1]), cf)
			must(b.job.Cancel(b.ctx, cf.ID, "test"))
			b.expectReset(p)
		})
	}
}

func TestAnInterfaceThatIsMadeAgainGetsItsPrograms(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	for host := range 2 {
		first := b.openTun(host, 1420)
		b.reconfigure(host, func(p *config.InPlace) { p.Interfaces = []string{"tun0"} })
		b.check(b.AwaitLeases(b.ctx))
		b.run(host, "ip", "link", "delete", "tun0")
		first.Close()
	}
	near := b.openTun(0, 1420)
	far := b.openTun(1, 1420)
	go relayPackets(near, far)
	go relayPackets(far, near)
	for host := range 2 {
		pin := filepath.Join(b.Config.InPlace.PinsOf(cluster.HostName(host)), "link_*_"+strings.Split(b.run(host, "ip", "link", "show", "tun0"), ":")[0])
		for len(must(filepath.Glob(pin))) < 2 {
			b.check(b.ctx.Err())
			time.Sleep(20 * time.Millisecond)
		}
	}
	b.expectScheduled(b.claim(b.dial(0, 1, netip.AddrPortFrom(netip.MustParseAddr("192.0.2.2"), serverPort), b.servers[1]), b.register()))
}
