package agent

import (
	"os"
	"syscall"
	"testing"
	"time"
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
		saved, _, _ := a.decodeAcks(must(os.ReadFile(path)))
		logged := 0
		for _, s := range saved {
			logged += len(s.Logs[0])
		}
		first, _, _ := a.decodeAcks(whole)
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

// The disk takes as long as two syncs do when it is busy.
func TestASuccessWaitsForASlowDisk(t *testing.T) {
	const delay = 400 * time.Millisecond
	b := newTestbed(t, 2)
	a := b.agents[0]
	path := a.acksPath()
	b.expect(syscall.Mkfifo(path, 0o600), nil)
	b.expect(os.Link(path, path+".pipe"), nil)
	began := time.Now()
	opened := make(chan *os.File)
	time.AfterFunc(delay, func() { opened <- must(os.OpenFile(path+".pipe", os.O_RDWR, 0)) })
	b.transfer(b.client(0), b.client(1), "h1", 0, 10)
	took := time.Since(began)
	replaced := must(os.Stat(path)).Mode().IsRegular() // as it is once no leader has answered for a while
	pipe := <-opened
	t.Cleanup(func() { pipe.Close() })
	if took < delay && !replaced {
		t.Errorf("the writer heard of its success after %v, when nothing had been saved", took)
	}
}
