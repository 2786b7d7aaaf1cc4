package tunnel_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

var forConnections = client.Registration{Entrances: []string{"h0"}}

// newNarrowPoolbed has a pool whose connection holds few events.
func newNarrowPoolbed(t *testing.T) poolbed {
	b := newTestbed(t)
	return poolbed{b, tunnel.PoolOn(b.upgradeNarrow()), b.listen(allowedPort)}
}

func (b *testbed) upgradeNarrow() *net.TCPConn {
	narrow := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1000)
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096)
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 1<<20) // No order has to wait for room.
		})
	}}
	return b.upgrade(&narrow)
}

// upgrade returns the connection of a new pool.
func (b *testbed) upgrade(dialer *net.Dialer) *net.TCPConn {
	control := b.own(must(dialer.Dial("tcp", b.api())))
	must(io.WriteString(control, "POST /v1/pool HTTP/1.1\r\nHost: h0\r\nConnection: Upgrade\r\nUpgrade: "+tunnel.PoolProtocol+"\r\n\r\n"))
	must(http.ReadResponse(bufio.NewReader(control), nil))
	return control
}

// stall keeps the agent from reading further orders. It is stuck in writing refusals, which the owner does not read.
// How many of those its socket takes varies from run to run.
func (b poolbed) stall() {
	for orders := 1500; ; orders = 1000 {
		for range orders {
			b.check(b.pool.Send(tunnel.Order{Op: "nothing", ID: 2}))
		}
		time.Sleep(300 * time.Millisecond) // An agent that is not stuck has read them by then.
		b.check(b.ctx.Err())
		if b.pool.HasUnreadOrders() {
			return
		}
	}
}

// uploadUnread moves a parked connection to a new coflow and writes a byte, once the agent has been kept from reading orders.
func (b poolbed) uploadUnread(hinder func()) (client.Coflow, *net.TCPConn) {
	near, far := b.dial(1, b.coflow)
	b.park(1, b.coflow)
	cf := b.register()
	hinder()
	b.orderAt(tunnel.OpMove, cf, 1)
	must(near.Write([]byte{1}))
	b.orderAt(tunnel.OpPark, client.Coflow{}, 2)
	return cf, far
}

func (b poolbed) expectArrivedIfComplete(cf client.Coflow, far *net.TCPConn) {
	b.Helper()
	ended := b.sealedState(cf, 10*time.Second)
	far.SetDeadline(time.Now().Add(time.Second))
	if n, _ := far.Read(make([]byte, 1)); n == 0 && ended.State == allRead {
		b.Error("the agents saw nothing amiss, and the byte never arrived")
	}
}

func TestAStopHidesNoMoveThatWaits(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newNarrowPoolbed(t)
	cf, _ := b.uploadUnread(b.stall)
	b.check(must(b.Inject(b.ctx, fault.RestartAgent, 0))())
	b.expectState(cf, client.Failed, client.Unverified)
}

// readEvents frees an agent that is stuck in writing refusals, and returns the first event about a connection.
func (b poolbed) readEvents(id uint64) <-chan tunnel.Event {
	first := make(chan tunnel.Event, 1)
	go func() {
		for e, err := b.pool.Next(); err == nil; e, err = b.pool.Next() {
			if e.ID == id && len(first) == 0 {
				first <- e
			}
		}
	}()
	return first
}

func TestAMoveThatASealHasOvertakenIsCarried(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*testbed, client.Coflow){
		"without the word": (*testbed).expectAllRead,
		"with it":          func(b *testbed, cf client.Coflow) { b.sealWithWord(cf) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newNarrowPoolbed(t)
			cf, far := b.uploadUnread(b.stall)
			end(b.testbed, cf)
			b.readEvents(1)
			must(io.ReadFull(far, make([]byte, 1)))
			b.check(b.AwaitUsage(b.ctx, 3))
		})
	}
}

// Another connection is in the coflow, so the agent hears of the seal before it reads the order.
func TestAMoveCountsThatIsReadAfterItsCoflowsSeal(t *testing.T) {
	t.Parallel()
	b := newNarrowPoolbed(t)
	near, far := b.dial(1, b.coflow)
	b.orderAt(tunnel.OpPark, client.Coflow{}, 1)
	b.dial(3, b.coflow)
	b.stall()
	b.orderAt(tunnel.OpMove, b.coflow, 1)
	must(near.Write([]byte{1}))
	b.orderAt(tunnel.OpPark, client.Coflow{}, 2)
	b.order(tunnel.OpPark, 3, client.Coflow{})
	b.sealEntrance()

	other := b.Client(otherTenant, 0)
	must(other.SealAndWait(b.ctx, must(other.Register(b.ctx, forConnections)).ID, client.Seal{Tunnels: true, Received: true}))
	b.expectStaysActive()
	b.readEvents(1)
	must(io.ReadFull(far, make([]byte, 1)))
	b.expectAllReadWith(b.coflow, 5)
}

