// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Tenants' caps, which bound the floor. The agent leaves here every cap in the settings, and whose each user, cgroup and pod is. So
// a connection keeps to its own tenant's caps, even if it opens while no agent runs. Package external pays from the same buckets.
// See journal/decisions/caps-at-the-floor.md.

#pragma once

#include "tally.h"
#include "tcp.h"

#define MAX_CAPS 65536
#define MAX_OWNERS (1 << 18)
#define CAP_LEVELS 2 // A team has its own cap, and its department's.
#define NO_CAP (1ll << 40)

// The kernel names a tenant by its number plus FIRST_TENANT. One that is not known has the caps of the tenant that may move least.
enum tenant { UNKNOWN_TENANT, FIRST_TENANT = 2 };

// This is a lane.Cap. A level that is not used has bucket 0.
struct cap {
	__s64 whole;
	__u32 bucket, unused;
};

struct caps {
	struct cap levels[CAP_LEVELS];
};

struct cap_bucket {
	struct floor_port all;
	__u64 external_tally[PORT_TICKS]; // This is package external's part of that.
};

struct owner_rules {
	__u64 host_namespace; // Unless this is 0, a socket in any other belongs to its pod.
	__u64 newest_cgroup;  // A later one that is not listed may be any tenant's.
	__u32 default_tenant, unused;
};

enum owner_kind { POD_OWNER, CGROUP_OWNER, USER_OWNER };
struct owner_key {
	__u64 number; // of a cgroup or a user
	__u32 address[4];
	enum owner_kind kind;
	__u32 unused;
};

// It has only the tenants that have a cap.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, MAX_CAPS);
	__type(key, __u32);
	__type(value, struct caps);
} cap_terms SEC(".maps");

// A key is a bucket's number times SIDES, plus the side.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, MAX_CAPS * SIDES);
	__type(key, __u32);
	__type(value, struct cap_bucket);
} cap_buckets SEC(".maps");

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, struct owner_rules);
} cap_rules SEC(".maps");

struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, MAX_OWNERS);
	__type(key, struct owner_key);
	__type(value, __u32);
} cap_owners SEC(".maps");

static __always_inline struct caps *caps_of(__u32 tenant) { return bpf_map_lookup_elem(&cap_terms, &tenant); }

static __always_inline bool has_cap(__u32 tenant)
{
	struct caps *caps = caps_of(tenant);
	return caps && caps->levels[0].bucket;
}

static __always_inline struct cap_bucket *bucket_of(struct cap *cap, bool receives)
{
	return bpf_map_lookup_elem(&cap_buckets, &(__u32){cap->bucket * SIDES + receives});
}

// tenant_of goes by the rules of the agent's owners.of.
static __always_inline __u32 tenant_of(__u64 namespace, __u32 *address, __u64 cgroup, __u32 user)
{
	struct owner_key key = {};
	struct owner_rules *rules = bpf_map_lookup_elem(&cap_rules, &key.unused);
	if (!rules)
		return UNKNOWN_TENANT;
	__u32 *tenant;
	if (rules->host_namespace && namespace != rules->host_namespace) {
		__builtin_memcpy(key.address, address, sizeof key.address);
		tenant = bpf_map_lookup_elem(&cap_owners, &key);
		return tenant ? *tenant : UNKNOWN_TENANT;
	}
	key.kind = CGROUP_OWNER;
	key.number = cgroup;
	tenant = bpf_map_lookup_elem(&cap_owners, &key);
	if (tenant)
		return *tenant;
	if (cgroup > rules->newest_cgroup)
		return UNKNOWN_TENANT;
	key.kind = USER_OWNER;
	key.number = user;
	tenant = bpf_map_lookup_elem(&cap_owners, &key);
	return tenant ? *tenant : rules->default_tenant;
}
