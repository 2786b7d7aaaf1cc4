package cluster

import (
	"context"

	"github.com/shufflefair/shufflefair/client"
)

// Register returns a new coflow once it is durable, so that any client finds it, and it outlives a fault that follows at once.
func Register(ctx context.Context, c *client.Client) (client.Coflow, error) {
	cf, err := c.Register(ctx, client.Registration{})
	if err != nil {
		return cf, err
	}
	return cf.Durable(ctx)
}
