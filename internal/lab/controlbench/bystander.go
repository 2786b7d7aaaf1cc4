package controlbench

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const bystanderGap = 20 * time.Millisecond

// startBystander registers empty coflows at the leader throughout the window, from this process, which is otherwise idle.
// The load's own registrations also wait for its threads, as a job on a machine of its own would not.
func startBystander(ctx context.Context, admin *client.Client, tenant string, origin coflow.Time, length time.Duration) (await func() (*report.Histogram, error)) {
	took := new(report.Histogram)
	var jobs errgroup.Group
	jobs.Go(func() error {
		for due := origin; due < origin+length && clock.Pause(ctx, due-clock.Now()); due += bystanderGap {
			jobs.Go(func() error {
				registered, err := admin.Register(ctx, client.Registration{Tenant: tenant})
				if err == nil {
					took.Add(clock.Now() - due)
					_, err = admin.Seal(ctx, registered.ID, client.FirstFlows(0))
				}
				return err
			})
		}
		return nil
	})
	return func() (*report.Histogram, error) { return took, jobs.Wait() }
}
