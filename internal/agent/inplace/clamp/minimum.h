// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// The minimum is a segment for a coflow that stands still, which the two kernels grant out of turn. It keeps the promise of progress
// with no lease and no step of either agent. TCP's own probe of its shut window starts it, so no process has to wake.
//
// Invariant: a port's room pays for every minimum. That is the room which the agent has lent, or else that of the floor.
// Invariant: a lane that is owed one has TCP's timer run out every 200 ms, so a refusal or a lost signal costs no more than that.
// See journal/decisions/progress-needs-no-agent.md.

#pragma once

#include "budget.h"
#include "signal.h"
#include "window.h"

#define MINIMUM_AFTER (190 * MILLISECOND) // This is just short of TCP's timer.
#define MINIMUM_RETRY (100 * MILLISECOND) // A lane asks no more often,
#define MINIMUM_GAP (150 * MILLISECOND)   // and a coflow has a turn at a port no more often.
#define MINIMUM_PART 4                    // All minimums together get one part in so many of a port's floor,
#define MINIMUM_DEPTH (300 * MILLISECOND) // and may save that up for so long.
#define HAS_TURN 1

// stands_since is 0 unless the sender has bytes ready and none under way. Its lowest bit is HAS_TURN.
static __always_inline __u64 *stands_since(struct lanes *l) { return &l->floor_paid_at[CREDIT]; }
static __always_inline __u64 *tried_at(struct lanes *l) { return &l->floor_paid_at[ASK]; }

static __always_inline __u32 minimum_end(struct slot *slot) { return earlier(slot->lanes.ready, slot->sent + slot->lanes.segment); }

// lacks_minimum also notes when a sender begins to stand still. At the floor no agent chooses a coflow's lane, so any may be it.
__noinline int lacks_minimum(__u32 number)
{
	struct agent *agent = find_agent();
	struct slot *slot = slot_at(number);
	if (!agent || !slot)
		return false;
	struct lanes *l = &slot->lanes;
	if (slot->sent != (__u32)slot->ack_and_edge || !after(l->ready, slot->sent)) {
		*stands_since(l) = 0;
		return false;
	}
	__u64 now = bpf_ktime_get_ns();
	if (!*stands_since(l))
		*stands_since(l) = now & ~HAS_TURN;
	return now >= *stands_since(l) + MINIMUM_AFTER && after(minimum_end(slot), FRESH(l->limit[SEND])) && is_limited(slot) &&
	       can_signal(slot) && (l->terms[EGRESS].urgent & GETS_MINIMUM || now > floor_begins(agent, slot));
}

static __always_inline bool may_try_minimum(struct lanes *l) { return bpf_ktime_get_ns() >= *tried_at(l) + MINIMUM_RETRY; }

enum turn { NO_ROOM, NOT_NEEDED, TURN_TAKEN };

// take_turn keeps a coflow with many lanes from taking the others' minimums. Two coflows that share a word may get more.
// Each port's token bucket lies where that of asks would, which need none.
__noinline enum turn take_turn(__u32 coflow, __u32 receives, __u32 n)
{
	struct agent *agent = find_agent();
	__u64 *last = bpf_map_lookup_elem(&minimum_turns, &(__u32){coflow * STRIDE % TURN_WORDS * SIDES + (receives != 0)});
	if (!agent || !last || n > agent->floor.flow)
		return NO_ROOM;
	__s64 now = bpf_ktime_get_ns();
	if (*last >> 32 == coflow && (__u32)((now >> 20) - *last) < MINIMUM_GAP >> 20)
		return NOT_NEEDED;
	__s64 *paid_at = receives ? &agent->budgets[ASK].free_at[INGRESS] : &agent->budgets[ASK].free_at[EGRESS], was = FRESH(*paid_at);
	__s64 next = most(was, now - MINIMUM_DEPTH) + (__u64)n * MINIMUM_PART * FLOOR_WINDOW / (__u64)most(agent->floor.port, 1);
	if (next > now || !__sync_bool_compare_and_swap(paid_at, was, next))
		return NO_ROOM;
	*last = (__u64)coflow << 32 | (__u32)(now >> 20);
	return TURN_TAKEN;
}

// pay_from_floor leaves a tenant with a cap to a present agent, whose gate would not hear of these bytes.
__noinline int pay_from_floor(__u32 number, __u32 stage, __u32 n)
{
	bool receives = stage == CREDIT;
	struct agent *agent = find_agent();
	struct slot *slot = slot_at(number);
	__u64 *tally = tally_of(number, receives), now = bpf_ktime_get_ns();
	if (!agent || !slot || !tally || (has_cap(slot->lanes.tenant) && now <= floor_begins(agent, slot)))
		return false;
	if (!take_floor(agent, port_of(agent, receives), n, n, now))
		return false;
	add_to_tally(tally, LANE_TICKS, n, now);
	(receives ? &slot->lanes.floors[INGRESS] : &slot->lanes.floors[EGRESS])->last_paid_at = now;
	return true;
}

