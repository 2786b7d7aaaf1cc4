package priority

// A process that must wait its turn for a core needs a spare thread for payload and for bursts of handshakes. At other times that
// thread is woken by most events, and finds nothing to do. See journal/decisions/what-a-wake-up-costs.md.

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// spareLinger is how often the need for the spare thread is reviewed. It is taken up again at once, which stops no other thread.
const spareLinger = time.Second

var (
	spareWanted atomic.Bool
	spareAsked  = make(chan struct{}, 1) // It follows each rise of spareWanted.
)

// WantSpareThread says that the process has long work, behind which its other work must not wait. It is cheap.
func WantSpareThread() {
	if !spareWanted.Load() {
		spareWanted.Store(true)
		clock.Wake(spareAsked)
	}
}

// SaveThreads lowers GOMAXPROCS to least while no spare thread is wanted, until ctx ends. It does nothing if least is 0, or after
// RealTime has succeeded.
func SaveThreads(ctx context.Context, least int) {
	most := runtime.GOMAXPROCS(0)
	if least == 0 || least >= most || Current().RealTime {
		return
	}
	for clock.Pause(ctx, spareLinger) {
		if !spareWanted.Swap(false) {
			runtime.GOMAXPROCS(least)
			awaitWant(ctx)
			runtime.GOMAXPROCS(most)
		}
	}
}

func awaitWant(ctx context.Context) {
	for !spareWanted.Load() && ctx.Err() == nil {
		select {
		case <-spareAsked:
		case <-ctx.Done():
		}
	}
}
