package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// AwaitFinalCounts returns once the coflows that have ended have had their turn to become exact. It learns that from
// further coflows, whose counts must become exact one after the other. So every agent must be running.
func AwaitFinalCounts(ctx context.Context, c *client.Client) error {
	for { // The count of a coflow that is older than an agent never becomes exact.
		status, err := c.Admin().GetStatus(ctx, &apiv1.GetStatusRequest{})
		if err != nil {
			return fmt.Errorf("waiting for the agents: %w", err)
		}
		if status.HostsLive >= status.HostsKnown {
			break
		}
		clock.Pause(ctx, 20*time.Millisecond)
	}
	for range 2 { // The first may overtake a coflow that hosts were still reporting.
		cf, err := c.Register(ctx, client.Registration{})
		if err == nil {
			cf, err = c.Cancel(ctx, cf.ID, "it has no flows")
		}
		for err == nil && cf.ServiceIsLowerBound {
			clock.Pause(ctx, 20*time.Millisecond)
			cf, err = c.Get(ctx, cf.ID)
		}
		if err != nil {
			return fmt.Errorf("waiting for an exact count: %w", err)
		}
	}
	return nil
}

// AwaitService waits until the log has so many bytes of a coflow that has ended, whose count can rise for a moment. It fails
// if the count passes that, or becomes exact below it.
func AwaitService(ctx context.Context, c *client.Client, id client.ID, want int64) error {
	for {
		cf, err := c.Get(ctx, id)
		got := max(cf.Service, cf.ServiceSaved)
		if err != nil || got == want {
			return err
		} else if got > want || !cf.ServiceIsLowerBound || !clock.Pause(ctx, 20*time.Millisecond) {
			return fmt.Errorf("coflow %d was served %d bytes, want %d", id, got, want)
		}
	}
}

// FirstCount looks a coflow up until its count is not withheld, as it may be after a failover.
func FirstCount(ctx context.Context, c *client.Client, id client.ID) (client.Coflow, error) {
	for {
		cf, err := c.Get(ctx, id)
		if err != nil || cf.Service != client.Withheld {
			return cf, err
		}
		if !clock.Pause(ctx, 20*time.Millisecond) {
			return cf, fmt.Errorf("the count of coflow %d is still withheld: %s", id, cf.ServiceInDoubt)
		}
	}
}
