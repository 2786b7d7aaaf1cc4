// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Counting what the floor has paid in the last 100 ms. Package external pays from the same tally of each port.

#pragma once

#include "basics.h"

#define PORT_TICKS 64
#define FLOOR_WINDOW (100 * MILLISECOND)
#define TALLY_SHIFT 40 // The bits of a tally's word above this number its tick, and the others count bytes.

// This is what the floor has paid on a port, or within a cap there. It is explained in floor.h.
struct floor_port {
	__u64 tally[PORT_TICKS];
	__s64 paid, funded_to, collected; // These are totals since the maps were made.
	__s64 beside, paid_to;
	__u64 period;
	__u32 hungry, were_hungry; // These count lanes in that period, and in the one before.
};

// A tally has a word for each of its last few ticks, which together last one tick longer than a window.
static __always_inline __u64 tick_at(__u64 now, int ticks) { return now / (FLOOR_WINDOW / (ticks - 1) + 1); }

// paid_lately returns no less than was paid in the last window. Another core may be a tick ahead.
static __always_inline __s64 paid_lately(__u64 *tally, int ticks, __u64 now)
{
	__u64 next_tick = (tick_at(now, ticks) + 1) << TALLY_SHIFT, bytes = (1ull << TALLY_SHIFT) - 1;
	__s64 sum = 0;
	for (int i = 0; i < ticks; i++) {
		__u64 word = FRESH(tally[i]), age = (next_tick - (word & ~bytes)) >> TALLY_SHIFT;
		__s64 is_recent = age - ticks - 1;
		barrier_var(is_recent); // A branch would cost the verifier a path for each subset of the words.
		sum += word & bytes & is_recent >> 63;
	}
	return sum;
}

static __always_inline void add_to_tally(__u64 *tally, int ticks, __s64 n, __u64 now)
{
	__u64 tick = tick_at(now, ticks), *word = &tally[tick % ticks], was = FRESH(*word);
	if ((was ^ tick << TALLY_SHIFT) >> TALLY_SHIFT)
		__sync_val_compare_and_swap(word, was, tick << TALLY_SHIFT);
	__sync_fetch_and_add(word, n);
}
