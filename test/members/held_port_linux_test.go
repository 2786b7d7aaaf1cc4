package members

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// holdPort does for h0 what systemd does with the socket unit. The result starts an agent, and passes it the port.
func (s *site) holdPort() (start func()) {
	listener, err := net.Listen("tcp", s.address("h0", tunnelAPIPort))
	s.must(err)
	defer listener.Close()
	port, err := listener.(*net.TCPListener).File()
	s.must(err)
	s.Cleanup(func() { port.Close() })
	return func() {
		cmd := exec.Command("sh", append([]string{"-c", `LISTEN_PID=$$ LISTEN_FDS=1 exec "$@"`, "sh"}, s.NodeCommand("h0").Args...)...)
		cmd.ExtraFiles = []*os.File{port}
		s.must(s.Node("h0").Start(cmd))
	}
}

// U22. A program that calls the port itself, as curl does, would send that user its token.
func TestNoOtherUserCanTakeADeadAgentsPort(t *testing.T) {
	t.Parallel()
	testenv.Need(t, "python3")
	if os.Geteuid() != 0 {
		testenv.Missing(t, "this test needs root, to act as another user")
	}
	s := newSite(t, 1, 1)
	for unit, line := range map[string]string{"socket": "ListenStream=" + tunnel.DefaultAPI, "service": "Wants=shufflefair-agent.socket"} {
		if !strings.Contains(string(s.read("../../deploy/systemd/shufflefair-agent."+unit)), "\n"+line+"\n") {
			t.Errorf("the agent's %s unit lacks %s", unit, line)
		}
	}
	s.allowTunnels()
	start := s.holdPort()
	steal := fmt.Sprintf("import os, socket; os.setuid(4242); socket.create_server((%q, %d), reuse_port=True)", s.IP("h0"), tunnelAPIPort)
	for _, end := range []func(...string){s.kill, s.stop, s.kill} {
		start()
		if _, err := (tunnel.Caller{API: s.address("h0", tunnelAPIPort)}).Guard(s.within(time.Minute)); err != nil {
			t.Fatal("the agent does not answer at the held port:", err)
		}
		end("h0")
		if out, _ := exec.Command("python3", "-c", steal).CombinedOutput(); !strings.Contains(string(out), "Address already in use") {
			t.Fatalf("another user has listened: %s", out)
		}
	}
}

func TestAnAgentWithNoAPILeavesNoCallerWaitingAtAHeldPort(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.holdPort()()
	conn, err := net.Dial("tcp", s.address("h0", tunnelAPIPort))
	s.must(err)
	defer conn.Close()
	s.must(conn.SetDeadline(time.Now().Add(time.Minute)))
	if _, err := conn.Read(make([]byte, 1)); err != io.EOF {
		t.Error("the caller got", err)
	}
	s.stop("h0")
}

// OU8. The agent hangs at its saved state, which it reads after the kernel has loaded its programs.
func TestAnAgentTakesCallersBeforeItHasStarted(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.allowTunnels()
	cmd := s.NodeCommand("h0")
	node, err := config.LoadAgent(config.Overrides{File: cmd.Args[slices.Index(cmd.Args, "--config")+1]})
	s.must(err)
	state := filepath.Join(node.Paths.Data, "agent.json")
	s.must(os.MkdirAll(node.Paths.Data, 0o700))
	s.must(os.RemoveAll(state))
	s.must(syscall.Mkfifo(state, 0o600))
	s.must(s.Node("h0").Start(cmd))
	disk, err := os.OpenFile(state, os.O_WRONLY, 0) // This returns once the agent reads.
	s.must(err)
	defer disk.Close()
	conn, err := net.Dial("tcp", s.address("h0", tunnelAPIPort))
	s.must(err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET /v1/hello HTTP/1.0\r\n\r\n")
	s.must(err)
	s.must(os.Remove(state))
	s.must(disk.Close())
	s.must(conn.SetDeadline(time.Now().Add(time.Minute)))
	if answer, err := io.ReadAll(conn); !strings.HasPrefix(string(answer), "HTTP/1.0 ") {
		t.Errorf("the caller got %q and %v", answer, err)
	}
}
