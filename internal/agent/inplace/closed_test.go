package inplace_test

import (
	"context"
	"flag"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// This outlasts the time-outs of a minute. It is off because it is too slow for every run. Turn it on after a change to how
// connections end. No gain was measured. See journal/decisions/quick-tests.md.
var long = flag.Bool("long", false, "wait for the time-outs of a minute")

// leaveUnread shuts both ends down for writing, with an answer in the client's socket, and seals the coflow.
func (b *testbed) leaveUnread(p pair, cf client.Coflow) {
	b.claim(p, cf)
	p.client.CloseWrite()
	must(io.ReadAll(p.server))
	must(p.server.Write([]byte("answer")))
	p.server.Close()
	b.seal(cf)
	b.expectActive(cf)
}

func TestClosingAHalfClosedSocketNeedsNoRelease(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.connect(0, 1)
	b.leaveUnread(p, cf)
	must(io.ReadAll(p.client))
	p.client.Close()
	ctx, cancel := context.WithTimeout(b.ctx, 30*time.Second)
	defer cancel()
	b.awaitAllRead(ctx, cf)
}

func TestSilenceIsNoAcknowledgement(t *testing.T) {
	testenv.Long(t)
	patience := 3 * time.Second
	if *long {
		patience = 70 * time.Second
	}
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := must(b.job.Register(b.ctx, client.Registration{Entrances: []string{"h0"}, IdleTimeout: patience + 5*time.Second}))
	b.leaveUnread(b.connect(0, 1), cf)
	ended, err := b.job.Wait(b.ctx, cf.ID)
	if ended.State != client.Failed {
		t.Errorf("with its answer unread the coflow is %v: %v", ended.State, err)
	}
}

// awaitCompletion allows far less than abandon_after, and than the minute after which a silent peer's flows fail.
func (b *testbed) awaitCompletion(cf client.Coflow) {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, 20*time.Second)
	defer cancel()
	b.awaitAllRead(ctx, cf)
}

func (b *testbed) expectToRead(conn net.Conn, want string) {
	b.Helper()
	got, err := io.ReadAll(conn)
	if err != nil || string(got) != want {
		b.Fatalf("read %q and then %v, want %q and a clean end", got, err, want)
	}
}

// These are the orders in which both ends can shut down writing while one has bytes to read. Each returns that reader.
var endings = map[string]func(pair) *net.TCPConn{
	"the reader shuts down first": func(p pair) *net.TCPConn {
		p.client.CloseWrite()
		must(io.ReadAll(p.server))
		must(p.server.Write([]byte("bytes")))
		p.server.Close()
		return p.client
	},
	"the reader shuts down last": func(p pair) *net.TCPConn {
		must(p.server.Write([]byte("bytes")))
		p.server.CloseWrite()
		time.Sleep(100 * time.Millisecond) // The FIN arrives meanwhile.
		p.client.CloseWrite()
		must(io.ReadAll(p.server))
		return p.client
	},
	"an upload": func(p pair) *net.TCPConn {
		must(p.client.Write([]byte("bytes")))
		p.client.Close()
		return p.server
	},
}

// forEachEnding gives a test a sealed coflow whose connection has ended but for its reader.
func forEachEnding(t *testing.T, test func(b *testbed, cf client.Coflow, reader *net.TCPConn)) {
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			cf := b.register()
			reader := end(b.claim(b.connect(0, 1), cf))
			b.seal(cf)
			b.expectActive(cf)
			test(b, cf, reader)
		})
	}
}

func TestARestartDoesNotCompleteWhatIsUnread(t *testing.T) {
	t.Parallel()
	forEachEnding(t, func(b *testbed, cf client.Coflow, reader *net.TCPConn) {
		for _, hosts := range [][]int{{0}, {1}, {0, 1}} {
			var restarts []func()
			for _, host := range hosts {
				restarts = append(restarts, b.inject(fault.KillAgent, host))
			}
			for _, restart := range restarts {
				restart()
			}
			b.check(b.AwaitLeases(b.ctx))
			b.expectActive(cf)
		}
		b.expectToRead(reader, "bytes")
		reader.Close()
		b.awaitCompletion(cf)
		b.expectNothingLeft()
	})
}

func TestAReaderMayFinishWhileTheAgentsAreDead(t *testing.T) {
	t.Parallel()
	forEachEnding(t, func(b *testbed, cf client.Coflow, reader *net.TCPConn) {
		restartClients := b.inject(fault.KillAgent, 0)
		restartServers := b.inject(fault.KillAgent, 1)
		b.expectToRead(reader, "bytes")
		reader.Close()
		restartClients()
		restartServers()
		b.awaitCompletion(cf)
		b.expectNothingLeft()
	})
}

func TestAConnectionMayEndWhileItsAgentIsDead(t *testing.T) {
	t.Parallel()
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			cf := b.register()
			p := b.claim(b.connect(0, 1), cf)
			b.seal(cf)
			restart := b.inject(fault.KillAgent, 0)
			b.expectToRead(end(p), "bytes")
			p.close()
			restart()
			b.awaitCompletion(cf)
			b.expectNothingLeft()
		})
	}
}

func TestClosingWithUnreadBytesIsNoAcknowledgement(t *testing.T) {
	t.Parallel()
	forEachEnding(t, func(b *testbed, cf client.Coflow, reader *net.TCPConn) {
		reader.Close()
		b.expectFailure(cf, "5 bytes unread")
		b.expectNothingLeft()
	})
}

func TestAReaderMayOutlastItsPeersSocket(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	b.run(1, "sysctl", "net.ipv4.tcp_orphan_retries=1") // The default gives up after 100 s.
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	p.client.CloseWrite()
	must(io.ReadAll(p.server))
	answer := strings.Repeat("x", 100_000) // Reading this much makes TCP send an ACK, which the peer answers with a reset.
	must(p.server.Write([]byte(answer)))
	p.server.Close()
	b.seal(cf)
	b.expectActive(cf)
	b.expectActive(cf)
	b.expectToRead(p.client, answer)
	p.client.Close()
	b.awaitCompletion(cf)
}
