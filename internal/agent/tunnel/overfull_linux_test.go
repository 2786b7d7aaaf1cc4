package tunnel_test

import (
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
)

// overfill repeats an order until the agent's socket is full, and more wait in the owner's.
func overfill(control *net.TCPConn, order string) {
	_ = control.SetWriteBuffer(1 << 20) // If it fails, so do the writes.
	isFull := func() (full bool) {
		for range 50 {
			must(control.SyscallConn()).Control(func(fd uintptr) { full = must(unix.IoctlGetInt(int(fd), unix.SIOCOUTQNSD)) > 0 })
			if !full {
				break
			}
			time.Sleep(10 * time.Millisecond)
		}
		return full
	}
	orders := []byte(strings.Repeat(order+"\n", 2000))
	for !isFull() {
		must(control.Write(orders))
	}
	for range 16 { // The agent's kernel may yet find a little room.
		must(control.Write(orders))
	}
}

// The agent's socket is full, so the move stays in the owner's until that reads its events.
func TestAPoolThatHidesItsOrdersHoldsUpNoSealAndLosesNoMove(t *testing.T) {
	t.Parallel()
	bed := newTestbed(t)
	control := bed.upgradeNarrow()
	b := poolbed{bed, tunnel.PoolOn(control), bed.listen(allowedPort)}
	near, _ := b.dial(1, b.coflow)
	b.park(1, b.coflow)
	b.job = b.Client(otherTenant, 0)
	b.coflow = b.register()
	untouched := b.register()
	overfill(control, `{"op":"nothing","id":2}`)
	b.orderAt(tunnel.OpMove, b.coflow, 1)
	must(near.Write([]byte{1}))
	b.expectAllRead(untouched)
	b.expectMoveRefused(near)
}
