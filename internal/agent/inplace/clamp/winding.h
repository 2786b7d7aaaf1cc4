// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// What a passing packet does for the clock of clock.h: it lists a connection that has bytes ready, and starts a clock that has stopped.

#pragma once

#include "floor.h"
#include "holdable.h"
#include "packet.h"

#define LOST_TICK MILLISECOND // A tick that is this late may be waiting for a core that the hypervisor has taken.
#define LEAST_STAY (10 * MILLISECOND) // The clock follows the agent to another core no more often.
#define LARGEST_KEY 256       // The packet from which the clock is started is no longer than this.

static __always_inline __u64 bit_of(__u32 n) { return 1ull << n % 64; }

// word_of finds the word for a number in a set that has room for so many.
static __always_inline __u64 *word_of(__u64 *set, __u32 n, __u32 size)
{
	__u64 word = n / 64;
	barrier_var(word); // The verifier must see the bound on the very number that is used.
	return &set[word % (size / 64)];
}

static __always_inline bool is_clocked(struct terms *terms) { return terms->window && !(terms->urgent & HAS_CAP); }

// backlogs has a bit for each side whose lane has bytes ready, and can be served by the clock.
static __always_inline int backlogs(struct agent *agent, struct slot *slot)
{
	struct lanes *l = &slot->lanes;
	if (!slot->taken || slot->events & GONE || slot->obstacle || !l->in_band || l->floor_from || slot->namespace != agent->clock.namespace)
		return 0;
	bool sends = is_clocked(&l->terms[EGRESS]) && after(l->ready, slot->sent) && slot->mode != WATCHED && !(slot->events & FIN_SENT);
	bool receives = is_clocked(&l->terms[INGRESS]) && after(l->their_ready, slot->peer_seq) && !(slot->events & FIN_SEEN);
	return sends << EGRESS | receives << INGRESS;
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
	if (!agent || !slot || !(backlogs(agent, slot) || awaits_floor(agent, slot)))
		return false;
	__u64 *lanes = word_of(agent->clock.listed, number, MAX_CONNS);
	if (!(FRESH(*lanes) & bit_of(number))) {
		__sync_fetch_and_or(lanes, bit_of(number));
		__sync_fetch_and_or(word_of(agent->clock.listed_words, number / 64, MAX_CONNS / 64), bit_of(number / 64));
	}
	return true;
}

// is_lent_to_clock reports whether the budgets hold, and the agent lets the clock spend them now or when it is late.
static __always_inline bool is_lent_to_clock(struct agent *agent, __s64 now)
{
	return now < agent->lends_until && least(agent->budgets[CREDIT].clock_from, agent->budgets[SEND].clock_from) < now + (__s64)SECOND;
}

// wind starts the clock on this core from a copy of an Ethernet frame, unless it runs. That voids any tick that is still under way.
//
// TCP does its sending in the ticks, and the scheduler cannot move those off a busy core. So the agent also takes a running
// clock along to its own. It sends it the other way round, since a token bucket keeps its timer on one core until it is empty.
__noinline int wind(struct __sk_buff *skb, __u32 is_agent)
{
	struct agent *agent = find_agent();
	if (!agent || skb->len > LARGEST_KEY)
		return 0;
	struct clock *c = &agent->clock;
	__s64 was = FRESH(c->ticks_at), now = bpf_ktime_get_ns();
	__u32 core = bpf_get_smp_processor_id();
	bool moves = is_agent && core != c->core && now > c->moved_at + (__s64)LEAST_STAY && !c->awaited_since;
	if ((now < was + (__s64)LOST_TICK && !moves) || (now <= agent->expires && !is_lent_to_clock(agent, now)) || !c->interfaces[0] ||
	    !__sync_bool_compare_and_swap(&c->ticks_at, was, now))
		return 0;
	c->core = core;
	c->moved_at = moves ? now : 0;
	if (!c->awaited_since)
		c->awaited_since = now;
	return redirect_copy(skb, agent, ++c->winding, 1 << 8 | TICK, c->interfaces[0], BPF_F_INGRESS);
}
