package control

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const timeout = 30 * time.Second

type testMember struct {
	*Server
	address   string
	reports   chan wire.Report
	hellos    chan wire.Hello
	directory atomic.Pointer[wire.Directory]
	stop      func()
}

func startMember(t *testing.T, ca *trusttest.Cluster, address string) *testMember {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	m := &testMember{address: listener.Addr().String(), reports: make(chan wire.Report), hellos: make(chan wire.Hello, 100)}
	m.directory.Store(new(wire.Directory))
	ctx, cancel := context.WithCancel(t.Context())
	m.Server = NewServer(ServerConfig{
		TLS: ca.Coordinator("c").ServerTLS(trust.Agent),
		Identify: func(state tls.ConnectionState) (coflow.Host, error) {
			id, err := trust.Peer(state)
			return id.Host, err
		},
		OnReports: func(batch []*wire.Report) {
			for _, r := range batch {
				select {
				case m.reports <- wire.Report{Host: r.Host, Seq: r.Seq}:
				case <-ctx.Done():
				}
			}
		},
		OnHello:   func(_ coflow.Host, hello wire.Hello) { m.hellos <- hello },
		Directory: func() wire.Directory { return *m.directory.Load() },
	})
	var serving sync.WaitGroup
	serving.Go(func() { m.Serve(ctx, listener) })
	m.stop = func() { cancel(); serving.Wait() }
	t.Cleanup(m.stop)
	return m
}

func (m *testMember) publish(d wire.Directory) {
	m.directory.Store(&d)
	m.DirectoryChanged()
}

type testAgent struct {
	*Client
	leaders     chan string
	leases      chan uint64 // their sequence numbers
	directories chan wire.Directory
	stop        func()
}

func startAgent(t *testing.T, node *trust.Node, members ...string) *testAgent {
	a := &testAgent{leaders: make(chan string, 100), leases: make(chan uint64), directories: make(chan wire.Directory, 100)}
	a.Client = NewClient(ClientConfig{
		Members: members, TLS: node.CoordinatorTLS(""), Address: "data:1",
		OnLeader: func() { a.leaders <- a.Leader() },
		OnLease: func(l *wire.Lease) {
			select {
			case a.leases <- l.Fence.Seq:
			case <-t.Context().Done():
			}
		},
		OnDirectory: func(d wire.Directory) { a.directories <- d },
	})
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	running.Go(func() { a.Run(ctx) })
	a.stop = func() { cancel(); running.Wait() }
	t.Cleanup(a.stop)
	return a
}

func next[T any](t *testing.T, c <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-c:
	case <-time.After(timeout):
		t.Fatalf("no %T came", v)
	}
	return v
}

func expect[T any](t *testing.T, c <-chan T, want T) {
	t.Helper()
	if got := next(t, c); !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened:", what)
		}
	}
}

func lease(host coflow.Host, seq uint64) *wire.Lease {
	return &wire.Lease{Host: host, Fence: wire.Fence{Seq: seq}, Settings: coflow.DefaultSettings()}
}

// exchange checks that a report goes up to m and a lease comes down.
func exchange(t *testing.T, a *testAgent, host coflow.Host, m *testMember, seq uint64) {
	t.Helper()
	a.Report(&wire.Report{Host: host, Seq: seq})
	expect(t, m.reports, wire.Report{Host: host, Seq: seq})
	m.Send(lease(host, seq))
	expect(t, a.leases, seq)
}

func TestAgentFollowsTheHighestClaim(t *testing.T) {
	ca := trusttest.New(t)
	old := startMember(t, ca, "127.0.0.1:0")
	current := startMember(t, ca, "127.0.0.1:0")
	a := startAgent(t, ca.Agent(7), old.address, current.address)
	old.Lead(1, 0, 5)
	expect(t, a.leaders, old.address)
	if hello := next(t, old.hellos); hello.Address != "data:1" {
		t.Errorf("hello is %+v", hello)
	}
	exchange(t, a, 7, old, 1)

	current.Lead(1, 0, 6) // the old leader has not noticed
	expect(t, a.leaders, current.address)
	old.Send(lease(7, 99))
	exchange(t, a, 7, current, 2)

	current.stop()
	eventually(t, "the agent has no leader", func() bool { return a.Leader() == "" })
	old.Lead(1, 0, 5)
	back := startMember(t, ca, current.address)
	back.Lead(1, 1, 2) // a restore raises the epoch, and may lower the term
	expect(t, a.leaders, back.address)
	exchange(t, a, 7, back, 3)

	back.Follow()
	eventually(t, "the agent has no leader", func() bool { return a.Leader() == "" })
}

func TestMemberKnownByTwoNames(t *testing.T) {
	ca := trusttest.New(t)
	m := startMember(t, ca, "127.0.0.1:0")
	_, port, _ := net.SplitHostPort(m.address)
	a := startAgent(t, ca.Agent(0), m.address, "[::ffff:127.0.0.1]:"+port)
	eventually(t, "both connect", func() bool { return a.Connected() == 2 })
	for term := range uint64(10) {
		m.Lead(1, 0, term+1)
		next(t, a.leaders)
		exchange(t, a, 0, m, term)
	}
}

