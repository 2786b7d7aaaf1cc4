package tunnel_test

import (
	"net"
	"os"
	"os/exec"
	"testing"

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

// QG3.
func TestABlockWaitsForASerialServerThatIsAtWork(t *testing.T) {
	testenv.Long(t)
	if ranAsDeployed(t) {
		return
	}
	b := newTestbed(t)
	b.startPythonServer(`
import time
for work in 9, 0:
    with listener.accept()[0] as s:
        s.recv(5, socket.MSG_WAITALL)
        time.sleep(work)
`)
	out, err := b.runBlocks(`
import asyncio, shufflefair
async def upload(c):
    _, writer = await asyncio.open_connection(sock=c.connect("h1", 8080))
    writer.write(b"whole")
    writer.close()
    await writer.wait_closed()
with shufflefair.Client().coflow() as c:
    asyncio.run(upload(c))
    with c.connect("h1", 8080) as s:
        s.sendall(b"whole")
        s.recv(1)
print(c.state)
`)
	if string(out) != "complete\n" {
		t.Errorf("the job gave %v: %s", err, out)
	}
}
