// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// The clock, which serves the lanes that wait whenever their port opens, so that the agent need not wake for that.
//
// A program can make TCP send only while it has a packet in hand, and a BPF timer has none. So the clock is a packet. It circles
// through a pair of virtual interfaces, whose token bucket passes a byte each microsecond. Its length thus says when it comes back.
// It stops when no lane has bytes ready, or when the budgets are void, and any small packet of a waiting lane starts it again.
// While the agent is absent, it goes through the lanes that wait for the floor instead, and has each paid what floor.h allows.
//
// Invariant: a tick only chooses whose turn it is. Every grant still goes through spend, and so keeps to the budget. A tick that
// is early, late, lost or doubled therefore costs time and nothing else. See journal/decisions/a-late-agents-kernel.md.

#pragma once

#include "lane.h"
#include "window.h"

#define TICK_ROUNDS 6       // A tick serves each stage at most so often.
#define SHORTEST_TICK 100   // microseconds, and bytes. A packet of this length has room for any segment that is made of it.
#define LONGEST_TICK 3000
#define TICK_MARGIN 15000   // ns. A tick aims this far past an opening, since one that comes early must go round again.
#define MOST_EARLY_LAPS 64  // After so many in a row the token bucket must be gone, and the packet would take a whole core.
#define BROKEN_CLOCK_REST SECOND
#define LONGEST_UNWALKED (10 * MILLISECOND) // A clock that only stands by finds out within this time that it may stop.

// comes_first keeps the best lane so far. Those of one rank take turns.
static __always_inline void comes_first(struct first *first, struct terms *terms, __u32 from, __u32 waited, __u32 number)
{
	struct rank *rank = rank_at(terms, from);
	if (first->number == NO_LANE || outranks(rank, &first->rank) || (!outranks(&first->rank, rank) && waited > first->waited))
		*first = (struct first){.rank = *rank, .waited = waited, .number = number, .is_urgent = is_urgent_at(terms, from)};
}

// consider takes a lane for the first at a stage, if it wants a grant there that its TCP can use.
__noinline int consider(__u32 number, __u64 stage)
{
	stage = bounded(stage);
	struct agent *agent = find_agent();
	struct slot *slot = slot_at(number);
	if (!agent || !slot || stage >= STAGES)
		return 0;
	struct lanes *l = &slot->lanes;
	bool receives = stage == CREDIT;
	__u32 ready = receives ? l->their_ready : l->ready, from = later(*limit_of(l, stage), receives ? slot->peer_seq : slot->sent);
	__u32 to = earlier(goal(&agent->budgets[stage], slot, stage, from), ready);
	__u32 waited = ((agent->clock.began_at + SECOND) >> 10) - l->served_at[stage]; // It may have been served in this very tick.
	if (since(to, from) >= most(least(segment_of(l, receives), since(ready, from)), 1))
		comes_first(&agent->clock.firsts[stage], receives ? &l->terms[INGRESS] : &l->terms[EGRESS], from, waited, number);
	return 0;
}

// count_commitment adds what a sender has asked for and not sent. An ask that has had no answer in time does not count.
static __always_inline void count_commitment(struct agent *agent, struct slot *slot)
{
	struct lanes *l = &slot->lanes;
	__u32 end = l->limit[ASK], from = slot->sent;
	if (agent->clock.began_at > l->told_at + agent->budgets[ASK].patience)
		end = earlier(end, l->credit);
	__s64 n = since(earlier(end, l->ready), from);
	if (n <= 0 || n < least(l->segment, since(l->ready, from)))
		return;
	agent->clock.committed[false] += n;
	if (is_urgent_at(&l->terms[EGRESS], from))
		agent->clock.committed[true] += n;
}

// examine looks at a listed connection, and takes it off the list if neither of its lanes has bytes ready.
__noinline int examine(__u32 number)
{
	struct agent *agent = find_agent();
	struct slot *slot = slot_at(number);
	if (!agent || !slot)
		return 0;
	bool is_at_floor = agent->clock.began_at > agent->expires;
	if (is_at_floor ? !awaits_floor(agent, slot) : !backlogs(agent, slot)) {
		__sync_fetch_and_and(word_of(agent->clock.listed, number, MAX_CONNS), ~bit_of(number));
		enlist(number); // Another core may have found it listed just now.
		return 0;
	}
	agent->clock.found++;
	if (is_at_floor) {
		agent->clock.firsts[SEND].number = number;
		return 0;
	}
	if (backlogs(agent, slot) & 1 << INGRESS)
		consider(number, CREDIT);
	if (backlogs(agent, slot) & 1 << EGRESS) {
		count_commitment(agent, slot);
		consider(number, ASK);
		consider(number, SEND);
	}
	return 0;
}

static __always_inline __u32 lowest_bit(__u64 word)
{
	__u64 n = (word & -word) - 1; // This counts its ones with no branch or table.
	n -= n >> 1 & 0x5555555555555555;
	n = (n & 0x3333333333333333) + (n >> 2 & 0x3333333333333333);
	barrier_var(n);
	return ((n + (n >> 4)) & 0x0f0f0f0f0f0f0f0f) * 0x0101010101010101 >> 56;
}

