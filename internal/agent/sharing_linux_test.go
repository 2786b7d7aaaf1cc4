package agent

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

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