func TestAPoolMovesNoConnectionToATenantThatItHasNotOpenedOneFor(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	theirs := must(b.Client(otherTenant, 0).Register(b.ctx, forConnections))
	b.dial(1, b.coflow)
	b.order(tunnel.OpMove, 1, theirs)
	b.next(tunnel.Broken, 1, tunnel.Stale)
	near, far := b.dial(2, b.coflow)
	b.dial(3, theirs)
	b.order(tunnel.OpMove, 2, theirs)
	b.exchange(near, far, 1)
}

// The coflow ends between the client's last read and the exit's hearing of it. The entrance then parks a connection that
// the exit resets, and a move would fail the next coflow.
func TestAnOwnerIsToldWhenACoflowsEndResetsOnlyTheExit(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	must(far.Write([]byte("ab")))
	must(io.ReadFull(near, make([]byte, 1)))
	b.orderAt(tunnel.OpPark, client.Coflow{}, 1)
	time.Sleep(500 * time.Millisecond) // The forward flow ends.
	resume := b.pause(1)
	b.check(must(b.Inject(b.ctx, fault.BreakLinks, 0))())
	time.Sleep(200 * time.Millisecond)
	must(io.ReadFull(near, make([]byte, 1)))
	time.Sleep(300 * time.Millisecond) // The entrance sees the read.
	must(b.job.Cancel(b.ctx, b.coflow.ID, ""))
	time.Sleep(300 * time.Millisecond)
	b.check(resume())
	far.SetDeadline(time.Now().Add(3 * time.Second))
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Skip("the exit heard of the read first")
	}
	near.SetDeadline(time.Now().Add(15 * time.Second))
	b.expectReset("the client", near)
}

func TestAFailedDialSparesAMovedConnectionForAWhile(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	must(near.Write([]byte("ab")))
	b.orderAt(tunnel.OpMove, b.register(), 3)
	must(io.ReadFull(far, make([]byte, 1)))
	b.dial(2, b.register()) // Its answer shows that the agent has read the move.

	began := time.Now()
	must(b.Inject(b.ctx, fault.KillAgent, 1))
	b.next(tunnel.Broken, 2, tunnel.PeerUnreachable)
	e := b.next(tunnel.Broken, 1, tunnel.PeerUnreachable)
	if took := time.Since(began); took < 5*time.Second || !strings.Contains(e.Message, "cannot be reached") {
		t.Errorf("after %v, the connection broke with: %s", took, e.Message)
	}
}

// The earlier coflow's bytes are all read, but the agents cannot tell each other until the program has been given up.
func TestALongCutSparesTheCoflowThatAConnectionWasMovedFrom(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, duringCut := range map[string]bool{"moved before the cut": false, "moved during the cut": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newPoolbed(t, 0)
			next := b.register()
			near, far := b.dial(1, b.coflow)
			must(near.Write([]byte("ab")))
			if !duringCut {
				b.orderAt(tunnel.OpMove, next, 3)
			}
			must(io.ReadFull(far, make([]byte, 1)))
			time.Sleep(500 * time.Millisecond) // Both bytes arrive, and any move is answered.
			mend := must(b.CutLinks())
			time.Sleep(500 * time.Millisecond)
			must(io.ReadFull(far, make([]byte, 1)))
			if duringCut {
				b.check(b.pool.Send(tunnel.Order{Op: tunnel.OpMove, ID: 1, Ticket: next.Ticket, Written: new(uint64(3)), PatienceMs: 1000}))
			}
			must(near.Write([]byte("c")))
			b.next(tunnel.Broken, 1, tunnel.PeerUnreachable)
			b.expectReset("the client", near)
			b.check(mend())
			b.expectAllReadWith(b.coflow, 4)
			b.expectReset("the target", far)
			b.expectState(next, client.Unverified, client.Failed) // Its byte is known to be lost only if it never left the entrance.
		})
	}
}

func TestAMoveCountsAfterALineThatIsTooLong(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	var resume func() error
	cf, far := b.uploadUnread(func() {
		resume = b.pause(0)
		b.check(b.pool.Send(tunnel.Order{Op: tunnel.OpOpen, ID: 2, Host: strings.Repeat("x", 20_000)}))
	})
	b.check(resume())
	b.expectArrivedIfComplete(cf, far)
}

// clog has the agent stuck in writing refusals, and then sends about so many bytes of orders that do nothing.
func (b poolbed) clog(padding int) {
	for range 5000 {
		b.check(b.pool.Send(tunnel.Order{Op: "nothing", ID: 2}))
	}
	for range padding / 8000 {
		b.check(b.pool.Send(tunnel.Order{Op: tunnel.OpPark, ID: 2, Host: strings.Repeat("x", 8000)}))
	}
}

