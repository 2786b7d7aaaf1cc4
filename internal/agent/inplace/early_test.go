package inplace_test

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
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

// A claimPool is a pool with one order at a time.
type claimPool struct {
	*testbed
	pool *tunnel.Pool
}

func (b *testbed) openPool() claimPool { return b.openPoolOn(0) }

func (b *testbed) openPoolOn(host int) claimPool {
	pool := must(b.caller(host).OpenPool(b.ctx))
	b.Cleanup(pool.Close)
	return claimPool{b, pool}
}

func (c claimPool) give(op tunnel.Op, p pair, cf client.Coflow) tunnel.Event {
	claim := p.claimFor(cf)
	c.check(c.pool.Send(tunnel.Order{Op: op, ID: 1, Ticket: claim.Ticket, Local: claim.Local, Remote: claim.Remote, Host: claim.Host}))
	return must(c.pool.Next())
}

func (c claimPool) order(op tunnel.Op, p pair, cf client.Coflow) {
	c.Helper()
	if answer := c.give(op, p, cf); answer.Kind == tunnel.Broken {
		c.Fatalf("the %s: %v", op, &answer.Error)
	}
}

const requestSize = 100

func (b *testbed) fetch(p pair, size coflow.Bytes) time.Duration {
	b.Helper()
	b.transfer(p.client, p.server, requestSize)
	return b.transfer(p.server, p.client, size)
}

func (b *testbed) expectCount(cf client.Coflow, want coflow.Bytes) {
	b.Helper()
	if got := b.complete(cf); got != want {
		b.Errorf("coflow %d counts %d bytes, want %d", cf.ID, got, want)
	}
}

// Each request follows its claim at once, and so races that to the server.
func TestEachAnswerBelongsToTheClaimOfItsRequest(t *testing.T) {
	const rounds, size = 60, 20 * coflow.KB
	b := newTestbed(t, cluster.Options{Hosts: 2})
	pool, p := b.openPool(), b.connect(0, 1)
	coflows := []client.Coflow{b.register(), b.register(), b.register()}
	for round := range rounds {
		cf := coflows[round%len(coflows)]
		pool.order(tunnel.OpClaim, p, cf)
		b.fetch(p, size)
		switch round % 4 {
		case 1:
			pool.order(tunnel.OpRelease, p, client.Coflow{})
		case 3:
			p.close()
			p = b.connect(0, 1)
		}
	}
	for _, cf := range coflows {
		b.expectCount(cf, rounds/3*(requestSize+size))
	}
	if b.metric(0, "in_place_early_answers_total") == "0" {
		t.Error("no claim was answered early")
	}
}

// The server's first byte comes before its claim has a flow for it.
func TestUploadsOfPromisedClaimsAreReadAndCounted(t *testing.T) {
	const rounds, size = 60, 20 * coflow.KB
	b := newTestbed(t, cluster.Options{Hosts: 2})
	pool, p := b.openPool(), b.connect(0, 1)
	answered, silent, unread := b.register(), b.register(), b.register()
	for range rounds / 2 {
		pool.order(tunnel.OpClaim, p, answered)
		b.transfer(p.client, p.server, size)
		b.transfer(p.server, p.client, 1)
		pool.order(tunnel.OpClaim, p, silent)
		must(p.client.Write(make([]byte, size)))
		pool.order(tunnel.OpRelease, p, client.Coflow{})
		must(io.CopyN(io.Discard, p.server, int64(size)))
	}
	b.expectCount(answered, rounds/2*(size+1))
	b.expectCount(silent, rounds/2*size)
	pool.order(tunnel.OpClaim, p, unread)
	must(p.client.Write(make([]byte, size)))
	pool.order(tunnel.OpRelease, p, client.Coflow{})
	b.seal(unread)
	must(io.CopyN(io.Discard, p.server, int64(size-1)))
	b.expectActive(unread)
	must(p.server.Read(make([]byte, 1)))
	b.expectCount(unread, size)
	b.expectNothingLeft()
}

