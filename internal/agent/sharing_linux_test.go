package agent

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/config"
	"github.com/shufflefair/shufflefair/internal/rope"
	"github.com/shufflefair/shufflefair/internal/wire"
)

func TestTenantThatSpoilsItsBytesHarmsOnlyItsOwnFlow(t *testing.T) {
	for _, encrypt := range []bool{false, true} {
		b := newTestbed(t, 2, func(c *config.Cluster) { c.EncryptPayload = encrypt })
		from, to, hostile := b.client(0), b.client(1), b.rawClient(0)
		w, r := b.writer(from, 1, "h1"), b.reader(to, 1)
		b.expect(write(w, 1000), nil) // so that an honest flow is open on the link throughout
		spoilt := inBackground(func() error { return verify(b.reader(to, 0), 0) })

		var bytes rope.Rope
		bytes.AppendIn(hostile.Arena(), make([]byte, wire.FirstWindow))
		slices.Collect(bytes.Pieces())[0][20_000]++ // after it has been summed
		m := wire.Local{Op: wire.OpSend, Stream: 1, Ticket: b.ticket, Peer: "h1"}
		hostile.Queue(m.AppendFrame(nil, nil), nil)
		for m.Op != wire.OpClosed {
			var payload rope.Rope
			bytes.Share(&payload, 0, bytes.Len())
			hostile.Queue((&wire.Local{Op: wire.OpData, Stream: 1}).AppendFrame(nil, &payload), &payload)
			hostile.Flush()
			b.expect(m.ReadFrame(hostile, &payload), nil)
		}
		bytes.Reset()
		hostile.Close()
		if err := spoilt(); !errors.Is(err, wire.Aborted) || !strings.Contains(m.Text, "checksum") {
			t.Errorf("the reader got %v, and the writer %q", err, m.Text)
		}

		closed := inBackground(w.Close)
		b.expect(errors.Join(verify(r, 1000), closed()), nil)
		if s := b.agents[1].Stats(); s.LinksClosed > 0 || s.Core.Moved[coflow.Ingress] != 1000 {
			t.Errorf("%d links broke, and %d bytes were passed on", s.LinksClosed, s.Core.Moved[coflow.Ingress])
		}
		b.checkUnshared(from, to)
	}
}

// Readers that read nothing keep all the blocks that the agent has for their client.
func TestFlowsGoOnWhenSharedMemoryIsFull(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 2)
	from, to := b.client(0), b.client(1)
	const flows, size = 200, 600_000
	var finish []func() error
	for id := range flows {
		w, r := b.writer(from, id, "h1"), b.reader(to, id)
		finish = append(finish, func() error { return verify(r, size) }, inBackground(func() error { return send(w, size) }))
	}
	b.eventually("the readers held more than is shared", func() bool { return b.agents[1].Stats().Core.Moved[coflow.Ingress] > 32<<20 })
	b.transfer(from, to, "h1", flows, 10_000_000)
	for _, f := range finish {
		b.expect(f(), nil)
	}
	b.checkUnshared(from, to)
}
