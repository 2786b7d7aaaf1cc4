package external_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/external"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Each stall that these tests look for lasted over a minute, and a sound run takes about a second.
const stallsAfter = 30 * time.Second

func (b *testbed) expectNoStall(call func() error) {
	b.Helper()
	ended := make(chan error, 1)
	go func() { ended <- call() }()
	select {
	case err := <-ended:
		b.check(err)
	case <-time.After(stallsAfter):
		b.Fatal("the transfer has stalled")
	}
}

// list gives etl a cap, and waits until the first host's kernel has just these entries.
func (b *testbed) list(limit coflow.Rate, entries ...string) {
	quoted := ""
	for _, entry := range entries {
		quoted += fmt.Sprintf("%q,", entry)
	}
	b.apply(fmt.Sprintf("external = [%s]\n[tenants.dev]\n[tenants.bi]\n[tenants.etl]\ncap = '%s'", quoted, must(config.Rate(limit).MarshalText())), true)
	b.await("the agent had its list", func() bool {
		return len(must(must(b.Caller(0)).InPlace(b.ctx)).Diagnosis.External) == len(entries)
	})
}

// ZW1, ZK6, ZK14 and ZG2. All that had passed unheld became a debt, and no connection of the user moved until that was paid.
func TestBytesThatNobodyHeldAreNoDebt(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const other, bulk = "192.0.2.1", 30 * coflow.MB
	for name, moveUnheld := range map[string]func(*testbed, *client){
		"the host only observed": func(b *testbed, c *client) {
			b.setMode(coflow.Observe)
			b.together(8, func() error { return c.get(bulk) })
			b.setMode(coflow.Enforce)
			b.await("the cap bound", func() bool { return b.fetchLarge(etl) > lowCap.Time(large/2) })
			from := b.moved.Load()
			defer c.fetchWithoutEnd(8)()
			b.await("the old windows were used", func() bool { return b.moved.Load() > from+int64(4*coflow.MB) })
		},
		"the server was not listed": func(b *testbed, c *client) {
			b.list(lowCap, other)
			b.check(c.get(bulk))
			b.list(lowCap, other, b.storeAddress.String())
			b.expectNoStall(func() error { return c.get(1) })
		},
		"the address was translated": func(b *testbed, _ *client) {
			testenv.Need(b, "nft")
			b.run(0, "nft", fmt.Sprintf(`add table ip t; add chain ip t out { type nat hook output priority -100; }
				add rule ip t out tcp dport 444 dnat to %v`, b.storeAddress))
			b.check(b.clientIn(b.on(0), etl, netip.AddrPortFrom(b.storeAddress.Addr(), 444)).get(bulk))
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, setup{isPlain: true})
			b.list(lowCap, other, b.storeAddress.String())
			c := b.client(etl)
			b.check(c.get(coflow.KB))
			moveUnheld(b, c)
			b.expectNoStall(func() error { return b.client(etl).get(100 * coflow.KB) })
		})
	}
}

// fetchWithoutEnd starts downloads that only finish ends.
func (c *client) fetchWithoutEnd(n int) (finish func()) {
	var bodies []io.Closer
	for range n {
		answer := must(c.call("GET", 1000*coflow.GB, nil))
		bodies = append(bodies, answer.Body)
		go (&object{size: answer.ContentLength, progress: &c.downloaded}).verify(answer.Body)
	}
	return func() {
		for _, body := range bodies {
			body.Close()
		}
	}
}

// replaceStore puts a bare listener in the store's place. Its function opens a connection of etl's to that.
func (b *testbed) replaceStore() (listener net.Listener, dial func() net.Conn) {
	b.store.Listener.Close()
	b.check(b.atStore(func() (err error) {
		listener, err = netns.ListenTCP(b.storeAddress.String())
		return err
	}))
	b.Cleanup(func() { listener.Close() })
	transport := b.client(etl).http.Transport.(*http.Transport)
	return listener, func() net.Conn { return must(transport.DialContext(b.ctx, "", "")).(*countedConn).Conn }
}

// pairs returns the near end and the far end of so many connections with the store's host.
func (b *testbed) pairs(n int) (all [][2]*net.TCPConn) {
	listener, dial := b.replaceStore()
	for range n {
		near, far := dial(), must(listener.Accept())
		b.Cleanup(func() { near.Close(); far.Close() })
		all = append(all, [2]*net.TCPConn{near.(*net.TCPConn), far.(*net.TCPConn)})
	}
	return all
}

// ZW1. The first windows of this crowd are a minute and a half of its cap.
func TestACrowdsFirstWindowsAreSoonForgiven(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, setup{isPlain: true})
	b.list(lowCap/20, b.storeAddress.String())
	crowd := b.pairs(401)
	fetch := func(p [2]*net.TCPConn, size int64) error {
		go send(p[1], size)
		return (&object{size: size}).verify(io.LimitReader(p[0], size))
	}
	for _, p := range crowd[1:] {
		go fetch(p, 2800)
	}
	b.expectNoStall(func() error { return fetch(crowd[0], 50_000) })
}

