package runbench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// openLinks opens the links that a workload will use, which on a cluster that had been running would be open. A large cluster on one machine has too
// few descriptors for all the others, and too few cores for a wide coflow's handshakes on top of its load.
func openLinks(ctx context.Context, t Trial, like *load.Scheduled) error {
	w := t.Workload.WarmUp()
	apps := map[coflow.Host]*record.App{}
	for h := range coflow.Host(w.Hosts) {
		apps[h] = nil
	}
	carrier := &load.Scheduled{Workload: w, Names: like.Names, Tenants: like.Tenants, Agents: like.Agents, History: new(record.History)}
	player, err := load.NewPlayer(w, limitedCarrier{carrier, semaphore.NewWeighted(int64(runtime.NumCPU()))}, apps)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	stuck := time.AfterFunc(t.Patience, func() { cancel(fmt.Errorf("none came up for %v", t.Patience)) })
	player.Completed = func(*workload.Coflow, time.Duration) { stuck.Reset(t.Patience) }
	player.Play(ctx, clock.Now())
	player.AwaitSenders(time.Second)
	stuck.Stop()
	err = context.Cause(ctx)
	cancel(nil)
	if problems := errors.Join(player.Close()...); err != nil || errors.Is(problems, load.ErrWrongBytes) {
		return errors.Join(err, problems)
	}
	return nil // a link that is still closed will open when it is needed
}

// A limitedCarrier admits a few coflows at a time. Dials that wait too long are repeated, so a flood of them would feed itself.
type limitedCarrier struct {
	load.Carrier
	free *semaphore.Weighted
}

func (t limitedCarrier) Admit(ctx context.Context, c *workload.Coflow) (load.Admission, error) {
	if err := t.free.Acquire(ctx, 1); err != nil {
		return load.Admission{}, err
	}
	return t.Carrier.Admit(ctx, c)
}

func (t limitedCarrier) Finish(ctx context.Context, c *workload.Coflow, pass load.Admission) error {
	defer t.free.Release(1)
	return t.Carrier.Finish(ctx, c, pass)
}
