package tunnel_test

import (
	"io"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestAStopJustAfterAPooledClientsLastReadFailsNoCoflow(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	endAgentAfterLastRead(t, fault.RestartAgent)
}

func TestAKillJustAfterAPooledClientsLastReadFailsNoCoflow(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "T227", Symptom: "although all was read", Sometimes: true, Parallel: true}) {
		return
	}
	endAgentAfterLastRead(t, fault.KillAgent)
}

// The server has answered and closed. The client has read that answer, and writes nothing more.
func endAgentAfterLastRead(t *testing.T, end fault.Kind) {
	for range 10 { // On a crowded machine the stop may come too late.
		bed := startTestbed(t, 0, true)
		b := poolbed{bed, bed.openPool(), bed.listen(allowedPort)}
		near, far := b.dial(1, b.coflow)
		must(far.Write([]byte("ok")))
		far.Close()
		b.awaitForwardFlowsEnd()
		must(io.ReadFull(near, make([]byte, 2)))
		time.Sleep(100 * time.Millisecond) // The entrance sees the read.
		b.check(must(b.Inject(b.ctx, end, 0))())
		if cf := b.sealedState(b.coflow, time.Minute); cf.State != client.Complete {
			t.Fatalf("the coflow is %v although all was read: %s", cf.State, cf.Reason)
		}
	}
}

func TestAStopHidesNoWriteThatFollowsAServersClose(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t, 0, true)
	b := poolbed{bed, bed.openPool(), bed.listen(allowedPort)}
	near, far := b.dial(1, b.coflow)
	must(far.Write([]byte("ok")))
	far.Close()
	b.awaitForwardFlowsEnd()
	must(near.Write([]byte{1}))
	must(io.ReadFull(near, make([]byte, 2)))
	b.check(must(b.Inject(b.ctx, fault.RestartAgent, 0))())
	b.expectLoss()
}

// The park is sent before the entrance has heard of the close.
func TestAClientIsResetWhenItsParkCrossesItsServersClose(t *testing.T) {
	t.Parallel()
	for i := 0; i < 5 && !t.Failed(); i++ {
		b := newPoolbed(t, 0)
		near, far := b.dial(1, b.coflow)
		must(far.Write([]byte("ok")))
		far.Close()
		b.orderAt(tunnel.OpPark, client.Coflow{}, 1)
		near.SetDeadline(time.Now().Add(30 * time.Second))
		b.expectReset("the client", near)
	}
}

// The exit's pause stands for the time that a busy machine takes over so many connections.
func TestClosingALargePoolFailsNoCoflowWhoseBytesWereAllRead(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newPoolbed(t, 0)
	const batches, each = 30, 50
	for batch := range uint64(batches) {
		for i := range uint64(each) {
			b.order(tunnel.OpOpen, batch*each+i+1, b.coflow)
		}
		for range each {
			e := must(b.pool.Next())
			must(b.own(must(net.Dial("tcp", net.JoinHostPort(e.Host, strconv.Itoa(e.Port))))).Write([]byte{1}))
		}
		for range each {
			must(io.ReadFull(b.own(must(b.target.Accept())), make([]byte, 1)))
		}
	}
	resume := must(b.Inject(b.ctx, fault.PauseAgent, 1))
	b.pool.Close()
	time.Sleep(1200 * time.Millisecond)
	b.check(resume())
	if cf := b.sealedState(b.coflow, time.Minute); cf.State != client.Complete {
		t.Fatalf("the coflow is %v although all was read: %s", cf.State, cf.Reason)
	}
}
