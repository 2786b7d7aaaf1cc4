package external_test

import (
	"fmt"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Not every kernel can delay packets. So a distant store lies behind two tun devices, between which the test holds each packet.

var distantStore = netip.MustParseAddr("192.0.2.2")

// moveStoreAway makes the store's host a router with a link of any speed, so that the only queues are at the other hosts' ports.
// The far end needs its loopback: Go tries that once in a process, and without it makes every later listener one of IPv4 only.
func (b *testbed) moveStoreAway(roundTrip time.Duration, congestion string) place {
	far := must(netns.NewNamespace())
	b.Cleanup(func() { far.Close() })
	near, distant := b.openTun(b.on(storeHost)), b.openTun(far.On)
	if congestion != "" {
		congestion = "congctl " + congestion
	}
	b.run(storeHost, "sh", "-ec", fmt.Sprintf(`echo 1 >/proc/sys/net/ipv4/ip_forward; tc qdisc replace dev eth0 root pfifo limit 10000
		ip address add 192.0.2.1/24 dev tun0; ip link set tun0 up txqueuelen 20000
		nsenter --net=%s sh -ec 'ip link set lo up; ip address add %v/24 dev tun0; ip link set tun0 up txqueuelen 20000; ip route add default dev tun0 %s'`, far.Path(), distantStore, congestion))
	b.run(0, "sh", "-ec", fmt.Sprintf("ip route add %v via %v %s", distantStore, b.network.Addr(storeHost), congestion))
	go delay(near, distant, roundTrip/2)
	go delay(distant, near, roundTrip/2)
	return far.On
}

func (b *testbed) openTun(enter place) *os.File {
	var fd int
	err := enter(func() (err error) {
		if fd, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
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
	return device
}

func delay(from, to *os.File, by time.Duration) {
	type packet struct {
		due   time.Time
		bytes []byte
	}
	line := make(chan packet, 100_000)
	defer close(line)
	go func() {
		for p := range line {
			time.Sleep(time.Until(p.due))
			to.Write(p.bytes)
		}
	}()
	for {
		bytes := make([]byte, 1500)
		n, err := from.Read(bytes)
		if err != nil {
			return
		}
		line <- packet{time.Now().Add(by), bytes[:n]}
	}
}
