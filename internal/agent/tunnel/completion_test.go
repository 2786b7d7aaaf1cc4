package tunnel_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

// fitsInSocket is a size that a program's socket holds while the program does not read.
const fitsInSocket = 20 * coflow.KB

// sealEntrance seals without the word.
func (b *testbed) sealEntrance() {
	must(b.job.Seal(b.ctx, b.coflow.ID, client.Seal{Tunnels: true}))
}

func (b *testbed) expectStaysActive() {
	b.Helper()
	time.Sleep(time.Second)
	if state := must(b.job.Get(b.ctx, b.coflow.ID)).State; state != client.Active {
		b.Errorf("the coflow is %v while its last byte is unread", state)
	}
}

// leaveOneByteUnread has the writer send and close, and the reader stop short of the last byte.
func (b *testbed) leaveOneByteUnread(writer, reader *net.TCPConn) (last []byte) {
	sent := noise(fitsInSocket)
	must(writer.Write(sent))
	writer.CloseWrite()
	must(io.ReadFull(reader, make([]byte, len(sent)-1)))
	return sent[len(sent)-1:]
}

// forEachReader runs a test once with the client as the reader, and once with the target.
func forEachReader(t *testing.T, test func(b *testbed, writer, reader *net.TCPConn)) {
	for _, who := range []string{"client", "target"} {
		t.Run("the "+who+" reads", func(t *testing.T) {
			b := newTestbed(t)
			reader, writer := b.connect(b.open(b.request()), b.listen(allowedPort))
			if who == "target" {
				reader, writer = writer, reader
			}
			test(b, writer, reader)
		})
	}
}

func TestAHalfClosedReaderKeepsItsCoflowActiveUntilItHasRead(t *testing.T) {
	t.Parallel()
	forEachReader(t, func(b *testbed, writer, reader *net.TCPConn) {
		reader.CloseWrite()
		last := b.leaveOneByteUnread(writer, reader)
		b.sealEntrance()
		b.expectStaysActive()
		if got := must(io.ReadAll(reader)); !bytes.Equal(got, last) {
			b.Errorf("read %v, want %v", got, last)
		}
		b.awaitAllRead(b.coflow)
	})
}

func TestUnreadBytesEndInAResetOnceAnAgentHasRestarted(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]fault.Kind{"killed": fault.KillAgent, "stopped": fault.RestartAgent} {
		t.Run(name, func(t *testing.T) {
			forEachReader(t, func(b *testbed, writer, reader *net.TCPConn) {
				b.leaveOneByteUnread(writer, reader)
				b.sealEntrance()
				b.expectStaysActive()
				if err := must(b.Inject(b.ctx, kind, 0))(); err != nil {
					b.Fatal(err)
				}
				b.expectEnd(unwitnessedLoss...) // It fails if the agent had the time to tell.
				if _, err := io.ReadAll(reader); !errors.Is(err, syscall.ECONNRESET) {
					b.Errorf("after the coflow had ended, its reader read on to %v, want a reset", err)
				}
			})
		})
	}
}

func TestATargetThatHasNotAcceptedKeepsItsCoflowActive(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	entrance := b.open(b.request())
	target := b.listen(allowedPort)
	near := b.own(must(net.Dial("tcp", entrance.Address)))
	must(near.Write([]byte("ab")))
	near.CloseWrite()
	time.Sleep(200 * time.Millisecond) // The exit looks at the socket meanwhile.
	far := b.own(must(target.Accept()))
	far.CloseWrite()
	b.sealEntrance()
	b.expectStaysActive()
	must(io.ReadAll(far))
	b.awaitAllRead(b.coflow)
}

func TestAParkedConnectionKeepsItsCoflowActiveUntilItsProgramHasRead(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	must(far.Write([]byte("ab")))
	must(io.ReadFull(near, make([]byte, 1)))
	b.order(tunnel.OpPark, 1, client.Coflow{})
	b.sealEntrance()
	b.expectStaysActive()
	must(io.ReadFull(near, make([]byte, 1)))
	b.awaitAllRead(b.coflow)
}

func TestUnreadBytesHoldUpNoMove(t *testing.T) {
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	must(far.Write([]byte("ab")))
	must(io.ReadFull(near, make([]byte, 1)))
	for range 3 {
		b.order(tunnel.OpPark, 1, client.Coflow{})
		time.Sleep(50 * time.Millisecond)
		b.order(tunnel.OpMove, 1, b.coflow)
		must(near.Write([]byte{1}))
		must(io.ReadFull(far, make([]byte, 1)))
	}
}

// The leader never hears the exit, so all that it knows of the exit's bytes comes from the entrance.
func TestTheCountIsWholeThoughTheExitIsUnheard(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		b := newTestbed(t)
		must(b.Inject(b.ctx, fault.CutAgent, 1))
		entrance := b.open(b.request())
		near, far := b.connect(entrance, b.listen(allowedPort))
		b.sealEntrance()
		endOutage := func() error { return nil }
		if restart {
			endOutage = must(b.Inject(b.ctx, fault.KillCoordinators, 0))
		}
		const up, down = 5 * coflow.KB, 3 * coflow.KB
		must(near.Write(noise(up)))
		near.CloseWrite()
		must(io.ReadAll(far))
		must(far.Write(noise(down)))
		far.Close()
		must(io.ReadAll(near))
		b.expect(entrance, tunnel.Finished, "")
		if restart {
			if err := errors.Join(must(b.Inject(b.ctx, fault.RestartAgent, 0))(), endOutage()); err != nil {
				t.Fatal(err)
			}
		}
		b.awaitAllRead(b.coflow)
		b.expectService(b.coflow.ID, up+down+2)
	}
}
