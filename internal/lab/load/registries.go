package load

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// errAskReceivers is how a Registry says that it cannot tell whether a coflow is complete. Its job then waits for their word.
var errAskReceivers = errors.New("only its receivers can tell whether it is complete")

// Unscheduled is the Registry of jobs that have no scheduler.
type Unscheduled struct {
	Host   coflow.Host // It keeps apart the IDs of several players.
	lastID atomic.Uint64
}

// Admit asks nobody.
func (u *Unscheduled) Admit(context.Context, *workload.Coflow) (Admission, error) {
	return Admission{ID: coflow.ID(uint64(u.Host)<<32 + u.lastID.Add(1))}, nil
}

// Finish leaves it to the receivers.
func (*Unscheduled) Finish(context.Context, *workload.Coflow, Admission) error {
	return errAskReceivers
}

// Abandon has nobody to tell.
func (*Unscheduled) Abandon(context.Context, *workload.Coflow, Admission) {}

// ScheduledConnections is the Registry of jobs whose flows are connections.
type ScheduledConnections struct{ *Scheduled }

// Admit registers.
func (s ScheduledConnections) Admit(ctx context.Context, c *workload.Coflow) (Admission, error) {
	return s.admitConnections(ctx, c)
}

// Finish seals and waits. If a fault has left the coflow unverified, it is for the audit to judge that ending.
func (s ScheduledConnections) Finish(ctx context.Context, c *workload.Coflow, admission Admission) error {
	err := s.sealAndWait(ctx, c, admission, s.tunnelsSeal(c))
	if ended, is := errors.AsType[*client.EndedError](err); is && ended.Coflow.State == client.Unverified {
		return errAskReceivers
	}
	return err
}
