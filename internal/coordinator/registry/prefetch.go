package registry

import (
	"runtime"

	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// Applying the log mostly waits for memory. These functions read what a few coflows' commands will touch, in short loops whose
// cache misses overlap. Those of one command cannot.

// prefetched is how many coflows fit a processor's first cache.
const prefetched = 16

// prefetchProgress also returns the records of those coflows that are unfinished.
func (r *Registry) prefetchProgress(saved []*plan.Progress) (records [prefetched]*record) {
	var states [prefetched]*liveState
	for i := range saved {
		records[i] = r.live[saved[i].Coflow]
	}
	sum, ended := 0, make([]place, 0, prefetched)
	for i, c := range records[:len(saved)] {
		if c != nil {
			sum += int(c.State) + int(c.Service) + int(c.Arrival) + int(c.snapshots)
			states[i] = c.live
		} else if at, kept := r.ended[saved[i].Coflow]; kept {
			ended = append(ended, at)
		}
	}
	for _, at := range ended {
		sum += int(r.tenants[at.tenant].ended.packed(at.serial)[0])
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

func (r *Registry) prefetchEndings(endings End) {
	sum, records := 0, make([]*record, 0, prefetched)
	for i := range endings {
		if c := r.live[endings[i].Coflow]; c != nil {
			records = append(records, c)
		}
	}
	for _, c := range records {
		sum += int(c.ID) + int(c.State) + int(c.Service) + int(c.Arrival) + int(c.snapshots)
	}
	for _, c := range records {
		sum += len(c.live.hosts) + len(c.live.callers) + int(c.live.progress.Busiest)
		if c.Name != "" {
			sum += int(c.Name[0])
		}
	}
	for _, c := range records {
		sum += int(r.ended[c.ID].serial)
	}
	for _, c := range records {
		sum += int(r.tenants[c.Tenant].ended.byHash[hashName(c.Name)])
	}
	runtime.KeepAlive(sum)
}
