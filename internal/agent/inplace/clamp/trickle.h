// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// A sender that has reached its limit is shown one unit of window, and not none. If that is less than a segment, TCP sends it
// each time that its timer runs out, every 200 ms. Behind a shut window it would back off for minutes, and could time out.
// A program that writes little at a time could use the unit in every round trip, so what passes the limit is held to a rate.

#pragma once

#include "basics.h"

#define TRICKLE 16384 // This many bytes a second may pass a limit.

// note_trickle takes the time until which a trickle's earlier bytes last, and returns that after so many more.
static __always_inline __u64 note_trickle(__u64 until, __s64 n, __u64 now) { return most(until, now) + n * SECOND / TRICKLE; }
