package tunnel_test

import (
	"bytes"
	"flag"
	"io"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A poolbed is a testbed with a pool on h0, and a target on h1.
type poolbed struct {
	*testbed
	pool   *tunnel.Pool
	target net.Listener
}

func newPoolbed(t *testing.T, maxTunnels int) poolbed {
	b := newLimitedTestbed(t, maxTunnels)
	return poolbed{b, b.openPool(), b.listen(allowedPort)}
}

func (b *testbed) openPool() *tunnel.Pool {
	pool := must(tunnel.OpenPool(b.ctx, b.api()))
	b.Cleanup(pool.Close)
	return pool
}

func (b poolbed) order(op tunnel.Op, id uint64, cf client.Coflow) {
	b.Helper()
	if err := b.pool.Send(tunnel.Order{Op: op, ID: id, Ticket: cf.Ticket, Host: "h1", Port: allowedPort}); err != nil {
		b.Fatal(err)
	}
}

func (b poolbed) next(kind tunnel.Kind, id uint64, code tunnel.Code) tunnel.Event {
	b.Helper()
	e := must(b.pool.Next())
	if e.Kind != kind || e.ID != id || e.Code != code {
		b.Fatalf("got %+v, want %s of connection %d with the code %q", e, kind, id, code)
	}
	return e
}

func (b poolbed) enter(e tunnel.Event) (near, far *net.TCPConn) {
	near = b.own(must(net.Dial("tcp", net.JoinHostPort(e.Host, strconv.Itoa(e.Port)))))
	far = b.own(must(b.target.Accept()))
	b.exchange(near, far, 1)
	return near, far
}

func (b poolbed) dial(id uint64, cf client.Coflow) (near, far *net.TCPConn) {
	b.Helper()
	b.order(tunnel.OpOpen, id, cf)
	return b.enter(b.next(tunnel.Listening, id, ""))
}

// exchange sends a request of one byte, and checks its answer.
func (b *testbed) exchange(near, far net.Conn, size coflow.Bytes) {
	b.Helper()
	must(near.Write([]byte{1}))
	must(io.ReadFull(far, make([]byte, 1)))
	go far.Write(noise(size))
	got := make([]byte, size)
	must(io.ReadFull(near, got))
	if !bytes.Equal(got, noise(size)) {
		b.Error("the answer was damaged")
	}
}

// park returns once the connection is parked at both ends, which is when its coflow can end.
func (b poolbed) park(id uint64, cf client.Coflow) client.Coflow {
	b.Helper()
	b.order(tunnel.OpPark, id, client.Coflow{})
	must(b.job.Seal(b.ctx, cf.ID, client.Seal{Tunnels: true}))
	return b.awaitAllRead(cf)
}

func (b *testbed) register() client.Coflow {
	return must(b.job.Register(b.ctx, client.Registration{Entrances: []string{"h0"}}))
}

func TestPooledConnectionCountsAgainstEachCoflowInTurn(t *testing.T) {
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	b.park(1, b.coflow)
	for _, size := range []coflow.Bytes{coflow.MB, 10 * coflow.KB, 2 * coflow.MB} {
		cf := b.register()
		b.order(tunnel.OpMove, 1, cf)
		began := time.Now()
		b.exchange(near, far, size)
		if took, least := time.Since(began), capacity.Time(size-10*coflow.KB)*8/10; took < least {
			t.Errorf("took %v, and the port allows no less than %v", took, least)
		}
		if got := b.park(1, cf); coflow.Bytes(got.Service) != size+1 {
			t.Errorf("the coflow is %v with %d bytes, want complete with %d", got.State, got.Service, size+1)
		}
	}
}

func TestMovesInMidStreamKeepEveryByteInOrder(t *testing.T) {
	b := newPoolbed(t, 0)
	coflows := []client.Coflow{b.coflow, b.register(), b.register()}
	near, far := b.dial(1, b.coflow)
	want := noise(10 * coflow.MB)
	go io.Copy(far, far)
	go near.Write(want)
	undo := must(b.Inject(b.ctx, fault.BreakLinks, 0))
	got := make([]byte, len(want))
	for i, step := 0, len(want)/200; i < 200; i++ {
		if i%7 == 0 {
			b.order(tunnel.OpPark, 1, client.Coflow{})
		}
		b.order(tunnel.OpMove, 1, coflows[i%len(coflows)])
		if _, err := io.ReadFull(near, got[i*step:][:step]); err != nil {
			t.Fatalf("after %d moves: %v, %+v", i, err, must(b.pool.Next()))
		}
	}
	undo()
	if !bytes.Equal(got, want) {
		t.Error("the bytes that came back are not those that were written")
	}
	var served int64
	for _, cf := range coflows {
		served += b.park(1, cf).Service
	}
	if least := int64(2 * len(want)); served < least || served > least+100 {
		t.Errorf("the coflows were served %d bytes, want %d", served, least)
	}
}

func TestParkedConnectionsGiveWayAtTheLimit(t *testing.T) {
	b := newPoolbed(t, 2)
	busy := b.coflow
	idle := b.register()
	busyNear, busyFar := b.dial(1, busy)
	idleNear, idleFar := b.dial(2, idle)
	b.order(tunnel.OpOpen, 3, busy)
	b.next(tunnel.Broken, 3, tunnel.AgentFull)

	b.park(2, idle)
	for opened := false; !opened; { // an end may park a moment after its coflow has completed
		b.order(tunnel.OpOpen, 4, busy)
		e := must(b.pool.Next())
		for ; e.ID == 2 && e.Code == tunnel.Stale; e = must(b.pool.Next()) {
		}
		opened = e.Kind == tunnel.Listening
		if opened {
			b.enter(e)
		}
	}
	b.expectReset("the parked client", idleNear)
	b.expectReset("the parked target", idleFar)
	b.exchange(busyNear, busyFar, coflow.KB)
}

func TestPortsLeaveRoomForTheirConnections(t *testing.T) {
	b := newLimitedTestbed(t, 2)
	target := b.listen(allowedPort)
	for _, entrance := range []*tunnel.Tunnel{b.open(b.request()), b.open(b.request())} {
		b.connect(entrance, target)
	}
	if _, err := tunnel.Open(b.ctx, b.api(), b.request()); code(err) != tunnel.AgentFull {
		t.Errorf("a third port gave %v", err)
	}
}

func TestWhatBreaksAPooledConnectionIsNamed(t *testing.T) {
	b := newPoolbed(t, 0)
	moveAfter := func(strike func(far net.Conn)) func(uint64, client.Coflow, net.Conn) {
		return func(id uint64, cf client.Coflow, far net.Conn) {
			b.park(id, cf)
			time.Sleep(200 * time.Millisecond)
			strike(far)
			b.order(tunnel.OpMove, id, b.coflow)
		}
	}
	for i, c := range []struct {
		name   string
		strike func(id uint64, cf client.Coflow, far net.Conn)
		blame  tunnel.Code
	}{
		{"the target closes", func(_ uint64, _ client.Coflow, far net.Conn) { far.Close() }, tunnel.TargetFailed},
		{"the owner closes", func(id uint64, cf client.Coflow, _ net.Conn) { b.order(tunnel.OpClose, id, cf) }, tunnel.ClientFailed},
		{"the id is used twice", func(id uint64, cf client.Coflow, _ net.Conn) { b.order(tunnel.OpOpen, id, cf) }, tunnel.BadRequest},
		{"the target closes it while parked", moveAfter(func(far net.Conn) { far.Close() }), tunnel.Stale},
		{"the far agent restarts while it is parked", moveAfter(func(net.Conn) { b.restart(1); b.AwaitLeases(b.ctx) }), tunnel.Stale},
		{"it is moved with a forged ticket", func(id uint64, _ client.Coflow, _ net.Conn) {
			b.order(tunnel.OpMove, id, client.Coflow{Ticket: "sft1"})
		}, tunnel.BadToken},
		{"its coflow is cancelled", func(_ uint64, cf client.Coflow, _ net.Conn) { must(b.job.Cancel(b.ctx, cf.ID, "")) }, tunnel.CoflowClosed},
		{"the far agent stays down", func(uint64, client.Coflow, net.Conn) { must(b.Inject(b.ctx, fault.KillAgent, 1)) }, tunnel.PeerUnreachable},
	} {
		t.Log(c.name)
		id := uint64(i + 1)
		cf := b.register()
		near, far := b.dial(id, cf)
		c.strike(id, cf, far)
		b.next(tunnel.Broken, id, c.blame)
		b.expectReset("the client", near)
	}
	b.order(tunnel.OpOpen, 100, b.coflow)
	if e := b.next(tunnel.Broken, 100, tunnel.PeerUnreachable); !bytes.Contains([]byte(e.Message), []byte("cannot be reached")) {
		t.Errorf("a dead agent was found only by a time-out: %s", e.Message)
	}
}

func TestPoolTakesItsConnectionsAlong(t *testing.T) {
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	b.order(tunnel.OpOpen, 2, b.coflow)
	b.next(tunnel.Listening, 2, "")
	b.order(tunnel.OpPark, 1, client.Coflow{})
	b.pool.Close()
	b.expectReset("the client", near)
	b.expectReset("the target", far)
	b.finish()
}

func TestDrainRefusesTunnelsAndSparesPools(t *testing.T) {
	b := newPoolbed(t, 0)
	entrance := b.open(b.request())
	must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{Name: "h1", Draining: new(true)}))
	for refused := false; !refused; { // until the agent has heard
		near, err := net.Dial("tcp", entrance.Address)
		b.expect(entrance, tunnel.Accepted, "")
		if err == nil {
			near.(*net.TCPConn).SetLinger(0)
			time.Sleep(20 * time.Millisecond)
			near.Close()
		}
		refused = must(entrance.Next()).Code == tunnel.Draining
	}
	b.target.Close()
	b.target = b.listen(allowedPort)
	b.dial(1, b.coflow)
}

