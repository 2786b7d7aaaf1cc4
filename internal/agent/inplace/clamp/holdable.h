// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Which connections may be held. Holding one lowers its windows, refuses its segments, and hands it plain ACKs in its
// peer's name. holdable.go says how each obstacle makes that unsafe.

#pragma once

#include "segment.h"
#include "socket.h"

#define MAX_OPTIONS 40

enum option { OPTION_END, OPTION_NOP, OPTION_MD5 = 19, OPTION_AO = 29, OPTION_MULTIPATH = 30 };

// obstacle_in_options reads the options of a TCP header of so many words.
__noinline enum obstacle obstacle_in_options(struct __sk_buff *skb, __u32 tcp_offset, __u32 words)
{
	__u32 at = tcp_offset + sizeof(struct tcp_header), end = tcp_offset + 4 * words;
	for (int n = 0; n < MAX_OPTIONS && at < end; n++) {
		struct {
			__u8 kind, length;
		} option;
		if (bpf_skb_load_bytes(skb, at, &option, sizeof option) || option.kind == OPTION_END)
			break;
		if (option.kind == OPTION_MULTIPATH)
			return MULTIPATH;
		if (option.kind == OPTION_MD5 || option.kind == OPTION_AO)
			return SIGNED;
		at += option.kind == OPTION_NOP ? 1 : option.length;
	}
	return NO_OBSTACLE;
}

// obstacle_in_segment tells what the two ends have agreed on, whereas a socket tells only what its program has asked for.
static __always_inline enum obstacle obstacle_in_segment(struct __sk_buff *skb, struct segment *s)
{
	return obstacle_in_options(skb, s->tcp_offset, s->tcp.words >> 4);
}

// obstacle_asked_for stands in for obstacle_in_segment where the handshake was not seen.
static __always_inline enum obstacle obstacle_asked_for(struct tcp_sock *tp)
{
	return IS_SET(tp->is_mptcp) ? MULTIPATH : has_keys(tp) ? SIGNED : NO_OBSTACLE;
}

// obstacle_in_socket finds those that can come and go while a connection lasts.
static __always_inline enum obstacle obstacle_in_socket(struct tcp_sock *tp)
{
	struct dst_entry *route = ((struct sock *)tp)->sk_dst_cache;
	if (route && IS_SET(route->xfrm))
		return IPSEC;
	return BPF_CORE_READ_BITFIELD_PROBED(tp, repair) ? REPAIR : NO_OBSTACLE;
}

// notice_signature lets a connection go for good if its programs have begun to sign it.
static __always_inline void notice_signature(struct __sk_buff *skb, struct segment *s, struct slot *slot, struct tcp_sock *tp)
{
	if (has_keys(tp) && obstacle_in_segment(skb, s) == SIGNED)
		slot->obstacle = SIGNED;
}

// is_plausible applies TCP's own tests, so that a forged segment cannot come back as one that the agent repeats.
static __always_inline bool is_plausible(struct segment *s, __u32 sent, struct tcp_sock *tp)
{
	__u32 seq = bpf_ntohl(s->tcp.seq);
	__u32 reach = tp->rcv_wnd + 65536;
	return !after(bpf_ntohl(s->tcp.ack), sent) && !after(seq, tp->rcv_nxt + reach) && !after(tp->rcv_nxt - reach, seq);
}

// runs_free reports whether the agent has let the connection go, its guard has lapsed, or no agent has taken it up on a host that needs none.
static __always_inline bool runs_free(struct slot *slot)
{
	struct agent *agent = slot->lanes.their_key || slot->events & RESERVED ? NULL : find_agent();
	bool has_lapsed = (slot->events & (GUARDED | GUARD_LAPSED)) == (GUARDED | GUARD_LAPSED);
	return slot->lanes.let_go || has_lapsed || (agent && agent->floor.unheld && bpf_ktime_get_ns() > agent->expires);
}

// is_limited reports whether a program may alter or refuse the connection's segments.
static __always_inline bool is_limited(struct slot *slot) { return slot->mode != WATCHED && !slot->obstacle && !runs_free(slot); }
