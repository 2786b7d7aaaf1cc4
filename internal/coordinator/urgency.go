package coordinator

import (
	"context"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func (s coflowService) SetUrgency(ctx context.Context, request *apiv1.SetUrgencyRequest) (*apiv1.SetUrgencyResponse, error) {
	shown, err := s.show(await(ctx, redeemed(call.setUrgency), request))
	return &apiv1.SetUrgencyResponse{Coflow: shown}, err
}

func (c call) setUrgency(request *apiv1.SetUrgencyRequest, done reply) (_ func()) {
	c.readOrWrite(c.term.withCurrentCount(done), func(r *registry.Registry) (registry.Coflow, registry.Command, error) {
		urgency, err := parseUrgency(request.Urgency)
		if err != nil {
			return registry.Coflow{}, nil, err
		}
		found, err := r.Get(c.by, coflow.ID(request.Id))
		if err != nil || found.State.Ended() || found.Urgency == urgency {
			return found, nil, err
		}
		return found, registry.SetUrgency{By: c.by, Coflow: found.ID, Urgency: urgency}, nil
	})
	return nil
}

func parseUrgency(name string) (coflow.Urgency, error) {
	urgency, err := coflow.ParseUrgency(name)
	if err != nil {
		return 0, invalid("request: %v", err)
	}
	return urgency, nil
}
