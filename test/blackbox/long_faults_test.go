package blackbox

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	lab "github.com/shufflefair/shufflefair/internal/lab/cluster"
)

// skipIfShort is testenv.Long, which a black-box test may not import.
func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("this test is long: `make test-all` runs it")
	}
}

func needLongFlag(t *testing.T) {
	if !*long {
		t.Skip("it is slow: pass -long")
	}
}

func newLongTrial(t *testing.T) trial {
	needLongFlag(t)
	t.Parallel()
	return newTrial(t, 150*time.Second)
}

func TestAHostThatNeverReturns(t *testing.T) {
	x := newLongTrial(t)
	c, err := x.Register(x.ctx, client.Registration{Name: "doomed", IdleTimeout: 30 * time.Second})
	x.expect("a registration", err, nil)
	x.expect("a seal", errorOf(x.Seal(x.ctx, c.ID, client.FirstFlows(1))), nil)
	time.AfterFunc(2*time.Second, x.hosts[1].kill)
	if err := x.move(c.Ticket, 0, "h1", 20e6); !errors.Is(err, client.ErrPeerLost) && !errors.Is(err, client.ErrCoflowEnded) {
		t.Errorf("the sender got %v", err)
	}
	if c, err := x.Wait(x.ctx, c.ID); c.State != client.Failed || c.Reason == "" {
		t.Errorf("the coflow is %v (%v), and should have failed with a reason", c.State, err)
	}
}

// outlasts checks that a flow from h0 to h1 and its coflow come through a long fault of h1.
func (x trial) outlasts(kind string, length time.Duration, size int) {
	c := x.register("patient")
	x.expect("a seal", errorOf(x.Seal(x.ctx, c.ID, client.FirstFlows(1))), nil)
	sent := make(chan error, 1)
	go func() { sent <- x.move(c.Ticket, 0, "h1", size) }()
	time.Sleep(time.Second)
	undo := x.injectOn(kind, 1)
	time.Sleep(length)
	undo()
	x.expect("the flow", <-sent, nil)
	x.expect("its coflow", errorOf(x.Wait(x.ctx, c.ID)), nil)
}

func TestAnAgentThatReturnsWithinAMinute(t *testing.T) {
	newLongTrial(t).outlasts("kill-agent", 57*time.Second, 5e6)
}

func TestAHostThatOnlyTheCoordinatorsHaveLost(t *testing.T) {
	newLongTrial(t).outlasts("cut-leases", 80*time.Second, 30e6)
}

// Every flow is empty and its ID is far from all others, which costs the leader the most memory for each flow.
func TestACoflowWithTooManyFlowsFailsAlone(t *testing.T) {
	needLongFlag(t)
	x := newTrialAt(t, fastPort, 5*time.Minute)
	c := x.register("sparse")
	bystander := x.register("bystander")
	var flows atomic.Uint64
	var movers sync.WaitGroup
	for range 256 {
		movers.Go(func() {
			for x.move(c.Ticket, flows.Add(1)<<10, "h1", 0) == nil {
			}
		})
	}
	movers.Wait()
	t.Logf("it stopped at %d flows", flows.Load())
	if c, err := x.Get(x.ctx, c.ID); c.State != client.Failed || !strings.Contains(c.Reason, "too many flows") {
		t.Errorf("the coflow is %v (%q, %v)", c.State, c.Reason, err)
	}
	x.expect("another coflow's flow", x.move(bystander.Ticket, 0, "h1", 1e6), nil)
	x.expect("its end", errorOf(x.SealAndWait(x.ctx, bystander.ID, client.FirstFlows(1))), nil)
}

// launch starts a command as the tenant etl on a host.
func (x trial) launch(host *node, arguments ...string) *exec.Cmd {
	arguments = append(arguments, "--config", filepath.Join(host.dir, "shufflefair.toml"), "--token-file", filepath.Join(x.dir, "tenants/etl.token"))
	cmd := exec.CommandContext(x.ctx, lab.Binary(), arguments...)
	host.must(cmd.Start())
	return cmd
}

func randomBytes(size int) []byte {
	content := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func TestAFileAppearsWholeOrNotAtAll(t *testing.T) {
	skipIfShort(t)
	x := newTrial(t, 40*time.Second)
	content := randomBytes(5e6)
	source := filepath.Join(x.dir, "source")
	copied := filepath.Join(x.dir, "copy")
	x.expect("writing the source", os.WriteFile(source, content, 0o600), nil)
	start := func(attempt string) (send, recv *exec.Cmd) {
		recv = x.launch(x.hosts[1], "recv", copied, "--coflow", "file", "--attempt", attempt)
		send = x.launch(x.hosts[0], "send", source, "--coflow", "file", "--attempt", attempt, "--to", "h1", "--seal")
		x.awaitService("file")
		return send, recv
	}
	send, recv := start("0")
	send.Process.Kill()
	send.Wait()
	recv.Wait()
	if code := recv.ProcessState.ExitCode(); code != 1 {
		t.Errorf("recv exited with %d when its sender died", code)
	}
	_, err := os.Stat(copied)
	x.expect("the copy of a broken flow", err, os.ErrNotExist)

	send, recv = start("1")
	x.expect("the second send", send.Wait(), nil)
	if got, _ := os.ReadFile(copied); !bytes.Equal(got, content) {
		t.Errorf("send has succeeded, and the copy's %d bytes differ", len(got))
	}
	x.expect("the second recv", recv.Wait(), nil)
}

// awaitService returns once some bytes of a coflow have been delivered.
func (x trial) awaitService(name string) {
	for ; x.ctx.Err() == nil; time.Sleep(tick) {
		if c, _ := x.Find(x.ctx, "", name); c.Service > 0 {
			return
		}
	}
}

func TestATunnelEndsWholeOrWithAReset(t *testing.T) {
	x := newTrial(t, 60*time.Second)
	near := x.hosts[0]
	far := x.hosts[1]
	content := randomBytes(3e6)
	server, err := net.Listen("tcp", far.address(serverPort))
	far.must(err)
	defer server.Close()
	go func() {
		for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
			go func() { conn.Write(content); conn.Close() }()
		}
	}()
	forward := x.launch(near, "forward", fmt.Sprint("h1:", serverPort), "--listen", fmt.Sprint(serverPort))
	defer forward.Wait()
	defer forward.Process.Kill()

	// download injects a fault after the first byte, and returns how the connection ended.
	download := func(kind string, host *node) error {
		conn, err := net.Dial("tcp", near.address(serverPort))
		for ; err != nil && x.ctx.Err() == nil; conn, err = net.Dial("tcp", near.address(serverPort)) {
			time.Sleep(tick)
		}
		near.must(err)
		defer conn.Close()
		deadline, _ := x.ctx.Deadline()
		conn.SetDeadline(deadline)
		first := make([]byte, 1)
		_, err = conn.Read(first)
		near.must(err)
		hostFaults[kind].inject(target{cluster: x.cluster, host: host})()
		rest, err := io.ReadAll(conn)
		if got := append(first, rest...); !bytes.HasPrefix(content, got) || err == nil && len(got) < len(content) {
			t.Errorf("%s %s: the tunnel gave %d bytes, wrong or short, and then %v", kind, host.name, len(got), err)
		}
		return err
	}
	x.expect("a broken link", download("lose-frames", far), nil)
	x.expect("the far agent's death", download("kill-agent", far), syscall.ECONNRESET)
	x.expect("the near agent's death", download("kill-agent", near), syscall.ECONNRESET)
}
