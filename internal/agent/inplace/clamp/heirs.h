// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Only an agent can bill a connection, so its slot must outlive it until one has. While no agent runs, short connections would
// soon fill the table that way. So a new connection inherits the slot of a closed one that has the same owner, and with it the debt
// for its bytes: its first sequence numbers are moved back by as many. The next agent then bills both as one.

#pragma once

#include "state.h"

#define STRIDE 12289 // It is odd, and scatters the slots that are taken one after another.
#define RECENT_SLOTS 256
#define LARGEST_ESTATE (1 << 28) // A cursor allows for totals that are wrong by more than twice this.
#define SLOT_RESTS (10 * MILLISECOND) // No packet still has the closed connection in hand after so long.

// destroyed_at is for a slot that is ABANDONED.
static __always_inline __u64 *destroyed_at(struct slot *slot) { return &slot->answered_until; }

// estate returns how many bytes have passed one way, with those that the connection has inherited itself.
static __always_inline __u32 estate(struct slot *slot, int side)
{
	return (side == EGRESS ? earlier(slot->sent, slot->written) : slot->peer_seq - !!(slot->events & FIN_SEEN)) - slot->first[side];
}

// bequeath takes a slot if it can go to a connection whose tenant and application must be the same. No agent has seen such a slot,
// so it has neither a claim nor a cursor.
__noinline int bequeath(__u32 number, __u64 namespace, __u64 cgroup, __u32 user, __u32 port)
{
	struct slot *slot = slot_at(number);
	if (!slot || (FRESH(slot->events) & (ABANDONED | INTERCEPTED)) != (ABANDONED | INTERCEPTED) ||
	    !__sync_bool_compare_and_swap(&slot->taken, UNSEEN_SLOT, CHANGING_SLOT))
		return false;
	bool is_kin = slot->namespace == namespace && slot->cgroup == cgroup && slot->user == user && slot->tuple.peer_port == port;
	bool is_small = (__u64)(estate(slot, EGRESS) | estate(slot, INGRESS) | slot->acked_total | slot->received_total) < LARGEST_ESTATE;
	if (is_kin && is_small && slot->events & ABANDONED && bpf_ktime_get_ns() >= *destroyed_at(slot) + SLOT_RESTS)
		return true;
	FRESH(slot->taken) = UNSEEN_SLOT;
	return false;
}

// inherit_slot looks among the slots that were taken last. It returns the number of one that is now CHANGING_SLOT, or NO_LANE.
__noinline __u32 inherit_slot(__u32 next_slot, __u64 namespace, __u64 cgroup, __u32 user, __u32 port)
{
	for (int age = RECENT_SLOTS; age > 0; age--) {
		__u32 number = (next_slot - age) * STRIDE % MAX_CONNS;
		if (bequeath(number, namespace, cgroup, user, port))
			return number;
	}
	return NO_LANE;
}

// unlist_slot forgets the addresses of a slot's last connection, unless they are another's by now.
static __always_inline void unlist_slot(struct agent *agent, struct slot *slot, __u32 number)
{
	__u32 *listed = bpf_map_lookup_elem(&slot_numbers, &slot->tuple);
	if (listed && *listed == number)
		bpf_map_delete_elem(&slot_numbers, &slot->tuple);
	if (FRESH(agent->connections))
		__sync_fetch_and_add(&agent->connections, -1);
}
