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
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// No leader hears of the connection from its entrance, which is removed.
func TestAPooledConnectionOfARemovedHostFailsItsCoflow(t *testing.T) {
	t.Parallel()
	for _, writer := range []string{"client", "server"} {
		t.Run("the "+writer+" writes", func(t *testing.T) {
			t.Parallel()
			b := newPoolbed(t, 0)
			near, far := b.dialUnheard()
			from, to := near, far
			if writer == "server" {
				from, to = far, near
			}
			must(from.Write([]byte("ab")))
			must(io.ReadFull(to, make([]byte, 1)))
			must(b.Inject(b.ctx, fault.KillAgent, 0))
			far.SetLinger(0)
			far.Close()
			must(b.Admin.Admin().RemoveHost(b.ctx, &apiv1.RemoveHostRequest{Name: "h0"}))
			time.Sleep(time.Second) // The exit reports what it knows.
			b.expectLoss()
		})
	}
}

// Bytes that have reached the exit show that the connection had begun, and so that the word is wrong.
func TestAnExitShowsThatAPooledConnectionHadBegun(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dialUnheard()
	must(near.Write([]byte("ab")))
	must(io.ReadFull(far, make([]byte, 1)))
	must(b.Inject(b.ctx, fault.KillAgent, 0))
	far.Close()
	time.Sleep(time.Second) // The exit reports what it knows.
	must(b.job.Seal(b.ctx, b.coflow.ID, client.Seal{Tunnels: true, Received: true}))
	b.expectFailure("accept broken connections")
}

// dialUnheard cuts the entrance off from the coordinators, and opens a connection that has yet to carry a byte.
func (b poolbed) dialUnheard() (near, far *net.TCPConn) {
	must(b.Inject(b.ctx, fault.CutAgent, 0))
	time.Sleep(500 * time.Millisecond) // A cut takes a moment.
	b.order(tunnel.OpOpen, 1, b.coflow)
	e := b.next(tunnel.Listening, 1, "")
	return b.own(must(net.Dial("tcp", net.JoinHostPort(e.Host, strconv.Itoa(e.Port))))), b.own(must(b.target.Accept()))
}

// One connection was refused, and the other has ended well. The exit is removed too, so only the entrance's tally shows that.
func TestRemovingHostsWhoseConnectionsAreOverFailsNothing(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	b.check(b.pool.Send(tunnel.Order{Op: tunnel.OpOpen, ID: 2, Ticket: b.coflow.Ticket, Host: "h1", Port: allowedPort + 1000}))
	b.next(tunnel.Broken, 2, tunnel.PortNotAllowed)
	b.dial(1, b.coflow)
	// This coflow completes only after the binding in the first has ended, and both hosts have reported since.
	next := b.register()
	b.orderAt(tunnel.OpMove, next, 1)
	b.park(1, next)
	time.Sleep(time.Second)
	for _, host := range []int{1, 0} {
		must(b.Inject(b.ctx, fault.KillAgent, host))
		must(b.Admin.Admin().RemoveHost(b.ctx, &apiv1.RemoveHostRequest{Name: "h" + strconv.Itoa(host)}))
	}
	b.expectState(b.coflow, allRead, client.Unverified)
}
