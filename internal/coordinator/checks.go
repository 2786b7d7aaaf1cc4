package coordinator

import (
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A check costs two messages for each follower, so a token bucket allows one for each checkGap, after a burst.
const (
	checkGap   = 5 * time.Millisecond
	checkBurst = 16
)

// leadershipChecks lets any number of reads share one check that this member still leads, and one goroutine.
type leadershipChecks struct {
	confirm func() error
	pacer   clock.Pacer // Only the goroutine of run uses the pacer.

	mu      sync.Mutex
	waiting []func(error) // The bounds on calls limit this list.
	running bool
}

// after has read called with the outcome of a check that begins later than this call. It does not wait for the check.
func (c *leadershipChecks) after(read func(error)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting = append(c.waiting, read)
	if !c.running {
		c.running = true
		go c.run()
	}
}

func (c *leadershipChecks) run() {
	for {
		c.mu.Lock()
		reads := c.waiting
		c.waiting = nil
		c.running = len(reads) > 0
		c.mu.Unlock()
		if len(reads) == 0 {
			return
		}
		err := c.confirm()
		for _, read := range reads {
			read(err)
		}
		time.Sleep(c.pacer.Take(clock.Now()))
	}
}
