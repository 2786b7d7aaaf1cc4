package tunnel_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// orderAt gives an order for connection 1, which applies from an offset on.
func (b poolbed) orderAt(op tunnel.Op, cf client.Coflow, written coflow.Bytes) {
	b.Helper()
	if err := b.pool.Send(tunnel.Order{Op: op, ID: 1, Ticket: cf.Ticket, Written: new(uint64(written))}); err != nil {
		b.Fatal(err)
	}
}

// expectAllReadWith is expectAllRead, with a count.
func (b *testbed) expectAllReadWith(cf client.Coflow, service coflow.Bytes) {
	b.Helper()
	b.expectAllRead(cf)
	b.expectService(cf.ID, service)
}

// The program never waits between its writes and its orders, and for half of them the agent is not even running.
func TestEachUploadCountsForTheCoflowUnderWhichItWasWritten(t *testing.T) {
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	coflows := make([]client.Coflow, 40)
	for i := range coflows {
		coflows[i] = b.register()
	}
	size := func(i int) coflow.Bytes { return coflow.Bytes(1 + 50*i) }
	written := coflow.Bytes(1)
	resume := func() error { return nil }
	for i, cf := range coflows {
		if i == len(coflows)/2 {
			resume = b.pause(0)
		}
		b.orderAt(tunnel.OpMove, cf, written)
		written += coflow.Bytes(must(near.Write(noise(size(i)))))
		if i%3 == 0 || i == len(coflows)-1 {
			b.orderAt(tunnel.OpPark, client.Coflow{}, written)
		}
	}
	resume()
	must(io.CopyN(io.Discard, far, int64(written-1)))
	b.expectAllReadWith(b.coflow, 2)
	for i, cf := range coflows {
		b.expectAllReadWith(cf, size(i))
	}
}

func TestEachAnswerCountsForTheCoflowOfItsRequest(t *testing.T) {
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	coflows := make([]client.Coflow, 40)
	for i := range coflows {
		coflows[i] = b.register()
	}
	for i, cf := range coflows {
		b.orderAt(tunnel.OpMove, cf, coflow.Bytes(1+i))
		b.exchange(near, far, coflow.Bytes(1000+i))
	}
	b.order(tunnel.OpPark, 1, client.Coflow{})
	for i, cf := range coflows {
		b.expectAllReadWith(cf, coflow.Bytes(1001+i))
	}
}

// Most of the bytes are still in their writer's own socket when the order comes, and the order gives no offset.
func TestAParkCarriesAllThatEitherProgramHasWritten(t *testing.T) {
	const size = coflow.MB
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	for _, conn := range []*net.TCPConn{near, far} {
		conn.SetWriteBuffer(4 << 20)
		must(conn.Write(noise(size)))
	}
	b.order(tunnel.OpPark, 1, client.Coflow{})
	for _, conn := range []*net.TCPConn{near, far} {
		must(io.CopyN(io.Discard, conn, int64(size)))
	}
	b.expectAllReadWith(b.coflow, 2*size+2)
}

func TestAMoveDoesNotCompleteACoflowWhoseBytesAreUnread(t *testing.T) {
	t.Parallel()
	for _, who := range []string{"client", "target"} {
		t.Run("the "+who+" reads", func(t *testing.T) {
			b := newPoolbed(t, 0)
			reader, writer := b.dial(1, b.coflow)
			if who == "target" {
				reader, writer = writer, reader
			}
			must(writer.Write([]byte("ab")))
			must(io.ReadFull(reader, make([]byte, 1)))
			b.order(tunnel.OpMove, 1, b.register())
			b.sealEntrance()
			b.expectStaysActive()
			must(io.ReadFull(reader, make([]byte, 1)))
			b.expectAllReadWith(b.coflow, 4)
		})
	}
}

func TestAPooledProgramThatClosesLosesNoneOfItsBytes(t *testing.T) {
	const size = 500 * coflow.KB
	b := newPoolbed(t, 0)
	for i, blame := range []tunnel.Code{tunnel.ClientFailed, tunnel.TargetFailed} {
		cf := b.register()
		writer, reader := b.dial(uint64(i+1), cf)
		if blame == tunnel.TargetFailed {
			reader, writer = writer, reader
		}
		must(writer.Write(noise(size)))
		writer.Close()
		must(io.CopyN(io.Discard, reader, int64(size)))
		b.expectReset("the reader", reader)
		b.check(b.pool.Send(tunnel.Order{Op: tunnel.OpPark, ID: uint64(i + 1), Written: new(uint64(1))}))
		b.next(tunnel.Broken, uint64(i+1), blame)
		b.expectAllReadWith(cf, size+2)
	}
}