func TestImpostorsAreRefused(t *testing.T) {
	ca := trusttest.New(t)
	m := startMember(t, ca, "127.0.0.1:0")
	m.Lead(1, 0, 1)
	a := startAgent(t, ca.Agent(1), m.address)
	next(t, a.leaders)
	a.Report(&wire.Report{Host: 2, Seq: 1})
	next(t, a.leaders) // it was cut off, and has come back
	exchange(t, a, 1, m, 2)
	if refused := m.Stats().Refused; refused != 1 {
		t.Errorf("%d refusals", refused)
	}

	m.publish(wire.Directory{NextHost: 2})
	impostors := []*testAgent{startAgent(t, trusttest.New(t).Agent(3), m.address), startAgent(t, ca.Coordinator("c2"), m.address)}
	eventually(t, "all are turned away", func() bool { return m.Stats().Refused > 10 && m.Stats().Agents == 0 })
	for _, s := range append(impostors, a) {
		if len(s.leaders) > 0 {
			t.Error("an impostor was told who leads")
		}
	}
}

func TestSlowAgentHarmsNoOneAndGetsTheNewestLease(t *testing.T) {
	ca := trusttest.New(t)
	m := startMember(t, ca, "127.0.0.1:0")
	m.Lead(1, 0, 1)
	slow := startAgent(t, ca.Agent(0), m.address)
	quick := startAgent(t, ca.Agent(1), m.address)
	next(t, m.hellos)
	next(t, m.hellos)

	const sent = 200 // of 200 KB each, far more than the sockets hold
	big := lease(0, 0)
	big.Coflows = slices.Repeat([]wire.CoflowTerms{{Rates: [2]coflow.Rate{1, 1}}}, 10_000)
	for range sent {
		big.Fence.Seq++
		m.Send(big)
	}
	exchange(t, quick, 1, m, 1)
	got := uint64(0)
	for last := uint64(0); last < sent; got++ {
		seq := next(t, slow.leases)
		if seq <= last {
			t.Fatalf("lease %d came after %d", seq, last)
		}
		last = seq
	}
	if dropped := m.Stats().LeasesDropped; dropped == 0 || got+dropped != sent {
		t.Errorf("of %d leases, %d came and %d were counted as dropped", sent, got, dropped)
	}
}

func TestBusyLeaderPushesBackAndGetsTheNewestReport(t *testing.T) {
	ca := trusttest.New(t)
	m := startMember(t, ca, "127.0.0.1:0")
	m.Lead(1, 0, 1)
	a := startAgent(t, ca.Agent(0), m.address)
	next(t, a.leaders)
	var r wire.Report
	eventually(t, "the leader is stuck", func() bool {
		r.Seq++
		a.Report(&r)
		return m.Stats().Reports > 0
	})
	for range 10_000 {
		r.Seq++
		a.Report(&r)
	}
	if taken := m.Stats().Reports; taken > maxBatch {
		t.Errorf("a leader that is stuck took in %d reports", taken)
	}
	for last := uint64(0); last < r.Seq; {
		got := next(t, m.reports)
		if got.Seq <= last {
			t.Fatalf("report %d came after %d", got.Seq, last)
		}
		last = got.Seq
	}
}

func TestDirectoryReachesAgentsAndNamesNewMembers(t *testing.T) {
	ca := trusttest.New(t)
	first := startMember(t, ca, "127.0.0.1:0")
	added := startMember(t, ca, "127.0.0.1:0")
	d := wire.Directory{RevokedTokens: []uint64{0, 4}}
	for h := range coflow.Host(1000) {
		d.Hosts = append(d.Hosts, wire.HostEntry{Host: h, Name: fmt.Sprint("h", h), Address: "there"})
	}
	first.publish(d)
	first.Lead(1, 0, 1)
	a := startAgent(t, ca.Agent(0), first.address)
	expect(t, a.directories, d)

	d.Members = []string{added.address}
	d.Hosts = slices.Clone(d.Hosts[:900])
	d.Hosts[500].Drained = true
	first.publish(d)
	expect(t, a.directories, d)

	added.publish(d)
	added.Lead(1, 0, 2)
	expect(t, a.leaders, first.address)
	expect(t, a.leaders, added.address)
	exchange(t, a, 0, added, 1)
	if len(a.directories) > 0 {
		t.Error("a failover sent the directory again")
	}
}

// After a coordinator's restart all agents dial at once, and none has shown a certificate yet.
func TestEveryHostOfALargeClusterMayDialAtOnce(t *testing.T) {
	const hosts = 2000
	m := startMember(t, trusttest.New(t), "127.0.0.1:0")
	var d wire.Directory
	for h := range coflow.Host(hosts) {
		d.Hosts = append(d.Hosts, wire.HostEntry{Host: h, Name: fmt.Sprint("h", h)})
	}
	m.publish(d)
	published := func() bool {
		paged := m.pagedDirectory.Load()
		return paged != nil && reflect.DeepEqual(paged.digests, paginate(d).digests)
	}
	eventually(t, "the directory is published", published)
	for range hosts {
		conn, _ := net.Pipe()
		m.limiter.Admit(conn)
	}
	if closed := m.Stats().Refused; closed > 0 {
		t.Errorf("%d of %d connections were closed", closed, hosts)
	}
}
