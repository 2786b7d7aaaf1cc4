package tunnel_test

import (
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// forgetAllUnheard reboots the near host with an empty disk. No leader hears it until the result is called.
func (b *testbed) forgetAllUnheard() (speak func() error) {
	speak = must(b.Inject(b.ctx, fault.MuteAgent, 0))
	boot := must(b.Inject(b.ctx, fault.RebootHost, 0))
	b.check(must(b.Inject(b.ctx, fault.WipeAgent, 0))())
	b.check(boot())
	return speak
}

// The host has taken no connection since its reboot, and the coflow is younger than that.
func TestTheRestartOfABlankAgentFailsNoCoflowThatIsYoungerThanItsReboot(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	speak := b.forgetAllUnheard()
	time.Sleep(3 * time.Second) // A report that is delayed makes the ledger seem younger.
	younger := b.register()
	b.restart(0)
	b.check(speak())
	b.check(b.AwaitLeases(b.ctx))
	b.expectCompletes(younger)
	must(b.job.Seal(b.ctx, b.coflow.ID, client.Seal{Tunnels: true})) // This one is older.
	b.expectFailure("has lost its record of connections")
}

// The exit has seen both programs finish, and cannot tell the entrance so before its agent is killed.
func TestATunnelThatEndedInACutFailsNothingWhenItsExitsAgentDies(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	near, far := b.connect(b.openOnce(), b.listen(allowedPort))
	must(near.Write([]byte("ab")))
	b.check(near.Close())
	must(io.ReadFull(far, make([]byte, 1)))
	time.Sleep(time.Second) // The end reaches the exit.
	mend := must(b.CutLinks())
	must(io.ReadAll(far))
	b.check(far.Close())
	time.Sleep(2 * time.Second)
	b.restart(1)
	b.check(mend())
	b.expectCompletes(b.coflow)
}

// The exit is done with the tunnel before that is 200 ms old, unless the machine is slow.
func TestAShortTunnelThatEndedInACutFailsNothingWhenItsExitsAgentDies(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	near, far := b.connect(b.openOnce(), b.listen(allowedPort))
	must(near.Write([]byte("ab")))
	b.check(near.CloseWrite())
	b.check(far.CloseWrite())
	must(io.ReadAll(near))
	must(io.ReadFull(far, make([]byte, 1)))
	time.Sleep(50 * time.Millisecond) // The end reaches the exit.
	mend := must(b.CutLinks())
	b.check(far.SetReadDeadline(time.Now().Add(2 * time.Second)))
	if _, err := io.ReadAll(far); err != nil {
		t.Logf("the cut came before the end of the request, so this run shows nothing: %v", err)
		b.check(mend())
		return
	}
	time.Sleep(2 * time.Second)
	b.restart(1)
	b.check(mend())
	b.expectCompletes(b.coflow)
}

func TestAConnectionThatWasParkedInACutFailsNothingWhenItsAgentIsStopped(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	b.dial(1, b.coflow)
	mend := must(b.CutLinks())
	b.orderAt(tunnel.OpPark, client.Coflow{}, 1)
	time.Sleep(2 * time.Second)
	b.check(must(b.Inject(b.ctx, fault.RestartAgent, 0))())
	b.check(mend())
	b.expectCompletes(b.coflow)
}

func TestATicketOpensATunnelOnAHostThatHasLostEverythingAndHearsNoLeader(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "A88", Symptom: "no coordinator has answered it yet", Parallel: true}) {
		return
	}
	b := newTestbed(t)
	b.forgetAllUnheard()
	b.coflow = b.register()
	entrance, err := tunnel.Open(b.ctx, b.api(), b.request())
	b.check(err)
	entrance.Close()
}
