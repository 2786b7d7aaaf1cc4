package agent

import (
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Both agents restart, so only the clients know who wrote the flow.
func TestASecondWriterOfTheSameSizeIsNotToldOfSuccess(t *testing.T) {
	for _, size := range []int{0, 10} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			b := newTestbed(t, 2)
			from := b.client(0)
			b.transfer(from, b.client(1), "h1", 0, size)
			b.agents[1].Close()
			b.restart(0)
			second := b.writer(from, 0, "h1")
			b.expect(write(second, size), nil)
			closed := inBackground(second.Close)
			b.eventually("the agent heard of it", func() bool { return b.agents[0].Stats().Core.Flows[coflow.Egress] == 1 })
			b.restart(0)
			b.start(1)
			b.expect(closed(), wire.Duplicate)
		})
	}
}

func TestASecondWriterCannotFinishTheFlowOfOneThatDied(t *testing.T) {
	b := newTestbed(t, 2)
	dying := b.client(0)
	r := b.reader(b.client(1), 0)
	must(b.writer(dying, 0, "h1").Write([]byte("one")))
	must(io.ReadFull(r, make([]byte, 3)))
	b.agents[0].Close()
	dying.Close()
	b.restart(1)
	b.start(0)
	second := b.writer(b.client(0), 0, "h1")
	_, _ = second.Write([]byte("another")) // Close repeats any error.
	go func() { _, _ = io.Copy(io.Discard, r) }()
	b.expect(second.Close(), wire.Duplicate)
}

func TestOnlyItsOwnUndamagedAcknowledgementsAreRecalled(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.client(0)
	to := b.client(1)
	b.transfer(from, to, "h1", 0, 10)
	from.Close()
	to.Close()
	recalled := func(host int) bool {
		b.start(host)
		a := b.agents[host]
		defer a.Close()
		a.mu.Lock()
		defer a.mu.Unlock()
		saved, _ := a.core.Acks.Save()
		return len(saved) > 0
	}
	for host, a := range b.agents {
		a.Close()
		if !recalled(host) {
			t.Errorf("host %d has forgotten the flow", host)
		}
	}
	file := must(os.ReadFile(b.agents[1].acksPath()))
	for host, text := range [][]byte{file, file[:len(file)-1]} {
		b.expect(os.WriteFile(b.agents[host].acksPath(), text, 0o600), nil)
		_ = os.Remove(b.agents[host].acks.copy.Path())
		if recalled(host) {
			t.Errorf("host %d has believed a bad file", host)
		}
	}
}
