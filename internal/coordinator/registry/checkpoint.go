package registry

import (
	"runtime"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// Checkpoint saves attained service and acknowledgements, for the next leader.
type Checkpoint []plan.Progress

// prefetched is how many coflows of a checkpoint fit a processor's first cache.
const prefetched = 16

func (saved Checkpoint) apply(r *Registry, now coflow.Time) (Coflow, error) {
	for some := range slices.Chunk(saved, prefetched) {
		records := r.prefetch(some)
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
	width := c.knownWidth()
	progress.Merge(*more)
	if wider := c.knownWidth() - width; wider > 0 {
		r.tenants[c.Tenant].width += wider
	}
	r.raiseService(now, c, progress.Service())
}

// prefetch returns the records of some unfinished coflows, and reads what merging their progress will touch. The cache misses
// of each loop overlap, and those of one merge cannot.
func (r *Registry) prefetch(saved Checkpoint) (records [prefetched]*record) {
	var states [prefetched]*liveState
	for i := range saved {
		records[i] = r.live[saved[i].Coflow]
	}
	sum := 0
	for i, c := range records[:len(saved)] {
		if c != nil {
			sum += int(c.State) + int(c.Service) + int(c.Arrival) + int(c.snapshots)
			states[i] = c.live
		} else {
			sum += int(r.ended[saved[i].Coflow].serial)
		}
	}
	for _, live := range states {
		if live != nil {
			p := &live.progress
			sum += len(p.Marks) + len(p.Sinks) + int(p.Width) + len(p.Acked) + len(p.Tallies) + int(p.Idle.Version)
		}
	}
	for _, live := range states {
		for i := 0; live != nil && i < min(len(live.progress.Sinks), 32); i += 2 {
			sum += int(live.progress.Sinks[i].Sum)
		}
		if live != nil && len(live.progress.Folded) > 0 {
			sum += int(live.progress.Folded[0].End)
		}
	}
	runtime.KeepAlive(sum)
	return records
}
