// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Marking a packet for the queues on its way: its own host's, and a switch's.
//
// Bulk bytes keep a link busy, and whatever queues behind them delays a small shuffle by as much for each trip. So signals, bare
// ACKs and small coflows' bytes go first. All of those are bounded by the gates, so they cannot starve the host's other traffic.

#pragma once

#include "segment.h"

#define PRIORITY_INTERACTIVE 6 // TC_PRIO_INTERACTIVE: the first band of pfifo_fast, prio and fq.

// go_first keeps a priority that the program or the operator has chosen.
static __always_inline void go_first(struct __sk_buff *skb)
{
	if (!skb->priority)
		skb->priority = PRIORITY_INTERACTIVE;
}

// set_dscp leaves the bits for ECN as they are.
__noinline int set_dscp(struct __sk_buff *skb, __u32 link_header, __u32 dscp)
{
	bool is_v4 = skb->protocol == bpf_htons(ETH_P_IP);
	__u32 shift = is_v4 ? 2 : 6;
	__be16 old;
	if (bpf_skb_load_bytes(skb, link_header, &old, sizeof old))
		return -1;
	__be16 marked = bpf_htons((bpf_ntohs(old) & ~(63 << shift)) | (dscp & 63) << shift);
	if (bpf_skb_store_bytes(skb, link_header, &marked, sizeof marked, 0))
		return -1;
	return is_v4 ? bpf_l3_csum_replace(skb, link_header + offsetof(struct iphdr, check), old, marked, sizeof marked) : 0;
}
