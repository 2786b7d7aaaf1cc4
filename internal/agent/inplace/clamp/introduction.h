// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// A claim that was answered early may be its connection's first, of which the server's kernel knows nothing. Its request must not
// wait for that host's agent, and must not arrive before that kernel can hold the answer. So the client's first signal introduces
// it. The server's kernel takes a slot, with the signal's label and its key, which then serves both ways.
//
// The connection is then like any whose label has overtaken its claim. See journal/bugs/in-place/a-first-claim-waited-for-two-agents.md.

#pragma once

#include "guard.h"

// The agent takes claims on these ports.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, __u64[65536 / 64]);
} claim_ports SEC(".maps");

// introduced_key returns 0 unless the segment introduces a connection on a port that takes claims.
__noinline __u32 introduced_key(struct __sk_buff *skb, struct segment *s)
{
	struct signal signal;
	if (!s || !is_signal(skb, s) || bpf_skb_load_bytes(skb, s->tcp_offset + sizeof s->tcp, &signal, sizeof signal))
		return 0;
	__u16 flags = bpf_ntohs(signal.flags);
	__u64 *ports = bpf_map_lookup_elem(&claim_ports, &(__u32){0});
	return flags & INTRODUCES && (__s8)(flags >> 8) > 0 && ports && has_port(ports, s->tuple.local_port) ? bpf_ntohl(signal.key) : 0;
}

// take_introduction reports whether the segment was for this host. A listener that has yet to make the socket would answer it with a reset.
__noinline int take_introduction(struct __sk_buff *skb, __u32 link_header, struct segment *s, __u32 key)
{
	struct agent *agent = find_agent();
	if (!agent || !s)
		return false;
	__u32 number = take_unasked(skb, s, INTRODUCED);
	struct slot *slot = slot_at(number);
	if (!slot) {
		struct bpf_sock *sk = look_up_socket(skb, &s->tuple, true);
		if (sk)
			bpf_sk_release(sk);
		return sk != NULL;
	}
	slot->lanes.key = slot->lanes.their_key = key;
	hear(skb, s->tcp_offset + sizeof s->tcp, number);
	publish_slot(agent, slot, number, &s->tuple);
	send_copy(skb, link_header, number, OLD_BYTES, 0); // The answer is addressed like the ACK that this causes.
	return true;
}
