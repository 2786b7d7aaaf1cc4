package inplace_test

import (
	"fmt"
	"net"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
)

// A lossySwitch drops packets where neither host can see it.
type lossySwitch struct {
	*testbed
	table string
}

func newLossySwitch(t *testing.T, o cluster.Options) lossySwitch {
	b := newTestbedOn(t, netns.Config{Congestion: "cubic", MTU: 1500}, o)
	b.run(0, "ip", "link", "set", netns.Interface, "gso_max_segs", "1")
	s := lossySwitch{b, fmt.Sprint("bridge losses", b.network.Hub().As4()[1])}
	s.nft("add table %s")
	s.nft("add chain %s drops { type filter hook forward priority 0; }")
	t.Cleanup(func() { s.nft("delete table %s") })
	return s
}

func (s lossySwitch) nft(command string) {
	if out, err := exec.Command("nft", fmt.Sprintf(command, s.table)).CombinedOutput(); err != nil {
		s.Fatalf("%s: %v: %s", command, err, out)
	}
}

func (s lossySwitch) drop(from int, match string) {
	s.nft("add rule %s drops ip saddr " + s.network.Addr(from).String() + " " + match + " drop")
}

func (s lossySwitch) heal() { s.nft("flush table %s") }

func tcpInfo(conn *net.TCPConn) (info *unix.TCPInfo) {
	must(conn.SyscallConn()).Control(func(fd uintptr) { info = must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)) })
	return info
}

// TCP would otherwise wait for as long as the cut took, before it repeats the next segment that is lost (T330).
func TestACutIsNotTakenForARoundTrip(t *testing.T) {
	movesLittle(t)
	const short, long = 1000, 1200 // TCP cannot merge them.
	for name, lostUpTo := range map[string]int{"by its timestamp": 0, "by a selective ACK": long - 1} {
		t.Run(name, func(t *testing.T) {
			s := newLossySwitch(t, cluster.Options{Hosts: 2})
			p := s.claim(s.connect(0, 1), s.register())
			s.transfer(p.client, p.server, 100*coflow.KB)
			acknowledged := func() bool { return tcpInfo(p.client).Unacked == 0 }
			s.eventually("all is acknowledged", acknowledged)

			s.drop(1, fmt.Sprint("tcp sport ", serverPort))
			s.drop(0, fmt.Sprint("tcp dport ", serverPort, " ip length le ", lostUpTo))
			for _, size := range []int64{short, short, long} {
				goal := bytesSent(p.client) + size
				must(p.client.Write(make([]byte, size)))
				s.eventually("the segment has left", func() bool { return bytesSent(p.client) >= goal })
			}
			s.drop(0, fmt.Sprint("tcp dport ", serverPort))
			time.Sleep(4 * time.Second)
			s.heal()
			s.eventually("all is acknowledged", acknowledged)
			if rtt := time.Duration(tcpInfo(p.client).Rtt) * time.Microsecond; rtt > 250*time.Millisecond { // A sample counts for an eighth.
				t.Errorf("TCP takes the round trip for %v", rtt)
			}
		})
	}
}

// BBR could otherwise go on at the few segments that the whole cut has delivered.
func TestBBRForgetsItsRateInACut(t *testing.T) {
	movesLittle(t)
	s := newLossySwitch(t, cluster.Options{Hosts: 2})
	p, bystander := s.claim(s.connect(0, 1), s.register()), s.connect(0, 1)
	hasRate := func(conn *net.TCPConn) (has bool) {
		must(conn.SyscallConn()).Control(func(fd uintptr) {
			has = must(unix.GetsockoptTCPCCBBRInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_CC_INFO)).Bw_lo > 0
		})
		return has
	}
	ends := map[*net.TCPConn]*net.TCPConn{p.client: p.server, bystander.client: bystander.server}
	for client, server := range ends {
		var err error
		must(client.SyscallConn()).Control(func(fd uintptr) { err = netns.SetCongestionControl(fd, "bbr") })
		if err != nil {
			t.Skip("this kernel has no BBR:", err)
		}
		s.transfer(client, server, 100*coflow.KB)
	}
	s.drop(1, fmt.Sprint("tcp sport ", serverPort))
	for client, server := range ends {
		s.transfer(client, server, coflow.KB)
	}
	s.eventually("BBR has started afresh", func() bool { return !hasRate(p.client) && tcpInfo(bystander.client).Retransmits > 2 })
	if !hasRate(bystander.client) {
		t.Error("a connection that nobody has claimed was changed")
	}
	s.heal()
	s.eventually("BBR has a rate again", func() bool {
		s.transfer(p.client, p.server, 100*coflow.KB)
		return hasRate(p.client)
	})
}
