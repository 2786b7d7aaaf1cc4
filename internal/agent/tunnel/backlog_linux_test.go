package tunnel_test

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestAnExitWaitsForAServerWhoseBacklogIsFull(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	keptWaiting := func(t *testing.T) (*testbed, *tunnel.Tunnel, net.Listener) {
		t.Parallel()
		b := newTestbed(t)
		target := b.listen(allowedPort)
		must(target.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) { b.check(unix.Listen(int(fd), 0)) })
		b.own(must(net.Dial("tcp", target.Addr().String())))
		entrance := b.open(b.request())
		near := b.own(must(net.Dial("tcp", entrance.Address)))
		must(io.WriteString(near, "hello"))
		b.check(near.Close())
		time.Sleep(6 * time.Second) // The exit has answered by now.
		return b, entrance, target
	}
	t.Run("until it accepts", func(t *testing.T) {
		b, entrance, target := keptWaiting(t)
		must(target.Accept()).Close()
		target.(*net.TCPListener).SetDeadline(time.Now().Add(40 * time.Second))
		far, err := target.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(b.own(far)); string(got) != "hello" || err != nil {
			t.Errorf("the server read %q: %v", got, err)
		}
		far.Close()
		b.expect(entrance, tunnel.Finished, "")
		b.complete()
	})
	t.Run("until it has gone", func(t *testing.T) {
		b, entrance, target := keptWaiting(t)
		target.Close()
		b.expect(entrance, tunnel.Broken, tunnel.TargetFailed)
		b.expectLoss()
	})
}
