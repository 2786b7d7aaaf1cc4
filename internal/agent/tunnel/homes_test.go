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
	"sync"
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

// The blocks run one after another, and more of them wait at their ends than a quota has slots.
const pythonBlocks = `
import concurrent.futures, threading
sent = threading.Semaphore(0)
def block():
    with shufflefair.Client().coflow() as c:
        with c.connect("h1", 8080) as s:
            s.sendall(bytes(1000))
            s.shutdown(socket.SHUT_WR)
            s.recv(1)
        c.confirm_received()  # The sink closes only once it has read everything.
        sent.release()
    return c.id
pool, blocks = concurrent.futures.ThreadPoolExecutor(40), []
for _ in range(40):
    blocks.append(pool.submit(block))
    sent.acquire()
try:
    with shufflefair.Client().coflow(timeout=0.1) as c:
        print(c.id)  # Nobody has acknowledged it.
except TimeoutError:
    pass
assert not any(b.done() for b in blocks)
cue()
for b in blocks:
    print(b.result())
`

// runCued runs a script whose calls of cue() each wait for the next of some steps.
func (b *testbed) runCued(script string, steps ...func() error) ([]byte, error) {
	cues := must(net.Listen("tcp", "127.0.0.1:0"))
	var failed error
	var stepping sync.WaitGroup
	stepping.Go(func() {
		for _, step := range steps {
			if conn, err := cues.Accept(); err == nil {
				failed = errors.Join(failed, step(), conn.Close())
			}
		}
	})
	out, err := b.runBlocks(fmt.Sprintf(`
import shufflefair, socket
def cue(wait=True):
    with socket.create_connection(("127.0.0.1", %d)) as s:
        wait and s.recv(1)
%s`, cues.Addr().(*net.TCPAddr).Port, script))
	cues.Close()
	stepping.Wait()
	return out, errors.Join(err, failed)
}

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

func TestPythonBlocksRunWithNoCoordinatorAndEndWithOne(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.serveSink()
	for !must(b.job.Register(b.ctx, client.Registration{Provisional: true})).Provisional { // until its home has a quota
	}
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	out, err := b.runCued(pythonBlocks, revive)
	ids := strings.Fields(string(out))
	if err != nil || len(ids) != 40 {
		t.Fatalf("%v: %s", err, out)
	}
	for _, id := range ids {
		b.expectCompleteWith(id, 1000)
	}
}

// expectCompleteWith takes an ID that a script has printed.
func (b *testbed) expectCompleteWith(id string, service coflow.Bytes) {
	b.Helper()
	ended, err := b.job.Wait(b.ctx, client.ID(must(strconv.ParseUint(id, 10, 64))))
	if ended.State != client.Complete {
		b.Fatalf("coflow %s ended as %+v: %v", id, ended, err)
	}
	b.expectService(ended.ID, service)
}

// RG4. There are more blocks than a quota has slots.
func TestPythonBlocksEndAsDeliveredWithNoCoordinator(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.serveSink()
	revive := b.leaveToHome(0)
	out, err := b.runCued(`
for _ in range(40):
    with shufflefair.Client().coflow(until="delivered") as c:
        with c.connect("h1", 8080) as s:
            s.sendall(bytes(1000))
            s.shutdown(socket.SHUT_WR)
            s.recv(1)
        c.confirm_received()  # The sink closes only once it has read everything.
    assert c.state == "delivered", c.state
    print(c.id)
`)
	ids := strings.Fields(string(out))
	if err != nil || len(ids) != 40 {
		t.Fatalf("%v: %s", err, out)
	}
	b.check(revive())
	for _, id := range ids {
		b.expectCompleteWith(id, 1000)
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
		sent, measured, ended := make(chan error, 2), make(chan struct{}), make(chan error, 1)
		run := func() {
			var err error
			out, err = b.runCued(fmt.Sprintf(`
with shufflefair.Client().coflow(until="delivered") as c, c.connect("h1", 8080) as s:
    s.sendall(bytes(%d))
    s.shutdown(socket.SHUT_WR)
    s.recv(1)
    c.confirm_received()
    cue()
print(c.id, end="")`, size), func() error {
				sent <- nil
				<-measured
				return undo()
			})
			sent <- err
			ended <- err
		}
		share, err := rival.ShareOf(func() error {
			go run()
			return <-sent
		})
		close(measured)
		err = errors.Join(err, <-ended)
		t.Logf("%s: the block had %.2f of the port's traffic", kind, share)
		if err != nil || share < cluster.AheadOfRival {
			t.Fatalf("it was not ahead of its rival (%v): %s", err, out)
		}
		b.expectCompleteWith(string(out), size)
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
		if err == nil {
			err = conn.CloseWrite()
		}
		return err
	})
	b.check(<-restarted)
	if ended.State != client.Complete {
		t.Fatalf("it ended as %+v: %v", ended, err)
	}
	b.expectService(ended.ID, 5)
}

// Its first attempts find no agent, which must not leave the later ones to the leader.
func TestAPythonBlockSitsOutARestartOfItsAgentInAnOutage(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.serveSink()
	for !must(b.job.Register(b.ctx, client.Registration{Provisional: true})).Provisional { // until its home has a quota
	}
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	restart := must(b.Inject(b.ctx, fault.KillAgent, 0))
	out, err := b.runCued(`
cue(wait=False)
with shufflefair.Client().coflow(until="delivered") as c, c.connect("h1", 8080) as s:
    s.sendall(b"later")
    s.shutdown(socket.SHUT_WR)
    s.recv(1)
    c.confirm_received()
    cue()
`, restart, revive)
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
