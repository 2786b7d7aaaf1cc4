package tunnel_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// expectEnding skips to the end of a connection.
func (b *testbed) expectEnding(t *tunnel.Tunnel, kind tunnel.Kind, code tunnel.Code) {
	b.Helper()
	e := must(t.Next())
	for e.Kind != tunnel.Finished && e.Kind != tunnel.Broken {
		e = must(t.Next())
	}
	if e.Kind != kind || e.Code != code {
		b.Errorf("got %+v, want %s with the code %q", e, kind, code)
	}
}

func TestAProgramThatClosesWithBytesUnreadBreaksItsConnection(t *testing.T) {
	b := newTestbed(t)
	entrance := b.open(b.request())
	target := b.listen(allowedPort)
	for i := range 200 {
		reader, writer := b.connect(entrance, target)
		blame := tunnel.ClientFailed
		if i%2 == 0 {
			reader, writer, blame = writer, reader, tunnel.TargetFailed
		}
		reader.CloseWrite()
		must(io.ReadAll(writer))
		must(writer.Write([]byte("ab")))
		writer.Close()
		if i%4 < 2 { // Otherwise the close races with the bytes.
			must(io.ReadFull(reader, make([]byte, 1)))
		}
		time.Sleep(time.Duration(i) * 5 * time.Microsecond)
		reader.Close()
		b.expectEnding(entrance, tunnel.Broken, blame)
	}
}

func TestAProgramThatReadsAllAndClosesAtOnceFinishesItsConnection(t *testing.T) {
	b := newTestbed(t)
	entrance := b.open(b.request())
	target := b.listen(allowedPort)
	for i := range 100 {
		reader, writer := b.connect(entrance, target)
		if i%2 == 0 {
			reader, writer = writer, reader
		}
		if i%20 < 2 {
			reader.CloseWrite()
		}
		must(writer.Write([]byte("ab")))
		writer.CloseWrite()
		must(io.ReadFull(reader, make([]byte, 2)))
		reader.Close()
		b.expectEnding(entrance, tunnel.Finished, "")
	}
	b.finish()
}

// The server answers and closes. Its kernel forgets the socket long before the client has read the answer and closed.
func TestAServerThatClosedLongAgoBreaksNothing(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	entrance := b.open(b.request())
	near, far := b.connect(entrance, b.listen(allowedPort))
	must(far.SyscallConn()).Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_LINGER2, 10) })
	must(far.Write(noise(coflow.MB)))
	far.Close()
	time.Sleep(20 * time.Second) // Go's first keep-alive would come after 15 s.
	if got, err := io.ReadAll(near); err != nil || !bytes.Equal(got, noise(coflow.MB)) {
		t.Errorf("read %d bytes, and then %v", len(got), err)
	}
	near.Close()
	b.expectEnding(entrance, tunnel.Finished, "")
	b.finish()
}

func TestAServerThatIsBoundToAnInterfaceIsWaitedFor(t *testing.T) {
	if os.Geteuid() != 0 {
		testenv.Missing(t, "older kernels let only root bind a socket to an interface")
	}
	b := newTestbed(t)
	bound := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		raw.Control(func(fd uintptr) { err = unix.BindToDevice(int(fd), "lo") })
		return err
	}}
	target := must(bound.Listen(b.ctx, "tcp", net.JoinHostPort(b.targetIP(), strconv.Itoa(allowedPort))))
	defer target.Close()
	near, far := b.connect(b.open(b.request()), target)
	far.CloseWrite()
	b.leaveOneByteUnread(near, far)
	b.sealEntrance()
	b.expectStaysActive()
	must(io.ReadAll(far))
	b.awaitAllRead(b.coflow)
}

