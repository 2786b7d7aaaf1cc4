package tally

import (
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Unread counts the orders that programs have given and the agent has yet to read, by the first lease that each holds
// up. The zero value has none.
type Unread struct{ byFence map[wire.Fence]int }

// Add notes an order that was given after some lease. The result is for Remove.
func (u *Unread) Add(after wire.Fence) wire.Fence {
	if u.byFence == nil {
		u.byFence = map[wire.Fence]int{}
	}
	next := after
	next.Seq++
	u.byFence[next]++
	return next
}

// Remove undoes one Add, and reports whether that was the last for its lease.
func (u *Unread) Remove(fence wire.Fence) (last bool) {
	u.byFence[fence]--
	last = u.byFence[fence] <= 0
	if last {
		delete(u.byFence, fence)
	}
	return last
}

// Any reports whether some order is unread.
func (u *Unread) Any() bool { return len(u.byFence) > 0 }

// Oldest returns the first lease that is held up, or the zero Fence.
func (u *Unread) Oldest() wire.Fence {
	if !u.Any() {
		return wire.Fence{}
	}
	return slices.MinFunc(slices.Collect(maps.Keys(u.byFence)), wire.Fence.Compare)
}

// maxRefused bounds one tenant's part of Refused. Beyond it the oldest are forgotten.
const maxRefused = 1 << 10

// Refused has the coflows that bad tickets have named in orders. They may not exist, so a host keeps no other state of
// them. The zero value has none.
type Refused struct{ byTenant map[coflow.Tenant]*refusals }

type refusals struct {
	coflows []coflow.ID // the oldest first
	untold  int         // how many of the last
}

// Has reports whether a tenant's bad ticket has named a coflow.
func (r *Refused) Has(tenant coflow.Tenant, id coflow.ID) bool {
	m := r.byTenant[tenant]
	return m != nil && slices.Contains(m.coflows, id)
}

// Add takes a coflow that r does not have yet.
func (r *Refused) Add(tenant coflow.Tenant, id coflow.ID) {
	if r.byTenant == nil {
		r.byTenant = map[coflow.Tenant]*refusals{}
	}
	if r.byTenant[tenant] == nil {
		r.byTenant[tenant] = new(refusals)
	}
	m := r.byTenant[tenant]
	m.coflows = append(m.coflows[max(len(m.coflows)+1-maxRefused, 0):], id)
	m.untold = min(m.untold+1, len(m.coflows))
}

// Take returns those that are due. For a full report all are.
func (r *Refused) Take(full bool) (due []wire.RefusedMove) {
	if len(r.byTenant) == 0 {
		return nil
	}
	for _, tenant := range slices.Sorted(maps.Keys(r.byTenant)) {
		m := r.byTenant[tenant]
		if full {
			m.untold = len(m.coflows)
		}
		for _, id := range m.coflows[len(m.coflows)-m.untold:] {
			due = append(due, wire.RefusedMove{Coflow: id, Tenant: tenant})
		}
		m.untold = 0
	}
	return due
}
