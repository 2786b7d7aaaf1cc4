package agent

import (
	"errors"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// asOtherTenant makes the testbed's later flows another tenant's.
func (b *testbed) asOtherTenant() {
	b.ticket = b.trust.Ticket(coflow.Ticket{Coflow: 2, Tenant: 1, Weight: 1})
}

func TestATenantAtItsLimitOfClientsKeepsNoOtherOut(t *testing.T) {
	b := newTestbed(t, 2)
	b.agents[0].limits.clients.Resize(4, 2)
	for id := range 2 {
		held := b.client(0)
		b.transfer(held, held, "h0", id, 1)
	}
	b.expect(b.reader(b.client(0), 9).Wait(), wire.Overloaded)
	b.asOtherTenant()
	b.transfer(b.client(0), b.client(0), "h0", 0, 1000)
}

func TestATenantAtItsLimitOfFlowsKeepsNoOtherOut(t *testing.T) {
	b := newTestbed(t, 3)
	for _, a := range b.agents {
		for _, pool := range append(a.limits.flows[:], a.limits.offers) {
			pool.Resize(8, 1)
		}
	}
	greedy := b.client(0)
	for id := range 4 {
		must(b.writer(greedy, id, "h1").Write([]byte{1}))
	}
	b.eventually("the flows arrived", func() bool { return b.agents[1].Stats().Core.Flows[coflow.Ingress] == 4 })
	b.expect(b.writer(greedy, 4, "h2").Close(), wire.Overloaded)
	b.expect(b.writer(b.client(2), 5, "h1").Close(), wire.Aborted)
	readers := b.client(1)
	for id := range 4 {
		must(b.reader(readers, id).Read(make([]byte, 1)))
	}
	b.expect(b.reader(readers, 6).Wait(), wire.Overloaded)
	b.asOtherTenant()
	b.transfer(b.client(0), b.client(1), "h1", 0, 1000)
	greedy.Close()
	b.checkEmpty()
}

// Such a writer may hold so little that it stops for good unless every acknowledgement reaches it.
func TestATunnelGoesOnWhenItsTenantHasNoMemoryLeft(t *testing.T) {
	const size = 1 << 20
	b := newTestbed(t, 2)
	b.agents[0].limits.tunnels.Resize(0, 0)
	b.agents[0].limits.windows.Resize(0, 0)
	inProcess := b.agents[0].Session()
	defer inProcess.Close()
	w := b.writer(inProcess, 0, "h1")
	r := b.reader(b.client(1), 0)
	r.Forwards(func() bool { return false })
	sent := inBackground(func() error { return send(w, size) })
	if err := errors.Join(verify(r, size), sent()); err != nil {
		t.Error(err)
	}
	if n := b.agents[0].limits.tunnels.Callers(); n != 0 {
		t.Errorf("%d claims are left", n)
	}
}

func TestPingTellsAnAgentThatAnswersFromOneThatIsStuck(t *testing.T) {
	b := newTestbed(t, 1)
	dial := stream.Unix(b.nodes[0].Paths.Socket)
	b.expect(stream.Ping(dial, time.Minute), nil)
	b.agents[0].mu.Lock()
	defer b.agents[0].mu.Unlock()
	if stream.Ping(dial, 50*time.Millisecond) == nil {
		t.Error("an agent that is stuck passed")
	}
}