func TestADrainedExitRefusesAnEntranceThatHasNotHeard(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.listen(allowedPort)
	entrance := b.open(b.request())
	must(b.Inject(b.ctx, fault.CutAgent, 0))
	must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{Name: "h1", Draining: new(true)}))
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); { // until h1 has heard
		near, err := net.Dial("tcp", entrance.Address)
		b.expect(entrance, tunnel.Accepted, "")
		if err == nil {
			near.(*net.TCPConn).SetLinger(0)
			time.Sleep(200 * time.Millisecond)
			near.Close()
		}
		if must(entrance.Next()).Code == tunnel.Draining {
			return
		}
	}
	t.Error("the drained host goes on taking tunnels")
}

// This tries pools at full size. It is off because it is too slow for every run. Turn it on after a change to pools. No gain
// was measured. See journal/decisions/quick-tests.md.
var long = flag.Bool("long", false, "hand over as many connections as an executor has among 2,000 hosts")

// The connections are opened once, however many stages use them.
func TestOnePoolHandsItsConnectionsFromStageToStage(t *testing.T) {
	connections := 100
	if *long {
		connections = 2000
	}
	b := newPoolbed(t, connections)
	ends := make([][2]*net.TCPConn, connections)
	for i := range ends {
		ends[i][0], ends[i][1] = b.dial(uint64(i+1), b.coflow)
	}
	for stage := range 3 {
		cf := b.register()
		began := time.Now()
		var fetches sync.WaitGroup
		for i, end := range ends {
			b.order(tunnel.OpMove, uint64(i+1), cf)
			fetches.Go(func() { b.exchange(end[0], end[1], coflow.KB) })
		}
		fetches.Wait()
		t.Logf("stage %d took %v", stage, time.Since(began))
		for i := range ends {
			b.order(tunnel.OpPark, uint64(i+1), client.Coflow{})
		}
		if got := b.park(1, cf); got.Service == 0 {
			t.Errorf("stage %d ended as %+v", stage, got)
		}
	}
}
