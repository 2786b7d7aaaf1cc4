// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// The minimum is a segment for a coflow that stands still, which the two kernels grant out of turn. TCP's own probe of its
// shut window starts that, so no process has to wake. It comes out of the lent budgets, and so keeps to both ports.
// See journal/decisions/the-kernel-pays-a-minimum.md.

#pragma once

#include "budget.h"

#define MINIMUM_AFTER (200 * MILLISECOND)
#define MINIMUM_LASTS (100 * MILLISECOND) // Its credit may take this long to come.
#define MINIMUM_PART 50                   // All minimums together get one part in so many of a port,
#define MINIMUM_DEPTH (300 * MILLISECOND) // and may save that up for so long.

static __always_inline bool has_sent_lately(struct lanes *l, __u64 now)
{
	for (int i = 0; i < DEPARTURES; i++)
		if ((__u32)((now >> 10) - (l->departures[i] >> 32)) < MINIMUM_AFTER >> 10)
			return true;
	return false;
}

// take_minimum is a token bucket for each port. It lies where that of asks would, which need none.
static __always_inline bool take_minimum(struct agent *agent, enum side side, __u64 n, __s64 now)
{
	__s64 *paid_at = &agent->budgets[ASK].free_at[side], was = FRESH(*paid_at);
	__s64 next = most(was, now - MINIMUM_DEPTH) + n * MINIMUM_PART * SECOND / agent->budgets[SEND].rate;
	return next <= now && __sync_bool_compare_and_swap(paid_at, was, next);
}

// send_minimum grants a sender its minimum, or else asks for the credit.
enum minimum { NO_MINIMUM, MINIMUM_ASKED, MINIMUM_GRANTED };
__noinline enum minimum send_minimum(__u32 number)
{
	struct agent *agent = find_agent();
	struct slot *slot = slot_at(number);
	if (!agent || !slot)
		return NO_MINIMUM;
	struct lanes *l = &slot->lanes;
	__u32 sent = slot->sent, to = earlier(l->ready, sent + l->segment), limit = FRESH(l->limit[SEND]), from = later(limit, sent);
	if (!(l->terms[EGRESS].urgent & GETS_MINIMUM) || !l->in_band || sent != (__u32)slot->ack_and_edge || !after(to, from))
		return NO_MINIMUM;
	__u64 now = bpf_ktime_get_ns();
	if (now >= agent->lends_until || l->floor_from || has_sent_lately(l, now))
		return NO_MINIMUM;
	bool begins = now >= l->floor_paid_at[ASK] + MINIMUM_LASTS;
	if (begins) {
		if (!take_minimum(agent, EGRESS, to - from, now))
			return NO_MINIMUM;
		l->floor_paid_at[ASK] = now;
		advance(&l->limit[ASK], to);
	}
	if (after(to, l->credit))
		return begins ? MINIMUM_ASKED : NO_MINIMUM;
	return grant(agent, l, number, SEND, true, limit, from, to - from, now) ? MINIMUM_GRANTED : NO_MINIMUM;
}

// credit_minimum answers a sender that has asked for its minimum.
__noinline int credit_minimum(__u32 number)
{
	struct agent *agent = find_agent();
	struct slot *slot = slot_at(number);
	if (!agent || !slot)
		return 0;
	struct lanes *l = &slot->lanes;
	__u32 to = earlier(l->their_want, slot->peer_seq + l->their_segment), limit = FRESH(l->limit[CREDIT]), from = later(limit, slot->peer_seq);
	__u64 now = bpf_ktime_get_ns();
	if (!l->terms[INGRESS].window || now >= agent->lends_until || l->floor_from || !after(to, from))
		return 0;
	return take_minimum(agent, INGRESS, to - from, now) && grant(agent, l, number, CREDIT, true, limit, from, to - from, now);
}
