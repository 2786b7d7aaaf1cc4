package inplace_test

import (
	"io"
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

// messagesFor returns the fewest messages that the agents have sent for any of some exchanges. A slow one has further ones, by the clock.
func (b *testbed) messagesFor(enough uint64, exchange func()) uint64 {
	const tries = 50
	fewest := ^uint64(0)
	for try := 0; try < tries && fewest > enough; try++ {
		before := b.AgentsStatus().Messages
		exchange()
		b.expectNothingLeft()
		fewest = min(fewest, b.AgentsStatus().Messages-before)
	}
	return fewest
}

// Each direction is opened, ended and confirmed.
func TestANewConnectionsClaimTakesSixMessages(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	sent := b.messagesFor(6, func() {
		p := b.claim(b.connect(0, 1), cf)
		b.fetch(p, coflow.KB)
		p.close()
	})
	if sent > 6 {
		t.Errorf("the best of its claims took %d messages", sent)
	}
}

func TestAPromisedClaimsDirectionsEndInOneMessage(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf, pool, fetches, uploads := b.register(), b.openPool(), b.connect(0, 1), b.connect(0, 1)
	if sent := b.messagesFor(5, func() {
		pool.order(tunnel.OpClaim, fetches, cf)
		b.fetch(fetches, coflow.KB)
		pool.order(tunnel.OpRelease, fetches, cf)
	}); sent > 5 {
		t.Errorf("the best of the fetches took %d messages", sent)
	}
	if sent := b.messagesFor(4, func() {
		pool.order(tunnel.OpClaim, uploads, cf)
		must(uploads.client.Write(make([]byte, coflow.KB)))
		pool.order(tunnel.OpRelease, uploads, cf)
		must(io.CopyN(io.Discard, uploads.server, int64(coflow.KB)))
	}); sent > 4 {
		t.Errorf("the best of the uploads took %d messages", sent)
	}
}
