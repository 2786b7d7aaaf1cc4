package load

import (
	"context"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// Unscheduled is the Registry of jobs that have no scheduler.
type Unscheduled struct {
	Host   coflow.Host // It keeps apart the IDs of several players.
	lastID atomic.Uint64
}

// Admit asks nobody.
func (u *Unscheduled) Admit(context.Context, *workload.Coflow) (Admission, error) {
	return Admission{ID: coflow.ID(uint64(u.Host)<<32 + u.lastID.Add(1)), Connections: true}, nil
}

// Finish waits for the same word as a scheduled job, and then has nothing to seal.
func (*Unscheduled) Finish(ctx context.Context, _ *workload.Coflow, admission Admission) error {
	select {
	case <-admission.received:
		admission.hear()
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Abandon has nobody to tell.
func (*Unscheduled) Abandon(context.Context, *workload.Coflow, Admission) {}

// ScheduledConnections is the Registry of jobs whose flows are connections.
type ScheduledConnections struct{ *Scheduled }

// Admit registers.
func (s ScheduledConnections) Admit(ctx context.Context, c *workload.Coflow) (Admission, error) {
	return s.admitConnections(ctx, c)
}
