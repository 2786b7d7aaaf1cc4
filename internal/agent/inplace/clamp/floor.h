// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// The floor, at which the kernel raises a connection's limits while either of its agents is absent. The signals go on, so
// a living agent at the other end sees ordinary asks and credit.

#pragma once

#include "state.h"

#define FLOOR_STEP (10 * MILLISECOND)
#define FLOOR_DEPTH (200 * MILLISECOND)
// Without signals only the receiver's window keeps many senders within its port. So a sender waits until that host has
// surely noticed the floor too, and the receiver goes on until its sender has surely left it.
#define UNHEARD_WAIT (4 * SECOND)
#define ALONE_LINGER (500 * MILLISECOND)

static __always_inline __u64 floor_begins(struct agent *agent, struct slot *slot) { return slot->lanes.floor_from ?: agent->expires; }

// is_alone reports whether this host must limit a connection both ways, because neither asks nor credit can come.
static __always_inline bool is_alone(struct agent *agent, struct slot *slot, __u64 now)
{
	return !slot->lanes.in_band && (now > floor_begins(agent, slot) || now < slot->lanes.alone_until);
}

// needs_no_credit reports whether a connection at the floor may send as far as its peer's window allows.
static __always_inline bool needs_no_credit(struct agent *agent, struct slot *slot, __u64 now)
{
	struct lanes *l = &slot->lanes;
	return !l->their_key || (l->pinged_at && now > most(l->pinged_at, floor_begins(agent, slot)) + UNHEARD_WAIT);
}

// floor_over is what the floor gives one connection in some time.
static __always_inline __u64 floor_over(struct agent *agent, __u64 span) { return agent->floor / (agent->connections ?: 1) * span / SECOND; }

// can_pay_lot is a token bucket for all connections that are at the floor, since any number of them may win together.
static __always_inline bool can_pay_lot(struct agent *agent, __u64 stage, __u64 lot, __u64 now)
{
	__u64 rate = now > agent->expires ? agent->floor : floor_over(agent, SECOND) * (agent->left_to_floor ?: 1);
	__u64 paid_at = FRESH(agent->lots_paid_at[stage]), next = most(paid_at, now - FLOOR_DEPTH) + lot * SECOND / (__u64)most(rate, lot);
	return paid_at <= now && __sync_bool_compare_and_swap(&agent->lots_paid_at[stage], paid_at, next);
}

// pay_floor raises a limit towards an offset. A connection that waits sends only a probe every 200 ms, so it is paid for
// that long at once.
__noinline int pay_floor(__u32 number, __u64 stage, __u32 moved, __u32 to, __u32 segment)
{
	struct agent *agent = find_agent();
	struct slot *slot = slot_at(number);
	if (!agent || !slot || stage >= STAGES)
		return 0;
	struct lanes *l = &slot->lanes;
	__u64 now = bpf_ktime_get_ns(), paid_at = most(l->floor_paid_at[stage], floor_begins(agent, slot));
	if (now < paid_at + FLOOR_STEP)
		return 0;
	l->floor_paid_at[stage] = now;
	__u64 deepest = floor_over(agent, FLOOR_DEPTH), paid = floor_over(agent, least(now - paid_at, FLOOR_DEPTH));
	// Crowded connections would all have saved up for a segment at the same moment. So they draw lots for whole ones.
	// A lot is smaller only where a segment is more than the whole floor may pay at once.
	__u64 lot = least(segment, agent->floor * FLOOR_DEPTH / SECOND + 1);
	if (deepest < segment)
		paid = bpf_get_prandom_u32() % lot < paid && can_pay_lot(agent, stage, lot, now) ? lot : 0;
	__u64 unused = later(l->limit[stage], moved) - moved;
	return advance(&l->limit[stage], earlier(to, moved + least(unused + paid, segment + deepest)));
}
