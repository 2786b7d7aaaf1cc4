package tunnel_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

// T137
func TestManyBusyPoolsHoldUpNoOtherTenantsSeal(t *testing.T) {
	t.Setenv("GOMAXPROCS", "1") // The agent then leaves the machine's other cores to other tests.
	b := newTestbed(t)
	b.listen(allowedPort)
	b.job = b.Client(otherTenant, 0)
	theirs := b.register()
	forged := []byte(theirs.Ticket)
	forge(forged)
	move := append(must(json.Marshal(tunnel.Order{Op: tunnel.OpMove, ID: 2, Ticket: string(forged)})), '\n')
	flood := bytes.Repeat(move, 2<<20/len(move))

	controls := make([]*net.TCPConn, 50)
	for i := range controls {
		controls[i] = b.upgrade(&net.Dialer{})
		pool := poolbed{testbed: b, pool: tunnel.PoolOn(controls[i])}
		pool.order(tunnel.OpOpen, 1, b.coflow)
		pool.next(tunnel.Listening, 1, "")
	}
	for _, control := range controls {
		go control.Write(flood)
		go io.Copy(io.Discard, control)
	}
	time.Sleep(time.Second)
	if got := b.sealedState(theirs, 10*time.Second); got.State != allRead {
		t.Errorf("the other tenant's coflow is %v", got.State)
	}
	must(b.Inject(b.ctx, fault.KillAgent, 0)) // It would read all orders before it stopped.
}
