package sim

import (
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A sleeper is a node that takes time without using a processor, as one does whose thread has been descheduled.
type sleeper struct{ naps time.Duration }

func (sleeper) deliver(*event) {}

func (s sleeper) run(end coflow.Time) coflow.Time {
	time.Sleep(s.naps)
	return end
}

func processorTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// It counts the whole process's processor time, so it must not run in parallel with other tests.
func TestThreadsThatWaitUseNoProcessor(t *testing.T) {
	const threads, windows, nap = 4, 10, 50 * time.Millisecond
	e := newEngine(threads, 1, threads, time.Millisecond)
	e.nodesPerThread = 1
	for id := range threads + 1 {
		e.seat(id, sleeper{nap * time.Duration(id%2)})
	}
	before := processorTime(t)
	e.run(func(now coflow.Time) bool { return now >= windows*time.Millisecond })
	if used := processorTime(t) - before; used > windows*nap/4 {
		t.Errorf("the threads used %v of processor while they waited for about %v", used, windows*nap)
	}
}
