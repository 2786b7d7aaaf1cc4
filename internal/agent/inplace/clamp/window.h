// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Holding TCP to a limit, by lowering the window in the ACKs that it gets.

#pragma once

#include "floor.h"
#include "handshake.h"
#include "holdable.h"
#include "packet.h"
#include "trickle.h"

// has_one_unit reports whether just one unit of a window is granted, and all else is acknowledged. TCP's persist timer sends that.
static __always_inline bool has_one_unit(struct slot *slot, __u32 ack)
{
	__u32 unit = 1 << slot->scale[EGRESS], limit = FRESH(slot->lanes.limit[SEND]);
	return limit == ack + unit && slot->sent == ack && unit < slot->mss && after(earlier(slot->written, slot->ack_and_edge >> 32), limit);
}

// send_window returns the most units that an ACK may offer. That is more than the limit in two cases, which is_held covers.
__noinline int send_window(__u32 number, __u32 ack)
{
	struct agent *agent = find_agent();
	struct slot *slot = slot_at(number);
	if (!agent || !slot || !is_limited(slot))
		return 0xffff;
	__u32 scale = slot->scale[EGRESS], segment = slot->lanes.segment;
	__u32 edge = later(FRESH(slot->lanes.limit[SEND]), slot->sent);
	if (!after(slot->ack_and_edge >> 32, edge))
		return 0xffff;
	if (!after(slot->written, edge)) // Only a segment shows the program's next write.
		edge = later(edge, slot->written + segment);
	if (since(edge, ack) >= segment || has_one_unit(slot, ack))
		return least((edge - ack) >> scale, 0xffff);
	// Through one unit, TCP tries a segment every 200 ms and never backs off. That drives the floor, and keeps a
	// TCP_USER_TIMEOUT away. But each segment that is held shrinks the congestion window.
	bool repeated = ack == slot->last_ack[EGRESS];
	if (repeated && (slot->impatient || bpf_ktime_get_ns() > agent->expires))
		return 1;
	// An ACK that shuts the window could overtake one that opens it. So only a repeated ACK shuts it, unless TCP would use the unit at once.
	return !repeated && 1 << scale < slot->mss;
}

static __always_inline __u32 whole_window(struct slot *slot, __u64 ack_and_edge)
{
	__u32 ack = ack_and_edge;
	return least((later(ack_and_edge >> 32, ack) - ack) >> slot->scale[EGRESS], 0xffff);
}

// repeated_window is the window with which the peer's newest ACK is to be repeated.
static __always_inline __u32 repeated_window(struct slot *slot, __u32 number, __u64 ack_and_edge)
{
	return least(whole_window(slot, ack_and_edge), send_window(number, ack_and_edge));
}

// become_ack repeats the newest ACK that has arrived. The socket itself may not have got to that yet, and would afterwards
// ignore the window in an older one.
__noinline int become_ack(struct __sk_buff *skb, __u32 link_header, __u32 number, __u32 purpose)
{
	struct slot *slot = slot_at(number);
	if (!slot || slot->events & GONE)
		return false;
	__u64 newest = FRESH(slot->ack_and_edge);
	struct tcp_header tcp = {.seq = bpf_htonl(slot->peer_seq), .ack = bpf_htonl(newest), .words = sizeof tcp / 4 << 4};
	if (purpose == WINDOW_UPDATE)
		tcp.window = bpf_htons(repeated_window(slot, number, newest));
	else if (purpose == WHOLE_WINDOW)
		tcp.window = bpf_htons(whole_window(slot, newest));
	return rebuild(skb, link_header, slot, true, &tcp, sizeof tcp);
}

// become_old_bytes is become_ack with a few bytes that the socket has had already. TCP discards those, and answers at once.
__noinline int become_old_bytes(struct __sk_buff *skb, __u32 link_header, __u32 number)
{
	struct slot *slot = slot_at(number);
	if (!slot || slot->events & GONE)
		return false;
	__u64 newest = FRESH(slot->ack_and_edge);
	struct {
		struct tcp_header tcp;
		__u32 payload;
	} s = {{.seq = bpf_htonl(slot->expected - sizeof s.payload), .ack = bpf_htonl(newest), .words = sizeof s.tcp / 4 << 4}};
	s.tcp.window = bpf_htons(repeated_window(slot, number, newest));
	return rebuild(skb, link_header, slot, true, &s.tcp, sizeof s);
}

// show_window tells TCP of a new limit. A repeated ACK can narrow a window only by shutting it. That is needed after a
// segment was held, or TCP would try the same one again.
static __always_inline void show_window(struct __sk_buff *skb, __u32 link_header, struct slot *slot, __u32 number, bool narrower)
{
	if (narrower || slot->held & HELD_BYTES) {
		__sync_fetch_and_and(&slot->held, ~HELD_BYTES);
		send_copy(skb, link_header, number, SHUT_WINDOW, 0);
	}
	send_copy(skb, link_header, number, WINDOW_UPDATE, 0);
}

// is_held reports whether a segment has new bytes beyond the limit.
static __always_inline bool is_held(struct segment *s, struct slot *slot)
{
	__u32 end = s->end_seq - (s->tcp.flags & FIN);
	return is_limited(slot) && after(end, slot->sent) && after(end, FRESH(slot->lanes.limit[SEND]));
}

// note_held follows the refusal of a segment, and returns the slot's flags from before that.
static __always_inline __u32 note_held(struct slot *slot, struct segment *s, __u32 flags)
{
	return __sync_fetch_and_or(&slot->held, flags | (bpf_ntohl(s->tcp.ack) == slot->last_ack[INGRESS] ? HELD_BYTES : HELD_BYTES | HELD_ACK));
}

static __always_inline bool limits_receiving(struct agent *agent, struct slot *slot, __u64 now)
{
	return is_limited(slot) && (slot->mode == BOTH_WAYS || is_alone(agent, slot, now));
}

// receive_window is for a host that limits what it receives by itself. At the limit it leaves a trickle.
static __always_inline __u32 receive_window(struct slot *slot, __u32 ack, __u64 now)
{
	if (FRESH(slot->events) & RESERVED) // Not even a FIN may come, or the server's socket could be gone before its agent looks.
		return 0;
	__u32 limit = FRESH(slot->lanes.limit[CREDIT]), scale = slot->scale[INGRESS];
	__s64 passed = since(ack, later(limit, slot->last_ack[INGRESS]));
	if (passed > 0)
		slot->trickled_until = note_trickle(slot->trickled_until, least(passed, 1 << scale), now);
	return (later(limit, ack) - ack) >> scale ?: slot->trickled_until <= now + SECOND;
}

// become_own_window repeats the last ACK that has left. Making the socket send one would take a segment in the peer's name.
__noinline int become_own_window(struct __sk_buff *skb, __u32 link_header, __u32 number)
{
	struct agent *agent = find_agent();
	struct slot *slot = slot_at(number);
	if (!agent || !slot)
		return false;
	__u32 ack = slot->last_ack[INGRESS], window = slot->last_window;
	__u64 now = bpf_ktime_get_ns();
	if (limits_receiving(agent, slot, now))
		window = least(window, receive_window(slot, ack, now));
	__u32 seq = may_meet_listener(slot) ? slot->ack_and_edge : slot->sent;
	struct tcp_header tcp = {.seq = bpf_htonl(seq), .ack = bpf_htonl(ack), .words = sizeof tcp / 4 << 4, .window = bpf_htons(window)};
	return rebuild(skb, link_header, slot, false, &tcp, sizeof tcp);
}
