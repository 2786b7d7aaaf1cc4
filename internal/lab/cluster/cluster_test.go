package cluster

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const parentEnv = "SHUFFLEFAIR_TEST_PARENT"

func TestMain(m *testing.M) {
	RunChild()
	if dir := os.Getenv(parentEnv); dir != "" {
		beParent(dir)
	}
	os.Exit(m.Run())
}

// beParent starts a cluster, pauses its agent, prints the processes' IDs and waits to be killed.
func beParent(dir string) {
	c, err := Start(context.Background(), Options{Hosts: 1, Members: 1, Dir: dir})
	if err == nil {
		_, err = c.Inject(context.Background(), fault.PauseAgent, 0)
	}
	if err != nil {
		panic(err)
	}
	fmt.Println(c.MemberPID(0), c.AgentPID(0))
	time.Sleep(time.Hour)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func eventually(t *testing.T, what string, so func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !so(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never came about that %s", what)
		}
	}
}

func TestChildrenDieWithAKilledParentEvenIfPaused(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends a paused child")
	}
	t.Parallel()
	parent := exec.Command(must(os.Executable()))
	parent.Env = append(os.Environ(), parentEnv+"="+t.TempDir())
	parent.Stderr = os.Stderr
	out := must(parent.StdoutPipe())
	if err := parent.Start(); err != nil {
		t.Fatal(err)
	}
	pids := strings.Fields(must(bufio.NewReader(out).ReadString('\n')))
	_ = parent.Process.Kill()
	_ = parent.Wait()
	for _, pid := range pids {
		eventually(t, "process "+pid+" ended", func() bool {
			stat, err := os.ReadFile("/proc/" + pid + "/stat")
			return err != nil || strings.Contains(string(stat), ") Z ")
		})
	}
}

func TestACrashAndAFailedStartAreReportedWithTheLog(t *testing.T) {
	t.Parallel()
	taken := must(net.Listen("tcp", "127.0.0.1:0"))
	defer taken.Close()
	_, err := Start(t.Context(), Options{Hosts: 1, Members: 1, Edit: func(c *config.Cluster) { c.Hosts[0].Address = taken.Addr().String() }})
	if err == nil || !strings.Contains(err.Error(), "address already in use") {
		t.Errorf("starting on a port in use: %v", err)
	}

	c := must(Start(t.Context(), Options{Hosts: 3, HostsPerProcess: 2, Members: 1}))
	if c.AgentPID(0) != c.AgentPID(1) || c.AgentPID(1) == c.AgentPID(2) {
		t.Error("hosts 0 and 1, and only they, should share a process")
	}
	_ = syscall.Kill(c.AgentPID(2), syscall.SIGKILL)
	eventually(t, "the crash was seen", func() bool { return c.Err() != nil })
	if err := c.Close(); err == nil || !strings.Contains(err.Error(), "h2 ended") {
		t.Errorf("Close: %v", err)
	}
}

// A fault that did nothing would let every test that uses it pass, so each must be seen to have an effect.
func TestEveryFaultHasAnEffectAndIsUndone(t *testing.T) {
	t.Parallel()
	c := ForTest(t, Options{Hosts: 1, Faulty: true})
	ctx := t.Context()
	status := func() *apiv1.GetStatusResponse {
		return must(c.Admin.Admin().GetStatus(ctx, &apiv1.GetStatusRequest{}))
	}
	heal := func(undo func() error) {
		if err := undo(); err != nil {
			t.Fatal(err)
		}
		eventually(t, "all members were well", func() bool {
			well := 0
			for _, m := range status().Members {
				if m.Problem == "" && m.Role != "unreachable" {
					well++
				}
			}
			return well == 3
		})
		if err := c.AwaitLeases(ctx); err != nil {
			t.Fatal(err)
		}
	}
	for _, kind := range []fault.Kind{fault.KillLeader, fault.PauseLeader, fault.CutLeader, fault.MuteLeader, fault.DeafenLeader, fault.FullDisk} {
		old := must(c.Leader(ctx))
		undo := must(c.injectAt(kind, old))
		eventually(t, "another led after "+string(kind), func() bool {
			must(c.Admin.Register(ctx, client.Registration{Tenant: DefaultTenant}))
			return must(c.Leader(ctx)) != old
		})
		heal(undo)
	}
	for _, kind := range []fault.Kind{fault.KillAgent, fault.PauseAgent, fault.CutAgent, fault.MuteAgent, fault.DeafenAgent} {
		undo := must(c.Inject(ctx, kind, 0))
		eventually(t, "the agent had no lease after "+string(kind), func() bool { s := status(); return s.HostsLive == s.HostsAtFloor })
		heal(undo)
	}

	mark := c.disk(1) + "/mark"
	for kind, want := range map[fault.Kind]string{fault.RewindMember: "old", fault.WipeMember: ""} {
		if err := errors.Join(os.WriteFile(mark, []byte("old"), 0o600), c.KeepDisk(1), os.WriteFile(mark, []byte("new"), 0o600)); err != nil {
			t.Fatal(err)
		}
		heal(must(c.Inject(ctx, kind, 1)))
		if got, _ := os.ReadFile(mark); string(got) != want {
			t.Errorf("after %s the disk holds %q, want %q", kind, got, want)
		}
	}
}

// A130. The agent gets no processor for a while, as on a crowded machine.
func TestACutIsInForceOnceItsCallReturns(t *testing.T) {
	t.Parallel()
	c := ForTest(t, Options{Hosts: 1, Members: 1, Faulty: true})
	c.agents[0].Pause()
	woken := make(chan struct{})
	time.AfterFunc(300*time.Millisecond, func() {
		close(woken)
		c.agents[0].Resume()
	})
	must(c.Inject(t.Context(), fault.CutLeaderAgents, 0))
	select {
	case <-woken:
	default:
		t.Fatal("the call has returned, and the agent cannot have heard of its cut")
	}
	mend := must(c.CutLinks())
	if c.agents[0].isBehind() {
		t.Error("the agent has not yet broken its links")
	}
	must(0, mend())
	must(c.Inject(t.Context(), fault.PauseAgent, 0))
	must(c.CutLinks()) // It does not wait for an agent that is meant to stand still.
}

func TestACutDelaysOneWayAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		w := &faultyDialer{changed: make(chan struct{})}
		conn := w.cuttable(near, "far")
		go func() { _, _ = io.Copy(far, far) }()

		w.setCuts(map[string]cut{"far": cutOut.mirrored()})
		time.AfterFunc(time.Second, func() { w.setCuts(nil) })
		start := time.Now()
		echo := make([]byte, 2)
		must(conn.Write([]byte("hi")))
		if time.Since(start) != 0 {
			t.Error("the way out was held too")
		}
		must(conn.Read(echo))
		if string(echo) != "hi" || time.Since(start) != time.Second {
			t.Errorf("read %q after %v", echo, time.Since(start))
		}

		w.setCuts(map[string]cut{"far": cutBoth})
		_ = conn.SetDeadline(time.Now().Add(time.Second))
		if _, err := conn.Write(echo); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("writing into a cut past the deadline: %v", err)
		}
	})
}
