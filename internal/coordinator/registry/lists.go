package registry

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// Callers give the registry lists: a seal has ranges, and registrations have hosts and callers. Those of unfinished coflows
// come from two pools, by the rule of package budget. Only a leader asks for room, before it proposes a command, so a
// command that is in the log always takes effect.
//
// No tenant may have over a third of a pool. That is what the rule leaves it after another's flood, which so refuses it nothing.
//
// A queued coflow gives nothing back until active ones have ended, so it must never take the room that they need. It may
// use only half of a pool, and does not count against the reserve of its tenant's active coflows.
const (
	seals = iota
	registrations
)

// These sizes are in ranges, of 16 bytes each.
const (
	listPool       = 9 << 19
	listReserve    = 4 * MaxSealRanges
	freeRanges     = 16 // of each list, so that a narrow job which numbers its flows densely is never refused
	hostsPerRange  = 4
	hostsPerCaller = hostsPerRange
)

// maxEndedEntrances bounds the entrances of one tenant's ended coflows. Beyond it the oldest coflows are forgotten.
const maxEndedEntrances = 2 << 20

// A holding is what a tenant has of one pool.
type holding struct{ active, queued int }

func chargeFor(ranges, hosts int) int { return max(ranges+hosts/hostsPerRange-freeRanges, 0) }

// countLists charges an unfinished coflow's lists if sign is +1, and gives them back if it is -1. Each change to those
// lists, or to the coflow's state, must come between the two.
func (r *Registry) countLists(c *record, sign int) {
	for pool, charge := range [...]int{
		seals:         chargeFor(len(c.live.seal.Flows)+len(c.live.seal.Attempts), 0),
		registrations: chargeFor(0, c.namedHosts()),
	} {
		r.lists[pool] += sign * charge
		if held := &r.tenants[c.Tenant].lists[pool]; c.State == coflow.Queued {
			held.queued += sign * charge
		} else {
			held.active += sign * charge
		}
	}
}

// namedHosts is what the registrations of an unfinished coflow take, in hosts.
func (c *record) namedHosts() int {
	return len(c.live.hosts) + len(c.entrances) + hostsPerCaller*max(len(c.live.callers)-1, 0)
}

// knownWidth is how many hosts an unfinished coflow has stated, or has been reported by if those are more.
func (c *record) knownWidth() int { return int(max(c.Width, c.live.progress.Width)) }

// roomInPool returns a Refusal if a tenant's coflow in that state may not take so much more.
func (r *Registry) roomInPool(pool int, t coflow.Tenant, state coflow.State, charge int, reason string) error {
	a := r.tenants[t]
	if a == nil {
		return nil
	}
	held := a.lists[pool].active + a.lists[pool].queued
	size, reserve := listPool, listReserve-a.lists[pool].active
	if state == coflow.Queued {
		size, reserve = listPool/2, listReserve-held
	}
	room := max(min((size-r.lists[pool]-held)/2, size/3-held), reserve)
	if charge <= max(room, 0) {
		return nil
	}
	return &Refusal{Reason: reason, RetryAfter: time.Second}
}

// RoomForSeal returns a Refusal if the seals of the tenant's unfinished coflows leave no room for this one.
func (r *Registry) RoomForSeal(c Coflow, s coflow.Seal) error {
	return r.roomInPool(seals, c.Tenant, c.State, chargeFor(len(s.Flows)+len(s.Attempts), 0),
		"the seals of your unfinished coflows have too many ranges of flows or attempts: let some end, or number the flows densely")
}

// RoomForHosts is like RoomForSeal, for the hosts that a registration names.
func (r *Registry) RoomForHosts(reg Register) error {
	state := coflow.Queued
	charge := chargeFor(0, len(reg.Hosts)+len(reg.Entrances))
	if r.AddsCaller(reg) {
		c := r.tenants[reg.Tenant].unfinished[reg.Name]
		state = c.State
		named := c.namedHosts()
		charge = chargeFor(0, named+len(reg.Entrances)+hostsPerCaller) - chargeFor(0, named)
	} else if a := r.tenants[reg.Tenant]; a != nil && a.width+max(len(reg.Hosts), 1) > plan.MaxTenantWidth {
		return &Refusal{Reason: "your active coflows run on too many hosts between them for their counts to stay current: let some end", RetryAfter: time.Second}
	}
	return r.roomInPool(registrations, reg.Tenant, state, charge, "your unfinished coflows name too many hosts between them: let some end")
}
