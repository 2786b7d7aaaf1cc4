package tunnel_test

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel/deaths"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestAPythonServerThatDiesOfAnExceptionResetsItsTunnel(t *testing.T) {
	testenv.Need(t, "python3")
	needDeaths(t)
	b := newTestbed(t)
	target := b.listenPlain(allowedPort)
	b.expectCrashToReset(target, "1 / 0")
	b.expectCrashToReset(target, "import signal; signal.signal(15, print); s.shutdown(1); 1 / 0") // QF1
}

func (b *testbed) expectCrashToReset(target net.Listener, crash string) {
	near, far := b.connect(b.open(b.request()), target)
	server := exec.CommandContext(b.ctx, "python3", "-c", "import socket, sys; s = socket.socket(fileno=3); s.send(b'half'); sys.stdin.read(); "+crash)
	server.ExtraFiles = []*os.File{must(far.File())}
	input := must(server.StdinPipe())
	b.check(errors.Join(server.Start(), server.ExtraFiles[0].Close(), far.Close()))
	time.Sleep(500 * time.Millisecond) // A child that another test has just forked holds the socket until it execs.
	b.check(input.Close())
	_ = server.Wait() // It tells of the exception.
	if _, err := io.ReadAll(near); err == nil {
		b.Error("the client read a clean end after", crash)
	}
}

func needDeaths(t *testing.T) {
	t.Parallel()
	if err := deaths.Watch(); err != nil {
		testenv.Missing(t, err)
	}
}

func TestOnlyItsOwnFailureTakesBackAProgramsClose(t *testing.T) {
	needDeaths(t)
	b := newTestbed(t)
	target := b.listenPlain(allowedPort)
	for ending, fails := range map[string]bool{"exit 1": true, "exit 0": false, "kill -9 $$": false} {
		near, far := b.connect(b.open(b.request()), target)
		testenv.CloseAndThen(t, near, ending)
		if _, err := io.ReadAll(far); (err != nil) != fails {
			t.Errorf("after %q the server read to %v", ending, err)
		}
	}
}

// This is also what is left of QF1.
func TestAProgramThatLingersAfterItsCloseAndFailsResetsItsTunnel(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "GB1", Symptom: "a clean end", Parallel: true}) {
		return
	}
	b := newTestbed(t)
	near, far := b.connect(b.open(b.request()), b.listenPlain(allowedPort))
	testenv.CloseAndThen(t, far, "sleep 3; exit 1")
	if _, err := io.ReadAll(near); err == nil {
		t.Error("the client read a clean end")
	}
}

// QF1. On crowded cores a server can take too long over its exit, which is left of GB1.
func TestAGoServerThatPanicsResetsItsTunnel(t *testing.T) {
	const isServer = "SHUFFLEFAIR_TEST_PANICS"
	if os.Getenv(isServer) != "" {
		conn := must(must(net.FileListener(os.NewFile(3, ""))).Accept())
		defer conn.Close()
		must(conn.Write([]byte("half")))
		panic("the other half is missing")
	}
	needDeaths(t)
	b := newTestbed(t)
	entrance := b.open(b.request())
	for range 50 {
		server := exec.Command(must(os.Executable()), "-test.run=^"+t.Name()+"$")
		server.Env = append(os.Environ(), isServer+"=1")
		b.startServer(server)
		if _, err := io.ReadAll(b.own(must(net.Dial("tcp", entrance.Address)))); errors.Is(err, syscall.ECONNRESET) {
			must(b.job.Seal(b.ctx, b.coflow.ID, client.Seal{Tunnels: true}))
			b.expectFailure("has died")
			return
		}
	}
	t.Error("every client read a clean end")
}

// The job knows its answer's length. The agent can miss the exit, so there are several servers.
func TestAServerThatFailsAfterAWholeAnswerFailsNoBlock(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "QG4", Symptom: "has died", Parallel: true}) {
		return
	}
	needDeaths(t)
	b := newTestbed(t)
	for range 10 {
		b.startPythonServer(`
import os
with listener.accept()[0] as s:
    s.sendall(b"whole")
    s.recv(1)
os._exit(143)
`)
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			_, err := io.ReadFull(must(s.Connect("h1", allowedPort)), make([]byte, len("whole")))
			return err
		})
		b.check(err)
	}
}

// A pool looks for its server's close before it reuses a connection.
func TestAClientCanSeeItsServersCloseAtOnce(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "QJ2", Symptom: "was held back", Parallel: true}) {
		return
	}
	needDeaths(t)
	b := newTestbed(t)
	entrance, target := b.open(b.request()), b.listenPlain(allowedPort)
	for range 20 {
		near, far := b.connect(entrance, target)
		began := time.Now()
		b.check(far.Close())
		must(io.ReadAll(near))
		if time.Since(began) < 12*time.Millisecond {
			return
		}
	}
	t.Error("every close was held back")
}
