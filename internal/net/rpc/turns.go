package rpc

import (
	"runtime"
	"time"
)

// timeSlice is how long a turn may be in use before all other goroutines that are ready get to run.
const timeSlice = time.Millisecond

// Turns lets all of one caller's connections compete for the processor as if there were one for each thread. Go runs a
// reader that always has another frame for 10 ms at a time, so without turns a heartbeat would wait half a second behind
// fifty of them. A turn covers one frame, and never a wait for the client or for an answer.
type Turns chan time.Duration // Each element is a free turn, and says how much of its slice is used.

// NewTurns returns the turns for one caller.
func NewTurns() Turns {
	t := make(Turns, runtime.GOMAXPROCS(0))
	for range cap(t) {
		t <- 0
	}
	return t
}

// Take waits for a turn, and returns what ends it.
func (t Turns) Take() (end func()) {
	before := <-t
	since := time.Now()
	return func() {
		used := before + time.Since(since)
		if used >= timeSlice {
			runtime.Gosched() // The turn is still taken, so the caller's other readers wait too.
			used = 0
		}
		t <- used
	}
}
