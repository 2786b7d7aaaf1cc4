package agent

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/agent/handshake"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// deafenLinks makes the kernel drop all that arrives on the links dialled so far, as a path that has failed does.
func (b *testbed) deafenLinks() {
	b.mu.Lock()
	defer b.mu.Unlock()
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	for _, conn := range b.dialed {
		var err error
		b.expect(must(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
		}), nil)
		if errors.Is(err, unix.EPERM) {
			b.Skip("this kernel lets only root put a filter on a TCP socket")
		}
		b.expect(err, nil)
	}
}

func TestSilentLinkIsReplaced(t *testing.T) {
	b := newTestbed(t, 2)
	const size = 30_000_000
	w := b.writer(b.client(0), 0, "h1")
	r := b.reader(b.client(1), 0)
	check := &checker{want: content(0)}
	sent := inBackground(func() error { return send(w, size) })
	must(io.CopyN(check, r, size/10))
	b.deafenLinks()
	n, err := io.Copy(check, r)
	b.expect(errors.Join(err, sent()), nil)
	if links := b.agents[0].Stats().LinksOpened; n != size-size/10 || links < 2 {
		t.Errorf("%d more bytes came, over %d links", n, links)
	}
}

// A89. Few handshakes are hedged, so each must notice by itself that a cut has ended it.
func TestAHandshakeThatWaitsInSilenceNoticesThatItsConnectionIsDead(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 2)
	void := b.detourToVoid(1)
	ended := inBackground(func() error {
		_, err := b.agents[0].links.dialAndGreet(b.ctx, 1, nil, b.agents[0].links.local())
		return err
	})
	stuck := must(void.Accept())
	defer stuck.Close()
	must(stuck.Read(make([]byte, 1)))
	time.Sleep(300 * time.Millisecond) // until the dialer has nothing left to repeat
	b.deafenLinks()
	b.expect(ended(), unix.ETIMEDOUT) // and not the handshake's own deadline
}

// A host that loses power sends no reset, and a link on which nothing is said would outlive it by many seconds.
func TestALinkIsDroppedWhenItsPeerGreetsAsANewIncarnation(t *testing.T) {
	b := newTestbed(t, 2)
	b.transfer(b.client(0), b.client(1), "h1", 0, 10)
	b.deafenLinks()
	sender := b.agents[0]
	sender.mu.Lock()
	old := sender.links.get(coflow.Egress, 1)
	sender.mu.Unlock()
	b.restart(1)
	_ = b.agents[1].links.exchangeDirectories(0, func() {})
	if old.ctx.Err() == nil {
		t.Error("the link to the old incarnation still stands")
	}
}

func TestAWriterThatWaitsInSilenceNoticesThatItsLinkIsDead(t *testing.T) {
	b := newTestbed(t, 2)
	w := b.writer(b.client(0), 0, "h1")
	r := must(b.client(1).Receive(b.ctx, b.flow(0), true))
	sent := inBackground(func() error { return send(w, 1000) })
	b.expect(verify(r, 1000), nil)
	time.Sleep(300 * time.Millisecond) // until the sender has nothing left to repeat
	b.deafenLinks()
	cut := time.Now()
	b.expect(errors.Join(r.Confirm(b.ctx), sent()), nil)
	if took := time.Since(cut); took > handshake.DialerKeepAlive*2/3 {
		t.Errorf("the writer waited %v, as long as for a link with no flows", took)
	}
}
