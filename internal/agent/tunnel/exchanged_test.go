package tunnel_test

import (
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// U10. Neither program has closed yet when the exit's agent restarts.
func TestATunnelThatBreaksWithEveryByteReadFailsNoCoflow(t *testing.T) {
	t.Parallel()
	t.Run("after an answer", func(t *testing.T) {
		if testenv.ExpectedToFail(t, testenv.Bug{ID: "U10", Symptom: "broke before all its bytes"}) {
			return
		}
		b, near, _ := exchangeOnce(t)
		b.check(must(b.Inject(b.ctx, fault.RestartAgent, 1))())
		b.expectReset("the client", near)
		b.sealEntrance()
		b.expectEnd(client.Unverified)
	})
	t.Run("after its end", func(t *testing.T) {
		b, near, far := exchangeOnce(t)
		b.check(far.CloseWrite())
		must(io.ReadAll(near))
		b.expectRestartToLeave(client.Unverified)
	})
	t.Run("before an answer", func(t *testing.T) {
		if testenv.ExpectedToFail(t, testenv.Bug{ID: "U10", Symptom: "broke before all its bytes"}) {
			return
		}
		b, near, far := exchangeOnce(t)
		passByte(near, far)
		b.expectRestartToLeave(client.Unverified)
	})
}

// QJ1. The client has read all that it was given, which is only a part of the answer.
func TestADownloadThatIsCutFailsItsCoflow(t *testing.T) {
	t.Parallel()
	b, _, far := exchangeOnce(t)
	b.check(syscall.Kill(b.AgentPID(1), syscall.SIGSTOP))
	must(far.Write([]byte("the rest")))
	b.check(must(b.Inject(b.ctx, fault.KillAgent, 1))())
	b.sealEntrance()
	b.expectFailure("broke before all its bytes")
}

func exchangeOnce(t *testing.T) (b *testbed, near, far *net.TCPConn) {
	b = newTestbed(t)
	near, far = b.connect(b.openOnce(), b.listen(allowedPort))
	passByte(near, far)
	passByte(far, near)
	return b, near, far
}

func passByte(from, to net.Conn) {
	must(from.Write([]byte{1}))
	must(io.ReadFull(to, make([]byte, 1)))
}

func (b *testbed) expectRestartToLeave(want client.State) {
	b.check(must(b.Inject(b.ctx, fault.RestartAgent, 1))())
	b.sealEntrance()
	b.expectEnd(want)
}
