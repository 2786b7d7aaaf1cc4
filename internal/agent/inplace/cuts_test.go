package inplace_test

import (
	"encoding/json"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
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

// TCP would otherwise wait three seconds before it repeats one of the connection's first segments.
func TestALostSynAckIsNotTakenForARoundTrip(t *testing.T) {
	movesLittle(t)
	s := newLossySwitch(t, cluster.Options{Hosts: 2})
	s.claim(s.connect(0, 1), s.register())
	s.drop(1, fmt.Sprint("tcp sport ", serverPort, " tcp flags syn numgen inc mod 1000 0"))
	p := s.claim(s.connect(0, 1), s.register())
	if tcpInfo(p.server).Total_retrans == 0 {
		t.Fatal("no SYN-ACK was lost")
	}
	if timeout := time.Duration(tcpInfo(p.client).Rto) * time.Microsecond; timeout >= time.Second {
		t.Errorf("TCP would repeat a segment after %v", timeout)
	}
	s.transfer(p.client, p.server, 100*coflow.KB)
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

// The route's rto_min keeps TCP from trying again by itself (T310).
func TestASegmentThatItsHostsQueueRefusesIsSentAgain(t *testing.T) {
	movesLittle(t)
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 2})
	b.run(0, "ip", "route", "add", b.network.Addr(1).String(), "dev", netns.Interface, "rto_min", "100s")
	p := b.claim(b.connect(0, 1), b.register())
	b.transfer(p.client, p.server, coflow.KB)
	tc := func(object, rest string) string {
		return b.run(0, strings.Fields(fmt.Sprint("tc ", object, " dev ", netns.Interface, " ", rest))...)
	}
	b.eventually("all is acknowledged", func() bool { return tcpInfo(p.client).Unacked == 0 })
	tc("qdisc replace", "root tbf rate 1gbit burst 900 limit 100000") // It refuses any longer packet.
	must(p.client.Write(make([]byte, 1000)))
	b.eventually("TCP has tried five times", func() bool {
		var queues []struct{ Drops int }
		b.check(json.Unmarshal([]byte(tc("-json -stats qdisc show", "root")), &queues))
		return queues[0].Drops >= 5
	})
}

// TCP does not count time-outs behind a shut window, and so lets nobody undo their back-off.
func TestAWindowOpensForASegmentThatHasTimedOut(t *testing.T) {
	movesLittle(t)
	s := newLossySwitch(t, cluster.Options{Hosts: 2, Edit: func(c *config.Cluster) { c.Hosts[0].Capacity = config.Rate(slowCapacity) }})
	p := s.claim(s.connect(0, 1), s.register())
	s.transfer(p.client, p.server, coflow.KB)
	s.drop(0, fmt.Sprint("tcp dport ", serverPort, " ip length gt 300"))
	s.eventually("all is acknowledged", func() bool { return tcpInfo(p.client).Unacked == 0 })
	must(p.client.Write(make([]byte, 300)))
	s.eventually("the segment has left", func() bool { return tcpInfo(p.client).Unacked > 0 })
	s.drop(0, "ip daddr "+s.network.Addr(1).String())
	must(p.client.Write(make([]byte, 10*coflow.KB)))
	s.eventually("TCP counts a time-out", func() bool {
		info := tcpInfo(p.client)
		if info.Retransmits == 0 && info.Backoff >= 3 {
			t.Fatalf("TCP has a window of %d, and waits for %d µs", info.Snd_wnd, info.Rto)
		}
		return info.Retransmits > 0
	})
}
