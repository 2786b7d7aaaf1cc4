package tunnel_test

import (
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
)

// U10. Neither program has closed yet when the exit's agent restarts. The entrance sees the same whether or not the server has read
// the last byte, so the same answer must be true of both. Only the job can know better.
func TestFailedMeansThatAConnectionBrokeBeforeItsBytesWereKnownToBeRead(t *testing.T) {
	t.Parallel()
	for name, lastStep := range map[string]func(near, far *net.TCPConn){
		"the client has read an answer": func(_, _ *net.TCPConn) {},
		"the server has read a request": func(near, far *net.TCPConn) { passByte(near, far) },
		"the server has not read it":    func(near, _ *net.TCPConn) { must(near.Write([]byte{1})) },
	} {
		for _, madeUpFor := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", made up for=", madeUpFor), func(t *testing.T) {
				t.Parallel()
				b, near, far := exchangeOnce(t)
				lastStep(near, far)
				b.check(must(b.Inject(b.ctx, fault.RestartAgent, 1))())
				b.expectReset("the client", near)
				must(b.job.Seal(b.ctx, b.coflow.ID, client.Seal{Tunnels: true, AcceptBroken: madeUpFor, Received: madeUpFor}))
				if madeUpFor {
					b.expectEnd(client.Complete)
				} else {
					b.expectFailure("a connection on host h0 " + verdict.Break)
				}
			})
		}
	}
}

func TestATunnelThatBreaksAfterItsServersEndWasReadFailsNoCoflow(t *testing.T) {
	t.Parallel()
	b, near, far := exchangeOnce(t)
	b.check(far.CloseWrite())
	must(io.ReadAll(near))
	b.expectRestartToLeave(client.Unverified)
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