func TestAFloodOfMovesBreaksNothing(t *testing.T) {
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	coflows := []client.Coflow{b.coflow, b.register()}
	for i := range 5000 {
		b.order(tunnel.OpMove, 1, coflows[i%2])
	}
	b.exchange(near, far, coflow.KB)
}

func TestAnOrderToCloseAParkedConnectionResetsItsServer(t *testing.T) {
	b := newPoolbed(t, 0)
	_, far := b.dial(1, b.coflow)
	b.park(1, b.coflow)
	b.order(tunnel.OpClose, 1, client.Coflow{})
	b.expectReset("the target", far)
}

// awaitForwardFlowsEnd waits until h0 has finished sending one flow. The testbed must serve metrics.
func (b *testbed) awaitForwardFlowsEnd() {
	b.Helper()
	const finished = `port_flows_ended_total{outcome="finished",side="egress"} 1` + "\n"
	for ; b.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		answer := must(http.Get("http://" + b.Config.Hosts[0].Metrics + "/metrics"))
		text := must(io.ReadAll(answer.Body))
		answer.Body.Close()
		if strings.Contains(string(text), finished) {
			return
		}
	}
	b.Fatal("h0 has finished no flow")
}

// The server answers and closes, as at a limit on keep-alives. Its client has yet to read that answer, and writes on.
func TestBytesThatFollowAServersCloseBelongToTheirCoflow(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		more   coflow.Bytes // what the client writes after the close
		parkAt coflow.Bytes // 0 for no park
		want   client.State
	}{
		"nothing more":          {want: client.Unverified},
		"nothing more, parked":  {parkAt: 1, want: allRead},
		"more":                  {more: 5000, want: client.Failed},
		"more, and then a park": {more: 5000, parkAt: 5001, want: client.Failed},
		"more, after the park":  {more: 5000, parkAt: 1, want: allRead},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bed := startTestbed(t, 0, true)
			b := poolbed{bed, bed.openPool(), bed.listen(allowedPort)}
			near, far := b.dial(1, b.coflow)
			must(far.Write([]byte("ok")))
			far.Close()
			b.awaitForwardFlowsEnd()           // The entrance has heard of the close.
			time.Sleep(500 * time.Millisecond) // A grace that began now, and not at the read, would be over.
			if c.parkAt > 0 {
				b.orderAt(tunnel.OpPark, client.Coflow{}, c.parkAt)
			}
			must(near.Write(noise(c.more)))
			b.expectReset("the client", near)
			b.expectState(b.coflow, c.want)
		})
	}
}

// The server is slow to read, which keeps the connection open for a moment after the agent has given it up.
func TestBytesThatFollowAPoolsCloseBelongToTheirCoflow(t *testing.T) {
	t.Parallel()
	for name, giveUp := range map[string]func(poolbed){
		"the pool closes": func(b poolbed) { b.pool.Close() },
		"a bad order":     func(b poolbed) { b.order("prak", 1, client.Coflow{}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newPoolbed(t, 0)
			near, far := b.dial(1, b.coflow)
			must(near.Write(noise(1000)))
			giveUp(b)
			time.Sleep(200 * time.Millisecond)
			late, _ := near.Write(noise(5000))
			if read, _ := io.Copy(io.Discard, far); read < int64(1000+late) {
				b.expectLoss()
			}
		})
	}
}

// A client of keep-alives sends its next request as soon as it has read the answer, which is also what the agent waits for.
func TestAClientIsNotResetJustAsItWritesItsNextRequest(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	must(far.Write([]byte("ok")))
	far.Close()
	time.Sleep(500 * time.Millisecond) // The entrance hears of the close.
	began := time.Now()
	b.expectReset("the client", near)
	if took := time.Since(began); took < 200*time.Millisecond {
		t.Errorf("it was reset %v after it had read the answer", took)
	}
	b.expectUnverified(b.coflow)
}
