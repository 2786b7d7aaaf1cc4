package coordinator

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

var errNoEntrance = connect.NewError(connect.CodePermissionDenied, errors.New("only an agent with a coflow's ticket may add its host as an entrance"))

func (s coflowService) AddEntrance(ctx context.Context, request *apiv1.AddEntranceRequest) (*apiv1.AddEntranceResponse, error) {
	agent := s.node.Trust.CheckPass(callOf(ctx).pass)
	ticket, err := s.node.Trust.CheckTicket(request.Ticket, time.Time{})
	if err != nil || !s.isMember(agent) {
		return nil, errNoEntrance
	}
	add := func(c call, _ *apiv1.AddEntranceRequest, done reply) func() {
		c.by = registry.Caller{Tenant: ticket.Tenant}
		return c.afterRedemption(ticket.Coflow, false, done, func() func() {
			c.readOrWrite(done, func(r *registry.Registry) (registry.Coflow, registry.Command, error) {
				if request.UnlessSealed {
					if err := r.CheckUnsealed(c.by, ticket.Coflow); err != nil || ticket.HasEntrance(agent.Host) {
						return registry.Coflow{}, nil, err
					}
				}
				command, err := r.AddEntrance(c.by, ticket.Coflow, agent.Host)
				return registry.Coflow{}, command, err
			})
			return nil
		})
	}
	found, err := await(ctx, add, request)
	if errors.Is(err, registry.ErrConflict) || found.State.Ended() { // A seal has overtaken the command, and may cover connections.
		_, err = await(ctx, add, request)
	}
	return new(apiv1.AddEntranceResponse), err
}
