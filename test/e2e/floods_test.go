package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/net/rpc"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// This tries floods at full size. It is off because it needs a quiet machine. Turn it on before a release, as `make
// test-stress` does. No gain was measured. See journal/decisions/quick-tests.md.
var long = flag.Bool("long", false, "run the floods on ports of 25 Gbps, and replace 200 hosts")

// A flood is an attack by tenant bob, or by a stranger, on h0's agent or on the leader.
type flood struct {
	name        string
	quick, full int // how many connections it makes
	connect     func(*floodedSite)
}

var floods = []flood{
	{"unread refusals", 8, 30, (*floodedSite).ignoreRefusals},
	{"silent clients", 2100, 2100, func(s *floodedSite) { s.toAgent() }},
	{"half frames", 100, 1000, (*floodedSite).halfAFrame},
	{"stalled requests", 400, 2000, (*floodedSite).halfARequest},
	{"stalled calls", 200, 1000, (*floodedSite).halfACall},
	{"watches", 2, 60, (*floodedSite).watchLeader},
	{"unsent flows", 1, 50, (*floodedSite).unsentFlows},
	{"stalled tunnels", 100, 1000, (*floodedSite).stalledTunnel},
}

// A floodedSite is a site under floods, which last until its context ends.
type floodedSite struct {
	site
	t             *testing.T
	ctx           context.Context
	running       sync.WaitGroup
	leader        config.Coordinator
	known         *apiv1.Leadership
	tunnelAddress string // of bob's tunnel from h0 to a server on h1 that reads nothing
}

// keep closes a connection when the floods end.
func (s *floodedSite) keep(conn net.Conn, err error) net.Conn {
	check(s.t, err)
	context.AfterFunc(s.ctx, func() { conn.Close() })
	return conn
}

// repeat writes the same bytes for as long as they are taken.
func (s *floodedSite) repeat(conn net.Conn, p []byte) {
	s.running.Go(func() {
		for err := error(nil); err == nil; {
			_, err = conn.Write(p)
		}
	})
}

func (s *floodedSite) stall(conn net.Conn, start []byte) {
	s.running.Go(func() { _, _ = (&net.Buffers{start, almostAMegabyte}).WriteTo(conn) })
}

var almostAMegabyte = bytes.Repeat([]byte{' '}, 1<<20-1)

func (s *floodedSite) toAgent() (conn net.Conn) {
	eventually(s.t, func() (err error) { // the socket's backlog may be full
		conn, err = net.Dial("unix", s.Socket(0))
		return err
	})
	return s.keep(conn, nil)
}

func (s *floodedSite) toLeader(protocols ...string) net.Conn {
	security, err := trust.ClientTLS(s.Secrets.Authority.PEM())
	check(s.t, err)
	security.NextProtos = protocols
	return tls.Client(s.keep(net.Dial("tcp", s.leader.API)), security)
}

func (s *floodedSite) ignoreRefusals() {
	s.repeat(s.toAgent(), bytes.Repeat((&wire.Local{Op: wire.OpSend, Stream: 1}).AppendFrame(nil, nil), 1000))
}

func (s *floodedSite) halfAFrame() {
	header := (&wire.Local{Op: wire.OpData, Stream: 1}).AppendFrame(nil, nil)
	copy(header[4:], []byte{0, 0, 0x10, 0}) // the payload's length
	s.stall(s.toAgent(), header)
}

func (s *floodedSite) halfARequest() {
	const head = "POST %s HTTP/1.1\r\nHost: c\r\nContent-Type: application/json\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
	s.stall(s.toLeader(), fmt.Appendf(nil, head, apiv1.CoflowServiceRegisterProcedure, s.Secrets.TenantTokens["bob"], 1<<20))
}

func (s *floodedSite) halfACall() { s.stall(s.toLeader(rpc.Protocol), []byte{0, 0x10, 0, 0, 1}) }

// watchLeader makes a thousand calls that the leader holds, each with a handler of its own.
func (s *floodedSite) watchLeader() {
	api := client.Service(s.Client("bob", 0), apiv1.NewCoflowServiceClient)
	if s.known == nil {
		answer, err := api.WatchLeader(s.ctx, &apiv1.WatchLeaderRequest{})
		check(s.t, err)
		s.known = answer.Leadership
	}
	body, err := proto.Marshal(&apiv1.WatchLeaderRequest{Known: s.known})
	check(s.t, err)
	call := wire.Call{Path: apiv1.CoflowServiceWatchLeaderProcedure, Body: body, Headers: []wire.CallHeader{
		rpc.Protobuf, {Name: "Authorization", Value: "Bearer " + s.Secrets.TenantTokens["bob"]},
	}}
	var frames []byte
	for call.ID = 1; call.ID <= 1000; call.ID++ {
		frames = wire.AppendFrame(frames, 1, call.Append)
	}
	conn := s.toLeader(rpc.Protocol)
	s.running.Go(func() {
		_, _ = conn.Write(frames)
		_, _ = io.Copy(io.Discard, conn)
	})
}

// unsentFlows opens flows that have bytes and no reader.
func (s *floodedSite) unsentFlows() {
	bob := s.Client("bob", 0)
	ticket := s.register(s.t, "bob").Ticket
	s.running.Go(func() {
		for id := range client.FlowID(2000) {
			if w, err := bob.Send(s.ctx, ticket, client.Flow{ID: id}, "h1"); err == nil {
				s.running.Go(func() { _, _ = w.Write(almostAMegabyte[:8<<10]) })
			}
		}
	})
}