// The move will be refused, and its client has written. No backlog may hide that from its owner or its coflow.
func TestAMoveToATenantThatIsNewToThePoolFailsItsCoflow(t *testing.T) {
	t.Parallel()
	for name, backlog := range map[string]func(b poolbed, theirs client.Coflow){
		"behind refusals": func(poolbed, client.Coflow) {},
		"in its owner's socket": func(b poolbed, _ client.Coflow) {
			for range 30 {
				b.check(b.pool.Send(tunnel.Order{Op: tunnel.OpPark, ID: 2, Host: strings.Repeat("x", 8000)}))
			}
		},
		"behind forged tickets": func(b poolbed, theirs client.Coflow) {
			forged := []byte(theirs.Ticket)
			forge(forged)
			b.clog(0)
			for range 40 {
				b.order(tunnel.OpMove, 2, client.Coflow{Ticket: string(forged)})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newNarrowPoolbed(t)
			near, _ := b.dial(1, b.coflow)
			b.park(1, b.coflow)
			b.job = b.Client(otherTenant, 0)
			b.coflow = b.register()
			b.stall()
			backlog(b, b.coflow)
			b.orderAt(tunnel.OpMove, b.coflow, 1)
			must(near.Write([]byte{1}))
			b.expectMoveRefused(near)
		})
	}
}

// expectMoveRefused frees the agent, which must then refuse to move connection 1 to the testbed's coflow.
func (b poolbed) expectMoveRefused(near net.Conn) {
	b.Helper()
	events := b.readEvents(1)
	b.expectReset("the client", near)
	if e := <-events; e.Kind != tunnel.Broken || e.Code != tunnel.Stale {
		b.Errorf("the owner was told %+v", e)
	}
	b.expectLoss()
}

// A backlog costs the pool nothing, and holds up no other tenant.
func TestAPoolWithALongBacklogIsKept(t *testing.T) {
	t.Parallel()
	b := newNarrowPoolbed(t)
	near, far := b.dial(1, b.coflow)
	b.clog(1 << 20)
	other := b.Client(otherTenant, 0)
	must(other.SealAndWait(b.ctx, must(other.Register(b.ctx, forConnections)).ID, client.Seal{Tunnels: true, Received: true}))
	b.readEvents(1)
	b.exchange(near, far, 1)
}

func forge(ticket []byte) {
	if inSignature := &ticket[len(ticket)-10]; *inSignature == 'A' {
		*inSignature = 'B'
	} else {
		*inSignature = 'A'
	}
}

// D128 and D160. To the agent, a forged ticket looks like one of an authority that it has retired, or does not trust yet.
func TestAMoveWithABadTicketResetsItsConnectionAndFailsNoCoflow(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	other := *b.testbed
	other.job = b.Client(otherTenant, 0)
	ours, theirs := b.register(), other.register()
	for i, cf := range []client.Coflow{ours, theirs} {
		near, far := b.dial(uint64(1+i), b.coflow)
		forged := []byte(cf.Ticket)
		forge(forged)
		b.order(tunnel.OpMove, uint64(1+i), client.Coflow{Ticket: string(forged)})
		b.next(tunnel.Broken, uint64(1+i), tunnel.BadToken)
		b.expectReset("the client", near)
		b.expectReset("the server", far)
	}
	b.expectAllRead(ours)
	b.expectAllRead(b.coflow)
	other.expectAllRead(theirs)
}

func TestAPoolThatGivesManyBadTicketsIsClosed(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, _ := b.dial(1, b.coflow)
	for i := range 64 {
		b.order(tunnel.OpMove, 2, client.Coflow{Ticket: fmt.Sprint("sft1", i)})
	}
	b.expectReset("the client", near)
}

func TestAForgedTicketInAPoolHoldsUpNoSeal(t *testing.T) {
	t.Parallel()
	b := newNarrowPoolbed(t)
	b.dial(1, b.coflow)
	b.job = b.Client(otherTenant, 0)
	theirs := b.register()
	forged := []byte(theirs.Ticket)
	forge(forged)
	b.stall()
	b.orderAt(tunnel.OpMove, client.Coflow{Ticket: string(forged)}, 1)
	if got := b.sealedState(theirs, 30*time.Second); got.State != allRead {
		t.Errorf("the coflow is %v: %s", got.State, got.Reason)
	}
	if strings.Contains(b.log("h0"), "closed a pool") {
		t.Error("the seal has waited until the pool was closed")
	}
}

// U24.
func TestAnEscapeInAPoolsOrdersHoldsUpNoOtherTenantsSeal(t *testing.T) {
	t.Parallel()
	b := newNarrowPoolbed(t)
	b.dial(1, b.coflow)
	b.job = b.Client(otherTenant, 0)
	theirs := b.register()
	b.stall()
	b.check(b.pool.Send(tunnel.Order{Op: tunnel.OpPark, ID: 2, Host: `\`}))
	b.expectAllRead(theirs)
	if strings.Contains(b.log("h0"), "closed a pool") {
		t.Error("the seal has waited until the pool was closed")
	}
}
