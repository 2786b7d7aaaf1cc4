package coordinator

import (
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// wallTime is the time that commands carry. Unlike a monotonic reading, it means the same to the next leader.
func wallTime() coflow.Time { return coflow.Time(time.Now().UnixNano()) }

// minJump is the least change of a clock that counts as a jump. Commits take less time, and synchronized clocks differ
// by less.
const minJump = 10 * time.Second

// clockJumps watches the wall times in the log for jumps, which come from a clock that is set or a new leader's wrong
// clock. An age that spans a jump means nothing: a coflow that ended a moment ago could be forgotten before its job has
// asked.
type clockJumps struct {
	mu       sync.Mutex
	offset   time.Duration // wall time less monotonic, as last seen
	jumpedAt coflow.Time   // on the monotonic clock
}

// see takes a wall time, with the monotonic time at which it was seen. It returns the time since the last jump.
func (c *clockJumps) see(wall, now coflow.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if (wall - now - c.offset).Abs() > minJump {
		c.jumpedAt = now
	}
	c.offset = wall - now
	return now - c.jumpedAt
}
