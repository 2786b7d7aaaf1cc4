package registry

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A place says where an ended coflow is kept.
type place struct {
	tenant coflow.Tenant
	serial serial
}

// record returns an unfinished coflow's record, a copy of an ended one's, or nil.
func (r *Registry) record(id coflow.ID) *record {
	if c := r.live[id]; c != nil {
		return c
	}
	if at, kept := r.ended[id]; kept {
		return new(r.tenants[at.tenant].ended.get(at.serial))
	}
	return nil
}

// named is like Registry.record.
func (a *tenantState) named(name string) *record {
	if c := a.unfinished[name]; c != nil {
		return c
	}
	return a.ended.named(name)
}

func (r *Registry) keepEnded(a *tenantState, c *record) {
	r.ended[c.ID] = place{c.Tenant, a.ended.add(c)}
	r.counts.Ended++
}

// amendEnded lets change alter the name or the count of an ended coflow, if that is kept.
func (r *Registry) amendEnded(id coflow.ID, change func(record) record) {
	if at, kept := r.ended[id]; kept {
		ended := &r.tenants[at.tenant].ended
		was := ended.get(at.serial)
		is := change(was)
		ended.replace(at.serial, was.Name, &is)
		if c := r.unsettled[id]; c != nil {
			c.Coflow, c.charged = is.Coflow, nil // Its name may have changed.
		}
	}
}

func (a *tenantState) keptLongEnough(now coflow.Time, l Limits) bool {
	return a.ended.count > 0 && now-a.ended.get(a.ended.first).EndedAt >= l.RetainFor
}

func (r *Registry) forgetOldest(a *tenantState) {
	c := a.ended.removeOldest()
	delete(r.ended, c.ID)
	r.closedUpTo = max(r.closedUpTo, c.Arrival)
	r.counts.Ended--
}
