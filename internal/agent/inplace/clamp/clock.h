// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// The clock, which has the lanes of a host whose agent is absent paid what floor.h allows, although no packet of theirs passes.
//
// A program can make TCP send only while it has a packet in hand, and a BPF timer has none. So the clock is a packet. It circles
// through a pair of virtual interfaces, whose token bucket passes a byte each microsecond. Its length thus says when it comes back.
// It stops when no lane waits for the floor, or when the agent is back, and any small packet of a waiting lane starts it again.
//
// Invariant: a tick only does what a lane's next packet would. One that is early, late, lost or doubled therefore costs time
// and nothing else. See journal/decisions/a-dead-agent-is-an-expired-lease.md.

#pragma once

#include "lane.h"
#include "window.h"

#define TICK_ROUNDS 6      // A tick serves at most so many connections.
#define TICK_LENGTH 3000   // microseconds, and bytes
#define TICK_MARGIN 15000  // ns. A tick that comes earlier than this goes round again.
#define SHORTEST_LAP 100   // A packet of this length has room for any segment that is made of it.
#define MOST_EARLY_LAPS 64 // After so many in a row the token bucket must be gone, and the packet would take a whole core.
#define BROKEN_CLOCK_REST SECOND

// examine makes a listed connection the next to be served, or takes it off the list if it no longer waits for the floor.
__noinline int examine(__u32 number)
{
	struct agent *agent = find_agent();
	struct slot *slot = slot_at(number);
	if (!agent || !slot)
		return 0;
	if (awaits_floor(agent, slot)) {
		agent->clock.found++;
		agent->clock.next = number;
	} else {
		__sync_fetch_and_and(word_of(agent->clock.listed, number, MAX_CONNS), ~bit_of(number));
		enlist(number); // Another core may have found it listed just now.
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

// take_family gives the packet a connection's version of IP, since all segments are made of copies of it.
static __always_inline bool take_family(struct __sk_buff *skb, struct tuple *t)
{
	__be16 protocol = !t->local[0] && !t->local[1] && t->local[2] == bpf_htonl(0xffff) ? bpf_htons(ETH_P_IP) : bpf_htons(ETH_P_IPV6);
	return skb->protocol == protocol ||
	       (!bpf_skb_change_proto(skb, protocol, 0) && !bpf_skb_store_bytes(skb, 2 * ETH_ALEN, &protocol, sizeof protocol, 0));
}

static long walk_to_next(__u32 step, void *nothing)
{
	struct agent *agent = find_agent();
	return !agent || walk() || agent->clock.next != NO_LANE;
}

// find_next goes on from the lane that was last served at the floor. It returns NO_LANE at the end of the list.
__noinline __u32 find_next(void)
{
	struct agent *agent = find_agent();
	if (!agent)
		return NO_LANE;
	__u64 nothing = 0;
	agent->clock.next = NO_LANE;
	bpf_loop(2 * MAX_CONNS, walk_to_next, &nothing, 0);
	return agent->clock.next;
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

// go_round sends the packet through the token bucket. That has been empty since the packet last left it.
static __always_inline int go_round(struct __sk_buff *skb, struct agent *agent, __u32 winding)
{
	struct clock *c = &agent->clock;
	__u32 length = least(most(c->ticks_at - c->began_at, SHORTEST_LAP * 1000) / 1000ull, TICK_LENGTH);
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
	if (now <= agent->expires) {
		c->ticks_at = c->awaited_since = 0;
		return BPF_DROP;
	}
	c->ticks_at = serve_hungry(skb, c) ? now + TICK_LENGTH * 1000 : 0;
	return c->ticks_at ? go_round(skb, agent, winding) : BPF_DROP;
}