// The server's agent stands still, so only an early answer can come. Its kernel must hold the server, and say where the claim begins.
func TestAClaimIsHeldAndCountedBeforeTheServersAgentHearsOfIt(t *testing.T) {
	testenv.Long(t)
	movesLittle(t)
	const size = 600 * coflow.KB // The floor may pay a third of that at once.
	for name, c := range map[string]struct {
		released, closed bool
		killed           []int
	}{
		"released":                  {released: true},
		"its server's agent dies":   {killed: []int{1}},
		"released, both agents die": {released: true, killed: []int{0, 1}},
		"it closes meanwhile":       {released: true, closed: true, killed: []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			first, second, pool, p := b.register(), b.register(), b.openPool(), b.connect(0, 1)
			pool.order(tunnel.OpClaim, p, first)
			b.fetch(p, size)
			if c.released {
				pool.order(tunnel.OpRelease, p, client.Coflow{})
				b.expectNothingLeft()
			}
			resume := b.inject(fault.PauseAgent, 1)
			pool.order(tunnel.OpClaim, p, second)
			var restarts []func()
			for _, host := range c.killed {
				restarts = append(restarts, b.inject(fault.KillAgent, host))
			}
			if took := b.fetch(p, size); took < 200*time.Millisecond { // The floor needs 300 ms, and the port itself 60.
				t.Errorf("%d bytes took %v, so the server was not held to the floor", size, took)
			}
			fetches := coflow.Bytes(1)
			if c.closed {
				p.close()
			}
			resume()
			for _, restart := range restarts {
				restart()
			}
			b.check(b.AwaitLeases(b.ctx))
			if !c.closed {
				b.fetch(p, size)
				p.close()
				fetches++
			}
			b.expectCount(first, requestSize+size)
			b.expectCount(second, fetches*(requestSize+size))
		})
	}
}

// twoWithoutSignals returns two new connections on a path that drops all signals, so that the kernels cannot pair by themselves.
func (b *testbed) twoWithoutSignals() (first, second pair) {
	first = b.middlebox(func(_ int, s []byte) bool { return !isSignal(s) })
	return first, b.dial(0, 1, first.client.RemoteAddr().(*net.TCPAddr).AddrPort(), b.servers[1])
}

// The server's kernel does not know the connection, and so could not hold the answer.
func TestWithoutSignalsANewConnectionsRequestWaitsForTheServersAgent(t *testing.T) {
	testenv.Long(t)
	const size = 100 * coflow.KB
	b := newTestbed(t, cluster.Options{Hosts: 2})
	first, p := b.twoWithoutSignals()
	cf, pool := b.register(), b.openPool()
	pool.order(tunnel.OpClaim, first, cf)
	resume := b.inject(fault.PauseAgent, 1)
	pool.order(tunnel.OpClaim, p, cf)
	restart := b.inject(fault.KillAgent, 1)
	must(p.client.Write([]byte{1}))
	p.server.SetReadDeadline(time.Now().Add(time.Second))
	if _, err := p.server.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the server's read returned %v while its agent was down", err)
	}
	p.server.SetReadDeadline(time.Time{})
	resume()
	restart()
	must(p.server.Read(make([]byte, 1)))
	b.transfer(p.server, p.client, size)
	first.close()
	p.close()
	b.expectCount(cf, 1+size)
}

// The server now accepts a connection only once it has bytes, so its host never has the socket.
func TestALateRefusalLetsASoundConnectionGoAndTheNextClaimHearsWhy(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf, pool := b.register(), b.openPool()
	pool.order(tunnel.OpClaim, b.connect(0, 1), b.register())
	b.control(b.servers[1].(syscall.Conn), func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 60) })
	dial := func() pair {
		conn := must(b.network.Dial(b.ctx, 0, netip.AddrPortFrom(b.network.Addr(1), serverPort).String()))
		b.Cleanup(func() { conn.Close() })
		return pair{client: conn.(*net.TCPConn), to: 1}
	}
	p := dial()
	pool.order(tunnel.OpClaim, p, cf)
	must(p.client.Write([]byte{1}))
	defer context.AfterFunc(b.ctx, func() { b.servers[1].Close(); p.client.Close() })()
	server := must(b.servers[1].Accept())
	defer server.Close()
	must(server.Read(make([]byte, 1)))
	b.transfer(server, p.client, 100*coflow.KB)
	if escapes := b.metric(0, "in_place_escapes_total"); escapes != "1" {
		t.Errorf("%s escapes are counted", escapes)
	}
	if answer := pool.give(tunnel.OpClaim, dial(), cf); answer.Code != tunnel.ClientFailed {
		t.Errorf("the next claim got %+v", answer)
	}
	b.seal(cf)
	if state := b.stateWithin(cf, 20*time.Second); state == allRead || !state.Ended() {
		t.Errorf("the coflow is %v", state)
	}
}

