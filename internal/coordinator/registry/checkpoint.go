package registry

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// Checkpoint saves attained service and acknowledgements, for the next leader.
type Checkpoint []plan.Progress

func (saved Checkpoint) apply(r *Registry, now coflow.Time) (Coflow, error) {
	return r.Merge(saved).apply(r, now)
}

// Merge does most of the work of a Checkpoint, and returns the command that does the rest. Only further merges may come before
// that one. Reads may overlap with it, since it changes nothing that they see.
func (r *Registry) Merge(saved Checkpoint) Command {
	counts := make(merged, 0, len(saved))
	for some := range slices.Chunk(saved, prefetched) {
		records := r.prefetchProgress(some)
		for i := range some {
			if c, p := records[i], &some[i]; c == nil {
				counts = append(counts, mergedCount{final: finalCountOf(p)})
			} else if c.State == coflow.Active {
				counts = append(counts, r.mergeProgress(c, p))
			}
		}
	}
	return counts
}

// merged is what is left to do of a Checkpoint.
type merged []mergedCount

type mergedCount struct {
	active  *record
	final   finalCount // if active is nil
	service coflow.Bytes
	wider   uint32 // by so many hosts
}

func (counts merged) apply(r *Registry, now coflow.Time) (Coflow, error) {
	for _, n := range counts {
		if n.active == nil {
			r.raiseFinalCount(now, n.final)
			continue
		}
		if n.wider > 0 {
			r.tenants[n.active.Tenant].width += int(n.wider)
		}
		r.raiseService(now, n.active, n.service)
	}
	return Coflow{}, nil
}

// ownProgress returns a coflow's progress in a form that no snapshot shares.
func (r *Registry) ownProgress(c *record) *plan.Progress {
	if c.snapshots != r.snapshots {
		c.live.progress, c.snapshots = c.live.progress.Clone(), r.snapshots
	}
	return &c.live.progress
}

func (r *Registry) mergeProgress(c *record, more *plan.Progress) mergedCount {
	progress := r.ownProgress(c)
	width, marks := c.knownWidth(), len(progress.Marks)
	progress.Merge(*more)
	if c.openBytes == 0 || len(more.Marks) > 0 || len(progress.Marks) != marks {
		c.openBytes = progress.OpenBytes()
	}
	return mergedCount{active: c, service: progress.ServiceWith(c.openBytes), wider: uint32(c.knownWidth() - width)}
}
