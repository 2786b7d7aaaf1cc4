package tunnel_test

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
)

func TestAParkedConnectionsClientIsResetWhenItsServerCloses(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	keptNear, keptFar := b.dial(2, b.coflow)
	b.order(tunnel.OpPark, 2, b.coflow)
	b.park(1, b.coflow)
	far.Close()
	near.SetDeadline(time.Now().Add(30 * time.Second))
	b.expectReset("the client", near)
	if !t.Failed() {
		b.next(tunnel.Broken, 1, tunnel.Stale)
		b.order(tunnel.OpMove, 2, b.register())
		b.exchange(keptNear, keptFar, 1)
	}
}

// The first connection is parked at both ends. The second has been moved, and breaks for the cut.
func TestAParkedConnectionsServerIsResetAfterACut(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	_, parked := b.dial(1, b.coflow)
	_, moved := b.dial(2, b.coflow)
	b.order(tunnel.OpPark, 2, b.coflow)
	b.park(1, b.coflow)
	b.order(tunnel.OpMove, 2, b.register())
	mend := must(b.CutLinks())
	must(b.pool.Next())
	must(b.pool.Next())
	time.Sleep(2 * time.Second) // The dials that were to carry the news fail.
	b.check(mend())
	parked.SetDeadline(time.Now().Add(45 * time.Second))
	moved.SetDeadline(time.Now().Add(45 * time.Second))
	b.expectReset("the server of the parked connection", parked)
	b.expectReset("the server of the moved connection", moved)
}
