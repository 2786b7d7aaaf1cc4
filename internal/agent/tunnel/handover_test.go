package tunnel_test

import (
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestTheEndOfAConnectionsNextCoflowSparesOneWhoseBytesWereRead(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newPoolbed(t, 0)
	for id := range uint64(3) {
		first, next := b.register(), b.register()
		near, far := b.dial(id+1, first)
		must(near.Write([]byte("ab")))
		must(io.ReadFull(far, make([]byte, 1)))
		b.order(tunnel.OpMove, id+1, next)
		must(b.job.Seal(b.ctx, first.ID, client.Seal{Tunnels: true}))
		time.Sleep(time.Second) // By now the exit seldom looks whether its program has read.
		must(io.ReadFull(far, make([]byte, 1)))
		must(b.job.Cancel(b.ctx, next.ID, "enough"))
		if cf, err := b.job.Wait(b.ctx, first.ID); cf.State != client.Complete {
			t.Fatalf("the first coflow is %v (%v), although all its bytes had been read", cf.State, err)
		}
		must(b.pool.Next()) // The connection has broken.
	}
}

func TestTheEndOfAConnectionsNextCoflowHidesNoUnreadByte(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	for i := range uint64(2) {
		b.coflow = b.register()
		next := b.register()
		near, far := b.dial(i+1, b.coflow)
		ends := [2]io.ReadWriter{near, far}
		must(ends[i].Write([]byte("ab")))
		must(io.ReadFull(ends[1-i], make([]byte, 1)))
		b.order(tunnel.OpMove, i+1, next)
		time.Sleep(500 * time.Millisecond) // Both agents take the move up.
		must(b.job.Cancel(b.ctx, next.ID, "enough"))
		must(b.pool.Next()) // The connection has broken.
		b.expectLoss()
		b.expectReset("the client", near)
		b.expectReset("the target", far)
	}
}
