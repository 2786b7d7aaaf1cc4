package tunnel_test

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
)

// RG2. A port that closes drops SYNs for a moment, as this one does for longer. That is a doubt, which the word covers.
func TestADialThatAClosingPortDropsKeepsNoCoflowFromCompleting(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	entrance := b.open(b.request())
	near, far := b.connect(entrance, b.listen(allowedPort))
	b.finishWell(entrance, near, far)
	b.atPort(entrance, func(fd int) {
		dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
		b.check(unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll}))
	})
	if _, err := net.DialTimeout("tcp", entrance.Address, time.Second); err == nil {
		t.Fatal("the port has dropped nothing")
	}
	entrance.Shut()
	b.expect(entrance, tunnel.Refused, tunnel.Unconfirmed)
	b.sealWithWord(b.coflow)
}
