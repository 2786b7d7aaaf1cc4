package coordinator

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A check costs two messages for each follower, so a token bucket allows one for each checkGap, after a burst.
const (
	checkGap   = 5 * time.Millisecond
	checkBurst = 16
)

// trustedFor is how long after a majority has last answered it that a leader gives provisional tickets without asking
// again. That is well short of the silence after which the others elect another, who could revoke a token.
const trustedFor = consensus.ElectionTimeout / 2

// leadershipChecks lets any number of reads share one check that this member still leads, and one goroutine.
type leadershipChecks struct {
	confirm      func() error
	pacer        clock.Pacer  // Only the goroutine of run uses the pacer.
	trustedUntil atomic.Int64 // by the monotonic clock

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
		began := clock.Now()
		err := c.confirm()
		if err == nil {
			c.ledAt(began)
		}
		for _, read := range reads {
			read(err)
		}
		time.Sleep(c.pacer.Take(clock.Now()))
	}
}

// ledAt notes that a check or a write which began at that time has succeeded.
func (c *leadershipChecks) ledAt(began coflow.Time) { c.trustedUntil.Store(int64(began + trustedFor)) }

// recent reports whether this member is known to have led so recently that no other can lead yet.
func (c *leadershipChecks) recent() bool { return int64(clock.Now()) < c.trustedUntil.Load() }