// pay_from_loan needs a flow, which will tell its gate.
__noinline int pay_from_loan(__u32 number, __u64 stage, __u32 limit, __u32 from, __u32 to)
{
	stage = bounded(stage);
	struct agent *agent = find_agent();
	struct slot *slot = slot_at(number);
	__u64 now = bpf_ktime_get_ns();
	if (!agent || !slot || stage >= STAGES || now >= agent->lends_until || now > floor_begins(agent, slot))
		return false;
	struct lanes *l = &slot->lanes;
	bool has_flow = stage == CREDIT ? l->terms[INGRESS].urgent & GETS_MINIMUM : true;
	return has_flow && grant(agent, l, number, stage, true, limit, from, to - from, now);
}

// pay_minimum raises a limit to an offset, and reports whether it has.
__noinline int pay_minimum(__u32 number, __u32 stage, __u32 to)
{
	struct slot *slot = slot_at(number);
	if (!slot)
		return false;
	__u32 limit = FRESH(*limit_of(&slot->lanes, stage)), from = later(limit, stage == CREDIT ? slot->peer_seq : slot->sent);
	if (!after(to, from) || pay_from_loan(number, stage, limit, from, to))
		return true;
	if (since(to, from) > least(lane_room(number, stage), least_of_caps(number, stage, CAP_ROOM)) || !pay_from_floor(number, stage, to - from))
		return false;
	note_turn(number, stage, to - from, false);
	advance(limit_of(&slot->lanes, stage), to);
	return true;
}

// send_minimum grants a sender its minimum, or else asks for the credit.
enum minimum { NO_MINIMUM, MINIMUM_ASKED, MINIMUM_GRANTED };
__noinline enum minimum send_minimum(__u32 number)
{
	struct slot *slot = slot_at(number);
	if (!slot || !lacks_minimum(number))
		return NO_MINIMUM;
	struct lanes *l = &slot->lanes;
	__u32 to = minimum_end(slot);
	bool lacks_credit = after(to, l->credit);
	if ((lacks_credit || !(*stands_since(l) & HAS_TURN)) && may_try_minimum(l)) {
		*tried_at(l) = bpf_ktime_get_ns();
		*stands_since(l) &= ~HAS_TURN;
		if (take_turn(l->gossip >> 32, false, to - slot->sent) != TURN_TAKEN)
			return NO_MINIMUM;
		*stands_since(l) |= HAS_TURN;
		advance(&l->limit[ASK], to);
		if (lacks_credit)
			return MINIMUM_ASKED;
	}
	return *stands_since(l) & HAS_TURN && !lacks_credit && pay_minimum(number, SEND, to) ? MINIMUM_GRANTED : NO_MINIMUM;
}

// credit_minimum takes a sender's ask for its minimum, and reports whether that deserves an answer.
__noinline int credit_minimum(__u32 number)
{
	struct slot *slot = slot_at(number);
	if (!slot || slot->lanes.terms[INGRESS].urgent & REFUSES_MINIMUM)
		return false;
	struct lanes *l = &slot->lanes;
	__u32 to = earlier(l->their_want, slot->peer_seq + l->their_segment);
	if (!after(to, later(FRESH(l->limit[CREDIT]), slot->peer_seq))) // The signal with that credit may have been lost.
		return true;
	enum turn turn = take_turn(slot->events & INTRODUCED ? 0 : l->their_gossip >> 32, true, to - slot->peer_seq);
	if (turn == TURN_TAKEN)
		pay_minimum(number, CREDIT, to);
	return turn != NOT_NEEDED;
}

// keep_probing undoes the back-off of TCP's probes, if the lane that its agent has chosen still lacks its minimum. A wide window does
// that. TCP then tries a segment, which is held.
__noinline int keep_probing(struct __sk_buff *skb, __u32 link_header, __u32 number)
{
	struct slot *slot = slot_at(number);
	if (!slot || !(slot->lanes.terms[EGRESS].urgent & GETS_MINIMUM) || !lacks_minimum(number))
		return 0;
	send_copy(skb, link_header, number, WHOLE_WINDOW, 0);
	show_window(skb, link_header, slot, number, true);
	return 0;
}

// awaits_minimum reports whether a sender's ask is under way, whose answer will open its window.
static __always_inline bool awaits_minimum(struct slot *slot)
{
	return *stands_since(&slot->lanes) & HAS_TURN && after(minimum_end(slot), slot->lanes.credit);
}
