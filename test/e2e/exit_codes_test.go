package e2e

import (
	"bufio"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/cli"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// --wait: "return only once none of them has an unfinished flow". The guide's next line removes the host.
func TestADrainWaitsForFlowsThatTheLeaderDoesNotSee(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const port = "8080"
	begin := func(t *testing.T) site {
		return site{cluster.ForTest(t, cluster.Options{
			Hosts: 2, Capacity: capacity, Faulty: true, Tenants: []config.Tenant{{Name: "ann", Weight: 1}},
			Edit: func(c *config.Cluster) { c.TunnelPorts = config.Ports{{First: 8080, Last: 8080}} },
		})}
	}
	expectWait := func(t *testing.T, s site, flow *bulkFlow) {
		o := run(t, s.as(s.Layout.AdminToken(), "host drain h1 --wait --timeout 5s"))
		flow.awaitMore(t)
		if o.code == 0 {
			t.Errorf("bytes still arrive at h1, and the drain has exited 0:\n%s", o.out)
		}
	}
	cutOff := func(t *testing.T, s site) {
		_, err := s.Inject(t.Context(), fault.CutAgent, 1)
		check(t, err)
		time.Sleep(3 * time.Second)
	}
	t.Run("control", func(t *testing.T) {
		s := begin(t)
		expectWait(t, s, s.startBulkFlow(t, "ann", 0, 1))
	})
	t.Run("the host is cut off from the coordinators", func(t *testing.T) {
		s := begin(t)
		cutOff(t, s)
		expectWait(t, s, s.startBulkFlow(t, "ann", 0, 1))
	})
	t.Run("the host was cut off just now, and has not heard of the drain", func(t *testing.T) {
		s := begin(t)
		later := &bulkFlow{Coflow: s.register(t, "ann")}
		s.inject(t, fault.CutAgent, 1)
		s.flow(t, later, "ann", 0, 1)
		expectWait(t, s, later)
	})
	t.Run("the flow is older than the cut, and the leader is new", func(t *testing.T) {
		s := begin(t)
		flow := s.startBulkFlow(t, "ann", 0, 1)
		cutOff(t, s)
		restart, err := s.Inject(t.Context(), fault.KillLeader, 0)
		check(t, err)
		check(t, restart())
		expectWait(t, s, flow)
	})
	t.Run("the agent is new, and its programs may yet come back", func(t *testing.T) {
		s := begin(t)
		restart, err := s.Inject(t.Context(), fault.KillAgent, 1)
		check(t, err)
		restarted := time.Now()
		check(t, restart())
		o := run(t, s.as(s.Layout.AdminToken(), "host drain h1 --wait --timeout 1m"))
		if took := time.Since(restarted); o.code != 0 || took < 5*time.Second {
			t.Errorf("the drain exited %d after %v:\n%s", o.code, took, o.out)
		}
	})
	t.Run("the flow has a standing ticket", func(t *testing.T) {
		s := begin(t)
		ticket, err := s.Client("ann", 0).StandingTicket(t.Context())
		check(t, err)
		file := filepath.Join(t.TempDir(), "ticket")
		check(t, os.WriteFile(file, []byte(ticket), 0o600))
		ip, _, _ := net.SplitHostPort(s.Config.Hosts[1].Address)
		server, err := net.Listen("tcp", net.JoinHostPort(ip, port))
		check(t, err)
		defer server.Close()

		out, stdout := io.Pipe()
		go cli.Run(t.Context(), []string{"forward", "h1:" + port, "--ticket-file", file, "--agent", s.Socket(0)}, nil, stdout, io.Discard)
		line, err := bufio.NewReader(out).ReadString('\n')
		check(t, err)
		near, err := net.Dial("tcp", strings.Fields(line)[0])
		check(t, err)
		defer near.Close()
		far, err := server.Accept()
		check(t, err)
		defer far.Close()
		flow := new(bulkFlow)
		go io.Copy(flow, far)
		go near.Write(make([]byte, 64<<20))
		flow.awaitMore(t)
		expectWait(t, s, flow)
	})
}

// The guide sends a new token straight to a file, and then revokes the last.
func TestACommandWhoseOutputIsLostFails(t *testing.T) {
	t.Parallel()
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Skip(err)
	}
	defer full.Close()
	s := newSite(t)
	for _, line := range []string{"token create --tenant ann --json", "token create --tenant ann", "token invite", "register job --tenant ann"} {
		if cli.Run(t.Context(), strings.Fields(s.as(s.Layout.AdminToken(), line)), nil, full, io.Discard) == 0 {
			t.Errorf("%s: exit 0, with its output on a full disk", line)
		}
	}
}

func TestAForwardWhoseCoflowIsCancelledFails(t *testing.T) {
	t.Parallel()
	s := site{cluster.ForTest(t, cluster.Options{
		Hosts: 2, Members: 1, Tenants: []config.Tenant{{Name: "ann", Weight: 1}},
		Edit: func(c *config.Cluster) { c.TunnelPorts = config.Ports{{First: 8080, Last: 8080}} },
	})}
	cf := s.register(t, "ann", "h0")
	file := filepath.Join(t.TempDir(), "ticket")
	check(t, os.WriteFile(file, []byte(cf.Ticket), 0o600))
	out, stdout := io.Pipe()
	exit := make(chan int, 1)
	go func() {
		defer stdout.Close()
		exit <- cli.Run(t.Context(), []string{"forward", "h1:8080", "--ticket-file", file, "--agent", s.Socket(0)}, nil, stdout, io.Discard)
	}()
	_, err := bufio.NewReader(out).ReadString('\n')
	check(t, err)
	_, err = s.Admin.Cancel(t.Context(), cf.ID, "enough")
	check(t, err)
	if code := <-exit; code != 1 {
		t.Errorf("forward exited %d", code)
	}
}
