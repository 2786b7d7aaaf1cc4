package tunnel_test

// A server that closes its socket as it fails looks like one that has finished. Its peer reads what it would in TCP, at once,
// and only the job's word completes the coflow.

import (
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// startServer gives a process the only descriptor of a listener at allowedPort, as its number 3.
func (b *testbed) startServer(server *exec.Cmd) {
	target := b.listenPlain(allowedPort).(*net.TCPListener)
	defer target.Close()
	server.ExtraFiles = []*os.File{must(target.File())}
	defer server.ExtraFiles[0].Close()
	b.check(server.Start())
	b.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	})
}

func (b *testbed) startPythonServer(script string) {
	testenv.Need(b.T, "python3")
	b.startServer(exec.Command("python3", "-c", "import socket; listener = socket.socket(fileno=3); listener.setblocking(True)"+script))
}

// expectNoWord runs a block that reads a server's answer to its end, and takes whatever it got for whole.
func (b *testbed) expectNoWord(server string) {
	b.Helper()
	cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		conn := must(s.Connect("h1", allowedPort))
		defer conn.Close()
		b.check(conn.CloseWrite())
		if got, err := io.ReadAll(conn); string(got) != "half" || err != nil {
			b.Errorf("%s: the job read %q and then %v, want what TCP shows", server, got, err)
		}
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), "call ConfirmReceived") || must(b.job.Get(b.ctx, cf.ID)).State != client.Unverified {
		b.Errorf("%s: the block gave %v, and its coflow is %v", server, err, cf.State)
	}
}

// GB1 and QF1.
func TestAPythonServerThatFailsAsItClosesCompletesNoBlock(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	for _, failure := range []string{"1 / 0", "import time; time.sleep(3); 1 / 0"} {
		b.startPythonServer(`
with listener.accept()[0] as s:
    listener.close()
    s.recv(1)
    s.sendall(b"half")
    s.shutdown(1)
` + failure)
		b.expectNoWord(failure)
	}
}

// QF1. Every try must end so.
func TestAGoServerThatPanicsCompletesNoBlock(t *testing.T) {
	const isServer = "SHUFFLEFAIR_TEST_PANICS"
	if os.Getenv(isServer) != "" {
		conn := must(must(net.FileListener(os.NewFile(3, ""))).Accept())
		defer conn.Close()
		must(io.ReadAll(conn))
		must(conn.Write([]byte("half")))
		panic("the other half is missing")
	}
	t.Parallel()
	b := newTestbed(t)
	for range 10 {
		server := exec.Command(must(os.Executable()), "-test.run=^"+t.Name()+"$")
		server.Env = append(os.Environ(), isServer+"=1")
		b.startServer(server)
		b.expectNoWord("a panic")
	}
}

// GB1.
func TestAProgramsCloseStandsAndCompletesNothingWhateverFollows(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listenPlain(allowedPort)
	for _, ending := range []string{"exit 1", "exit 0", "kill -9 $$", "sleep 3; exit 1"} {
		b.coflow = b.register()
		near, far := b.connect(b.open(b.request()), target)
		testenv.CloseAndThen(t, far, ending)
		if err := <-endOf(near); err != nil {
			t.Errorf("after %q the client read to %v", ending, err)
		}
		b.expectAllRead(b.coflow)
		if cf := must(b.job.Get(b.ctx, b.coflow.ID)); cf.State != client.Unverified {
			t.Errorf("after %q the coflow is %v", ending, cf.State)
		}
	}
}

// QG4. The job knows its answer's length.
func TestAServerThatFailsAfterAWholeAnswerFailsNoBlock(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	for range 10 {
		b.startPythonServer(`
import os
with listener.accept()[0] as s:
    s.sendall(b"whole")
    s.recv(1)
os._exit(143)
`)
		b.expectBlockSucceeds(client.Unverified, func(s *client.Scope) error {
			conn := must(s.Connect("h1", allowedPort))
			must(io.ReadFull(conn, make([]byte, len("whole"))))
			return conn.CloseWrite()
		})
	}
}

// QJ2. A pool looks for its server's close before it reuses a connection.
func TestAClientCanSeeItsServersCloseAtOnce(t *testing.T) {
	t.Parallel()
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

// QG3.
func TestABlockWaitsForASerialServerThatIsAtWork(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	b.startPythonServer(`
import time
for work in 9, 0:
    with listener.accept()[0] as s:
        s.recv(5, socket.MSG_WAITALL)
        time.sleep(work)
        if not work:
            s.sendall(b"!")
`)
	out, err := b.runBlocks(`
import asyncio, shufflefair
async def upload(c):
    _, writer = await asyncio.open_connection(sock=c.connect("h1", 8080))
    writer.write(b"whole")
    writer.write_eof()
    writer.close()
    await writer.wait_closed()
with shufflefair.Client().coflow() as c:
    asyncio.run(upload(c))
    with c.connect("h1", 8080) as s:
        s.sendall(b"whole")
        s.recv(1)
print(c.state)
`)
	if string(out) != "unverified\n" {
		t.Errorf("the job gave %v: %s", err, out)
	}
}
