package controlbench

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const bystanderGap = 20 * time.Millisecond

// startBystander registers empty coflows at the leader for as long as the load lasts, from this process, which is otherwise idle.
// The load's own registrations also wait for its threads, as a job on a machine of its own would not.
func startBystander(ctx context.Context, admin *client.Client, tenant string, origin coflow.Time, o Options) (await func() (*callTimes, error)) {
	took := new(callTimes)
	var mu sync.Mutex
	var jobs errgroup.Group
	jobs.Go(func() error {
		for due := origin; due < origin+o.length() && clock.Pause(ctx, due-clock.Now()); due += bystanderGap {
			jobs.Go(func() error {
				registered, err := admin.Register(ctx, client.Registration{Tenant: tenant})
				if err == nil {
					mu.Lock()
					took.add(due-origin, clock.Now()-origin, o.Duration)
					mu.Unlock()
					_, err = admin.Seal(ctx, registered.ID, client.FirstFlows(0))
				}
				return err
			})
		}
		return nil
	})
	return func() (*callTimes, error) { return took, jobs.Wait() }
}
