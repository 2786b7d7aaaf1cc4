package agent

import (
	"os"
	"syscall"
	"testing"
)

func TestATornRecordHidesNoLaterAcknowledgement(t *testing.T) {
	b := newTestbed(t, 2)
	from := b.client(0)
	to := b.client(1)
	b.transfer(from, to, "h1", 0, 10)
	b.agents[1].Close()
	path := b.agents[1].acksPath()
	whole := must(os.ReadFile(path))
	b.expect(os.WriteFile(path, append(whole, whole[:len(whole)/2]...), 0o600), nil)
	b.start(1)
	b.transfer(from, to, "h1", 1, 10)
	a := b.agents[1]
	b.eventually("both flows were in the file", func() bool {
		saved, _ := a.decodeAcks(must(os.ReadFile(path)))
		logged := 0
		for _, s := range saved {
			logged += len(s.Logs[0])
		}
		first, _ := a.decodeAcks(whole)
		return logged >= 2*len(first[0].Logs[0])
	})
}

// Opening a pipe for writing blocks until it has a reader, as any call to a hung disk does.
func TestAHungDiskHoldsUpNoFlow(t *testing.T) {
	b := newTestbed(t, 2)
	for _, a := range b.agents {
		b.expect(syscall.Mkfifo(a.acksPath(), 0o600), nil)
		defer func() {
			pipe := must(os.OpenFile(a.acksPath(), os.O_RDWR, 0))
			t.Cleanup(func() { pipe.Close() })
		}()
	}
	from := b.client(0)
	to := b.client(1)
	for id := range 20 {
		b.transfer(from, to, "h1", id, 10)
	}
}