// T28. The kernel wakes such a reader only for the FIN, which the agent withholds until it has read.
func TestAReaderWithALowWaterMarkGetsItsLastBytesOnlyByReading(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	near, far := b.connect(b.open(b.request()), b.listen(allowedPort))
	raw := must(near.SyscallConn())
	raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1000) })
	must(far.Write([]byte("ab")))
	far.Close()
	b.check(near.CloseWrite())
	b.sealEntrance()
	b.expectStaysActive()
	b.await("the bytes arrived", func() (arrived bool) {
		raw.Control(func(fd uintptr) { arrived = must(unix.IoctlGetInt(int(fd), unix.SIOCINQ)) == 2 })
		return arrived
	})
	if got, err := io.ReadAll(near); string(got) != "ab" || err != nil {
		t.Errorf("the client read %q and %v", got, err)
	}
	b.expectEnd(allRead)
}

// The kernel's remnant of a closed socket is the proof that nothing was unread. A host with a full table of those keeps none.
func TestAServerThatItsKernelSoonForgetsFailsNoCoflow(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	near, far := b.connect(b.open(b.request()), b.listen(allowedPort))
	must(far.SyscallConn()).Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_LINGER2, 1) })
	far.Close()
	must(io.ReadAll(near))
	time.Sleep(3 * time.Second)
	near.Close()
	if cf := b.sealedState(b.coflow, time.Minute); cf.State != allRead {
		t.Errorf("the coflow is %v, want it complete: %s", cf.State, cf.Reason)
	}
}

// T45. What is left looks the same as if the server had dropped unread bytes, and its reset had been lost.
func TestAServerThatIsForgottenWhileItsAgentStandsStillFailsNoCoflow(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	target, vouched := b.listen(allowedPort), b.register()
	var clients, servers []*net.TCPConn
	for _, cf := range []client.Coflow{b.coflow, vouched} {
		near, far := b.connect(b.open(tunnel.Request{Ticket: cf.Ticket, Host: "h1", Port: allowedPort}), target)
		must(far.SyscallConn()).Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_LINGER2, 1) })
		clients, servers = append(clients, near), append(servers, far)
	}
	resume := b.pause(1)
	for _, far := range servers {
		far.Close()
	}
	time.Sleep(3 * time.Second)
	b.check(resume())
	for _, near := range clients {
		near.Close()
	}
	b.expectState(b.coflow, allRead, client.Unverified)
	b.sealWithWord(vouched)
}

func TestUrgentDataBreaksATunnel(t *testing.T) {
	t.Parallel()
	for name, sent := range map[string]string{"alone": "!", "after other bytes": "abc!"} {
		for _, blamed := range []tunnel.Code{tunnel.ClientFailed, tunnel.TargetFailed} {
			t.Run(name+"/"+string(blamed), func(t *testing.T) {
				t.Parallel()
				b := newTestbed(t)
				entrance := b.open(b.request())
				writer, reader := b.connect(entrance, b.listen(allowedPort))
				if blamed == tunnel.TargetFailed {
					writer, reader = reader, writer
				}
				must(writer.SyscallConn()).Control(func(fd uintptr) { must(unix.SendmsgN(int(fd), []byte(sent), nil, nil, unix.MSG_OOB)) })
				b.expectReset("the reader", reader)
				b.expect(entrance, tunnel.Broken, blamed)
				b.expectLoss()
			})
		}
	}
}

func TestAClientThatEndsAndResetsAfterItsServersCloseHasWrittenNoMore(t *testing.T) {
	t.Parallel()
	for _, more := range []coflow.Bytes{0, 1} {
		b := newPoolbed(t, 0)
		near, far := b.dial(1, b.coflow)
		must(far.Write([]byte("ok")))
		far.Close()
		time.Sleep(500 * time.Millisecond) // The entrance hears of the close.
		must(near.Write(noise(more)))
		must(io.ReadFull(near, make([]byte, 2)))
		time.Sleep(100 * time.Millisecond) // It sees the read.
		near.CloseWrite()
		near.SetLinger(0)
		near.Close()
		if cf := b.sealedState(b.coflow, time.Minute); more > 0 && cf.State != client.Failed || more == 0 && strings.Contains(cf.Reason, "wrote more") {
			t.Errorf("after %d more bytes the coflow is %v: %s", more, cf.State, cf.Reason)
		}
	}
}
