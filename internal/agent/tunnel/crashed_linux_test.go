package tunnel_test

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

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
