// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// A connection pings the other kernel when that host's agent seems absent, or signals seem not to pass. A full queue on the way
// looks like both, to all of a host's connections at once, and their pings then keep it full. So pings back off as TCP does.
// One that is answered promptly may be followed by the next at once. Each late or missing answer doubles the gap.
//
// Answers name no ping, so behind a long queue an old one can pass for prompt. That is why it takes back only one doubling.
// Two cores may race here, which costs a ping. See journal/bugs/in-place/signals-kept-the-network-full.md.

#pragma once

#include "state.h"

#define PING_PERIOD (100 * MILLISECOND)
#define PROMPT_PONG (PING_PERIOD / 2)
#define MOST_DOUBLINGS 3
#define SURELY_ABSENT (500 * MILLISECOND) // An agent that is merely late is back by then, and the minimum has served meanwhile.

static __always_inline __u64 ping_gap(struct lanes *l) { return (__u64)PING_PERIOD << (l->ping_doublings & MOST_DOUBLINGS); }

static __always_inline bool may_ping(struct lanes *l, __u64 now)
{
	return (!l->pinged_at && !l->ping_doublings) || now >= l->last_ping_at + ping_gap(l);
}

static __always_inline void note_ping(struct lanes *l, __u64 now)
{
	if (!l->pinged_at)
		l->pinged_at = now;
	else if (l->last_ping_at && l->ping_doublings < MOST_DOUBLINGS)
		l->ping_doublings++;
	l->last_ping_at = now;
}

static __always_inline void note_pong(struct lanes *l, __u64 now)
{
	__u64 doublings = l->ping_doublings;
	if (l->pinged_at && now < l->last_ping_at + PROMPT_PONG)
		l->ping_doublings = doublings ? doublings - 1 : 0;
	else if (l->pinged_at && doublings < MOST_DOUBLINGS)
		l->ping_doublings = doublings + 1;
	l->pinged_at = 0;
	l->in_band = true;
}
