package tunnel_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// serveSink reads every connection to its end.
func (b *testbed) serveSink() {
	target := b.listen(allowedPort)
	go func() {
		for conn, err := target.Accept(); err == nil; conn, err = target.Accept() {
			_, _ = io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
}

// There are more blocks than a quota has slots.
const pythonBlocks = `
import shufflefair
for _ in range(40):
    with shufflefair.Client().coflow(until="delivered") as c:
        c.connect("h1", 8080).sendall(bytes(1000))
    print(c.id)
try:
    with shufflefair.Client().coflow(timeout=0.1) as c:
        print(c.id)  # Nobody has acknowledged it.
except TimeoutError:
    pass
`

func (b *testbed) runBlocks(script string) ([]byte, error) {
	if _, err := exec.LookPath("python3"); err != nil {
		testenv.Missing(b.T, "install Python to run this test")
	}
	job := exec.CommandContext(b.ctx, "python3", "-B", "-c", script)
	job.Env = append(os.Environ(), "PYTHONPATH=../../../python",
		"SHUFFLEFAIR_AGENT="+b.Socket(0), "SHUFFLEFAIR_TOKEN_FILE=", "SHUFFLEFAIR_TOKEN="+b.Secrets.TenantTokens[cluster.DefaultTenant])
	return job.CombinedOutput()
}

func TestABlockWhoseNameMayBeSharedWaitsUntilItIsComplete(t *testing.T) {
	t.Parallel()
	out, err := newTestbed(t).runBlocks(`
import shufflefair
with shufflefair.Client().coflow("shared", until="delivered") as c:
    pass
print(c.state)
`)
	if string(out) != "complete\n" {
		t.Errorf("%v: %s", err, out)
	}
}

// T210.
func TestASocketThatAJobHasGivenUpIsReset(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	go b.runBlocks(`
import contextlib, shufflefair
with shufflefair.Client().coflow() as c, contextlib.suppress(OSError):
    s = c.connect("h1", 8080)
    s.sendall(b"half")
    s.sendall(open("/no/such/file", "rb").read())
`)
	conn := must(target.Accept())
	defer conn.Close()
	if got, err := io.ReadAll(conn); err == nil {
		t.Errorf("the server read a clean end after %d bytes", len(got))
	}
}

func TestPythonBlocksStartAndFinishWithNoCoordinator(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.serveSink()
	for !must(b.job.Register(b.ctx, client.Registration{Provisional: true})).Provisional { // until its home has a quota
	}
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	out, err := b.runBlocks(pythonBlocks)
	ids := strings.Fields(string(out))
	if err != nil || len(ids) != 40 {
		t.Fatalf("%v: %s", err, out)
	}
	b.check(revive())
	for _, id := range ids {
		if ended, err := b.job.Wait(b.ctx, client.ID(must(strconv.ParseUint(id, 10, 64)))); ended.State != client.Complete || ended.Service != 1000 {
			t.Errorf("coflow %s ended as %+v: %v", id, ended, err)
		}
	}
}

func TestAPythonBlockKeepsItsRankThroughAFailoverAndAnOutage(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	c := cluster.ForTest(t, cluster.Options{Hosts: 2, Capacity: capacity, Metrics: true, Edit: func(c *config.Cluster) {
		c.TunnelPorts = config.Ports{{First: allowedPort, Last: allowedPort}}
	}})
	b := &testbed{T: t, Cluster: c, ctx: t.Context(), job: c.Client(cluster.DefaultTenant, 0)}
	b.serveSink()
	for !must(b.job.Register(b.ctx, client.Registration{Provisional: true})).Provisional { // until its home has a quota
	}
	rival := must(b.StartRival(b.ctx, cluster.DefaultTenant, 0, 1))
	const size = 8_000_000
	for _, kind := range []fault.Kind{fault.KillLeader, fault.KillCoordinators} {
		var out []byte
		undo := must(b.Inject(b.ctx, kind, 0))
		if kind == fault.KillCoordinators {
			time.Sleep(coflow.DefaultSettings().Lease) // Hosts are then at the floor.
		}
		share, err := rival.ShareOf(func() (err error) {
			out, err = b.runBlocks(fmt.Sprintf(`
import shufflefair
with shufflefair.Client().coflow(until="delivered") as c, c.connect("h1", 8080) as s:
    s.sendall(bytes(%d))
print(c.id, end="")`, size))
			return err
		})
		t.Logf("%s: the block had %.2f of the port's traffic", kind, share)
		if err != nil || share < cluster.AheadOfRival {
			t.Fatalf("it was not ahead of its rival (%v): %s", err, out)
		}
		b.check(undo())
		if ended, err := b.job.Wait(b.ctx, client.ID(must(strconv.ParseUint(string(out), 10, 64)))); ended.State != client.Complete || ended.Service != size {
			t.Errorf("%s: it ended as %+v: %v", kind, ended, err)
		}
	}
}

func TestAGoBlockSitsOutARestartOfItsAgent(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.serveSink()
	restarted := make(chan error, 1)
	ended, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		restart := must(b.Inject(b.ctx, fault.KillAgent, 0))
		go func() { restarted <- restart() }()
		conn, err := s.Connect("h1", allowedPort)
		if err == nil {
			_, err = conn.Write([]byte("later"))
		}
		return err
	})
	b.check(<-restarted)
	if ended.State != client.Complete || ended.Service != 5 {
		t.Errorf("it ended as %+v: %v", ended, err)
	}
}

// Its first attempts find no agent, which must not leave the later ones to the leader.
func TestAPythonBlockSitsOutARestartOfItsAgentInAnOutage(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.serveSink()
	for !must(b.job.Register(b.ctx, client.Registration{Provisional: true})).Provisional { // until its home has a quota
	}
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	restart := must(b.Inject(b.ctx, fault.KillAgent, 0))
	started := must(net.Listen("tcp", "127.0.0.1:0"))
	defer started.Close()
	restarted := make(chan error, 1)
	go func() {
		if conn, err := started.Accept(); err == nil {
			restarted <- errors.Join(conn.Close(), restart())
		}
	}()
	out, err := b.runBlocks(fmt.Sprintf(`
import shufflefair, socket
socket.create_connection(("127.0.0.1", %d))
with shufflefair.Client().coflow(until="delivered") as c:
    c.connect("h1", 8080).sendall(b"later")
`, started.Addr().(*net.TCPAddr).Port))
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	b.check(<-restarted)
}
