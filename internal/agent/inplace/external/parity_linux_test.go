package external_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A hook sees a packet before any queue, firewall or wire does. These tests play the same programs over connections that are held
// and over plain ones, on paths that lose what the hooks have seen.

// A play is what the two programs of one connection do. The client sends its request, and the server then its answer.
type play struct {
	Request, Answer int64
	Ending          ending
}

type ending int64

const (
	clientCloses ending = iota // at once after its last write, and there is no answer
	clientShuts                // for writing, and it then reads up to the end
	serverCloses               // at once after its last write
	clientResets               // after it has read the answer
	endings
)

func seededPlays(seed uint64, n int) []play {
	random, plays := rand.New(rand.NewPCG(seed, 0)), make([]play, n)
	for i := range plays {
		plays[i] = play{random.Int64N(60_000), random.Int64N(60_000), ending(random.Int64N(int64(endings)))}
	}
	return plays
}

func send(c net.Conn, size int64) error {
	_, err := io.Copy(c, &object{size: size})
	return err
}

// receive describes what a program has got: so many right bytes, and then the end if it waits for one.
func receive(c net.Conn, size int64, awaitsEnd bool) string {
	o, from := &object{size: size}, io.Reader(c)
	if !awaitsEnd {
		from = io.LimitReader(c, size)
	}
	_, err := io.Copy(o, from)
	if errors.Is(err, syscall.ECONNRESET) {
		err = syscall.ECONNRESET
	}
	return fmt.Sprintf("%d bytes, then %v", o.offset, err)
}

func (p play) asClient(c *net.TCPConn) string {
	defer c.Close()
	if err := send(c, p.Request); err != nil || p.Ending == clientCloses {
		return fmt.Sprint(err)
	}
	switch p.Ending {
	case clientShuts:
		c.CloseWrite()
	case clientResets:
		c.SetLinger(0)
	}
	return receive(c, p.Answer, p.Ending != clientResets)
}

func (p play) asServer(c *net.TCPConn) string {
	defer c.Close()
	got := receive(c, p.Request, p.Ending == clientCloses || p.Ending == clientShuts)
	if p.Ending != clientCloses {
		got += fmt.Sprint("; wrote with ", send(c, p.Answer))
	}
	if p.Ending == clientResets { // Nothing repeats a lost reset, so a keep-alive must ask for another.
		c.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 100})
		got += "; " + receive(c, 0, true)
	}
	return got
}

// perform has the first host play against a server, and returns what each client and each server has seen.
func (b *testbed) perform(plays []play, host int, port uint16) [][2]string {
	var listener net.Listener
	must(0, b.on(host)(func() (err error) {
		listener, err = netns.ListenTCP(fmt.Sprint("[::]:", port))
		return err
	}))
	defer listener.Close()
	seen, deadline := make([][2]string, len(plays)), time.Now().Add(testenv.HangsAfter(time.Minute))
	var programs sync.WaitGroup
	programs.Add(len(plays))
	go func() {
		for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
			go func() {
				defer programs.Done()
				var number int64
				c.SetDeadline(deadline)
				if binary.Read(c, binary.BigEndian, &number) == nil {
					seen[number][1] = plays[number].asServer(c.(*net.TCPConn))
				}
			}()
		}
	}()
	running := make(chan struct{}, 20)
	for number, p := range plays {
		running <- struct{}{}
		programs.Go(func() {
			defer func() { <-running }()
			var c *net.TCPConn
			must(0, b.on(0)(func() (err error) {
				c, err = net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(netip.AddrPortFrom(b.network.Addr(host), port)))
				return err
			}))
			c.SetDeadline(deadline)
			must(0, binary.Write(c, binary.BigEndian, int64(number)))
			seen[number][0] = p.asClient(c)
		})
	}
	programs.Wait()
	return seen
}

// twoQueues sends the packets with priority 1:2 through a slow queue, and has a chain for the rules that choose them.
const twoQueues = `tc qdisc replace dev eth0 root handle 1: htb default 1
	tc class add dev eth0 parent 1: classid 1:1 htb rate 200mbit burst 20k quantum 60000
	tc class add dev eth0 parent 1: classid 1:2 htb rate 8mbit burst 1 cburst 1 quantum 1500
	nft 'add table inet t; add chain inet t in { type filter hook prerouting priority 0; }'
	nft 'add chain inet t out { type filter hook postrouting priority 0; }'
`

// spoilers are commands for each host, in which $plays matches the plays' packets. They choose by counting, and not by chance.
var spoilers = map[string]string{
	"short queues": `tc qdisc replace dev eth0 parent 1:1 pfifo limit 10; tc qdisc replace dev eth0 parent 1:2 pfifo limit 0
		nft "add rule inet t out $plays tcp flags & (fin | rst) != 0 numgen inc mod 3 == 0 meta priority set 1:2"`,
	"loss": `nft "add rule inet t in $plays tcp flags & syn == 0 numgen inc mod 47 == 0 drop"
		nft "add rule inet t in $plays tcp flags & (fin | rst) != 0 numgen inc mod 4 == 0 drop"`,
	"reordering": `nft "add rule inet t out $plays numgen inc mod 7 == 0 meta priority set 1:2"`,
}

// widenUnits has a host's new connections count their windows in units of some size.
func (b *testbed) widenUnits(host, unit int) {
	b.run(host, "sh", "-ec", fmt.Sprintf("echo 4096 131072 %d >/proc/sys/net/ipv4/tcp_rmem", unit<<15))
}

// ZK8. The FIN of an upload passed the hook, the queue refused it, and the window never opened again.
func TestProgramsSeeWhatTheyWouldInPlainTCP(t *testing.T) {
	testenv.Long(t)
	testenv.Need(t, "nft")
	t.Parallel()
	const plainPort = 9000
	for name, spoiler := range spoilers {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, setup{hasPeer: true})
			b.store.Listener.Close()
			b.widenUnits(storeHost, 8192) // Much is then lost to rounding.
			ports := fmt.Sprintf("{ %d, %d, %d }", plainPort, storePort, listedPort)
			for host := range storeHost + 1 {
				b.run(host, "sh", "-ec", fmt.Sprintf("%sfor plays in 'tcp sport %s' 'tcp dport %[2]s'; do %s; done", twoQueues, ports, spoiler))
			}
			plays := seededPlays(1, 400)
			plain := b.perform(plays, storeHost, plainPort)
			for way, seen := range map[string][][2]string{
				"with an external server": b.perform(plays, storeHost, storePort),
				"between two agents":      b.perform(plays, 1, listedPort),
			} {
				for i, p := range plays {
					if seen[i] != plain[i] {
						t.Errorf("%s, %+v gives %q, and in plain TCP %q", way, p, seen[i], plain[i])
					}
				}
			}
		})
	}
}
