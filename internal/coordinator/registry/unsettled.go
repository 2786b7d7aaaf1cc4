package registry

import (
	"iter"
	"math"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// A coflow's count goes on rising after its end, until a checkpoint says that it is settled. Meanwhile the registry keeps a second
// record of it with its watermarks, so that any leader can add late bytes to the count and the ledger exactly once. That record
// also outlasts the first, since a host may stay away for longer than RetainFor. See package plan's finalcounts.go.

// maxUnsettled is more than a leader keeps, so it matters only while its planner is stalled. Further counts rise only under that leader.
const maxUnsettled = 1 << 18

// keepUnsettled takes over the record of a coflow that has just ended.
func (r *Registry) keepUnsettled(c *record, was *liveState) {
	switch {
	case !c.LowerBound || r.hasOlderEndings():
	case len(r.unsettled) >= maxUnsettled:
		r.cutShortUpTo = max(r.cutShortUpTo, c.ID)
	default:
		*was = liveState{progress: was.progress}
		c.live, r.unsettled[c.ID] = was, c
	}
}

// CutShortUpTo returns an ID above which no count has lost its watermarks while it had bytes for a receiver that was unheard.
func (r *Registry) CutShortUpTo() coflow.ID {
	if r.hasOlderEndings() {
		return math.MaxUint64
	}
	return r.cutShortUpTo
}

// IsSettled reports whether no host that was in contact during an ended coflow can still add to its count.
func (r *Registry) IsSettled(id coflow.ID) bool { return r.live[id] == nil && r.unsettled[id] == nil }

// StateForHosts is StateOf, but still knows the ending of a coflow that is forgotten and unsettled. A host that was away must
// learn whether its flows may go on.
func (r *Registry) StateForHosts(id coflow.ID) coflow.State {
	if c := r.unsettled[id]; c != nil {
		return c.State
	}
	return r.StateOf(id)
}

// SettledWithout returns a kept coflow's count if that is settled without some hosts, whose bytes may still reopen it, or else nil.
func (r *Registry) SettledWithout(id coflow.ID) *plan.Admission {
	c := r.record(id)
	if c == nil || len(c.without) == 0 {
		return nil
	}
	progress := plan.Progress{WithSums: c.Service, Settled: true, Without: c.without}
	return &plan.Admission{Ticket: coflow.Ticket{Coflow: id, Tenant: c.Tenant}, Progress: progress, Inherited: true, Ended: true}
}

// Rising yields the caller's coflows that are active or unsettled.
func (r *Registry) Rising(by Caller) iter.Seq[Coflow] {
	return func(yield func(Coflow) bool) {
		for _, records := range []map[coflow.ID]*record{r.live, r.unsettled} {
			for _, c := range records {
				if c.State != coflow.Queued && by.Owns(c.Tenant) && r.tenants[c.Tenant] != nil && !yield(c.Coflow) {
					return
				}
			}
		}
	}
}

// A finalCount is what a checkpoint says of a coflow that has ended.
type finalCount struct {
	coflow                 coflow.ID
	service, busiest       coflow.Bytes
	settled, exact, outrun bool
	marks                  *plan.Progress // nil if it has none
	without                []coflow.Host
}

// finalCountOf merges nothing yet, since a checkpoint that is still to be applied may settle or reopen the count.
func finalCountOf(p *plan.Progress) finalCount {
	n := finalCount{p.Coflow, p.Service(), p.Busiest, p.Settled, p.Exact, p.Outrun, nil, p.Without}
	if !p.Settled && (p.Reopens || len(p.Marks)+len(p.Folded)+len(p.Sinks) > 0) {
		n.marks = new(p.Clone())
	}
	return n
}

// mergeFinalMarks returns what an ended coflow's watermarks come to with those of a checkpoint.
func (r *Registry) mergeFinalMarks(p *plan.Progress) coflow.Bytes {
	if p.Reopens && r.IsSettled(p.Coflow) {
		if c := r.record(p.Coflow); c != nil {
			c.without = nil
			r.keepUnsettled(c, new(liveState))
		}
	}
	c := r.unsettled[p.Coflow]
	if c == nil {
		return p.Service()
	}
	progress := r.ownProgress(c)
	progress.Merge(*p)
	return progress.Service()
}

func (r *Registry) raiseFinalCount(now coflow.Time, n finalCount) {
	if n.marks != nil {
		n.service = r.mergeFinalMarks(n.marks)
	}
	if n.settled && n.outrun {
		r.cutShortUpTo = max(r.cutShortUpTo, n.coflow)
	}
	raise := func(c record) record {
		was := c.Coflow
		if c.LowerBound {
			r.raiseLateFigures(&c, n)
			r.raiseService(now, &c, max(c.Service, n.service))
		}
		c.LowerBound = c.LowerBound && !n.exact || n.outrun
		if n.settled {
			c.without = n.without
		} else if n.marks != nil && n.marks.Reopens {
			c.without = nil
		}
		r.chronicle(was, c.Coflow, n.settled)
		return c
	}
	if _, kept := r.ended[n.coflow]; kept {
		r.amendEnded(n.coflow, raise)
	} else if c := r.unsettled[n.coflow]; c != nil && (r.tenants[c.Tenant] != nil || r.hasAccounts()) {
		*c = raise(*c)
	}
	if n.settled {
		delete(r.unsettled, n.coflow)
	}
}

// raiseLateFigures brings up to date what a coflow's continuation and its job's next run will start from.
func (r *Registry) raiseLateFigures(c *record, n finalCount) {
	if r.hasOlderEndings() {
		return
	}
	rise := max(n.service-c.Service, 0)
	if !c.State.Finished() { // No watermark names its sender, so all of the rise may have passed the busiest port.
		c.Busiest = max(c.Busiest, min(c.Busiest+rise, n.service))
	}
	c.Busiest = max(c.Busiest, n.busiest)
	if a := r.tenants[c.Tenant]; rise > 0 && a != nil {
		a.jobs.amend(&c.Coflow, n.service)
	}
}