// walk takes one step through the list, and reports whether it has come to the end.
__noinline int walk(void)
{
	struct agent *agent = find_agent();
	if (!agent)
		return true;
	struct clock *c = &agent->clock;
	if (c->lanes_left) {
		__u32 number = 64 * c->word + lowest_bit(c->lanes_left);
		c->lanes_left &= c->lanes_left - 1;
		examine(number);
	} else if (c->words_left) {
		__u32 word = 64 * (c->group - 1) + lowest_bit(c->words_left);
		__u64 *lanes = word_of(c->listed, 64 * word, MAX_CONNS), *words = word_of(c->listed_words, word, MAX_CONNS / 64);
		c->words_left &= c->words_left - 1;
		if (!FRESH(*lanes)) {
			__sync_fetch_and_and(words, ~bit_of(word));
			if (FRESH(*lanes))
				__sync_fetch_and_or(words, bit_of(word));
		}
		c->word = word;
		c->lanes_left = FRESH(*lanes);
	} else if (c->group < MAX_CONNS / 64 / 64) {
		c->words_left = FRESH(*word_of(c->listed_words, 64 * c->group++, MAX_CONNS / 64));
	} else {
		return true;
	}
	return false;
}

static long walk_on(__u32 step, void *nothing) { return walk() != 0; }

// find_firsts sets each budget's bar by the best lane that waits, and renews the window for asks.
__noinline int find_firsts(void)
{
	struct agent *agent = find_agent();
	if (!agent)
		return 0;
	struct clock *c = &agent->clock;
	c->found = c->group = c->lanes_left = c->words_left = c->committed[false] = c->committed[true] = 0;
	for (int stage = 0; stage < STAGES; stage++)
		c->firsts[stage] = (struct first){.rank.level = LAST_LEVEL, .number = NO_LANE};
	c->walked_at = c->began_at;
	__u64 nothing = 0;
	bpf_loop(2 * MAX_CONNS, walk_on, &nothing, 0);
	for (int stage = 0; stage < STAGES; stage++) {
		struct budget *b = &agent->budgets[stage];
		if ((__s64)c->began_at < b->clock_from) {
			c->firsts[stage].number = NO_LANE;
			continue;
		}
		b->bar = c->firsts[stage].rank;
		b->first = c->firsts[stage].number;
		if (stage == ASK)
			for (int urgent = 0; urgent < 2; urgent++)
				b->most_unused[urgent] = FRESH(b->spent) - FRESH(b->passed) + b->commitment - c->committed[urgent];
	}
	return 0;
}

// take_family gives the packet a connection's version of IP, since all segments are made of copies of it.
static __always_inline bool take_family(struct __sk_buff *skb, struct tuple *t)
{
	__be16 protocol = !t->local[0] && !t->local[1] && t->local[2] == bpf_htonl(0xffff) ? bpf_htons(ETH_P_IP) : bpf_htons(ETH_P_IPV6);
	return skb->protocol == protocol ||
	       (!bpf_skb_change_proto(skb, protocol, 0) && !bpf_skb_store_bytes(skb, 2 * ETH_ALEN, &protocol, sizeof protocol, 0));
}

// can_spend spares a lane the work of being served in vain.
static __always_inline bool can_spend(struct budget *b, __u64 urgent, __u64 stage, __s64 now)
{
	__s64 most_unused = urgent ? b->most_unused[true] : b->most_unused[false];
	return most_unused >= FRESH(b->spent) - FRESH(b->passed) && (stage == ASK || opens_at(b, urgent) <= lagged(b, now));
}

// serve_first serves the first lane at a stage, and reports whether the next may have its turn at once.
__noinline int serve_first(struct __sk_buff *skb, __u64 stage)
{
	stage = bounded(stage);
	struct agent *agent = find_agent();
	if (!agent || stage >= STAGES)
		return false;
	struct budget *b = &agent->budgets[stage];
	struct first *first = &agent->clock.firsts[stage];
	__u32 number = first->number;
	struct slot *slot = slot_at(number);
	if (!slot || !can_spend(b, first->is_urgent, stage, bpf_ktime_get_ns()) || !take_family(skb, &slot->tuple))
		return false;
	__u32 *limit = limit_of(&slot->lanes, stage), was = FRESH(*limit);
	if (pump(skb, ETH_HLEN, number, 0, true))
		show_window(skb, ETH_HLEN, slot, number, false);
	return FRESH(*limit) != was && (stage == SEND || can_spend(b, first->is_urgent, stage, bpf_ktime_get_ns())); // A frame makes room for an ask.
}

static long walk_to_next(__u32 step, void *nothing)
{
	struct agent *agent = find_agent();
	return !agent || walk() || agent->clock.firsts[SEND].number != NO_LANE;
}

