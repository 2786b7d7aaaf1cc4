package client

import (
	"context"
	"time"
)

// Registrations pile up while there is no leader. If they all went at once when one returns, every host would have to
// open minutes' worth of flows in a moment, and could not keep the coflows moving meanwhile. So each registration waits a
// little longer in proportion to its wait so far, which releases the backlog at a multiple of the pace at which it grew.
const (
	shortOutage    = 5 * time.Second // A failover, or an outage up to this long, adds no wait.
	releaseSpeedUp = 10
	longestRelease = 15 * time.Second
)

// releaseDelay is how much longer a registration waits, given how long it has waited for a leader.
func releaseDelay(waited time.Duration) time.Duration {
	return max(0, waited-shortOutage) / releaseSpeedUp % longestRelease
}

// awaitTurn returns once there is a leader, and a new registration may go to it.
func (r *router) awaitTurn(ctx context.Context) error {
	began := time.Now()
	if err := r.retry(ctx, func(to route) error { return to.hold }); err != nil {
		return err
	}
	delay := releaseDelay(time.Since(began))
	if deadline, bounded := ctx.Deadline(); bounded {
		delay = min(delay, time.Until(deadline)/2)
	}
	if delay <= 0 {
		return nil
	}
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-r.ctx.Done():
		return ErrClosed
	}
}
