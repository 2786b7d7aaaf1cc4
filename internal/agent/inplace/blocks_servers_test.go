package inplace_test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// QC4. The server's agent stands still, so the end comes before the claim.
func TestABlockSeesHowAServerEndedBeforeItsClaim(t *testing.T) {
	t.Parallel()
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
		answerUnclaimed(func(conn *net.TCPConn) { conn.CloseWrite() }).expectAnswer([]byte("answer"))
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
import contextlib, select, shufflefair, socket, sys, time
with shufflefair.Client().coflow() as c:
    s = c.connect("h1", 8080)
    s.sendall(b"half")
    assert s.recv(6, socket.MSG_WAITALL) == b"answer"
    for _ in range(200):  # This is the minute for which a kernel keeps a closed socket.
        time.sleep(0.1 * s.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE))
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    reset = select.poll()
    reset.register(socket.socket.fileno(s), select.POLLHUP)  # The block must not take this for a reader.
    reset.poll(3000)
    for late in sys.argv[1:]:
        if late == "after a reset":
            while not reset.poll(10):
                s.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
                s.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        with contextlib.suppress(OSError), s:
            s.sendall(late.encode())
    s.close()
print(c.state)
`

func outliveServerInGo(s *client.Scope) error {
	conn := must(s.Connect("h1", serverPort))
	must(io.WriteString(conn, "half"))
	must(io.ReadFull(conn, make([]byte, len("answer"))))
	keepsAlive := 1
	for i := 0; keepsAlive != 0 && i < 200; i++ {
		time.Sleep(100 * time.Millisecond)
		must(conn.SyscallConn()).Control(func(fd uintptr) {
			keepsAlive = must(syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_KEEPALIVE))
		})
	}
	conn.SetKeepAlivePeriod(time.Second)
	time.Sleep(3 * time.Second)
	return errors.Join(conn.CloseWrite(), must(s.Connect("h1", serverPort)).CloseWrite())
}

func outliveServer(t *testing.T, argv ...string) block {
	testenv.Need(t, "python3", "sysctl")
	b := newTestbed(t, cluster.Options{Hosts: 2})
	must(b.caller(1).InPlace(b.ctx))
	b.run(1, "sysctl", "net.ipv4.tcp_fin_timeout=1")
	k := b.startBlock(argv)
	conn := k.sendHalf()
	must(io.WriteString(conn, "answer"))
	b.check(conn.Close())
	return k
}

// RC1
func TestABlockOutlivesItsServersSocket(t *testing.T) {
	outliveServer(t, "python3", "-B", "-c", outlivesServer).expectEnding("unverified")
}

// QD2
func TestAGoBlockUploadsAfterAnEarlierServersSocketHasGone(t *testing.T) {
	k := outliveServer(t, must(os.Executable()), "outlive")
	k.check(k.accept(true).Close())
	k.expectEnding("unverified")
}

// QD1
func TestAWriteAfterItsServersSocketHasGoneFailsTheBlock(t *testing.T) {
	outliveServer(t, "python3", "-B", "-c", outlivesServer, "after a reset").expectError("it was reset")
}

func TestAWriteToAForgottenSocketFailsTheBlock(t *testing.T) {
	outliveServer(t, "python3", "-B", "-c", outlivesServer, "the rest").expectError("with a loss")
}

// GB1. The server has ended its stream itself, so only the job can know whether that was whole.
func TestAServerThatFailsAsItClosesCompletesNoBlock(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, cluster.Options{}, func(b *testbed, start func() block) {
		for _, ending := range []string{"exit 1", "exit 0"} {
			k := start()
			conn := k.sendHalf()
			must(io.WriteString(conn, "answer"))
			testenv.CloseAndThen(b.T, conn, ending)
			k.expectAnswer([]byte("answer"))
		}
	})
}

// QF10
func TestAServerThatCrashesWhileItsAgentIsDownCompletesNoBlock(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	must(b.caller(1).InPlace(b.ctx))
	k := b.startBlock([]string{must(os.Executable())})
	conn := k.sendHalf()
	b.whileDead([]int{1}, func() { testenv.CloseAndThen(t, conn, "exit 1") })
	k.expectAnswer(nil)
}
