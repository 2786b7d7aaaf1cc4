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

// The client has sent two bytes and its end, and the server has read one.
func TestWhichTunnelsOutlastTheirEntrancesEndInACut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	serverReads := func(_, far *net.TCPConn) { must(io.ReadAll(far)) }
	serverEnds := func(_, far *net.TCPConn) { far.CloseWrite() }
	clientReads := func(near, _ *net.TCPConn) { must(io.ReadAll(near)) }
	clientCloses := func(near, _ *net.TCPConn) { near.Close() }
	const stop, kill = fault.RestartAgent, fault.KillAgent
	for name, c := range map[string]struct {
		end                      fault.Kind
		atOnce, beforeCut, inCut []step
		completes                bool
	}{
		"the server reads in the cut":       {stop, nil, []step{serverEnds, clientReads}, []step{serverReads}, true},
		"both read in the cut":              {stop, []step{serverWrites, serverEnds}, nil, []step{clientReads, serverReads}, true},
		"both read before a kill":           {kill, []step{serverWrites, serverEnds}, nil, []step{clientReads, serverReads}, true},
		"the client closes in the cut":      {stop, nil, nil, []step{clientCloses, serverReads, serverEnds}, true},
		"the client closed before a kill":   {kill, []step{clientCloses}, nil, []step{serverReads, serverEnds}, true},
		"the client waits for the end":      {stop, nil, nil, []step{serverReads, serverEnds}, false},
		"the client has not read":           {stop, []step{serverWrites, serverEnds}, nil, []step{serverReads}, false},
		"the server has not read":           {stop, nil, []step{serverEnds, clientReads}, nil, false},
		"the server has not closed":         {stop, []step{clientCloses}, nil, []step{serverReads}, false},
		"the server has written in the cut": {stop, []step{clientCloses}, nil, []step{serverWrites, serverReads, serverEnds}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newTestbed(t)
			near, far := b.connect(b.openOnce(), b.listen(allowedPort))
			take := func(steps []step) {
				for _, s := range steps {
					s(near, far)
				}
			}
			must(near.Write([]byte("ab")))
			take(c.atOnce)
			near.CloseWrite() // It may have closed already.
			must(io.ReadFull(far, make([]byte, 1)))
			take(c.beforeCut)
			time.Sleep(2 * time.Second) // The ends arrive.
			mend := must(b.CutLinks())
			time.Sleep(500 * time.Millisecond)
			take(c.inCut)
			time.Sleep(time.Second)
			b.check(must(b.Inject(b.ctx, c.end, 0))())
			b.check(mend())
			if c.inCut == nil {
				far.Close() // The exit waits for a server that may yet read.
			}
			if c.completes {
				b.expectCompletes(b.coflow)
			} else {
				b.expectLoss()
			}
		})
	}
}

func TestAStopInACutHidesNoLossOfAPooledConnection(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		beforeCut, inCut step
		parks            bool
		written          coflow.Bytes
	}{
		"the server has not read":           {beforeCut: clientWrites, parks: true, written: 2},
		"the client has not read":           {beforeCut: serverWrites, parks: true, written: 1},
		"the server has written in the cut": {inCut: func(_, far *net.TCPConn) { far.Write([]byte{1}) }, parks: true, written: 1},
		"it has not been parked":            {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newPoolbed(t, 0)
			near, far := b.dial(1, b.coflow)
			idle := b.register()
			b.dial(2, idle)
			b.park(2, idle)
			c.beforeCut.take(near, far)
			time.Sleep(200 * time.Millisecond) // The byte arrives.
			mend := must(b.CutLinks())
			b.next(tunnel.Broken, 2, tunnel.Stale) // A dial has failed, so nothing can slip through the cut.
			c.inCut.take(near, far)
			if c.parks {
				b.orderAt(tunnel.OpPark, client.Coflow{}, c.written)
			}
			time.Sleep(time.Second)
			b.check(must(b.Inject(b.ctx, fault.RestartAgent, 0))())
			b.check(mend())
			b.expectLoss()
		})
	}
}

// The client has read its answer to the end before the cut, in which an agent ends.
func TestWhichTunnelsOutlastAClientsCloseInACut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		end                           fault.Kind
		host                          int
		halfCloses, writes, completes bool
	}{
		"the entrance stops":           {end: fault.RestartAgent, completes: true},
		"the exit is killed":           {end: fault.KillAgent, host: 1, completes: true},
		"the client has written":       {end: fault.KillAgent, host: 1, writes: true},
		"it has, and its agent dies":   {end: fault.KillAgent, writes: true},
		"the server waits for the end": {end: fault.KillAgent, host: 1, halfCloses: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newTestbed(t)
			near, far := b.connect(b.openOnce(), b.listen(allowedPort))
			if c.halfCloses {
				b.check(far.CloseWrite())
			} else {
				far.Close()
			}
			must(io.ReadAll(near))
			mend := must(b.CutLinks())
			if c.writes {
				must(near.Write([]byte{1}))
			}
			near.Close()
			time.Sleep(2 * time.Second)
			b.check(must(b.Inject(b.ctx, c.end, c.host))())
			b.check(mend())
			if c.completes {
				b.expectCompletes(b.coflow)
			} else {
				b.expectLoss()
			}
		})
	}
}

// The server closes in the cut, so the client never sees the end of the answer.
func TestATunnelWhoseClientClosesLongAfterItsHalfCloseOutlastsItsAgent(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	near, far := b.connect(b.openOnce(), b.listen(allowedPort))
	b.check(near.CloseWrite())
	must(io.ReadAll(far))
	time.Sleep(time.Second)
	mend := must(b.CutLinks())
	near.Close()
	time.Sleep(time.Second)
	far.Close()
	time.Sleep(2 * time.Second)
	b.restart(0)
	b.check(mend())
	b.expectCompletes(b.coflow)
}
