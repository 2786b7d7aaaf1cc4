package plan

// A rack's ports have no gate to keep tenants' weights, minimums and caps. So the leader works those out from what the rack's hosts
// report, and the leases bring each host its part:
//
//   - A minimum raises what the slice may give each flow.
//   - A cap is divided among the hosts by their flows. Each holds its own flows across the uplink to that.
//   - A tenant that is behind its weighted share of a busy uplink is named, and its flows there then yield last.
//
// All of it follows the reports by a few hundred milliseconds. The reasons are in journal/decisions/weights-that-divide.md.

import (
	"maps"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

const (
	// busyUplink is the part of its capacity from which an uplink may be what holds a tenant back.
	busyUplink = 0.6
	// uplinkMinimumMargin is uplinkMargin for a minimum.
	uplinkMinimumMargin = 1.05
	// rackMemory is for how long a tenant that has left a rack's port keeps its deficit there.
	rackMemory = 30 * time.Second
)

// A rackPort is one direction of an uplink.
type rackPort struct {
	tenants     map[coflow.Tenant]*rackTenant
	departments map[coflow.Tenant]*rackDepartment
	present     []*rackDepartment // those of the last count
	ledger      policy.Ledger
	settledAt   coflow.Time
}

type rackTenant struct {
	policy.Account
	terms  policy.TenantTerms
	seenAt coflow.Time

	flows  uint32      // that surely count for the slice
	takers uint32      // the same, but at least one for each host that has moved any bytes
	rate   coflow.Rate // lately

	minimum, cap coflow.Rate
	behind       bool
}

type rackDepartment struct {
	policy.Department
	teams  []*rackTenant // those that are present
	seenAt coflow.Time
}

// count adds one host's flows of a tenant, and reports whether they are its first. A new time starts the sums afresh.
func (r *rackPort) count(now coflow.Time, p *Planner, id coflow.Tenant, flows uint32, rate coflow.Rate) (first bool) {
	if flows == 0 && !(rate > 0) || p.weights[id] == 0 {
		return false
	}
	t := r.tenants[id]
	if t == nil {
		t = &rackTenant{terms: p.tenants.Of(id), seenAt: coflow.Never}
		t.Weight = 1 // A department's own coflows count as such a team.
		if t.terms.Department.Tenant != id {
			t.Weight = p.weights[id]
		}
		r.tenants[id] = t
	}
	if t.seenAt != now {
		t.seenAt, t.flows, t.takers, t.rate = now, 0, 0, 0
		d := r.departmentOf(now, p, t.terms.Department.Tenant)
		d.teams, d.Teams = append(d.teams, t), append(d.Teams, &t.Account)
	}
	t.flows, t.takers, t.rate = t.flows+flows, t.takers+max(flows, 1), t.rate+rate
	return flows > 0 && t.flows == flows
}

func (r *rackPort) departmentOf(now coflow.Time, p *Planner, id coflow.Tenant) *rackDepartment {
	d := r.departments[id]
	if d == nil {
		d = &rackDepartment{seenAt: coflow.Never}
		d.Weight = p.weights[id]
		r.departments[id] = d
	}
	if d.seenAt != now {
		d.seenAt, d.teams, d.Teams = now, d.teams[:0], d.Teams[:0]
		r.present = append(r.present, d)
	}
	return d
}

// divideBounds gives the present tenants their minimums and caps. A department's cap goes to its teams by their weights.
func (r *rackPort) divideBounds(capacity coflow.Rate, room float64) {
	var all coflow.Rate
	for _, d := range r.present {
		var minimums coflow.Rate
		weights := 0.0
		for _, t := range d.teams {
			minimums, weights = minimums+t.terms.Team.Min.Of(capacity), weights+t.Weight
		}
		for _, t := range d.teams {
			own, shared := t.terms.Team, t.terms.Department.Bounds
			t.minimum = policy.TeamsMinimum(own.Min.Of(capacity), shared.Min.Of(capacity), minimums, t.Weight, weights)
			t.cap = policy.LowerCap(own.Cap.Of(capacity), shared.Cap.Of(capacity)*coflow.Rate(t.Weight/weights))
			all += t.minimum
		}
	}
	if most := capacity * coflow.Rate(room); all > most {
		for _, d := range r.present {
			for _, t := range d.teams {
				t.minimum *= most / all
			}
		}
	}
}

// findBehind names the tenant that is furthest behind, and any that are held up elsewhere, which going first costs nobody.
func (r *rackPort) findBehind(now coflow.Time, capacity coflow.Rate, lag time.Duration) {
	span := min(now-r.settledAt, 2*uplinksPeriod)
	r.settledAt = now
	var busy coflow.Rate
	var accounts []*policy.Department
	for _, d := range r.present {
		d.Least = 0
		for _, t := range d.teams {
			t.Moved, t.Waited, t.behind = t.rate.Over(span), float64(min(t.flows, 1)), false
			t.Least, t.Cap = t.minimum.Over(span), t.cap.Over(span)
			busy, d.Least = busy+t.rate, d.Least+t.Least
		}
		accounts = append(accounts, &d.Department)
	}
	if busy < busyUplink*capacity {
		return
	}
	r.ledger.Settle(accounts, capacity.Over(max(lag, span)))
	var furthest *rackTenant
	most := 0.0
	for _, d := range r.present {
		for _, t := range d.teams {
			t.behind = r.ledger.IsHeldUp(&t.Account)
			if by := r.ledger.Behind(&d.Department, &t.Account); by > most && t.flows > 0 && !t.behind {
				furthest, most = t, by
			}
		}
	}
	if furthest != nil {
		furthest.behind = true
	}
}

// forget drops those that have been gone for long.
func (r *rackPort) forget(now coflow.Time) {
	maps.DeleteFunc(r.tenants, func(_ coflow.Tenant, t *rackTenant) bool { return now-t.seenAt > rackMemory })
	maps.DeleteFunc(r.departments, func(_ coflow.Tenant, d *rackDepartment) bool { return now-d.seenAt > rackMemory })
}

// lastCounted returns a tenant as of the last count, or nil if it had no flows then.
func (r *rackPort) lastCounted(id coflow.Tenant) *rackTenant {
	if t := r.tenants[id]; t != nil && t.seenAt == r.settledAt {
		return t
	}
	return nil
}
