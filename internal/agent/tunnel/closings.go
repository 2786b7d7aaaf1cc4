package tunnel

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	// closingWork is how much longer a connection waits for each other one that is closing, up to maxClosingWork at a time.
	closingWork, maxClosingWork = 5 * time.Millisecond, 10 * time.Second
	// maxClosingTime ends the wait, however many others go on closing.
	maxClosingTime = 30 * time.Second
)

// closings counts a tenant's pooled connections that have been given closingGrace.
type closings struct {
	begun, finished, givenUp atomic.Int64
}

func (c *closings) over() int64 { return c.finished.Load() + c.givenUp.Load() }

// awaitBacklog allows for the agents' own work on a connection that closes together with so many others. No time would do
// for every machine, so it waits again for as long as the backlog moves, or until ctx ends.
func (c *closings) awaitBacklog(ctx context.Context, others int64) {
	backlog := func() int64 { return c.begun.Load() - c.finished.Load() }
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < maxClosingTime; {
		before := backlog()
		others = max(others, before-c.givenUp.Load()-1)
		clock.Pause(ctx, min(time.Duration(others)*closingWork, maxClosingWork))
		clock.LetOthersRun(func() bool { return ctx.Err() != nil || backlog() != before })
		if backlog() == before {
			return
		}
	}
}
