package registry

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// Checkpoint saves attained service and acknowledgements, for the next leader.
type Checkpoint []plan.Progress

func (saved Checkpoint) apply(r *Registry, now coflow.Time) (Coflow, error) {
	for some := range slices.Chunk(saved, prefetched) {
		records := r.prefetchProgress(some)
		for i := range some {
			if c := records[i]; c == nil {
				r.raiseFinalCount(now, &some[i])
			} else if c.State == coflow.Active {
				r.mergeProgress(now, c, &some[i])
			}
		}
	}
	return Coflow{}, nil
}

func (r *Registry) mergeProgress(now coflow.Time, c *record, more *plan.Progress) {
	progress := &c.live.progress
	if c.snapshots != r.snapshots {
		*progress, c.snapshots = progress.Clone(), r.snapshots
	}
	width, marks := c.knownWidth(), len(progress.Marks)
	progress.Merge(*more)
	if c.openBytes == 0 || len(more.Marks) > 0 || len(progress.Marks) != marks {
		c.openBytes = progress.OpenBytes()
	}
	if wider := c.knownWidth() - width; wider > 0 {
		r.tenants[c.Tenant].width += wider
	}
	r.raiseService(now, c, progress.ServiceWith(c.openBytes))
}
