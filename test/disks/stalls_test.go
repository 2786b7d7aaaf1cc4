//go:build linux

package disks

// A flow's writer and reader run in the test's own process. If one thread of that process is kept from a processor, some of Go's
// timers and sockets go unserved, and the flow stands still with no fault of the agents. The promises leave out such a stall, if
// it lasts over 100 ms and a probe sees it that shares no code with the scheduler. This is that probe.
// See journal/bugs/tests/a-writer-that-overslept.md.

import (
	bin "encoding/binary"
	"os"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A span is a stretch of the monotonic clock.
type span struct{ from, to time.Duration }

// without returns its length, less the parts that lie in others. Those must not overlap each other.
func (s span) without(others []span) time.Duration {
	left := s.to - s.from
	for _, other := range others {
		left -= max(0, min(s.to, other.to)-max(s.from, other.from))
	}
	return left
}

// watchStalls returns a sleep for the flow's writer, which then sends the time at which it should have woken through a plain pipe.
// A stall lasts from that time until it is read from the pipe. So a write that an agent holds up is never taken for one.
func (s *site) watchStalls() (sleep func(time.Duration), finish func() []span) {
	r, w, err := os.Pipe()
	s.must(err)
	seen := make(chan []span, 1)
	go func() {
		defer r.Close()
		var stalls []span
		for due, last := time.Duration(0), time.Duration(0); bin.Read(r, le, &due) == nil; {
			if now := clock.Now(); now-due > record.StallThreshold {
				stalls, last = append(stalls, span{max(due, last), now}), now
			}
		}
		seen <- stalls
	}()
	sleep = func(d time.Duration) {
		due := clock.Now() + d
		time.Sleep(d)
		_ = bin.Write(w, le, due) // A failure excuses nothing.
	}
	return sleep, func() []span { w.Close(); return <-seen }
}

func TestOnlyTheStalledPartOfAPauseIsLeftOut(t *testing.T) {
	stalls := []span{{0, 5}, {8, 12}, {15, 16}, {19, 30}, {40, 50}}
	if left := (span{10, 20}).without(stalls); left != 6 {
		t.Errorf("%d of 10 are left", left)
	}
}
