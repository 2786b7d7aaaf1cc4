package client

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coflow"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A pendingCommit turns a provisional answer into a durable registration, in the background.
type pendingCommit struct {
	over    chan struct{}
	durable Coflow
	err     error
}

// Durable waits until a provisional coflow's registration is on the disks of a majority, and returns the coflow as it
// was then. Any other coflow is returned at once.
//
// It fails with ErrConflict only if the leader was lost before that, and then either someone else registered the name
// or no leader could be reached for ten minutes. The coflow's flows then fail too, and the job must start again.
func (cf Coflow) Durable(ctx context.Context) (Coflow, error) {
	if cf.commit == nil {
		return cf, nil
	}
	return cf.commit.await(ctx)
}

func (r *pendingCommit) await(ctx context.Context) (Coflow, error) {
	select {
	case <-r.over:
		return r.durable, r.err
	case <-ctx.Done():
		return Coflow{}, ctx.Err()
	}
}

// commitProvisional repeats a registration with its provisional ticket until a leader has answered, or the client is closed.
// Flows may be using the ticket, so the end of the caller's context must not stop it.
func (c *Client) commitProvisional(first *apiv1.RegisterRequest, provisional Coflow) *pendingCommit {
	request := proto.CloneOf(first)
	request.Provisional = false
	request.ProvisionalTicket = provisional.Ticket
	request.Generation = 0 // It cannot be refused, so a late copy needs no fence.
	r := &pendingCommit{over: make(chan struct{})}
	c.router.pendingCommits.Store(provisional.ID, r)
	go func() {
		defer c.router.pendingCommits.Delete(provisional.ID)
		defer close(r.over)
		ctx, cancel := context.WithTimeout(context.Background(), coflow.ProvisionalLifetime)
		defer cancel()
		r.durable, r.err = c.callForCoflow(ctx, apiv1.CoflowServiceRegisterProcedure, request, new(apiv1.RegisterResponse))
		switch {
		case r.err == nil && r.durable.ID != provisional.ID:
			r.err = fmt.Errorf("%w: the name %q went to coflow %d during a failover, so provisional coflow %d is void",
				ErrConflict, request.Name, r.durable.ID, provisional.ID)
		case r.err != nil && ctx.Err() != nil:
			r.err = fmt.Errorf("%w: provisional coflow %d has expired: %w", ErrConflict, provisional.ID, r.err)
		}
	}()
	return r
}

// callAbout makes a call about one coflow. If the coflow is provisional and the leader does not know it, the call is
// repeated once the coflow is durable.
func (c *Client) callAbout(ctx context.Context, id ID, procedure string, request proto.Message, response coflowResponse) (Coflow, error) {
	pending, provisional := c.router.pendingCommits.Load(id)
	cf, err := c.callForCoflow(ctx, procedure, request, response)
	if !provisional || !errors.Is(err, ErrNotFound) {
		return cf, err
	}
	if _, err := pending.(*pendingCommit).await(ctx); err != nil {
		return Coflow{}, err
	}
	return c.callForCoflow(ctx, procedure, request, response)
}
