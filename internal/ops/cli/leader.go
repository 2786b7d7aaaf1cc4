package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// atLeader returns the administrators' service, with a GetStatus that waits for a leader. A member that has none answers
// from its own state, which may be of any age.
func atLeader(c *client.Client) apiv1.AdminServiceClient { return leadersService{c.Admin()} }

type leadersService struct{ apiv1.AdminServiceClient }

func (s leadersService) GetStatus(ctx context.Context, request *apiv1.GetStatusRequest) (*apiv1.GetStatusResponse, error) {
	for leaderless := false; ; leaderless = true {
		status, err := s.AdminServiceClient.GetStatus(ctx, request)
		if leaderless && ctx.Err() != nil {
			return nil, fmt.Errorf("no coordinator leads, and 'shufflefair member list' says why: %w", ctx.Err())
		}
		if err != nil || status.Member == status.Leader {
			return status, err
		}
		clock.Pause(ctx, 100*time.Millisecond)
	}
}
