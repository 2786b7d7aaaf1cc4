//go:build !linux

package control

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A poller says which sockets have something to read. This one looks at them all each time, which suits a laptop.
type poller struct {
	mu      sync.Mutex
	watched []unix.PollFd
}

func newPoller() (*poller, error) { return new(poller), nil }

func (p *poller) add(fd int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watched = append(p.watched, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	return nil
}

func (p *poller) remove(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watched = slices.DeleteFunc(p.watched, func(w unix.PollFd) bool { return int(w.Fd) == fd })
}

func (p *poller) close() {}

// interrupt need do nothing, since each wait is brief.
func (p *poller) interrupt() {}

func (p *poller) wait() (ready []int) {
	const timeout = 100 * time.Millisecond
	p.mu.Lock()
	watched := slices.Clone(p.watched)
	p.mu.Unlock()
	_, _ = unix.Poll(watched, int(timeout.Milliseconds())) // It fails only when interrupted.
	for _, w := range watched {
		if w.Revents != 0 {
			ready = append(ready, int(w.Fd))
		}
	}
	return ready
}

func readNow(fd int, p []byte) (int, error) { return unix.Read(fd, p) }

func writeNow(fd int, p []byte) (int, error) { return unix.Write(fd, p) }

func sleepBriefly(d time.Duration) { time.Sleep(d) }

func setUserTimeout(uintptr, time.Duration) {}

func acknowledgeNow(int) {}

func pollHangUp(uintptr) bool { return false }
