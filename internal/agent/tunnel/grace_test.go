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
	b.expectState(b.coflow, client.Failed, client.Unverified)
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
	t.Parallel()
	t.Run("parked", func(t *testing.T) { closeLargePool(t, true, allRead) })
	t.Run("not parked", func(t *testing.T) { closeLargePool(t, false, client.Unverified) })
}

func closeLargePool(t *testing.T, parked bool, want client.State) {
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
	resume := b.pause(1)
	for id := range uint64(batches * each) {
		if parked {
			b.order(tunnel.OpPark, id+1, client.Coflow{})
		}
	}
	b.pool.Close()
	time.Sleep(1200 * time.Millisecond)
	b.check(resume())
	b.expectState(b.coflow, want)
}

// U10. Both programs have read everything, and the exit stands still until the entrance has given up.
func TestAPoolThatClosesUnconfirmedFailsNoCoflow(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newPoolbed(t, 0)
	b.order(tunnel.OpOpen, 1, b.coflow)
	e := must(b.pool.Next())
	near := b.own(must(net.Dial("tcp", net.JoinHostPort(e.Host, strconv.Itoa(e.Port)))))
	must(near.Write([]byte{1}))
	must(io.ReadFull(b.own(must(b.target.Accept())), make([]byte, 1)))
	resume := b.pause(1)
	b.order(tunnel.OpPark, 1, client.Coflow{})
	b.pool.Close()
	time.Sleep(8 * time.Second)
	b.check(resume())
	b.expectState(b.coflow, client.Unverified)
}
