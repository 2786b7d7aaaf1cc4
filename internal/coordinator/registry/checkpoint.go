package registry

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// Checkpoint saves attained service and acknowledgements, for the next leader.
type Checkpoint []plan.Progress

func (saved Checkpoint) apply(r *Registry, now coflow.Time) (Coflow, error) {
	return r.Merge([]Checkpoint{saved}, nil)[0].apply(r, now)
}

// coflowsPerThread take several times as long to merge as a thread does to wake.
const coflowsPerThread, mergingThreads = 64, 4

// Merge does most of the work of some Checkpoints, and returns the commands that do the rest. Nothing may come before those.
// Reads may overlap with it, since it changes nothing that they see.
//
// Each coflow is merged by itself, so spread may call do for all parts at once. If it is nil, the caller's thread does all.
func (r *Registry) Merge(all []Checkpoint, spread func(parts int, do func(part int))) []Command {
	commands, coflows := make([]Command, len(all)), 0
	for i, saved := range all {
		commands[i] = make(merged, len(saved))
		coflows += len(saved)
	}
	parts := 1
	if spread != nil {
		parts = min(max(coflows/coflowsPerThread, 1), mergingThreads)
	}
	mergePart := func(part int) {
		for i, saved := range all {
			r.mergePart(saved, commands[i].(merged), part, parts)
		}
	}
	if parts > 1 {
		spread(parts, mergePart)
	} else {
		mergePart(0)
	}
	return commands
}

// mergePart fills in the counts of the coflows that fall to one part. A checkpoint's IDs have their low bits in common.
func (r *Registry) mergePart(saved Checkpoint, counts merged, part, parts int) {
	var some [prefetched]*plan.Progress
	var places [prefetched]int
	for next := 0; next < len(saved); {
		n := 0
		for ; next < len(saved) && n < prefetched; next++ {
			if hash := uint64(saved[next].Coflow) * 0x9e3779b97f4a7c15 >> 32; int(hash*uint64(parts)>>32) == part {
				some[n], places[n] = &saved[next], next
				n++
			}
		}
		records := r.prefetchProgress(some[:n])
		for i, p := range some[:n] {
			if c := records[i]; c == nil {
				counts[places[i]] = mergedCount{ended: true, final: finalCountOf(p)}
			} else if c.State == coflow.Active {
				counts[places[i]] = r.mergeProgress(c, p)
			}
		}
	}
}

// merged is what is left to do of a Checkpoint.
type merged []mergedCount

// A mergedCount is zero for a coflow that is queued.
type mergedCount struct {
	active  *record
	ended   bool
	final   finalCount // if it has ended
	service coflow.Bytes
	wider   uint32 // by so many hosts
}

func (counts merged) apply(r *Registry, now coflow.Time) (Coflow, error) {
	for i := range counts {
		n := &counts[i]
		if n.ended {
			r.raiseFinalCount(now, n.final)
		}
		if n.active == nil {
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
