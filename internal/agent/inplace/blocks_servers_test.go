package inplace_test

import (
	"bufio"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// QC4. The server's agent stands still, so the end comes before the claim.
func TestABlockSeesHowAServerEndedBeforeItsClaim(t *testing.T) {
	inEachLanguage(t, cluster.Options{}, func(b *testbed, start func() block) {
		start().echo(true, func() {})
		answerUnclaimed := func(end func(*net.TCPConn)) block {
			b.check(syscall.Kill(b.AgentPID(1), syscall.SIGSTOP))
			defer syscall.Kill(b.AgentPID(1), syscall.SIGCONT)
			k := start()
			conn := k.accept(true)
			must(io.WriteString(conn, "answer"))
			end(conn)
			return k
		}
		answerUnclaimed(func(conn *net.TCPConn) { conn.CloseWrite() }).expectSuccess([]byte("answer"))
		answerUnclaimed(func(conn *net.TCPConn) { testenv.KillWith(b.T, conn) }).expectError("has died")
	})
}

// ringHolder registers descriptor 3 with an io_uring, and waits.
const ringHolder = `
import ctypes, time
libc = ctypes.CDLL(None)
SETUP, REGISTER, FILES = 425, 427, 2
ring = libc.syscall(SETUP, 4, ctypes.create_string_buffer(120))
print(libc.syscall(REGISTER, ring, FILES, ctypes.byref(ctypes.c_int(3)), 1), flush=True)
time.sleep(1000)
`

// QC5
func TestABlockFailsIfItsKilledServerHadLeftItsSocketToARing(t *testing.T) {
	testenv.Need(t, "python3")
	b := newTestbed(t, cluster.Options{Hosts: 2})
	must(b.caller(1).InPlace(b.ctx))
	k := b.startBlock([]string{must(os.Executable())})
	conn := k.sendHalf()
	must(io.WriteString(conn, "half an answer"))
	file, holder := must(conn.File()), exec.CommandContext(b.ctx, "python3", "-c", ringHolder)
	holder.ExtraFiles = []*os.File{file}
	out := bufio.NewReader(must(holder.StdoutPipe()))
	b.check(holder.Start())
	b.check(file.Close())
	testenv.KillWith(t, conn)
	if must(out.ReadString('\n')) != "0\n" {
		testenv.Missing(t, "this kernel refuses io_uring")
	}
	b.check(holder.Process.Kill())
	holder.Wait()
	k.expectError("has died")
}

const outlivesServer = `
import contextlib, select, shufflefair, socket, sys
with shufflefair.Client().coflow() as c:
    s = c.connect("h1", 8080)
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    s.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    s.sendall(b"half")
    assert s.makefile("rb").read() == b"answer"
    reset = select.poll()
    reset.register(s, select.POLLHUP)
    reset.poll()
    for late in sys.argv[1:]:
        with contextlib.suppress(OSError), s:
            s.sendall(late.encode())
    s.close()
print(c.state)
`

func outliveServer(t *testing.T, lateWrites ...string) block {
	testenv.Need(t, "python3", "sysctl")
	b := newTestbed(t, cluster.Options{Hosts: 2})
	must(b.caller(1).InPlace(b.ctx))
	b.run(1, "sysctl", "net.ipv4.tcp_fin_timeout=1")
	k := b.startBlock(append([]string{"python3", "-B", "-c", outlivesServer}, lateWrites...))
	conn := k.sendHalf()
	must(io.WriteString(conn, "answer"))
	b.check(conn.Close())
	return k
}

func TestABlockOutlivesItsServersSocket(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "RC1", Symptom: "it was reset", Parallel: true}) {
		return
	}
	outliveServer(t).expectComplete()
}

// QD1
func TestAWriteAfterItsServersSocketHasGoneFailsTheBlock(t *testing.T) {
	outliveServer(t, "the rest").expectError("it was reset")
}
