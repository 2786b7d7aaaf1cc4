// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// A client is connected before its server is. A server that has sent a SYN cookie, and then had no room for the connection, keeps
// nothing of it. It takes a later segment only if that starts at the client's first byte, and answers any other with a reset.
// Plain TCP just repeats its request. Holding a connection adds window updates and probes, and can cut the request in two.
//
// So until the server is known to have its socket, every segment that leaves starts at the first byte.
// See journal/bugs/in-place/syn-cookies-reset-a-burst.md.

#pragma once

#include "holdable.h"

// may_meet_listener reports whether nothing but the SYN-ACK has come from the server's host, and no word from its agent.
// TCP counts a client's SYN as one byte.
static __always_inline bool may_meet_listener(struct slot *slot)
{
	return slot->acked_total == 1 && !slot->received_total && !slot->lanes.their_key && !slot->obstacle;
}

// fit_cookie moves an empty segment to the first byte. It reports false for one with later bytes, which must wait for an ACK.
static __always_inline bool fit_cookie(struct __sk_buff *skb, struct segment *s, struct slot *slot)
{
	__u32 seq = bpf_ntohl(s->tcp.seq), first = slot->ack_and_edge;
	if (seq == first)
		return true;
	if (s->end_seq != seq)
		return !is_limited(slot);
	if (slot->written != first) // Otherwise it is the program's own keep-alive, which would get no answer there.
		replace_word(skb, s->tcp_offset, s->tcp_offset + offsetof(struct tcp_header, seq), seq, first);
	return true;
}
