package tunnel_test

import (
	"fmt"
	"math"
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// expectNoCensus leaves handshakes at a port that is not the agent's, and wants the agent to read no list of them before it
// carries the connection of a port for one. It counts bytes, since the time depends on the machine.
func expectNoCensus(t *testing.T, anyUser bool) {
	const handshakes, bytesEach = 500, 72 // the size of inet_diag_msg
	b := newTestbed(t)
	target := b.listen(allowedPort)
	other := b.listen(allowedPort + 1).(*net.TCPListener)
	must(other.SyscallConn()).Control(func(fd uintptr) { b.check(unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 300)) })
	for range handshakes {
		b.own(must(net.Dial("tcp", other.Addr().String())))
	}
	hasRead := func() (n int) {
		must(fmt.Sscanf(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/io", b.AgentPID(0))))), "rchar: %d", &n))
		return n
	}
	least := math.MaxInt // The agent reads other things too, now and then.
	for range 5 {
		r := b.request()
		r.Once, r.AnyUser = true, anyUser
		entrance := b.open(r)
		before := hasRead()
		near := b.own(must(net.Dial("tcp", entrance.Address)))
		far := b.own(must(target.Accept()))
		least = min(least, hasRead()-before)
		b.finishWell(entrance, near, far)
	}
	if least >= handshakes*bytesEach {
		t.Errorf("each connection waited for a list of the host's handshakes, of at least %d bytes", least)
	}
	b.expectAllRead(b.coflow)
}

func TestOtherSocketsHoldUpNoConnectionToAPortForOne(t *testing.T) {
	if !ranAsDeployed(t) {
		expectNoCensus(t, false)
	}
}

// K111
func TestOtherSocketsHoldUpNoConnectionToAnUnguardedPortForOne(t *testing.T) {
	if !ranAsDeployed(t) {
		expectNoCensus(t, true)
	}
}

func TestASecondHandshakeAtAPortForOneFailsItsCoflow(t *testing.T) {
	if ranAsDeployed(t) {
		return
	}
	b := newTestbed(t)
	target := b.listen(allowedPort)
	entrance := b.openOnce()
	var near *net.TCPConn
	b.whilePaused(func() {
		near = b.own(must(net.Dial("tcp", entrance.Address)))
		b.uploadInHandshake(entrance.Address)
	})
	b.finishWell(entrance, near, b.own(must(target.Accept())))
	b.expectLoss()
}
