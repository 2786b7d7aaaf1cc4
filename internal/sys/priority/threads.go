package priority

// Go's spare threads look for work, yield and spin for locks. In real time on crowded cores they do that at the jobs' expense. So
// there a process has just one, unless it has lately had work that several do faster. See journal/decisions/a-late-agents-kernel.md.

import (
	"sync/atomic"
	"time"
)

// threadsLinger keeps changes rare, since each stops the process for a moment.
const threadsLinger = 5 * time.Second

var threadsWanted atomic.Bool

// WantThreads says that the process has work that several threads do faster. It is cheap.
func WantThreads() {
	WantSpareThread()
	if !threadsWanted.Load() {
		threadsWanted.Store(true)
	}
}

// A crew chooses the number of threads.
type crew struct {
	most     int
	wantedAt time.Time
}

func (c *crew) size(now time.Time, isCrowded, isWanted bool) int {
	if isWanted {
		c.wantedAt = now
	}
	if isCrowded && now.Sub(c.wantedAt) >= threadsLinger {
		return 1
	}
	return c.most
}
