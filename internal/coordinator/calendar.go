package coordinator

import (
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// wallTime is what commands carry. Unlike a monotonic reading, it means the same to the next leader.
func wallTime() coflow.Time { return coflow.Time(time.Now().UnixNano()) }

// leap is more than a command takes to commit, and than well-kept clocks differ.
const leap = 10 * time.Second

// A calendar watches the wall times in the log for leaps: a clock that is set, or a new leader's that is wrong.
// Across a leap an age means nothing, and a coflow that ended a moment ago could be forgotten before its job has asked.
type calendar struct {
	mu     sync.Mutex
	offset time.Duration // wall time less monotonic, as last seen
	leapt  coflow.Time   // monotonic
}

// see takes a wall time with the monotonic time at which it was seen, and returns how long there has been no leap.
func (c *calendar) see(wall, now coflow.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if (wall - now - c.offset).Abs() > leap {
		c.leapt = now
	}
	c.offset = wall - now
	return now - c.leapt
}