// The server's agent hears of the claim only after its coflow has completed.
func TestAPromisedClaimsConnectionOutlivesItsCoflow(t *testing.T) {
	testenv.Long(t)
	const size = 100 * coflow.KB
	b := newTestbed(t, cluster.Options{Hosts: 2})
	first, second, pool, p := b.register(), b.register(), b.openPool(), b.connect(0, 1)
	pool.order(tunnel.OpClaim, p, first)
	b.fetch(p, size)
	resume := b.inject(fault.PauseAgent, 1)
	pool.order(tunnel.OpClaim, p, second)
	restart := b.inject(fault.KillAgent, 1)
	b.fetch(p, size)
	pool.order(tunnel.OpRelease, p, client.Coflow{})
	must(b.job.SealAndWait(b.ctx, second.ID, client.Seal{Tunnels: true, Received: true, AcceptBroken: true}))
	resume()
	restart()
	b.expectNothingLeft()
	b.fetch(p, size)
}

// Without signals it waits for a minute, and its coflow cannot then be vouched for.
func TestAPoolsFirstClaimLapsesIfTheServersAgentStaysAway(t *testing.T) {
	testenv.Long(t)
	waitsAMinute(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	first, p := b.twoWithoutSignals()
	cf, pool := b.register(), b.openPool()
	pool.order(tunnel.OpClaim, first, b.register())
	b.inject(fault.PauseAgent, 1)
	pool.order(tunnel.OpClaim, p, cf)
	b.inject(fault.KillAgent, 1)
	b.fetch(p, 100*coflow.KB)
	p.close()
	b.seal(cf)
	if state := b.stateWithin(cf, 30*time.Second); state == allRead || !state.Ended() {
		t.Errorf("the coflow is %v", state)
	}
}

// The server's port has turns for ten coflows. It takes a claim that is already promised, and must then stop further promises.
func TestACrowdedServerEndsEarlyAnswers(t *testing.T) {
	testenv.Long(t)
	b := newTestbedOn(t, netns.Config{MTU: 9000, Congestion: "cubic"}, cluster.Options{Hosts: 2, Edit: func(c *config.Cluster) {
		c.Hosts[0].Capacity = config.Rate(coflow.Mbps)
	}})
	b.startCrowd(20, 1, 0)
	pool, late := b.openPoolOn(1), b.connect(1, 0)
	b.eventually("a claim is refused for the crowd", func() bool {
		return strings.Contains(pool.give(tunnel.OpClaim, late, b.register()).Message, "cannot keep more coflows moving")
	})
}

func TestAnEarlyAnswerRefusesWhatAnyOtherDoes(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf, over, pool, others := b.register(), b.register(), b.openPool(), b.connect(0, 1)
	b.complete(over)
	pool.order(tunnel.OpClaim, b.connect(0, 1), cf)
	b.control(others.client, func(fd int) error { return unix.Fchown(fd, 1234, 1234) })
	missing := b.connect(0, 1)
	missing.client.SetLinger(0)
	missing.close()
	for want, answer := range map[tunnel.Code]tunnel.Event{
		tunnel.WrongUser:    pool.give(tunnel.OpClaim, others, cf),
		tunnel.ClientFailed: pool.give(tunnel.OpClaim, missing, cf),
		tunnel.BadToken:     pool.give(tunnel.OpClaim, b.connect(0, 1), client.Coflow{}),
	} {
		if answer.Code != want {
			t.Errorf("got %+v, want %s", answer, want)
		}
	}
	b.eventually("a coflow that is over takes no claim", func() bool {
		return pool.give(tunnel.OpClaim, b.connect(0, 1), over).Code == tunnel.CoflowClosed
	})
}

func (b *testbed) control(socket syscall.Conn, set func(fd int) error) {
	var err error
	b.check(must(socket.SyscallConn()).Control(func(fd uintptr) { err = set(int(fd)) }))
	b.check(err)
}

// insist repeats an order until it is taken, as a connector does. It opens a pool if it has none that works.
func (c *claimPool) insist(order tunnel.Order) {
	c.eventually("the order is taken", func() bool {
		if c.pool == nil {
			c.pool, _ = c.caller(0).OpenPool(c.ctx)
			return false
		}
		_ = c.pool.Send(order) // Next then fails too.
		answer, err := c.pool.Next()
		if err != nil {
			c.pool.Close()
			c.pool = nil
		}
		return err == nil && answer.Kind != tunnel.Broken
	})
}

func TestPromisedClaimsAreCountedExactlyThroughKillsAndPauses(t *testing.T) {
	testenv.Long(t)
	t.Run("a plain port", func(t *testing.T) { newTestbed(t, cluster.Options{Hosts: 2}).claimThroughFaults() })
	t.Run("a listed port", func(t *testing.T) { newTestbed(t, intercepting(2)).claimThroughFaults() })
}

func (b *testbed) claimThroughFaults() {
	coflows, moved := []client.Coflow{b.register(), b.register(), b.register()}, make([]atomic.Int64, 3)
	var done atomic.Bool
	var workers sync.WaitGroup
	var connecting sync.Mutex // Otherwise one could accept another's connection.
	connect := func() pair {
		connecting.Lock()
		defer connecting.Unlock()
		return b.connect(0, 1)
	}
	for worker := range uint64(6) {
		workers.Go(func() {
			pool, p := &claimPool{testbed: b}, connect()
			for dice := rand.New(rand.NewPCG(*seed, worker)); !done.Load(); {
				which, sizes := dice.IntN(len(coflows)), [2]coflow.Bytes{requestSize, requestSize}
				claim := p.claimFor(coflows[which])
				pool.insist(tunnel.Order{Op: tunnel.OpClaim, Ticket: claim.Ticket, Local: claim.Local, Remote: claim.Remote})
				sizes[worker%2] += coflow.Bytes(dice.IntN(5000))
				b.transfer(p.client, p.server, sizes[0])
				b.transfer(p.server, p.client, sizes[1])
				moved[which].Add(int64(sizes[0] + sizes[1]))
				switch dice.IntN(8) {
				case 0:
					p.close()
					p = connect()
				case 1, 2, 3:
					pool.insist(tunnel.Order{Op: tunnel.OpRelease, Local: claim.Local, Remote: claim.Remote})
				}
			}
			p.close()
			pool.pool.Close()
		})
	}
	awaitTraffic := func() {
		goal := moved[0].Load() + 100_000
		b.eventually("more has moved", func() bool { return moved[0].Load() > goal })
	}
	for _, host := range []int{1, 0, 1, 0} {
		awaitTraffic()
		b.inject(fault.KillAgent, host)()
		awaitTraffic()
		resume := b.inject(fault.PauseAgent, host)
		time.Sleep(300 * time.Millisecond) // The kernel takes over meanwhile.
		resume()
	}
	done.Store(true)
	workers.Wait()
	for i, cf := range coflows {
		b.expectCount(cf, coflow.Bytes(moved[i].Load()))
	}
	b.expectNothingLeft()
}

// promiseUploadAndEncrypt has a new connection's claim released while its bytes wait. The server's next agent has encrypt_payload.
func (b *testbed) promiseUploadAndEncrypt(keepInPlace bool) pair {
	first, p := b.twoWithoutSignals()
	cf, pool := b.register(), b.openPool()
	b.check(p.server.SetKeepAlive(false))
	pool.order(tunnel.OpClaim, first, cf)
	resume := b.inject(fault.PauseAgent, 1)
	pool.order(tunnel.OpClaim, p, cf)
	must(p.client.Write([]byte("secret")))
	pool.order(tunnel.OpRelease, p, client.Coflow{})
	restart := b.inject(fault.KillAgent, 1)
	resume()
	b.setEncryption(1, keepInPlace)
	restart()
	return p
}

func TestAPromisedUploadNeverLeavesForAHostThatHasComeToEncrypt(t *testing.T) {
	t.Parallel()
	for name, keepInPlace := range map[string]bool{"in place too": true, "in place no more": false} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			p := b.promiseUploadAndEncrypt(keepInPlace)
			read := make(chan int64)
			go func() {
				n, _ := io.CopyN(io.Discard, p.server, 1)
				p.server.CloseWrite()
				read <- n
			}()
			b.expectEndedForEncryption(p)
			p.server.CloseRead() // Its read still gets what has arrived.
			if <-read > 0 {
				t.Error("the server has read clear text")
			}
		})
	}
}

// LR1. The server's agent has never had the connection, and the server sends nothing.
func TestALateRefusalResetsTheServerToo(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.promiseUploadAndEncrypt(true)
	b.check(p.server.SetKeepAlive(false))
	b.expectEndedForEncryption(p)
	p.server.SetReadDeadline(time.Now().Add(2 * time.Second))
	if _, err := p.server.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the server's read returned %v, want a reset", err)
	}
}
