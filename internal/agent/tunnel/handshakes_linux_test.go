package tunnel_test

import (
	"io"
	"net"
	"os"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// smartDialer keeps the last ACK of its handshake for its first bytes, which wait for the FIN.
var smartDialer = &net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
		unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1)
	})
}}

// uploadInHandshake leaves a connection in its handshake for a second, since the port drops the one segment that would end it.
func (b *testbed) uploadInHandshake(address string) {
	conn := b.own(must(smartDialer.Dial("tcp", address)))
	must(io.WriteString(conn, "hello"))
	b.check(conn.Close())
}

func TestAPortThatClosesWaitsForHandshakes(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	got := make(chan string, 1)
	go func() {
		if far, err := target.Accept(); err == nil {
			defer far.Close()
			text := make([]byte, 1)
			far.Read(text)
			got <- string(text)
			io.Copy(io.Discard, far)
		}
	}()
	b.uploadInHandshake(b.open(b.request()).Address)
	b.expectState(b.coflow, allRead, client.Unverified) // The port may have dropped the first try.
	if len(got) == 0 || <-got != "h" {
		t.Error("the coflow has ended without its upload")
	}
}

func TestAHandshakeThatIsCutOffMakesNoCompleteCoflow(t *testing.T) {
	t.Parallel()
	t.Run("by its pool's end", func(t *testing.T) {
		b := newPoolbed(t, 0)
		b.order(tunnel.OpOpen, 1, b.coflow)
		e := b.next(tunnel.Listening, 1, "")
		b.uploadInHandshake(net.JoinHostPort(e.Host, strconv.Itoa(e.Port)))
		b.pool.Close()
		b.expectLoss()
	})
	t.Run("by its agent's death", func(t *testing.T) {
		b := newTestbed(t)
		b.uploadInHandshake(b.open(b.request()).Address)
		b.restart(0)
		b.expectState(b.coflow, unwitnessed...)
	})
}

func TestBytesThatWereDroppedWithTheirFINCountAsLost(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	entrance := b.open(b.request())
	b.whilePaused(func() {
		conn := b.own(must(net.Dial("tcp", entrance.Address)))
		must(conn.SyscallConn()).Control(func(fd uintptr) { b.check(unix.Sendto(int(fd), []byte("hello"), unix.MSG_MORE, nil)) })
		b.check(conn.CloseWrite())
		conn.SetLinger(0)
		b.check(conn.Close())
	})
	b.expectLoss()
}

func (b *testbed) uploadAndResetInHandshake(dialer *net.Dialer, address string) {
	conn := b.own(must(dialer.Dial("tcp", address)))
	must(io.WriteString(conn, "hello"))
	b.check(conn.CloseWrite())
	conn.SetLinger(0)
	b.check(conn.Close())
}

func TestAHandshakeThatItsClientResetsLeavesItsCoflowUnverified(t *testing.T) {
	if ranAsDeployed(t) {
		return
	}
	b := newTestbed(t)
	b.uploadAndResetInHandshake(smartDialer, b.open(b.request()).Address)
	b.expectUnverified(b.coflow)
}

// T190
func TestAHandshakeThatItsClientResetsOutlivesItsAgent(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.uploadAndResetInHandshake(smartDialer, b.open(b.request()).Address)
	b.restart(0)
	b.expectState(b.coflow, unwitnessed...)
}

// T190 and T250
func TestAHandshakeWithAnExtensionHeaderIsNotMissed(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		testenv.Missing(t, "only root can send destination options")
	}
	free, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skip("there is no IPv6:", err)
	}
	spare := must(net.Listen("tcp", "[::1]:0"))
	free.Close()
	spare.Close()
	b := startTestbed(t, 0, false, func(c *config.Cluster) { c.Hosts[0].TunnelAPI = free.Addr().String() })
	withOptions := &net.Dialer{Control: func(network, address string, raw syscall.RawConn) error {
		const padding = "\x00\x00\x01\x04\x00\x00\x00\x00"
		raw.Control(func(fd uintptr) {
			b.check(unix.SetsockoptString(int(fd), unix.IPPROTO_IPV6, unix.IPV6_DSTOPTS, padding))
		})
		return smartDialer.Control(network, address, raw)
	}}
	r := b.request()
	r.Listen = uint16(spare.Addr().(*net.TCPAddr).Port) // Only a port that its program chooses is at the API's address.
	b.uploadAndResetInHandshake(withOptions, b.open(r).Address)
	b.expectUnverified(b.coflow)
}

// leaveStrangersHandshake begins one that never ends, since its client ignores the answer.
func (b *testbed) leaveStrangersHandshake(address string) {
	to := must(net.ResolveTCPAddr("tcp", address))
	fd := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
	b.Cleanup(func() { unix.Close(fd) })
	b.check(unix.Fchown(fd, nobody, -1))
	b.check(unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, 255))
	unix.Connect(fd, &unix.SockaddrInet4{Port: to.Port, Addr: [4]byte(to.IP.To4())})
}

// K121. The port's guard has counted its SYN as a stranger's.
func TestAHandshakeThatPassesToThePortsOwnerIsNotMissed(t *testing.T) {
	if os.Geteuid() != 0 {
		testenv.Missing(t, "only root can give a socket to another user")
	}
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	entrance := b.openOnce()
	var near *net.TCPConn
	b.whilePaused(func() {
		near = b.own(must(net.Dial("tcp", entrance.Address)))
		stranger := net.Dialer{Control: func(network, address string, raw syscall.RawConn) error {
			raw.Control(func(fd uintptr) { b.check(unix.Fchown(int(fd), 4242, -1)) })
			return smartDialer.Control(network, address, raw)
		}}
		conn := b.own(must(stranger.Dial("tcp", entrance.Address)))
		must(conn.SyscallConn()).Control(func(fd uintptr) { b.check(unix.Fchown(int(fd), 0, -1)) })
		must(io.WriteString(conn, "hello"))
		b.check(conn.Close())
	})
	b.finishWell(entrance, near, b.own(must(target.Accept())))
	b.expectLoss()
}
