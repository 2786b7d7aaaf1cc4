package external_test

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/external"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// XD2. None of them had been charged when the next asked, and the debt of them all was then forgiven.
func TestConnectionsThatOpenTogetherShareTheirOwnersCredit(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const size, connections = 5000, 100
	for name, sender := range map[string]int{"uploads": 0, "downloads": 1} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, setup{roundTrip: 100 * time.Millisecond})
			b.awaitLowCap()
			for _, enter := range []place{b.on(0), b.atStore} { // The size of a trickle follows this.
				b.check(enter(func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_rmem", []byte("4096 131072 16777216"), 0) }))
			}
			listener, dial := b.replaceStore()
			ends := [2]func() net.Conn{dial, func() net.Conn { return must(listener.Accept()) }}
			var senders sync.WaitGroup
			defer senders.Wait()
			senders.Go(func() {
				b.together(connections, func() error {
					c := ends[sender]()
					return errors.Join(send(c, size), c.Close())
				})
			})
			took := b.together(connections, func() error {
				c := ends[1-sender]()
				defer c.Close()
				return (&object{size: size}).verify(c)
			})
			if least := lowCap.Time(connections * size / 3); took < least { // Their trickles can add as much as the cap.
				t.Errorf("the connections took %v, want at least %v", took, least)
			}
		})
	}
}

// XD3. Each SYN drew two windows from the floor, and nothing gave them back.
func TestARefusedConnectionCostsNothing(t *testing.T) {
	b := newTestbed(t, setup{})
	b.store.Listener.Close()
	c, terms, accounts := b.client(etl), b.pinned(0, "external_terms"), b.pinned(0, "external_accounts")
	tryInVain := func() {
		for range 50 {
			if err := c.get(1); !errors.Is(err, syscall.ECONNREFUSED) {
				t.Fatalf("a connection has ended with %v", err)
			}
		}
	}
	tryInVain()
	var account external.SharedAccount
	for entries := accounts.Iterate(); entries.Next(new(uint32), &account); {
		for _, purse := range account.Purses {
			if purse.Spent != 0 {
				t.Errorf("user %d has been charged %d bytes", account.Owner.User, purse.Spent)
			}
		}
	}
	b.killAgent()
	var shared external.SharedTerms
	b.await("the kernel missed the agent", func() bool {
		var now unix.Timespec
		b.check(errors.Join(terms.Lookup(uint32(0), &shared), unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)))
		return now.Nano() > int64(shared.Expires)
	})
	tryInVain()
	b.check(terms.Lookup(uint32(0), &shared))
	if shared.Tallies != (external.SharedTerms{}).Tallies {
		t.Error("the floor has paid for them")
	}
}

func TestShortConnectionsThatAHostAcceptsKeepToTheCap(t *testing.T) {
	testenv.Long(t)
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "XD4", Symptom: "passed the cap", Parallel: true}) {
		return
	}
	const size, connections = 40_000, 200
	b := newTestbed(t, setup{edit: func(c *config.Cluster) { c.InPlace.External[0].Ports = config.PortRange{First: 1, Last: 65535} }})
	b.awaitLowCap()
	var listener net.Listener
	b.check(b.on(0)(func() (err error) {
		listener, err = netns.ListenTCP("[::]:9000")
		return err
	}))
	defer listener.Close()
	began := time.Now()
	for range connections {
		var far net.Conn
		b.check(b.atStore(func() (err error) {
			far, err = net.Dial("tcp", net.JoinHostPort(b.network.Addr(0).String(), "9000"))
			return err
		}))
		near := must(listener.Accept())
		b.check(must(near.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) { must(0, syscall.Fchown(int(fd), etl, -1)) }))
		go func() { send(near, size); near.Close() }()
		b.check(errors.Join((&object{size: size}).verify(io.LimitReader(far, size)), far.Close()))
	}
	if took := time.Since(began); took < lowCap.Time(coflow.Bytes(connections*size)/2) {
		t.Errorf("the connections passed the cap: they took %v", took)
	}
}
