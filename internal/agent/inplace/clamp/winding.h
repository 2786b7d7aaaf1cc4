// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// What a passing packet does for the clock of clock.h: it lists a connection that waits for the floor, and starts a clock that has stopped.

#pragma once

#include "floor.h"
#include "holdable.h"
#include "packet.h"

#define LOST_TICK MILLISECOND // A tick that is this late may be waiting for a core that the hypervisor has taken.
#define LARGEST_KEY 256       // The packet from which the clock is started is no longer than this.

static __always_inline __u64 bit_of(__u32 n) { return 1ull << n % 64; }

// word_of finds the word for a number in a set that has room for so many.
static __always_inline __u64 *word_of(__u64 *set, __u32 n, __u32 size)
{
	__u64 word = n / 64;
	barrier_var(word); // The verifier must see the bound on the very number that is used.
	return &set[word % (size / 64)];
}

// awaits_floor reports whether a lane of a host whose agent is absent has lately wanted more than it got.
static __always_inline bool awaits_floor(struct agent *agent, struct slot *slot)
{
	__u64 hungry_in = most(slot->lanes.floors[EGRESS].hungry_in, slot->lanes.floors[INGRESS].hungry_in);
	if (!hungry_in)
		return false;
	__u64 now = bpf_ktime_get_ns();
	return now > agent->expires && now >> HUNGER_SHIFT <= hungry_in + 1 && slot->taken && !(slot->events & GONE) &&
	       slot->namespace == agent->clock.namespace && is_limited(slot);
}

// enlist reports whether the connection is on the clock's list.
__noinline int enlist(__u32 number)
{
	struct agent *agent = find_agent();
	struct slot *slot = slot_at(number);
	if (!agent || !slot || !awaits_floor(agent, slot))
		return false;
	__u64 *lanes = word_of(agent->clock.listed, number, MAX_CONNS);
	if (!(FRESH(*lanes) & bit_of(number))) {
		__sync_fetch_and_or(lanes, bit_of(number));
		__sync_fetch_and_or(word_of(agent->clock.listed_words, number / 64, MAX_CONNS / 64), bit_of(number / 64));
	}
	return true;
}

// wind starts the clock on this core from a copy of an Ethernet frame, unless it runs. That voids any tick that is still under way.
__noinline int wind(struct __sk_buff *skb)
{
	struct agent *agent = find_agent();
	if (!agent || skb->len > LARGEST_KEY)
		return 0;
	struct clock *c = &agent->clock;
	__s64 was = FRESH(c->ticks_at), now = bpf_ktime_get_ns();
	if (now < was + (__s64)LOST_TICK || !c->interfaces[0] || !__sync_bool_compare_and_swap(&c->ticks_at, was, now))
		return 0;
	if (!c->awaited_since)
		c->awaited_since = now;
	return redirect_copy(skb, agent, ++c->winding, 1 << 8 | TICK, c->interfaces[0], BPF_F_INGRESS);
}
