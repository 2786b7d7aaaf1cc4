package coordinator

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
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

// noteOlderTicket tells the planner what a log of protocol 12 cannot: whether a registration's ticket works on any host.
// It returns the coflow from which to make that ticket.
func (t *term) noteOlderTicket(request *apiv1.RegisterRequest, found registry.Coflow) registry.Coflow {
	provisional, _ := trust.ReadTicket(request.ProvisionalTicket) // It has been checked, if there is one.
	if request.AnyEntrance {
		found = found.ForAnyEntrance()
	}
	worksAnywhere := request.AnyEntrance || provisional.AnyEntrance
	t.inbox.post(func(p *plan.Planner, now coflow.Time) { p.Ticketed(now, found.ID, worksAnywhere) })
	return found
}