func (s *floodedSite) stalledTunnel() {
	if s.tunnelAddress == "" {
		machine, _, _ := net.SplitHostPort(s.Config.Hosts[1].Address)
		server, err := net.Listen("tcp", net.JoinHostPort(machine, "0"))
		check(s.t, err)
		context.AfterFunc(s.ctx, func() { server.Close() })
		s.running.Go(func() {
			for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
				_ = conn.(*net.TCPConn).SetReadBuffer(64 << 10)
				s.keep(conn, nil)
			}
		})
		api, err := os.ReadFile(tunnel.AddressFile(s.Socket(0)))
		check(s.t, err)
		request := tunnel.Request{Ticket: s.register(s.t, "bob", "h0").Ticket, Host: "h1", Port: uint16(server.Addr().(*net.TCPAddr).Port)}
		opened, err := tunnel.Open(s.ctx, strings.TrimSpace(string(api)), request)
		check(s.t, err)
		s.tunnelAddress = opened.Address
	}
	conn := s.keep(net.Dial("tcp", s.tunnelAddress))
	_ = conn.(*net.TCPConn).SetWriteBuffer(256 << 10)
	s.repeat(conn, almostAMegabyte)
}

func get(t *testing.T, address, path string) (status int, body []byte) {
	response, err := http.Get("http://" + address + path)
	check(t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	check(t, err)
	return response.StatusCode, body
}

var (
	inUse        = regexp.MustCompile(`(?m)^go_memstats_(?:heap|stack)_inuse_bytes (\S+)`)
	mostResident = regexp.MustCompile(`VmHWM:\s*(\d+)`)
)

// megabytes is what a node's heap and stacks hold, garbage included. Its resident size would count the race detector's.
func megabytes(t *testing.T, metrics string) (sum float64) {
	_, text := get(t, metrics, "/metrics")
	for _, match := range inUse.FindAllSubmatch(text, -1) {
		n, _ := strconv.ParseFloat(string(match[1]), 64)
		sum += n / 1e6
	}
	return sum
}

func TestFloodsAtOnce(t *testing.T) {
	testenv.Long(t)
	if !*long {
		withstand(t, capacity, 350, floods...)
		return
	}
	for _, f := range floods {
		t.Run(f.name, func(t *testing.T) { withstand(t, 25_000*coflow.Mbps, 500, f) })
	}
	t.Run("all", func(t *testing.T) { withstand(t, 25_000*coflow.Mbps, 600, floods...) })
}

// withstand checks that no node grows beyond so many megabytes under floods, and that tenant ann is served meanwhile.
func withstand(t *testing.T, capacity coflow.Rate, limit float64, floods ...flood) {
	s := &floodedSite{t: t, site: site{cluster.ForTest(t, cluster.Options{
		Hosts: 2, Members: 1, Capacity: capacity, Metrics: true, Tenants: []config.Tenant{{Name: "ann", Weight: 1}, {Name: "bob", Weight: 1}},
		Edit: func(c *config.Cluster) { c.TunnelPorts = config.Ports{{First: 1024, Last: 65535}} },
	})}}
	ctx, end := context.WithCancel(t.Context())
	defer s.running.Wait()
	defer end()
	s.ctx = ctx
	s.leader = s.Config.Coordinators[0]
	nodes := []struct {
		name, metrics string
		pid           int
		most          float64
	}{
		{name: "the leader", metrics: s.leader.Metrics, pid: s.MemberPID(0)},
		{name: "h0", metrics: s.Config.Hosts[0].Metrics, pid: s.AgentPID(0)},
		{name: "h1", metrics: s.Config.Hosts[1].Metrics, pid: s.AgentPID(1)},
	}
	length := 5 * time.Second
	for _, f := range floods {
		n := f.quick
		if *long {
			n = f.full
			length = 25 * time.Second
		}
		for range n {
			f.connect(s)
		}
	}
	for began := time.Now(); time.Since(began) < length; time.Sleep(250 * time.Millisecond) {
		for i, n := range nodes {
			nodes[i].most = max(n.most, megabytes(t, n.metrics))
		}
	}
	for _, n := range nodes {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.pid))
		if match := mostResident.FindSubmatch(status); match != nil {
			t.Logf("%s: %.0f MB in use, and %s kB resident at most", n.name, n.most, match[1])
		}
		if n.most > limit {
			t.Errorf("%s grew to %.0f MB, and may have %.0f", n.name, n.most, limit)
		}
	}
	eventually(t, func() error {
		if status, body := get(t, s.Config.Hosts[0].Metrics, "/readyz"); status != http.StatusOK {
			return fmt.Errorf("h0 is not ready: %s", body)
		}
		return nil
	})
	s.startBulkFlow(t, "ann", 0, 1).finish(t)
}

func TestAnAgentThatJobsCannotReachIsNotCalledWell(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	s := site{cluster.ForTest(t, cluster.Options{Hosts: 1, Members: 1, Capacity: capacity, Metrics: true})}
	check(t, os.Remove(s.Socket(0)))
	deaf, err := net.Listen("unix", s.Socket(0))
	check(t, err)
	defer deaf.Close()
	eventually(t, func() error { // on a busy machine the lease may be late, which is said first
		if status, body := get(t, s.Config.Hosts[0].Metrics, "/readyz"); status == http.StatusOK || !bytes.Contains(body, []byte("jobs cannot use it")) {
			return fmt.Errorf("/readyz answered %d %s", status, body)
		}
		return nil
	})
	if o := run(t, s.as(s.Layout.AdminToken(), "doctor --agent "+s.Socket(0))); o.code != 1 || !strings.Contains(o.out, "jobs cannot use the agent") {
		t.Errorf("the doctor said %+v", o)
	}
}
