package inplace

import (
	"math"
	"net/netip"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// The kernel's floor keeps each tenant to its caps, also on a connection that opens while this agent is absent. So the kernel is
// told of all caps, and of the owners' tenants, before it needs them. The agent's lock guards all of this.

// floorCaps is what the kernel has been told.
type floorCaps struct {
	caps   *lane.Caps
	lookAt coflow.Time // The owners are compared again at this time.
}

// followCaps costs next to nothing while nothing is due.
func (s *Service) followCaps() {
	told, caps := &s.floorCaps, s.locked.Core().Kernel.Floor().Caps
	if caps == told.caps && s.locked.Now() < told.lookAt {
		return
	}
	err := s.kernel.SetOwners(s.ownersTenants()) // Even with no cap: servers go by these names, and may learn of one while this agent is down.
	if err == nil && caps != told.caps {
		err = s.kernel.SetCaps(caps)
	}
	if err != nil {
		s.warn("cannot tell the kernel of the caps, so they may not hold while this agent is down", clamp.Tuple{}, err)
		return
	}
	told.caps, told.lookAt = caps, s.locked.Now()+refreshPeriod
}

// ownersTenants is owners.of for every owner at once.
func (s *Service) ownersTenants() clamp.Owners {
	o := &s.owners
	tenantOf := func(o owner) coflow.Tenant { return s.membershipOf(o, "").Source.Tenant }
	all := clamp.Owners{
		Cgroups: mapValues(o.cgroups.byNumber, tenantOf), NewestCgroup: math.MaxUint64,
		Users: mapValues(o.users, tenantOf), Default: tenantOf(owner{Tenant: o.rules.DefaultTenant}),
	}
	if len(o.rules.Cgroups) > 0 {
		all.NewestCgroup = o.cgroups.searchedTo
	}
	if o.goesByPod(true) {
		all.Pods = map[netip.Addr]coflow.Tenant{}
		for address, pod := range o.pods {
			all.Pods[address] = tenantOf(ownerOfPod(pod, o.rules))
		}
	}
	return all
}

func mapValues[K comparable, A, B any](in map[K]A, f func(A) B) map[K]B {
	out := make(map[K]B, len(in))
	for key, value := range in {
		out[key] = f(value)
	}
	return out
}

// followCap tells the kernel whose caps bound the claim's floor.
func (cl *claim) followCap() { cl.conn.SetTenant(cl.ticket.Tenant) }
