package inplace_test

import (
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

// releaseWhileSending returns a sealed coflow whose released upload fills both sockets, so that TCP cannot finish it.
func (b *testbed) releaseWhileSending() (client.Coflow, pair, coflow.Bytes) {
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.check(p.client.SetWriteBuffer(200_000))
	b.check(p.client.SetWriteDeadline(time.Now().Add(time.Second / 2)))
	written, _ := p.client.Write(make([]byte, 16*coflow.MB)) // It meets the deadline.
	b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
	b.seal(cf)
	b.expectActive(cf)
	return cf, p, coflow.Bytes(written)
}

func TestAReleaseReachesTheServersHostBeforeTheLastByteDoes(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	for _, restarted := range [][]int{nil, {0}, {1}} {
		cf, p, size := b.releaseWhileSending()
		must(p.server.Write([]byte("an answer that belongs to no coflow, and is never read")))
		b.killAndRestart(restarted...)
		must(io.CopyN(io.Discard, p.server, int64(size)-1))
		b.expectActive(cf)
		must(io.CopyN(io.Discard, p.server, 1))
		if got := b.complete(cf); got != size {
			t.Errorf("with hosts %v restarted, the coflow counts %d bytes, want %d", restarted, got, size)
		}
	}
}

func TestAnUploadThatIsReleasedEarlyMustStillBeRead(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf, p, size := b.releaseWhileSending()
	must(io.CopyN(io.Discard, p.server, int64(size)-1))
	p.server.Close()
	b.expectEnd(cf, client.Failed, "in place")
}
