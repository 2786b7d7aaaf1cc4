package tunnel_test

import (
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// forceCookies shortens a listener's backlog, and fills it with handshakes that never end. They are another user's.
func (b *testbed) forceCookies(listener int, at string) {
	const backlog = 8
	if mode, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_syncookies"); strings.TrimSpace(string(mode)) == "0" {
		b.Skip("SYN cookies are off")
	}
	b.check(unix.Listen(listener, backlog))
	for range backlog + 1 {
		b.leaveStrangersHandshake(at)
	}
}

// forceCookiesAt does that to a port of the entrance's agent.
func (b *testbed) forceCookiesAt(entrance *tunnel.Tunnel) {
	b.atPort(entrance, func(fd int) { b.forceCookies(fd, entrance.Address) })
}

// atPort calls f with a copy of the agent's listener.
func (b *testbed) atPort(entrance *tunnel.Tunnel, f func(fd int)) {
	agent := must(unix.PidfdOpen(b.AgentPID(0), 0))
	defer unix.Close(agent)
	for number := range 1024 {
		fd, err := unix.PidfdGetfd(agent, number, 0)
		if err != nil {
			continue
		}
		name, _ := unix.Getsockname(fd)
		if at, is := name.(*unix.SockaddrInet4); is && (&net.TCPAddr{IP: at.Addr[:], Port: at.Port}).String() == entrance.Address {
			defer unix.Close(fd)
			f(fd)
			return
		}
		unix.Close(fd)
	}
	testenv.Missing(b.T, "the agent's port cannot be copied")
}

func newCookieTestbed(t *testing.T) *testbed {
	if os.Geteuid() != 0 {
		testenv.Missing(t, "only root can connect as another user")
	}
	t.Parallel()
	return newTestbed(t)
}

// T240. A kernel that lets the second write in either drops the first in silence, or resets the connection.
func TestAServerThatAnswersWithACookieGetsItsFirstByte(t *testing.T) {
	b := newCookieTestbed(t)
	target := b.listenPlain(allowedPort)
	raw := must(target.(*net.TCPListener).SyscallConn())
	rest := strings.Repeat("0", 100)
	// As if its backlog had been full for them, the server drops the handshake's ACK and the first write.
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 13},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 2, Jt: 2}, // a SYN
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(len(rest)), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	raw.Control(func(fd uintptr) {
		b.forceCookies(int(fd), target.Addr().String())
		b.check(unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}))
	})
	entrance := b.open(b.request())
	near := b.own(must(net.Dial("tcp", entrance.Address)))
	for _, part := range []string{"-", rest} {
		time.Sleep(100 * time.Millisecond) // The writes must travel apart, and before TCP's time-out. If not, the test only shows less.
		must(io.WriteString(near, part))
	}
	time.Sleep(500 * time.Millisecond)
	near.CloseWrite()
	raw.Control(func(fd uintptr) { b.check(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)) })
	target.(*net.TCPListener).SetDeadline(time.Now().Add(30 * time.Second))
	far, err := target.Accept()
	if err != nil {
		t.Fatal("the server got no connection:", err)
	}
	must(b.own(far).SyscallConn()).Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	if got, err := io.ReadAll(far); string(got) != "-"+rest || err != nil {
		t.Errorf("the server read %q: %v", got, err)
	}
	far.Close()
	b.expectAllRead(b.coflow)
}

// T240. To the agent, a client with this segment size looks just like one whose first byte a cookie has swallowed.
func TestAPortRefusesOnlyACookieThatMayHaveSwallowedBytes(t *testing.T) {
	oneStepDown := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1440) })
	}}
	b := newCookieTestbed(t)
	target := b.listen(allowedPort)
	entrance := b.open(b.request())
	b.finishWell(entrance, b.own(must(oneStepDown.Dial("tcp", entrance.Address))), b.own(must(target.Accept())))
	b.forceCookiesAt(entrance)
	b.finishWell(entrance, b.own(must(net.Dial("tcp", entrance.Address))), b.own(must(target.Accept())))
	if conn, err := oneStepDown.Dial("tcp", entrance.Address); err == nil { // The reset may come first.
		b.own(conn)
	}
	if event := must(entrance.Next()); event.Kind != tunnel.Refused || event.Code != tunnel.ClientFailed {
		t.Fatalf("got %+v, want a refusal", event)
	}
	b.expectLoss()
}

// T190. The kernel keeps nothing of the handshake, and the client's one segment is dropped for its FIN until the port has closed.
func TestACookiesHandshakeIsNotMissedByAPortThatCloses(t *testing.T) {
	if ranAsDeployed(t) {
		return
	}
	b := newTestbed(t)
	entrance := b.open(b.request())
	b.forceCookiesAt(entrance)
	b.uploadInHandshake(entrance.Address)
	b.expectUnverified(b.coflow)
}

// The kernel repeats the SYNs that find the backlog full, and the answers that get no ACK. Each is still one connection.
func TestRepeatedHandshakesFailNoCoflow(t *testing.T) {
	b := newCookieTestbed(t)
	target := b.listen(allowedPort)
	go func() {
		for far, err := target.Accept(); err == nil; far, err = target.Accept() {
			go func() {
				defer far.Close()
				io.Copy(io.Discard, far)
			}()
		}
	}()
	entrance := b.open(b.request())
	const backlog = 2 // The kernel lets one more wait.
	b.atPort(entrance, func(fd int) { b.check(unix.Listen(fd, backlog)) })
	var late sync.WaitGroup
	b.whilePaused(func() {
		b.uploadInHandshake(entrance.Address)
		b.atPort(entrance, func(fd int) {
			// Handshakes that overlap would get cookies, and a port never takes a cookie's client that has closed before it found room.
			for i := range uint32(4) {
				late.Go(func() { b.check(must(net.Dial("tcp", entrance.Address)).Close()) })
				b.await("the client joined the backlog, or that was full", func() bool {
					waiting := must(unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)).Unacked
					return waiting > min(i, backlog)
				})
			}
		})
		time.Sleep(1200 * time.Millisecond)
	})
	late.Wait()
	for range 5 {
		b.expect(entrance, tunnel.Finished, "")
	}
	b.expectUnverified(b.coflow) // The port cannot tell that all which it has dropped came again.
}

// T250. With a cookie there is no saved SYN to show that the first connection was another user's.
func TestAStrangersCookieHidesNoHandshake(t *testing.T) {
	if ranAsDeployed(t) {
		return
	}
	b := newTestbed(t)
	entrance := b.open(b.request())
	b.forceCookiesAt(entrance)
	b.whilePaused(func() {
		conn := b.own(must(stranger.Dial("tcp", entrance.Address)))
		conn.SetLinger(0)
		b.check(conn.Close())
	})
	b.expect(entrance, tunnel.Refused, tunnel.WrongUser)
	b.uploadAndResetInHandshake(smartDialer, entrance.Address)
	b.expectUnverified(b.coflow)
}
