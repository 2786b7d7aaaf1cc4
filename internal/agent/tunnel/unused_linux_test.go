package tunnel_test

import (
	"io"
	"net"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
)

// K133.
func TestASecondConnectionToAPoolsPortFailsItsCoflow(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	b.order(tunnel.OpOpen, 1, b.coflow)
	e := b.next(tunnel.Listening, 1, "")
	var near *net.TCPConn
	b.whilePaused(func() {
		address := net.JoinHostPort(e.Host, strconv.Itoa(e.Port))
		near = b.own(must(net.Dial("tcp", address)))
		second := b.own(must(net.Dial("tcp", address)))
		must(io.WriteString(second, "hello"))
		b.check(second.Close())
	})
	b.exchange(near, b.own(must(b.target.Accept())), 1)
	b.order(tunnel.OpPark, 1, client.Coflow{})
	b.expectLoss()
}

// K133. The entrance never hears the exit's answer.
func TestWhatAServerWroteToAnUnansweredOpenFailsItsCoflow(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	b.dial(1, b.register()) // The agents are now linked.
	resume := b.pause(1)
	b.order(tunnel.OpOpen, 2, b.coflow)
	time.Sleep(time.Second) // The open reaches the exit's socket.
	resumeEntrance := b.pause(0)
	b.check(resume())
	b.target.(*net.TCPListener).SetDeadline(time.Now().Add(5 * time.Second))
	far, err := b.target.Accept()
	if err != nil {
		t.Skip("the exit has not dialled, so nothing can be lost:", err)
	}
	must(io.WriteString(b.own(far), "hello"))
	b.restart(0)
	b.check(resumeEntrance())
	b.expectReset("the server", far)
	b.expectState(b.coflow, client.Failed, client.Unverified)
}

// K133
func TestAnUnusedOpenEndsByWhatItsServerHasWritten(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	for _, c := range []struct {
		greeting     string
		exitIsPaused bool
		want         client.State
	}{
		{"", false, allRead},
		{"hello", false, client.Failed},
		{"hello", true, client.Unverified},
	} {
		cf := b.register()
		b.order(tunnel.OpOpen, 1, cf)
		b.next(tunnel.Listening, 1, "")
		far := b.own(must(b.target.Accept()))
		resume := func() error { return nil }
		if c.exitIsPaused {
			resume = b.pause(1)
		}
		must(io.WriteString(far, c.greeting))
		b.order(tunnel.OpClose, 1, client.Coflow{})
		b.next(tunnel.Broken, 1, tunnel.ClientFailed)
		b.check(resume())
		b.expectState(cf, c.want)
		b.expectReset("the server", far)
	}
}

// T251. The dial gets in while the exit's agent is paused.
func TestWhatAServerWroteToAFailedDialLeavesItsCoflowUnverified(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(far *net.TCPConn){
		"timed out": func(*net.TCPConn) { time.Sleep(4500 * time.Millisecond) }, // The repeated SYN has taken the rest of 5 s.
		"reset": func(far *net.TCPConn) {
			far.SetLinger(0)
			far.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newPoolbed(t, 0)
			b.dial(1, b.register()) // The agents are now linked.
			target := b.target.(*net.TCPListener)
			must(target.SyscallConn()).Control(func(fd uintptr) { b.check(unix.Listen(int(fd), 0)) })
			b.own(must(net.Dial("tcp", target.Addr().String())))
			b.order(tunnel.OpOpen, 2, b.coflow)
			b.awaitDials(target, 1)
			resume := b.pause(1)
			must(target.Accept()).Close()
			target.SetDeadline(time.Now().Add(10 * time.Second))
			far, err := target.Accept()
			if err != nil {
				b.check(resume())
				t.Skip("the exit was not dialling at its pause, so nothing can be lost:", err)
			}
			must(io.WriteString(far, "hello"))
			then(b.own(far))
			b.check(resume())
			if e := must(b.pool.Next()); e.Code != tunnel.TargetFailed {
				t.Skipf("the dial has not failed: %+v", e)
			}
			b.expectUnverified(b.coflow)
		})
	}
}

func TestAPoolsDialThatReachesNoServerFailsNoCoflow(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	must(b.target.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) { b.check(unix.Listen(int(fd), 0)) })
	b.own(must(net.Dial("tcp", b.target.Addr().String())))
	b.order(tunnel.OpOpen, 1, b.coflow)
	if e := must(b.pool.Next()); e.Kind != tunnel.Broken {
		t.Fatalf("got %+v, want the open to break", e)
	}
	b.expectAllRead(b.coflow)
}
