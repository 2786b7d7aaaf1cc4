package rpc

import (
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	// timeSlice is how long a turn may be in use before all other goroutines that are ready get to run.
	timeSlice = time.Millisecond
	// leastUse is what a turn counts for at least, since a short frame can start a long call.
	leastUse = timeSlice / 32
	// After slicesPerRest, a turn rests even if no goroutine is ready, since some may be waiting for Go to look at the network.
	slicesPerRest = 4
	// shortQueue is how many goroutines may be ready for each thread of a process that keeps up with its work.
	shortQueue = 4
	// maxRest leaves each caller some turns in a process that never catches up.
	maxRest = 25 * time.Millisecond
)

// Turns lets all of one caller's connections compete for the processor as if there were one for each thread. Go runs a
// reader that always has another frame for 10 ms at a time, so without turns a heartbeat would wait half a second behind
// fifty of them. A turn covers one frame, and never a wait for the client or for an answer.
//
// Most of a call's work comes after its frame. So a turn whose slice is used up is passed on only once the process has
// caught up. See journal/decisions/calls-wait-for-the-process.md.
type Turns chan turn // Each element is free.

type turn struct {
	used   time.Duration // of its slice
	slices int           // since it last rested
}

// NewTurns returns the turns for one caller.
func NewTurns() Turns {
	t := make(Turns, runtime.GOMAXPROCS(0))
	for range cap(t) {
		t <- turn{}
	}
	return t
}

// Take waits for a turn, and returns what ends it.
func (t Turns) Take() (end func()) {
	taken := <-t
	since := time.Now()
	return func() {
		switch used := taken.used + max(time.Since(since), leastUse); {
		case used < timeSlice:
			t <- turn{used, taken.slices}
		case taken.slices+1 < slicesPerRest && keepsUp():
			runtime.Gosched() // The turn is still taken, so the caller's other readers wait too.
			t <- turn{slices: taken.slices + 1}
		default:
			go t.rest()
		}
	}
}

// rest frees a turn once the process has caught up. It sleeps, because a thread that always has work does not look at
// the network. Go then finds only 128 readable sockets in 10 ms, and a member's waits behind all of a tenant's.
// It then sleeps for about as long again, since the kernel is slow to give a shared core to a process that never idles.
func (t Turns) rest() {
	began := time.Now()
	time.Sleep(timeSlice)
	for !keepsUp() && time.Since(began) < maxRest {
		time.Sleep(timeSlice)
	}
	time.Sleep(min(time.Since(began), maxRest) - 2*timeSlice)
	t <- turn{}
}

func keepsUp() bool {
	ready := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(ready)
	return ready[0].Value.Uint64() <= uint64(shortQueue*runtime.GOMAXPROCS(0))
}
