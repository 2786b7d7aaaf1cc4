package tunnel_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

func TestMain(m *testing.M) {
	cluster.RunChild()
	flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxClusters))) // The command line overrides this.
	os.Exit(m.Run())
}

const (
	allowedPort = 8080
	capacity    = 80 * coflow.Mbps
	maxClusters = 8
	otherTenant = "other"
	allRead     = cluster.AllRead
)

// A testbed is two hosts and a coflow. Programs connect on h0 to reach a port on h1.
type testbed struct {
	*testing.T
	*cluster.Cluster
	ctx    context.Context
	job    *client.Client
	coflow client.Coflow
}

func newTestbed(t *testing.T) *testbed { return newLimitedTestbed(t, 0) }

func newLimitedTestbed(t *testing.T, maxTunnels int) *testbed {
	return startTestbed(t, maxTunnels, false)
}

func startTestbed(t *testing.T, maxTunnels int, metrics bool, edits ...func(*config.Cluster)) *testbed {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	tenants := []config.Tenant{{Name: cluster.DefaultTenant, Weight: 1}, {Name: otherTenant, Weight: 1}}
	c := cluster.ForTest(t, cluster.Options{Hosts: 2, Members: 1, Capacity: capacity, Tenants: tenants, Faulty: true, Metrics: metrics, Edit: func(c *config.Cluster) {
		c.TunnelPorts = config.Ports{{First: allowedPort, Last: allowedPort}}
		c.MaxTunnels = maxTunnels
		for _, edit := range edits {
			edit(c)
		}
	}})
	job := c.Client(cluster.DefaultTenant, 0)
	return &testbed{t, c, ctx, job, must(job.Register(ctx, client.Registration{Entrances: []string{"h0"}}))}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (b *testbed) api() string {
	return strings.TrimSpace(string(must(os.ReadFile(tunnel.AddressFile(b.Socket(0))))))
}

func (b *testbed) request() tunnel.Request {
	return tunnel.Request{Ticket: b.coflow.Ticket, Host: "h1", Port: allowedPort}
}

func (b *testbed) open(r tunnel.Request) *tunnel.Tunnel {
	t := must(tunnel.Open(b.ctx, b.api(), r))
	b.Cleanup(t.Close)
	return t
}

func (b *testbed) targetIP() string {
	ip, _, _ := net.SplitHostPort(b.Config.Hosts[1].Address)
	return ip
}

// listen listens as a Go server does, which is for Multipath TCP where the kernel has that.
func (b *testbed) listen(port int) net.Listener { return b.listenWith(net.ListenConfig{}, port) }

// listenPlain is for a test that filters its server's segments. A Multipath listener takes no filter.
func (b *testbed) listenPlain(port int) net.Listener {
	var plain net.ListenConfig
	plain.SetMultipathTCP(false)
	return b.listenWith(plain, port)
}

// listenWith may have to wait. A listener that has just been closed lives on in any child that another test is starting.
func (b *testbed) listenWith(config net.ListenConfig, port int) net.Listener {
	address := net.JoinHostPort(b.targetIP(), strconv.Itoa(port))
	l, err := config.Listen(b.ctx, "tcp", address)
	for ; errors.Is(err, syscall.EADDRINUSE) && b.ctx.Err() == nil; l, err = config.Listen(b.ctx, "tcp", address) {
		time.Sleep(10 * time.Millisecond)
	}
	must(l, err)
	b.Cleanup(func() { l.Close() })
	return l
}

// bound keeps a connection from outlasting the test.
func (b *testbed) bound(conn net.Conn) {
	deadline, _ := b.ctx.Deadline()
	conn.SetDeadline(deadline)
	b.Cleanup(func() { conn.Close() })
}

func (b *testbed) own(conn net.Conn) *net.TCPConn {
	b.bound(conn)
	return conn.(*net.TCPConn)
}

// connect returns both ends of a connection that a byte has crossed each way.
func (b *testbed) connect(t *tunnel.Tunnel, target net.Listener) (near, far *net.TCPConn) {
	near = b.own(must(net.Dial("tcp", t.Address)))
	far = b.own(must(target.Accept()))
	for _, way := range [][2]*net.TCPConn{{far, near}, {near, far}} {
		must(way[0].Write([]byte{1}))
		must(io.ReadFull(way[1], make([]byte, 1)))
	}
	return near, far
}

// expect skips to the next event of a kind.
func (b *testbed) expect(t *tunnel.Tunnel, kind tunnel.Kind, code tunnel.Code) {
	b.Helper()
	for {
		event, err := t.Next()
		if err != nil {
			b.Fatalf("no %s event: %v", kind, err)
		} else if event.Kind == kind {
			if event.Code != code {
				b.Errorf("got %+v, want the code %q", event, code)
			}
			return
		}
		b.Logf("before a %s event came %+v", kind, event)
	}
}

func (b *testbed) expectReset(who string, conn net.Conn) {
	b.Helper()
	if _, err := io.Copy(io.Discard, conn); !errors.Is(err, syscall.ECONNRESET) {
		b.Errorf("%s read to %v, want a reset", who, err)
	}
}

// expectTurnedAway connects, and wants a reset. It can come before the dial has returned.
func (b *testbed) expectTurnedAway(t *tunnel.Tunnel) {
	b.Helper()
	if conn, err := net.Dial("tcp", t.Address); !errors.Is(err, syscall.ECONNRESET) {
		b.expectReset("the client", b.own(must(conn, err)))
	}
}

func (b *testbed) restart(host int) {
	if err := must(b.Inject(b.ctx, fault.KillAgent, host))(); err != nil {
		b.Fatal(err)
	}
}

// sealWithWord is for a test whose programs have checked what they got. The word covers the agents' doubts, but no loss.
func (b *testbed) sealWithWord(cf client.Coflow) client.Coflow {
	b.Helper()
	ended, err := b.job.SealAndWait(b.ctx, cf.ID, client.Seal{Tunnels: true, Received: true})
	if ended.State != client.Complete {
		b.Fatalf("coflow %d is %v (%v), want it complete", cf.ID, ended.State, err)
	}
	return ended
}

// awaitAllRead waits for a coflow that was sealed without the word, and in which the agents must have found nothing amiss.
func (b *testbed) awaitAllRead(cf client.Coflow) client.Coflow {
	b.Helper()
	ended, err := b.job.Wait(b.ctx, cf.ID)
	if cluster.Judged(ended) != allRead {
		b.Fatalf("coflow %d is %v (%v), want it to lack only its job's word", cf.ID, ended.State, err)
	}
	return ended
}

// finish seals the testbed's coflow without the word, and is awaitAllRead for it.
func (b *testbed) finish() client.Coflow {
	b.Helper()
	must(b.job.Seal(b.ctx, b.coflow.ID, client.Seal{Tunnels: true}))
	return b.awaitAllRead(b.coflow)
}

// expectFailure waits for the sealed coflow to fail, for a reason that holds these words.
func (b *testbed) expectFailure(words string) {
	b.Helper()
	if cf, err := b.job.Wait(b.ctx, b.coflow.ID); cf.State != client.Failed || !strings.Contains(cf.Reason, words) {
		b.Errorf("the coflow is %v (%v), want it to fail with %q", cf.State, err, words)
	}
}

// expectLoss seals the coflow, which must fail for a connection.
func (b *testbed) expectLoss() {
	b.Helper()
	must(b.job.Seal(b.ctx, b.coflow.ID, client.Seal{Tunnels: true}))
	b.expectFailure("accept broken connections")
}

func (b *testbed) log(host string) string {
	return string(must(os.ReadFile(filepath.Join(b.Layout.Host(host), cluster.LogName))))
}

func noise(size coflow.Bytes) []byte {
	p := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size)}).Read(p)
	return p
}

