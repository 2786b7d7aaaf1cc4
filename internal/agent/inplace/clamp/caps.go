package clamp

import (
	"errors"
	"maps"
	"net/netip"
	"sync/atomic"

	"github.com/cilium/ebpf"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// This file is the agent's half of caps.h.

// capMaps hold no connection's state, and each agent fills them anew.
var capMaps = []string{"cap_terms", "cap_buckets", "cap_rules", "cap_owners"}

// TenantName is how the programs name a tenant. coflow.NoTenant wraps around to a name that has no caps.
func TenantName(t coflow.Tenant) uint32 { return uint32(t) + uint32(bpfTenantFIRST_TENANT) }

// SetTenant says whose caps bound the connection's floor.
func (c *Conn) SetTenant(t coflow.Tenant) { atomic.StoreUint32(&c.slot.Lanes.Tenant, TenantName(t)) }

// SetCaps replaces all caps. One that stays keeps count of what it has paid.
func (k *Kernel) SetCaps(caps *lane.Caps) error {
	terms, buckets := map[uint32]bpfCaps{}, map[uint32]bpfCapBucket{}
	add := func(name uint32, levels []lane.Cap) {
		var all bpfCaps
		for i, level := range levels {
			bucket := TenantName(level.Of)
			all.Levels[i] = bpfCap{Whole: int64(level.Most), Bucket: bucket}
			buckets[2*bucket+uint32(coflow.Egress)], buckets[2*bucket+uint32(coflow.Ingress)] = bpfCapBucket{}, bpfCapBucket{}
		}
		terms[name] = all
	}
	for tenant, levels := range caps.ByTenant {
		add(TenantName(tenant), levels)
	}
	add(uint32(bpfTenantUNKNOWN_TENANT), caps.Lowest)
	return errors.Join(
		replaceEntries(k.loaded.Maps["cap_buckets"], buckets, ebpf.UpdateNoExist),
		replaceEntries(k.loaded.Maps["cap_terms"], terms, ebpf.UpdateAny),
	)
}

// Owners say whose a socket is, by the first rule that fits.
type Owners struct {
	Pods         map[netip.Addr]coflow.Tenant // If this is nil, a pod's sockets go by the other rules.
	Cgroups      map[uint64]coflow.Tenant
	NewestCgroup uint64 // Nobody knows whose any other after this is.
	Users        map[uint32]coflow.Tenant
	Default      coflow.Tenant
}

// SetOwners lets the kernel find the tenant of a connection that no agent has seen. It makes no system call if nothing has changed.
func (k *Kernel) SetOwners(o Owners) error {
	rules := bpfOwnerRules{NewestCgroup: o.NewestCgroup, DefaultTenant: TenantName(o.Default)}
	if o.Pods != nil {
		rules.HostNamespace = k.namespace
	}
	owners := map[bpfOwnerKey]uint32{}
	for address, tenant := range o.Pods {
		owners[bpfOwnerKey{Kind: bpfOwnerKindPOD_OWNER, Address: endpointOf(netip.AddrPortFrom(address, 0)).Address}] = TenantName(tenant)
	}
	for cgroup, tenant := range o.Cgroups {
		owners[bpfOwnerKey{Kind: bpfOwnerKindCGROUP_OWNER, Number: cgroup}] = TenantName(tenant)
	}
	for user, tenant := range o.Users {
		owners[bpfOwnerKey{Kind: bpfOwnerKindUSER_OWNER, Number: uint64(user)}] = TenantName(tenant)
	}
	if rules == k.ownerRules && maps.Equal(owners, k.owners) {
		return nil
	}
	err := replaceEntries(k.loaded.Maps["cap_owners"], owners, ebpf.UpdateAny)
	if err == nil { // The rules come last, since they vouch for the cgroups.
		err = k.loaded.Maps["cap_rules"].Put(uint32(0), rules)
	}
	if err == nil {
		k.ownerRules, k.owners = rules, owners
	}
	return err
}

// replaceEntries writes some entries into a map, and then deletes all others.
func replaceEntries[K comparable, V any](m *ebpf.Map, entries map[K]V, flags ebpf.MapUpdateFlags) error {
	for key, value := range entries {
		if err := m.Update(key, value, flags); err != nil && !errors.Is(err, ebpf.ErrKeyExist) {
			return err
		}
	}
	return deleteKeys[K, V](m, func(key K) bool {
		_, stays := entries[key]
		return !stays
	})
}
