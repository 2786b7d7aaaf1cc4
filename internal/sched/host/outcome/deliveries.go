package outcome

import (
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// MaxDeliveries is how many flows Deliveries can hold.
const MaxDeliveries = deliveriesBudget / entrySize

// Deliveries are the delivered flows of ended coflows and of earlier agents. A sender that was down or cut off when its
// Done was sent can then still be told of its success. The zero value is empty.
type Deliveries struct {
	byKey    map[coflow.FlowKey]Flow
	byTenant map[coflow.Tenant][]coflow.FlowKey // oldest first
}

// Find returns how a flow was delivered.
func (d *Deliveries) Find(key coflow.FlowKey) (how Flow, known bool) {
	how, known = d.byKey[key]
	return how, known
}

// Add remembers a delivered flow for as long as there is room.
func (d *Deliveries) Add(tenant coflow.Tenant, key coflow.FlowKey, how Flow) {
	if d.byKey == nil {
		*d = Deliveries{map[coflow.FlowKey]Flow{}, map[coflow.Tenant][]coflow.FlowKey{}}
	}
	if len(d.byKey) >= MaxDeliveries {
		greediest := slices.MaxFunc(slices.Sorted(maps.Keys(d.byTenant)), func(a, b coflow.Tenant) int { return len(d.byTenant[a]) - len(d.byTenant[b]) })
		keys := d.byTenant[greediest]
		oldest := len(keys)/4 + 1
		for _, key := range keys[:oldest] {
			delete(d.byKey, key)
		}
		d.byTenant[greediest] = slices.Clone(keys[oldest:])
	}
	if _, known := d.byKey[key]; !known {
		d.byTenant[tenant] = append(d.byTenant[tenant], key)
	}
	d.byKey[key] = how
}

// AddAll takes the delivered streams of a coflow that is about to be forgotten.
func (d *Deliveries) AddAll(tenant coflow.Tenant, received *Cache) {
	for _, g := range []generation{received.newer, received.older} {
		if g.size > deliveriesBudget/2 { // One huge coflow must not displace all others.
			continue
		}
		for key, how := range g.byKey {
			if how.Err == nil && key.Flow < coflow.FirstTunnelFlow {
				d.Add(tenant, key, how)
			}
		}
	}
}