// await polls for something that sends no event.
func (b *testbed) await(what string, has func() bool) {
	b.Helper()
	for !has() {
		if !clock.Pause(b.ctx, 2*time.Millisecond) {
			b.Fatal("it never came to pass that", what)
		}
	}
}

// awaitUnread returns once so many bytes wait in a socket.
func (b *testbed) awaitUnread(conn *net.TCPConn, n int) {
	b.check(must(conn.SyscallConn()).Read(func(fd uintptr) bool {
		waiting, _, _ := syscall.Recvfrom(int(fd), make([]byte, n), syscall.MSG_PEEK)
		return waiting == n
	}))
}

// pause returns once all threads of a host's agent have stopped.
func (b *testbed) pause(host int) (resume func() error) {
	resume = must(b.Inject(b.ctx, fault.PauseAgent, host))
	b.await("the agent stopped", func() bool {
		return !slices.ContainsFunc(must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", b.AgentPID(host)))), func(thread string) bool {
			stat, err := os.ReadFile(thread)
			return err == nil && !strings.Contains(string(stat), ") T ")
		})
	})
	return resume
}

// expectState seals a coflow without the word. It must end in one of some states, as cluster.Judged tells them apart.
func (b *testbed) expectState(cf client.Coflow, want ...client.State) {
	b.Helper()
	if got := b.sealedState(cf, time.Minute); !slices.Contains(want, got.State) {
		b.Errorf("coflow %d is %v, want one of %v. %s", cf.ID, got.State, want, got.Reason)
	}
}

func (b *testbed) expectAllRead(cf client.Coflow) {
	b.Helper()
	b.expectState(cf, allRead)
}

func (b *testbed) expectUnverified(cf client.Coflow) {
	b.Helper()
	b.expectState(cf, client.Unverified)
}

// unwitnessed are the endings of a coflow whose agent has died with what it had seen. It is unverified, whatever another doubts.
var unwitnessed = []client.State{client.Unverified, allRead}

// unwitnessedLoss are those of one that has also lost bytes, of which some agent may have told.
var unwitnessedLoss = []client.State{client.Unverified, allRead, client.Failed}

func (b *testbed) expectService(id client.ID, want coflow.Bytes) {
	b.Helper()
	b.check(cluster.AwaitService(b.ctx, b.job, id, int64(want)))
}

// expectEnd is expectState for the testbed's coflow, which has been sealed without the word.
func (b *testbed) expectEnd(want ...client.State) {
	b.Helper()
	if got, err := b.job.Wait(b.ctx, b.coflow.ID); !slices.Contains(want, cluster.Judged(got)) {
		b.Errorf("the coflow is %v (%v), want one of %v", got.State, err, want)
	}
}