// ZW19. The edge from before went on standing, although the server had since been offered far more.
func TestListingAServerAgainShrinksNoWindow(t *testing.T) {
	b := newTestbed(t, setup{isPlain: true})
	const other = "192.0.2.1"
	b.list(b.capacity, other, b.storeAddress.String())
	end, c := b.capture(), b.client(etl)
	b.check(c.get(100 * coflow.KB))
	b.list(b.capacity, other)
	b.check(c.get(coflow.KB))
	b.list(b.capacity, other, b.storeAddress.String())
	b.check(c.get(500 * coflow.KB))
	b.expectUsual(end())
}

// ZW13. A turn was lost with the interface, and its connection never asked for another.
func TestConnectionsGoOnOverANewInterface(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, setup{})
	b.list(4*lowCap, b.storeAddress.String())
	var clients [8]*client
	for i := range clients {
		clients[i] = b.client(etl)
		defer clients[i].fetchWithoutEnd(1)()
	}
	b.await("the connections waited for turns", func() bool { return b.moved.Load() > 500e3 })
	b.check(b.network.Replug(0))
	b.await("the cap bound again", func() bool {
		return b.together(1, func() error { return b.client(etl).get(large / 8) }) > lowCap.Time(large/16)
	})
	var goals [len(clients)]int64
	for i, c := range clients {
		goals[i] = c.downloaded.Load() + 400e3 // That is over a minute's trickle.
	}
	b.expectNoStall(func() error {
		for i, c := range clients {
			for c.downloaded.Load() < goals[i] && b.ctx.Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
		}
		return nil
	})
}

// ZK10. Linux 6.1 to 6.18 add the waits up, and test/kernels/run boots two of those. On any kernel, a sender that has probed a shut
// window must soon be offered room for a whole buffer.
func TestShortWaitsDoNotAddUpToATimeOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const timeout, wholeBuffer = 6 * time.Second, 60_000
	for name, sender := range map[string]int{"uploads": 0, "downloads": 1} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, setup{isPlain: true})
			b.list(lowCap, b.storeAddress.String())
			b.widenUnits(0, 8192)
			b.widenUnits(storeHost, 8192)
			pairs := b.pairs(12)
			var senders sync.WaitGroup
			until := time.Now().Add(2 * timeout)
			for _, p := range pairs {
				from, to := p[sender], p[1-sender]
				from.SetDeadline(until)
				from.SetWriteBuffer(100_000)
				b.check(must(from.SyscallConn()).Control(func(fd uintptr) {
					b.check(syscall.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds())))
				}))
				var longestRun atomic.Int64
				go watchRuns(to, &longestRun)
				senders.Go(func() {
					if err := send(from, 1<<40); !errors.Is(err, os.ErrDeadlineExceeded) {
						t.Errorf("a sender has ended with %v", err)
					} else if n := longestRun.Load(); n < wholeBuffer {
						t.Errorf("a sender could never send more than %d bytes at a stretch", n)
					}
				})
			}
			senders.Wait()
		})
	}
}

// watchRuns reads to the end, and notes the most that has come with no pause of 100 ms.
func watchRuns(c net.Conn, longest *atomic.Int64) {
	buffer := make([]byte, 1<<16)
	for run, last := int64(0), time.Now(); ; last = time.Now() {
		n, err := c.Read(buffer)
		if err != nil {
			return
		}
		if time.Since(last) > 100*time.Millisecond {
			run = 0
		}
		run += int64(n)
		longest.Store(max(longest.Load(), run))
	}
}

func TestTheAccountsOfTheLastReleaseAreTakenOver(t *testing.T) {
	b := newTestbed(t, setup{})
	c := b.client(etl)
	b.check(c.get(100 * coflow.KB))
	restart := b.killAgent()
	b.check(c.get(200 * coflow.KB))
	pins := b.Config.InPlace.PinsOf(cluster.HostName(0))
	b.check(os.Rename(must(filepath.Glob(filepath.Join(pins, "external_layout_*")))[0], filepath.Join(pins, external.ReleasedLayout)))
	restart()
	b.expectUsage("etl")
}

// exchange has a new connection carry a request and then an answer.
func (b *testbed) exchange(listener net.Listener, dial func() net.Conn, request, answer int64) {
	var server sync.WaitGroup
	defer server.Wait()
	server.Go(func() {
		far := must(listener.Accept())
		defer far.Close()
		must(0, errors.Join((&object{size: request}).verify(io.LimitReader(far, request)), send(far, answer)))
	})
	near := dial()
	defer near.Close()
	b.check(errors.Join(send(near, request), (&object{size: answer}).verify(near)))
}

// YR4, and ZK15. Each connection had two segments each way, whatever its owner owed.
func TestConnectionsThatFitTheirFirstWindowsKeepToTheCap(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const size, connections = 2000, 400
	for name, c := range map[string]struct {
		request, answer int64
		isAbsent        bool
	}{"uploads": {size, 1, false}, "downloads": {1, size, false}, "uploads with no agent": {size, 1, true}, "downloads with no agent": {1, size, true}} {
		t.Run(name, func(t *testing.T) {
			b, count := newTestbed(t, setup{}), coflow.Bytes(connections)
			if c.isAbsent {
				b.killAgentUnderLowCap()
				count /= 4
			} else {
				b.awaitLowCap()
			}
			listener, dial := b.replaceStore()
			began := time.Now()
			for range count {
				b.exchange(listener, dial, c.request, c.answer)
			}
			if took, least := time.Since(began), lowCap.Time(count*size*3/4-60*coflow.KB); took < least {
				t.Errorf("the connections took %v, want at least %v", took, least)
			}
		})
	}
}
