package coordinator

import (
	"context"

	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// AddEntrance has nothing to do: a ticket that opens connections does so on every host.
func (s coflowService) AddEntrance(context.Context, *apiv1.AddEntranceRequest) (*apiv1.AddEntranceResponse, error) {
	return new(apiv1.AddEntranceResponse), nil
}
