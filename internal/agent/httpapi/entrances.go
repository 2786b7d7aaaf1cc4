package httpapi

import (
	"context"
	"errors"
	"fmt"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/entrances"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// addEntrance is an entrances.Adder.
func (s *Server) addEntrance(ctx context.Context, r entrances.Request) error {
	err := s.client().Call(ctx, apiv1.CoflowServiceAddEntranceProcedure, &apiv1.AddEntranceRequest{Ticket: r.Ticket, UnlessSealed: r.UnlessSealed}, new(apiv1.AddEntranceResponse))
	switch {
	case err == nil:
		return nil
	case errors.Is(err, client.ErrConflict), errors.Is(err, client.ErrNotFound):
		return &tunnel.Error{Code: tunnel.CoflowClosed, Message: err.Error()}
	case errors.Is(err, client.ErrDenied):
		return &tunnel.Error{Code: tunnel.BadToken, Message: err.Error()}
	}
	return fmt.Errorf("%w (%v)", entrances.ErrNoLeader, err)
}
