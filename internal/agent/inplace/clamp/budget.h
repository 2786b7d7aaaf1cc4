// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Spending what the agent has lent. Nothing here knows why one rank is better than another. Package lane has the rules.

#pragma once

#include "state.h"

static __always_inline bool outranks(struct rank *a, struct rank *b)
{
	return a->level < b->level || (a->level == b->level && a->order < b->order);
}

// has_turn reports whether a lane may pass the flows that wait for the agent.
static __always_inline bool has_turn(struct budget *b, struct terms *terms, __u32 number, __s64 now)
{
	if (outranks(&terms->rank, &b->bar))
		return true;
	return !outranks(&b->bar, &terms->rank) && (b->first == number || now > b->due);
}

// tokens returns the most that the port's token bucket allows now.
static __always_inline __s64 tokens(struct budget *b, bool urgent, __s64 frame, __s64 now)
{
	__s64 opens_at = most(FRESH(b->free_at[false]), now - b->depth);
	if (urgent)
		opens_at = most(most(opens_at - b->stretch, FRESH(b->free_at[true])), now - b->depth) - b->lead;
	return opens_at > now ? 0 : frame + (now - opens_at) * b->rate / SECOND;
}

static __always_inline void take_tokens(struct budget *b, __s64 *free_at, __s64 n, __s64 now)
{
	__s64 was = FRESH(*free_at);
	if (was < now - b->depth)
		__sync_val_compare_and_swap(free_at, was, now - b->depth);
	__sync_fetch_and_add(free_at, n * SECOND / b->rate);
}

// grant raises a limit to n bytes beyond an offset, if the port's 100 ms have room. It returns by how much.
static __always_inline int grant(struct agent *agent, struct lanes *l, __u32 number, __u64 stage, __u64 urgent, __u32 limit, __u32 from, __s64 n, __s64 now)
{
	struct budget *b = &agent->budgets[stage];
	// The agent lowers most_spent before it reads spent, so the two never grant the same room.
	__s64 spent = __sync_fetch_and_add(&b->spent, n) + n;
	if (spent > FRESH(b->most_spent[urgent]) || __sync_val_compare_and_swap(&l->limit[stage], limit, from + n) != limit) {
		__sync_fetch_and_add(&b->spent, -n);
		return 0;
	}
	if (stage != ASK)
		take_tokens(b, &b->free_at[false], n, now);
	if (stage != ASK && urgent)
		take_tokens(b, &b->free_at[true], n, now);
	__sync_fetch_and_add(&l->spent[stage], n);
	mark_changed(agent, number);
	__sync_fetch_and_add(&b->settled, n);
	return n;
}

// spend raises a lane's limit from one offset towards another, if the budget allows that. It returns by how much.
__noinline int spend(__u32 number, __u64 stage, __u32 limit, __u32 from, __u32 to)
{
	struct agent *agent = find_agent();
	struct slot *slot = slot_at(number);
	if (!agent || !slot || stage >= STAGES)
		return 0;
	struct lanes *l = &slot->lanes;
	struct budget *b = &agent->budgets[stage];
	struct terms *terms = stage == CREDIT ? &l->terms[INGRESS] : &l->terms[EGRESS];
	__s64 now = bpf_ktime_get_ns();
	if (now >= agent->lends_until || terms->urgent & HAS_CAP || !has_turn(b, terms, number, now))
		return 0;

	__u64 urgent = terms->urgent & URGENT_RANK;
	__s64 frame = most(b->frame[urgent], stage == CREDIT ? l->their_segment : l->segment);
	__s64 room = b->most_unused[urgent] - (FRESH(b->spent) - FRESH(b->passed));
	__s64 n = least(since(to, from), room + frame);
	if (stage != ASK)
		n = least(n, tokens(b, urgent, frame, now));
	if (room < 0 || n <= 0)
		return 0;
	return grant(agent, l, number, stage, urgent, limit, from, n, now);
}

// count_passed notes new bytes on a port, which make room for as many unused grants.
static __always_inline void count_passed(struct agent *agent, struct slot *slot, enum side side, __u32 n)
{
	if (!n || !slot->lanes.terms[side].window)
		return;
	__sync_fetch_and_add(&agent->budgets[side == EGRESS ? ASK : CREDIT].passed, n);
}
