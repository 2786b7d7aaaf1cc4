package coordinator

// Minimums must fit the ports, but a slower host may join at any time, and must not be refused for that. So a change is
// refused only if it makes them fit less. A gate on which they do not fit lowers them all alike.

import (
	"cmp"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// assumedCapacity stands for the ports of a cluster that knows of none yet.
const assumedCapacity = 1e7 * coflow.Mbps

// fitOf returns a check of a setup's next settings and tenants, against the slowest port and the fastest. A whole policy may be
// older than the slowest host, and so need fit only the fastest.
func (c *Coordinator) fitOf(s *registry.Setup, isWholePolicy bool) func(coflow.Settings, []coflow.TenantEntry) error {
	var capacities []coflow.Rate
	views := c.hostViews()
	for _, h := range s.Hosts {
		if capacity := cmp.Or(h.Capacity, views[h.ID].Capacity); capacity > 0 && !h.Expired() {
			capacities = append(capacities, capacity)
		}
	}
	if len(capacities) == 0 {
		capacities = append(capacities, assumedCapacity)
	}
	slowest, fastest, old := slices.Min(capacities), slices.Max(capacities), s.TenantEntries()
	if isWholePolicy {
		slowest = fastest
	}
	return func(settings coflow.Settings, tenants []coflow.TenantEntry) error {
		return cmp.Or(settings.CheckNewBounds(tenants, s.Settings, old, slowest), settings.CheckNewBounds(tenants, s.Settings, old, fastest))
	}
}

// checkBounds refuses a change after which the minimums would fit less.
func (c *Coordinator) checkBounds(old *registry.Setup, change *registry.Configure) error {
	if err := c.fitOf(old, false)(*cmp.Or(change.Settings, &old.Settings), old.TenantsAfter(*change)); err != nil {
		return invalid("minimum: %v", err)
	}
	return nil
}

func updatePortRate(value *coflow.PortRate, given *apiv1.PortRate) {
	if given != nil {
		*value = coflow.PortRate{Rate: coflow.Rate(given.Mbps) * coflow.Mbps, Part: given.Part}
	}
}

func showPortRate(p coflow.PortRate) *apiv1.PortRate {
	if !p.IsSet() {
		return nil
	}
	return &apiv1.PortRate{Mbps: float64(p.Rate / coflow.Mbps), Part: p.Part}
}
