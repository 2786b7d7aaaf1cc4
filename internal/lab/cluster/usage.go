package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// AwaitUsage waits until the ledger has billed so many bytes in all. It fails if the ledger passes that.
func (c *Cluster) AwaitUsage(ctx context.Context, moved coflow.Bytes) error {
	for {
		answer, _ := c.Admin.Insight().GetUsage(ctx, &apiv1.GetUsageRequest{}) // With no leader it is asked again.
		var billed coflow.Bytes
		for _, row := range answer.GetRows() {
			billed += coflow.Bytes(row.Bytes)
		}
		if billed == moved {
			return nil
		} else if billed > moved || !clock.Pause(ctx, 100*time.Millisecond) {
			return fmt.Errorf("%d bytes have moved, and the ledger has %d: %v", moved, billed, answer.GetRows())
		}
	}
}