// find_next goes on from the lane that was last served at the floor. It returns NO_LANE at the end of the list.
__noinline __u32 find_next(void)
{
	struct agent *agent = find_agent();
	if (!agent)
		return NO_LANE;
	__u64 nothing = 0;
	agent->clock.firsts[SEND].number = NO_LANE;
	bpf_loop(2 * MAX_CONNS, walk_to_next, &nothing, 0);
	return agent->clock.firsts[SEND].number;
}

// drive_floor does for a connection what a living agent at either end would.
__noinline int drive_floor(struct __sk_buff *skb, __u32 number)
{
	struct slot *slot = slot_at(number);
	if (!slot || !slot->addressed || !take_family(skb, &slot->tuple))
		return 0;
	__u32 credit = FRESH(slot->lanes.limit[CREDIT]);
	if (pump(skb, ETH_HLEN, number, 0, true))
		show_window(skb, ETH_HLEN, slot, number, false);
	if (!slot->lanes.in_band && FRESH(slot->lanes.limit[CREDIT]) != credit)
		send_copy(skb, ETH_HLEN, number, OWN_WINDOW, 0);
	return 0;
}

// serve_hungry takes the next few lanes in turn, and reports whether the clock must go on. A large crowd needs no more than TCP's probes.
static __always_inline bool serve_hungry(struct __sk_buff *skb, struct clock *c)
{
	for (int round = 0; round < TICK_ROUNDS; round++) {
		__u32 number = find_next();
		if (number == NO_LANE) {
			bool found = c->found;
			c->found = c->group = c->lanes_left = c->words_left = 0;
			return found;
		}
		drive_floor(skb, number);
	}
	return true;
}

// needs_tick_at is when a port opens. One that is open already waits for a lane or a window, and is looked at once in each frame.
// One that the agent attends to is looked at when that would be late.
static __always_inline __s64 needs_tick_at(struct budget *b, struct first *first, __s64 now)
{
	__s64 opens = opens_at(b, first->is_urgent) + b->lag + TICK_MARGIN, frame_time = b->frame[false] * SECOND / (b->rate ?: 1);
	if (now < b->clock_from)
		return most(least(b->clock_from, now + MILLISECOND), now + frame_time);
	return opens > now + TICK_MARGIN ? opens : now + frame_time;
}

// go_round sends the packet through the token bucket. That has been empty since the packet last left it.
static __always_inline int go_round(struct __sk_buff *skb, struct agent *agent, __u32 winding)
{
	struct clock *c = &agent->clock;
	__u32 length = least(most(c->ticks_at - c->began_at, SHORTEST_TICK * 1000) / 1000ull, LONGEST_TICK);
	if (bpf_skb_change_tail(skb, length, 0))
		return BPF_DROP;
	set_purpose(skb, agent, winding, TICK);
	return bpf_redirect(winding % 2 ? c->interfaces[1] : c->interfaces[0], 0);
}

// tick takes the packet as it comes back, or a copy of another that is to start the clock.
SEC("tc") int tick(struct __sk_buff *skb)
{
	struct agent *agent = find_agent();
	__u32 winding, is_new;
	if (!agent || take_purpose(skb, agent, &winding, &is_new) != TICK || winding != agent->clock.winding)
		return BPF_DROP;
	struct clock *c = &agent->clock;
	__s64 now = c->began_at = bpf_ktime_get_ns();
	if (is_new) { // It may be a copy of any connection's packet.
		skb->mark = skb->priority = c->early_laps = 0;
		bpf_skb_vlan_pop(skb);
	} else if (now < c->ticks_at - TICK_MARGIN) {
		if (++c->early_laps <= MOST_EARLY_LAPS)
			return go_round(skb, agent, winding);
		c->ticks_at = now + BROKEN_CLOCK_REST;
		c->awaited_since = now;
		return BPF_DROP;
	} else {
		c->early_laps = c->awaited_since = 0;
	}
	if (now > agent->expires) {
		c->ticks_at = serve_hungry(skb, c) ? now + LONGEST_TICK * 1000 : 0;
		return c->ticks_at ? go_round(skb, agent, winding) : BPF_DROP;
	}
	bool is_lent = is_lent_to_clock(agent, now);
	bool has_work = now >= least(agent->budgets[CREDIT].clock_from, agent->budgets[SEND].clock_from) || now > c->walked_at + LONGEST_UNWALKED || is_new;
	for (int round = 0; round < TICK_ROUNDS && is_lent && has_work; round++) {
		find_firsts();
		has_work = (serve_first(skb, CREDIT) | serve_first(skb, SEND) | serve_first(skb, ASK)) != 0;
	}
	if (!c->found || !is_lent) {
		c->ticks_at = c->awaited_since = 0;
		return BPF_DROP;
	}
	__s64 ended = bpf_ktime_get_ns();
	__s64 next = least(needs_tick_at(&agent->budgets[CREDIT], &c->firsts[CREDIT], ended), needs_tick_at(&agent->budgets[SEND], &c->firsts[SEND], ended));
	c->ticks_at = least(most(next, ended + least(2 * (ended - now), MILLISECOND)), ended + LONGEST_TICK * 1000); // Thousands of lanes must not take the core.
	return go_round(skb, agent, winding);
}
