package registry

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// Starts records the agents that a leader has heard, and numbers those that are new. The registry keeps one for each host.
type Starts []plan.Start

func (news Starts) apply(r *Registry, now coflow.Time) (Coflow, error) {
	for _, s := range news {
		last, recorded := r.starts[s.Host]
		if _, member := r.setup.Host(s.Host); member && (!recorded || last.Incarnation != s.Incarnation) {
			r.turnover++
			s.Number = r.turnover
			r.starts[s.Host] = s
			r.noteFirstAgent(now, s.Host, s.Incarnation)
			r.observer.Started(s)
		}
	}
	return Coflow{}, nil
}

func (r *Registry) sortedStarts() []plan.Start {
	return slices.SortedFunc(maps.Values(r.starts), byHost)
}

func byHost(a, b plan.Start) int { return cmp.Compare(a.Host, b.Host) }

func encodeStart(s plan.Start) *storev1.Start {
	return &storev1.Start{Host: uint32(s.Host), Incarnation: s.Incarnation, Number: uint64(s.Number)}
}

func decodeStart(s *storev1.Start) plan.Start {
	return plan.Start{Host: coflow.Host(s.Host), Incarnation: s.Incarnation, Number: plan.Turnover(s.Number)}
}

// revive follows a restore. The lost history may have had the end of any unfinished coflow, or of any that a quota allows.
func (r *Registry) revive() {
	for _, c := range r.live {
		if c.State == coflow.Queued && !c.live.revived { // It had no ticket before this point.
			c.Turnover = r.turnover
		}
		c.live.revived = true
	}
	for i := range r.quotas {
		r.quotas[i].revived = true
	}
}
