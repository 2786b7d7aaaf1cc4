package coordinator

import (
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
	pacer   clock.Pacer // Only check uses the pacer.
	reads   batches[func(error)]
}

// after has read called with the outcome of a check that begins later than this call. It does not wait for the check.
func (c *leadershipChecks) after(read func(error)) { c.reads.add(read, c.check) }

func (c *leadershipChecks) check(reads []func(error)) {
	err := c.confirm()
	for _, read := range reads {
		read(err)
	}
	time.Sleep(c.pacer.Take(clock.Now()))
}
