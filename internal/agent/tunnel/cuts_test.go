package tunnel_test

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// T131. To both agents, a client that has its whole answer and is not parked looks like one that waits for more.
func TestAFailedDialLeavesTheCoflowOfAnIdleUnparkedConnectionUnverified(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	mend := must(b.CutLinks())
	b.next(tunnel.Broken, 1, tunnel.PeerUnreachable)
	b.expectReset("the client", near)
	b.check(mend())
	b.expectReset("the server", far)
	b.expectUnverified(b.coflow)
}

// prepareCut returns a function that cuts the agents' links, and waits until nothing can slip through.
func (b poolbed) prepareCut() (cut func() (mend func() error)) {
	const id = 1000
	idle := b.register()
	b.dial(id, idle)
	b.park(id, idle)
	return func() func() error {
		mend := must(b.CutLinks())
		b.next(tunnel.Broken, id, tunnel.Stale) // A dial has failed.
		return mend
	}
}

// The client's last read and its park both fall into the cut.
func TestAnOwnerHasTimeToParkInACut(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	must(far.Write([]byte("ab")))
	must(io.ReadFull(near, make([]byte, 1)))
	mend := must(b.CutLinks())
	time.Sleep(500 * time.Millisecond)
	must(io.ReadFull(near, make([]byte, 1)))
	time.Sleep(300 * time.Millisecond)
	b.orderAt(tunnel.OpPark, client.Coflow{}, 1)
	time.Sleep(2 * time.Second)
	b.check(mend())
	b.expectAllRead(b.coflow)
}

// The client has nothing to read when the first dials fail, and is never still for long before it parks.
func TestAFailedDialSparesAClientThatIsBusyUntilItParks(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	mend := must(b.CutLinks())
	const pieces = 30
	for range pieces {
		if _, err := near.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	b.orderAt(tunnel.OpPark, client.Coflow{}, 1+pieces)
	time.Sleep(2 * time.Second)
	b.check(mend())
	must(io.ReadFull(far, make([]byte, pieces)))
	b.expectAllRead(b.coflow)
}

// The server's last read falls into a cut, in which its agent is killed.
func TestAnExitsDeathHidesNoWriteThatFollowsItsServersClose(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	must(near.Write(noise(1000)))
	must(far.Write([]byte("ok")))
	b.check(far.CloseWrite())
	time.Sleep(500 * time.Millisecond) // The entrance hears of that end.
	late, _ := near.Write(noise(5000))
	must(io.ReadFull(near, make([]byte, 2)))
	time.Sleep(100 * time.Millisecond)
	mend := must(b.CutLinks())
	far.SetReadDeadline(time.Now().Add(time.Second))
	read, _ := io.Copy(io.Discard, far)
	b.restart(1)
	b.check(mend())
	if read < int64(1000+late) {
		b.expectLoss()
	}
}

func TestAParkedConnectionsServerIsResetWhenItsEntranceRestarts(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	_, far := b.dial(1, b.coflow)
	b.park(1, b.coflow)
	b.restart(0)
	b.check(b.AwaitLeases(b.ctx))
	far.SetReadDeadline(time.Now().Add(5 * time.Second))
	b.expectReset("the server", far)
}

// The byte dies in the socket of an agent that stands still, and the entrance has seen nothing amiss.
func TestAnExitsDeathHidesNoWriteToItsPausedAgent(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	_, far := b.dial(1, b.coflow)
	cut := b.prepareCut()
	resume := b.pause(1)
	must(far.Write([]byte{1}))
	mend := cut()
	b.orderAt(tunnel.OpPark, client.Coflow{}, 1)
	time.Sleep(time.Second) // The entrance reads the order, which nothing shows.
	b.restart(1)
	b.check(errors.Join(resume(), mend()))
	b.expectUnverified(b.coflow)
}

// Both programs have read all that was written, but the client has not said that it wants no more.
func TestAnExitsDeathLeavesABindingThatHasNotEndedUnverified(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	time.Sleep(time.Second) // Both agents hear of the reads, which nothing shows.
	b.restart(1)
	b.expectReset("the server", far)
	b.expectReset("the client", near)
	b.expectUnverified(b.coflow)
}

// The exit has heard of the park, and has the last byte in the server's socket. It needs the entrance no more.
func TestAParkedUploadWaitsForItsServerAfterTheEntrancesAgentDies(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, reads := range map[string]bool{"the server reads": true, "the server closes": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newPoolbed(t, 0)
			near, far := b.dial(1, b.coflow)
			must(near.Write([]byte{1}))
			b.orderAt(tunnel.OpPark, client.Coflow{}, 2)
			time.Sleep(3 * time.Second) // The reverse flow ends, which nothing shows.
			b.restart(0)
			if got := b.sealedState(b.coflow, 5*time.Second); got.State != client.Active {
				t.Fatalf("the coflow is %v: %s", got.State, got.Reason)
			}
			if reads {
				must(io.ReadFull(far, make([]byte, 1)))
				b.expectState(b.coflow, unwitnessed...)
			} else {
				far.Close()
				b.expectLoss()
			}
		})
	}
}

// The reset belongs to the next coflow. Only the exit could have told what became of the earlier one's bytes.
func TestAResetAfterAMoveLeavesTheEarlierCoflowUnverifiedIfItsExitHasDied(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	next := b.register()
	near, far := b.dial(1, b.coflow)
	must(near.Write([]byte("ab")))
	b.orderAt(tunnel.OpMove, next, 3)
	must(io.ReadFull(far, make([]byte, 1)))
	b.dial(2, b.register()) // Its answer shows that the agent has read the move.
	restart := must(b.Inject(b.ctx, fault.KillAgent, 1))
	must(io.ReadFull(far, make([]byte, 1)))
	b.check(errors.Join(near.SetLinger(0), near.Close(), restart()))
	b.expectUnverified(b.coflow)
	b.expectState(next, client.Failed, client.Unverified)
}

func TestAnOpenThatMeetsACutLeavesNoDoubt(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "RG3", Symptom: "open ended with no client", Parallel: true}) {
		return
	}
	b := newPoolbed(t, 0)
	mend := b.prepareCut()()
	b.order(tunnel.OpOpen, 1, b.coflow)
	b.next(tunnel.Broken, 1, tunnel.PeerUnreachable)
	b.check(mend())
	b.expectAllRead(b.coflow)
}

func TestAPooledRequestSitsOutAShortCut(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "RK2", Symptom: "connection reset", Parallel: true}) {
		return
	}
	b := newPoolbed(t, 0)
	cut := b.prepareCut()
	near, _ := b.dial(1, b.coflow)
	mend := cut()
	must(near.Write([]byte{1}))
	b.check(near.SetReadDeadline(time.Now().Add(30 * time.Second)))
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the client gets %v during the cut", err)
	}
	b.check(mend())
}
