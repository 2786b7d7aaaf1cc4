package tunnel_test

import (
	"errors"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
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
		if cf, err := b.job.Wait(b.ctx, first.ID); cluster.Judged(cf) != allRead {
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

// The server has both coflows' bytes in its socket when the first one ends, so a reset would withhold nothing.
func TestTheEndOfAConnectionsEarlierCoflowSparesTheNext(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	first := b.register()
	near, far := b.dial(1, first)
	must(near.Write([]byte("a")))
	b.orderAt(tunnel.OpMove, b.coflow, 2)
	must(near.Write([]byte("b")))
	for waiting := 0; waiting < 2 && b.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		must(far.SyscallConn()).Control(func(fd uintptr) {
			waiting, _, _ = syscall.Recvfrom(int(fd), make([]byte, 2), syscall.MSG_PEEK)
		})
	}
	must(far.Write([]byte("c"))) // It follows the end of the first coflow's answer.
	must(io.ReadFull(near, make([]byte, 1)))
	must(b.job.Cancel(b.ctx, first.ID, "enough"))
	time.Sleep(time.Second) // Both agents hear of that.
	b.orderAt(tunnel.OpPark, client.Coflow{}, 3)
	b.sealEntrance()
	b.expectStaysActive()
	must(io.ReadFull(far, make([]byte, 2)))
	b.expectAllReadWith(b.coflow, 2)
}

// The next coflow's bytes must not follow a gap.
func TestTheEndOfAConnectionsEarlierCoflowResetsItWithBytesUnderWay(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	first := b.register()
	near, far := b.dial(1, first)
	const size = 100 * coflow.MB
	b.orderAt(tunnel.OpMove, b.coflow, 1+size)
	go near.Write(make([]byte, size))
	b.dial(2, b.register()) // Its answer shows that the agent has read the move.
	must(b.job.Cancel(b.ctx, first.ID, "enough"))
	b.next(tunnel.Broken, 1, tunnel.CoflowClosed)
	if _, err := io.Copy(io.Discard, far); !errors.Is(err, syscall.ECONNRESET) {
		t.Error("the server got no reset, but", err)
	}
	b.expectLoss()
}
