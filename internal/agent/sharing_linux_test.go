package agent

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

func TestTenantThatSpoilsItsBytesHarmsOnlyItsOwnFlow(t *testing.T) {
	for _, encrypt := range []bool{false, true} {
		b := newTestbed(t, 2, func(c *config.Cluster) { c.EncryptPayload = encrypt })
		from := b.client(0)
		to := b.client(1)
		hostile := b.rawClient(0)
		w := b.writer(from, 1, "h1")
		r := b.reader(to, 1)
		b.expect(write(w, 1000), nil) // so that an honest flow is open on the link throughout
		spoilt := inBackground(func() error { return verify(b.reader(to, 0), 0) })

		var bytes bufchain.Chain
		bytes.AppendIn(hostile.Arena(), make([]byte, wire.FirstWindow))
		slices.Collect(bytes.Pieces())[0][20_000]++ // after it has been summed
		m := wire.Local{Op: wire.OpSend, Stream: 1, Ticket: b.ticket, Peer: "h1"}
		hostile.Queue(m.AppendFrame(nil, nil), nil)
		for m.Op != wire.OpClosed {
			var payload bufchain.Chain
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
	from := b.client(0)
	to := b.client(1)
	const flows, size = 200, 600_000
	var finish []func() error
	for id := range flows {
		w := b.writer(from, id, "h1")
		r := b.reader(to, id)
		finish = append(finish, func() error { return verify(r, size) }, inBackground(func() error { return send(w, size) }))
	}
	b.eventually("the readers held more than is shared", func() bool { return b.agents[1].Stats().Core.Moved[coflow.Ingress] > 32<<20 })
	b.transfer(from, to, "h1", flows, 10_000_000)
	for _, f := range finish {
		b.expect(f(), nil)
	}
	b.checkUnshared(from, to)
}

// With its head start the second writer can close while its agent has only a part, and so does not know its size.
func TestAResumedWriterIsNotGivenAnotherWritersSuccess(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.client(0)
	b.transfer(from, b.client(1), "h1", 0, 10)
	b.agents[1].Close() // so that no answer comes before the writer's agent has been replaced
	b.restart(0)
	b.writer(from, 1, "h1")
	b.eventually("the client came back", func() bool { return b.agents[0].Stats().Core.Flows[coflow.Egress] == 1 })
	second := b.writer(from, 0, "h1")
	b.expect(write(second, 2<<20), nil)
	closed := inBackground(second.Close)
	b.eventually("the agent heard of it", func() bool { return b.agents[0].Stats().Core.Flows[coflow.Egress] == 2 })
	b.restart(0)
	b.start(1)
	b.expect(closed(), wire.Duplicate)
}
