// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Only an agent can bill a connection, so its slot must outlive it until one has. While no agent runs, short connections would
// soon fill the table that way. So a new connection inherits the debts of closed ones that have the same owner, and frees their
// slots: its first sequence numbers are moved back by as many bytes. The next agent then bills them all as one.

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

// free_slot takes a CHANGING_SLOT. Its addresses may be another connection's by now.
static __always_inline void free_slot(struct agent *agent, struct slot *slot, __u32 number)
{
	__u32 *listed = bpf_map_lookup_elem(&slot_numbers, &slot->tuple);
	if (listed && *listed == number)
		bpf_map_delete_elem(&slot_numbers, &slot->tuple);
	if (FRESH(agent->connections))
		__sync_fetch_and_add(&agent->connections, -1);
	slot->generation++;
	slot->tuple = (struct tuple){};
	__sync_lock_test_and_set(&slot->taken, FREE_SLOT);
}

static __always_inline bool has_closed(struct slot *slot) { return (FRESH(slot->events) & (ABANDONED | INTERCEPTED)) == (ABANDONED | INTERCEPTED); }

// bequeath moves a closed connection's bytes to an heir whose tenant and application must be the same. No agent has seen either
// slot, so they have neither a claim nor a cursor.
__noinline int bequeath(__u32 number, __u32 heirs_number)
{
	struct agent *agent = find_agent();
	struct slot *slot = slot_at(number), *heir = slot_at(heirs_number);
	if (!agent || !slot || !heir || !has_closed(slot) || !__sync_bool_compare_and_swap(&slot->taken, UNSEEN_SLOT, CHANGING_SLOT))
		return 0;
	bool is_kin = slot->namespace == heir->namespace && slot->cgroup == heir->cgroup && slot->user == heir->user &&
	              slot->tuple.peer_port == heir->tuple.peer_port;
	__u64 out = estate(slot, EGRESS), in = estate(slot, INGRESS);
	bool is_small = ((out + estate(heir, EGRESS)) | (in + estate(heir, INGRESS)) | slot->acked_total | slot->received_total) < LARGEST_ESTATE;
	if (!is_kin || !is_small || !has_closed(slot) || bpf_ktime_get_ns() < *destroyed_at(slot) + SLOT_RESTS) {
		__sync_lock_test_and_set(&slot->taken, UNSEEN_SLOT);
		return wake_agent(number, 0); // An agent that is starting may have passed over it meanwhile.
	}
	heir->first[EGRESS] -= out;
	heir->first[INGRESS] -= in;
	free_slot(agent, slot, number);
	return 0;
}

// inherit looks among the slots that were taken last. The heir must be INTERCEPTED already, since only such a slot is sure to be
// billed. One whose SYN-ACK has merely arrived is not: TCP may never take that.
__noinline int inherit(__u32 number)
{
	struct agent *agent = find_agent();
	struct slot *heir = slot_at(number);
	if (!agent || !heir || !__sync_bool_compare_and_swap(&heir->taken, UNSEEN_SLOT, CHANGING_SLOT))
		return 0;
	__u32 next_slot = agent->next_slot;
	for (int age = RECENT_SLOTS; age > 0; age--)
		bequeath((next_slot - age) * STRIDE % MAX_CONNS, number);
	__sync_lock_test_and_set(&heir->taken, UNSEEN_SLOT);
	return wake_agent(number, 0);
}
