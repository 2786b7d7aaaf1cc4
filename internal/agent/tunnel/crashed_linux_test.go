package tunnel_test

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"testing"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestAPythonServerThatDiesOfAnExceptionResetsItsTunnel(t *testing.T) {
	testenv.Need(t, "python3")
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "GB1", Symptom: "a clean end", Parallel: true}) {
		return
	}
	b := newTestbed(t)
	near, far := b.connect(b.open(b.request()), b.listenPlain(allowedPort))
	server := exec.CommandContext(b.ctx, "python3", "-c", "import socket, sys; s = socket.socket(fileno=3); s.send(b'half'); sys.stdin.read(); 1 / 0")
	server.ExtraFiles = []*os.File{must(far.File())}
	input := must(server.StdinPipe())
	b.check(errors.Join(server.Start(), server.ExtraFiles[0].Close(), far.Close(), input.Close()))
	_ = server.Wait() // It tells of the exception.
	if _, err := io.ReadAll(near); err == nil {
		t.Error("the client read a clean end")
	}
}
