package tunnel_test

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Both programs have read all their bytes, and the connection is parked. But its agents cannot tell each other so before
// the entrance's is killed.
func TestAConnectionThatWasParkedInACutFailsNothingWhenItsAgentDies(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	b.dial(1, b.coflow) // It exchanges a byte each way.
	mend := must(b.CutLinks())
	b.orderAt(tunnel.OpPark, client.Coflow{}, 1)
	time.Sleep(2 * time.Second)
	b.restart(0)
	b.check(mend())
	b.expectCompletes(b.coflow)
}

// The entrance has the end of the answer before the cut, and sees the last read during it. Its successor is offered that flow again.
func TestAConnectionThatWasFinishedInACutFailsNothingWhenItsAgentDies(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	must(far.Write([]byte("ab")))
	must(io.ReadFull(near, make([]byte, 1)))
	b.orderAt(tunnel.OpPark, client.Coflow{}, 1)
	time.Sleep(500 * time.Millisecond) // The forward flow ends.
	mend := must(b.CutLinks())
	time.Sleep(200 * time.Millisecond)
	must(io.ReadFull(near, make([]byte, 1)))
	time.Sleep(2 * time.Second)
	b.restart(0)
	b.check(mend())
	b.expectCompletes(b.coflow)
}

// The cut outlasts the time for which a leader otherwise waits for a dead agent's exits.
func TestACoflowThatIsSealedInTheCutWaitsForTheExitsAccount(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newPoolbed(t, 0)
	earlier := b.register()
	near, far := b.dial(1, earlier)
	b.orderAt(tunnel.OpMove, b.coflow, 1)
	b.exchange(near, far, 5000)
	b.expectCompletes(earlier)
	mend := must(b.CutLinks())
	b.orderAt(tunnel.OpPark, client.Coflow{}, 2)
	b.sealEntrance()
	time.Sleep(2 * time.Second)
	b.restart(0)
	time.Sleep(6 * time.Second)
	b.check(mend())
	b.expectComplete(b.coflow, 5001)
}

func TestAConnectionThatWasParkedInACutFailsNothingWhenItsExitsAgentDies(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	b.dial(1, b.coflow)
	mend := must(b.CutLinks())
	b.orderAt(tunnel.OpPark, client.Coflow{}, 1)
	time.Sleep(2 * time.Second)
	b.restart(1)
	b.check(mend())
	b.expectCompletes(b.coflow)
}

func TestAParkInACutHidesNoLoss(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	type write func(near, far *net.TCPConn)
	// A write fails only if the cut has reset the connection already, which is a loss too.
	clientWrites := func(near, _ *net.TCPConn) { near.Write([]byte{1}) }
	serverWrites := func(_, far *net.TCPConn) { far.Write([]byte{1}) }
	for name, c := range map[string]struct {
		beforeCut, inCut write
		written          coflow.Bytes
	}{
		"the server has not read":           {beforeCut: clientWrites, written: 2},
		"the client has not read":           {beforeCut: serverWrites, written: 1},
		"the client has written in the cut": {inCut: clientWrites, written: 2},
		"the server has written in the cut": {inCut: serverWrites, written: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newPoolbed(t, 0)
			near, far := b.dial(1, b.coflow)
			idle := b.register()
			b.dial(2, idle)
			b.park(2, idle)
			if c.beforeCut != nil {
				c.beforeCut(near, far)
				time.Sleep(200 * time.Millisecond) // The byte arrives.
			}
			mend := must(b.CutLinks())
			b.next(tunnel.Broken, 2, tunnel.Stale) // A dial has failed, so the park cannot slip through the cut.
			if c.inCut != nil {
				c.inCut(near, far)
			}
			b.orderAt(tunnel.OpPark, client.Coflow{}, c.written)
			time.Sleep(time.Second)
			b.restart(0)
			b.check(mend())
			b.expectLoss()
		})
	}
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
			time.Sleep(3 * time.Second) // The reverse flow ends, and the entrance gives its account.
			b.restart(0)
			if got := b.sealedState(b.coflow, 5*time.Second); got.State != client.Active {
				t.Fatalf("the coflow is %v: %s", got.State, got.Reason)
			}
			if reads {
				must(io.ReadFull(far, make([]byte, 1)))
				b.expectCompletes(b.coflow)
			} else {
				far.Close()
				b.expectLoss()
			}
		})
	}
}

// The client has read its whole answer, and never parks the connection. Only the link between the agents fails.
// The next test is the same to both agents.
func TestAFailedDialFailsNoCoflowWhosePooledBytesWereAllRead(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "T131", Symptom: "is failed", Sometimes: true, Parallel: true}) {
		return
	}
	b := newPoolbed(t, 0)
	b.dial(1, b.coflow)
	time.Sleep(time.Second) // Both agents hear of the reads.
	mend := must(b.CutLinks())
	b.next(tunnel.Broken, 1, tunnel.PeerUnreachable)
	b.check(mend())
	b.expectCompletes(b.coflow)
}

// The client waits for the rest of its answer, which the server is slow to make. All that was written has been read.
func TestAFailedDialFailsTheCoflowOfAClientThatWaitsForMore(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, _ := b.dial(1, b.coflow)
	time.Sleep(time.Second) // Both agents hear of the reads.
	mend := must(b.CutLinks())
	b.next(tunnel.Broken, 1, tunnel.PeerUnreachable)
	b.expectReset("the client", near)
	b.check(mend())
	b.expectLoss()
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
	b.expectCompletes(b.coflow)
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
	b.expectCompletes(b.coflow)
}

// The server's last read falls into a cut, in which its agent is killed. Both ends' accounts lack the client's later bytes.
func TestAccountsSettleNoBindingWhoseClientWroteOn(t *testing.T) {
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

func TestATunnelWhoseClientClosesInACutFailsNothingWhenItsAgentDies(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	near, far := b.connect(b.open(b.request()), b.listen(allowedPort))
	far.Close()
	must(io.ReadAll(near))
	mend := must(b.CutLinks())
	near.Close()
	time.Sleep(2 * time.Second)
	b.restart(0)
	b.check(mend())
	b.expectCompletes(b.coflow)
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
