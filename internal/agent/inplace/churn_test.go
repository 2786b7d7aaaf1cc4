package inplace_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

var (
	seed  = flag.Uint64("seed", 1, "of the churn")
	churn = flag.Duration("churn", 8*time.Second, "how long it lasts")
)

var startOfNoise = sync.OnceValues(func() ([]byte, rand.ChaCha8) {
	start, rest := make([]byte, 16<<20), noise().(*rand.ChaCha8)
	rest.Read(start)
	return start, *rest
})

// keptNoise has the bytes of noise, but draws their start only once. Drawing it for each of many fetches keeps the readers
// from their cores, and a test would take their wait for a stall.
func keptNoise() io.Reader {
	start, rest := startOfNoise()
	return io.MultiReader(bytes.NewReader(start), &rest)
}

// serveNoise answers each request, which is a size, with that many bytes.
func serveNoise(server net.Listener) {
	for {
		conn, err := server.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			for size := int64(0); binary.Read(conn, binary.BigEndian, &size) == nil; {
				io.CopyN(conn, keptNoise(), size)
			}
		}()
	}
}

func fetch(conn net.Conn, size int64) error {
	var count atomic.Int64
	err := binary.Write(conn, binary.BigEndian, size)
	if err == nil {
		err = verifyAgainst(keptNoise(), io.LimitReader(conn, size), &count)
	}
	if err != io.EOF || count.Load() != size {
		return fmt.Errorf("%d of %d bytes came from %v: %w", count.Load(), size, conn.RemoteAddr(), err)
	}
	return nil
}

// visit makes a connection, and takes it through a few coflows. A claim may fail while an agent is down.
func (b *testbed) visit(dice *rand.Rand, coflows []client.Coflow) (claims int, err error) {
	from := dice.IntN(len(b.servers))
	to := (from + 1 + dice.IntN(len(b.servers)-1)) % len(b.servers)
	conn, err := b.network.Dial(b.ctx, from, netip.AddrPortFrom(b.network.Addr(to), serverPort).String())
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	deadline, _ := b.ctx.Deadline()
	conn.SetDeadline(deadline)
	p := pair{client: conn.(*net.TCPConn), from: from, to: to}
	for range 1 + dice.IntN(3) {
		claim := p.claimFor(coflows[dice.IntN(len(coflows))])
		caller, _ := b.Caller(from) // Its agent may be rewriting the file.
		if caller.Claim(b.ctx, claim) != nil {
			time.Sleep(20 * time.Millisecond)
			return claims, nil
		}
		claims++
		err = errors.Join(err, fetch(conn, dice.Int64N(1<<dice.IntN(19))))
		if dice.IntN(3) == 0 {
			caller.Release(b.ctx, claim)
			err = errors.Join(err, fetch(conn, dice.Int64N(1<<dice.IntN(17))))
		}
	}
	return claims, err
}

func TestChurnUnderFaultsBreaksAndLeaksNothing(t *testing.T) {
	testenv.Long(t)
	t.Run("only claims", func(t *testing.T) { testChurn(t, cluster.Options{Hosts: 3}) })
	t.Run("unclaimed connections too", func(t *testing.T) { testChurn(t, intercepting(3)) })
}

func testChurn(t *testing.T, o cluster.Options) {
	o.Faulty = true
	// The links are slower than the ports, and drop packets.
	links := netns.Config{Rate: capacity * 0.9, Queue: 5 * time.Millisecond, Congestion: "cubic"}
	b := newTestbedOn(t, links, o)
	coflows := []client.Coflow{b.register(), b.register(), b.register()}
	for _, server := range b.servers {
		go serveNoise(server)
	}
	ctx, stop := context.WithTimeout(b.ctx, *churn)
	defer stop()
	var clients sync.WaitGroup
	var claims atomic.Int64
	for i := range uint64(12) {
		clients.Go(func() {
			for dice := rand.New(rand.NewPCG(*seed, i)); ctx.Err() == nil; {
				n, err := b.visit(dice, coflows)
				claims.Add(int64(n))
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	kinds := []fault.Kind{fault.KillAgent, fault.KillAgent, fault.PauseAgent, fault.BreakLinks, fault.KillCoordinators}
	for dice := rand.New(rand.NewPCG(*seed, 99)); ctx.Err() == nil; {
		time.Sleep(time.Duration(dice.IntN(700)) * time.Millisecond)
		kind := kinds[dice.IntN(len(kinds))]
		target := dice.IntN(len(b.servers))
		if kind == fault.KillCoordinators {
			target = 0
		}
		mend := b.inject(kind, target)
		time.Sleep(time.Duration(dice.IntN(500)) * time.Millisecond)
		mend()
	}
	clients.Wait()
	began := time.Now()
	for _, cf := range coflows {
		b.complete(cf)
	}
	b.expectNothingLeft()
	t.Logf("%d claims; the coflows took %v to complete", claims.Load(), time.Since(began))
	if claims.Load() == 0 || time.Since(began) > 45*time.Second {
		t.Error("no claim succeeded, or a flow was left to time out after a minute")
	}
}

func TestUnusualHosts(t *testing.T) {
	testenv.Long(t)
	const strictFirewall = "add table inet t; add chain inet t in { type filter hook input priority 0; }; " +
		"add rule inet t in ct state invalid drop"
	for name, c := range map[string]struct {
		mtu   int
		setup []string
	}{
		"jumbo frames":      {9000, []string{"true"}},
		"the largest scale": {0, []string{"sysctl", "net.ipv4.tcp_rmem=4096 131072 1073741824"}},
		"no scale":          {0, []string{"sysctl", "net.ipv4.tcp_window_scaling=0", "net.ipv4.tcp_sack=0"}},
		"strict paths":      {0, []string{"sysctl", "net.ipv4.conf.all.rp_filter=1"}},
		"a strict firewall": {0, []string{"nft", strictFirewall}},
		"no offloads":       {0, []string{"ethtool", "--offload", netns.Interface, "tx", "off", "rx", "off"}},
	} {
		t.Run(name, func(t *testing.T) {
			testenv.Need(t, c.setup[0])
			const size = 2 * coflow.MB
			b := newTestbedOn(t, netns.Config{MTU: c.mtu}, cluster.Options{Hosts: 2})
			b.run(0, c.setup...)
			b.run(1, c.setup...)
			b.servers[1].Close() // A listener takes its buffers' sizes when it opens.
			b.servers[1] = b.listen(1, serverPort)
			cf := b.register()
			p := b.claim(b.connect(0, 1), cf)
			for _, took := range []time.Duration{b.transfer(p.client, p.server, size), b.transfer(p.server, p.client, size)} {
				t.Log(took)
				if least := (promised * capacity).Time(size); took < least {
					t.Errorf("a transfer took %v, want at least %v", took, least)
				}
			}
			b.expectRelayed("0")
			p.close()
			if got := b.complete(cf); got != 2*size {
				t.Errorf("the coflow counts %d bytes, want %d", got, 2*size)
			}
		})
	}
}
