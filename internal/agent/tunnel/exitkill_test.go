package tunnel_test

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A step is something that a connection's programs do.
type step func(near, far *net.TCPConn)

func (s step) take(near, far *net.TCPConn) {
	if s != nil {
		s(near, far)
	}
}

func clientWrites(near, _ *net.TCPConn) { must(near.Write([]byte{1})) }
func serverWrites(_, far *net.TCPConn)  { must(far.Write([]byte{1})) }

// The exit has heard of the park, and sees the server's last read in a cut. Its second successor still knows.
func TestAnUploadThatWasReadInACutFailsNothingWhenItsExitsAgentDies(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	clientWrites(near, far)
	b.orderAt(tunnel.OpPark, client.Coflow{}, 2)
	time.Sleep(2 * time.Second)
	mend := must(b.CutLinks())
	time.Sleep(500 * time.Millisecond)
	must(io.ReadFull(far, make([]byte, 1)))
	time.Sleep(2 * time.Second)
	b.restart(1)
	b.restart(1)
	b.check(mend())
	b.expectComplete(b.coflow, 3)
}

// Each agent dies with its half of the proof, and no successor compares the two.
func TestAConnectionThatWasParkedInACutFailsNothingWhenBothAgentsDie(t *testing.T) {
	testenv.Long(t)
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "T170", Symptom: "is failed", Sometimes: true, Parallel: true}) {
		return
	}
	b := newPoolbed(t, 0)
	b.dial(1, b.coflow)
	time.Sleep(time.Second) // Both agents hear of the reads.
	mend := must(b.CutLinks())
	time.Sleep(500 * time.Millisecond)
	b.orderAt(tunnel.OpPark, client.Coflow{}, 1)
	time.Sleep(time.Second)
	b.restart(0)
	b.restart(1)
	b.check(mend())
	b.expectComplete(b.coflow, 2)
}

func TestAnExitsDeathInACutHidesNoLossOfAPooledConnection(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	// A write fails only if the cut has reset the connection already, which is a loss too.
	clientWrites := func(near, _ *net.TCPConn) { near.Write([]byte{1}) }
	serverWrites := func(_, far *net.TCPConn) { far.Write([]byte{1}) }
	for name, c := range map[string]struct {
		beforeCut, inCut, inPause step
		written                   coflow.Bytes
		parksEarly                bool
	}{
		"the server has not read":                      {beforeCut: clientWrites, written: 2},
		"the server has not read what was parked":      {beforeCut: clientWrites, written: 2, parksEarly: true},
		"the client has not read":                      {beforeCut: serverWrites, written: 1},
		"the client has written in the cut":            {inCut: clientWrites, written: 2},
		"the server has written in the cut":            {inCut: serverWrites, written: 1},
		"the server has written to an agent that naps": {inPause: serverWrites, written: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newPoolbed(t, 0)
			near, far := b.dial(1, b.coflow)
			idle := b.register()
			b.dial(2, idle)
			b.park(2, idle)
			c.beforeCut.take(near, far)
			if c.parksEarly {
				b.orderAt(tunnel.OpPark, client.Coflow{}, c.written)
			}
			time.Sleep(time.Second) // The exit has prepared for its death.
			resume := func() error { return nil }
			if c.inPause != nil {
				resume = must(b.Inject(b.ctx, fault.PauseAgent, 1))
				time.Sleep(200 * time.Millisecond) // All of the agent's threads stop.
				c.inPause(near, far)
			}
			mend := must(b.CutLinks())
			b.next(tunnel.Broken, 2, tunnel.Stale) // A dial has failed, so nothing can slip through the cut.
			c.inCut.take(near, far)
			b.orderAt(tunnel.OpPark, client.Coflow{}, c.written)
			time.Sleep(time.Second)
			b.restart(1)
			b.check(resume())
			b.check(mend())
			b.expectLoss()
		})
	}
}

// Both programs have read all that was written, but the client has not said that it wants no more.
func TestAnExitsDeathFailsABindingThatHasNotEnded(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	time.Sleep(time.Second)
	b.restart(1)
	b.expectReset("the server", far)
	b.expectReset("the client", near)
	b.expectLoss()
}

// The client has sent two bytes and its end, and the server has read one.
func TestWhichTunnelsOutlastTheirExitsDeathInACut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	reads := func(_, far *net.TCPConn) { must(io.ReadAll(far)) }
	closes := func(_, far *net.TCPConn) { far.CloseWrite() }
	answered := func(near, far *net.TCPConn) {
		serverWrites(near, far)
		must(io.ReadFull(near, make([]byte, 1)))
	}
	for name, c := range map[string]struct {
		beforeCut step
		inCut     []step
		completes bool
	}{
		"all has been read":                 {answered, []step{reads, closes}, true},
		"the server has not read":           {answered, []step{closes}, false},
		"the server has not closed":         {answered, []step{reads}, false},
		"the client has not read":           {serverWrites, []step{reads, closes}, false},
		"the server has written in the cut": {answered, []step{serverWrites, reads, closes}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newTestbed(t)
			near, far := b.connect(b.openOnce(), b.listen(allowedPort))
			must(near.Write([]byte("ab")))
			b.check(near.CloseWrite())
			must(io.ReadFull(far, make([]byte, 1)))
			c.beforeCut(near, far)
			time.Sleep(2 * time.Second) // The end reaches the exit.
			mend := must(b.CutLinks())
			time.Sleep(500 * time.Millisecond)
			for _, s := range c.inCut {
				s(near, far)
			}
			time.Sleep(2 * time.Second)
			b.restart(1)
			b.check(mend())
			if !c.completes {
				b.expectLoss()
				return
			}
			b.expectComplete(b.coflow, 5) // Two bytes crossed in connect.
			if rest, err := io.ReadAll(near); len(rest) > 0 || err != nil {
				t.Errorf("the client has read %q and %v, want a clean end", rest, err)
			}
		})
	}
}
