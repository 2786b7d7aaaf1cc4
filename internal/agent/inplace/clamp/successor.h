// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Giving way to a later agent of this host that has not found these programs' pins. successor.go says why it cannot detach them.

#pragma once

#include "packet.h"

// These start a notice's control block, which no packet from outside can set. The sender's cluster, host and secret follow.
#define NOTICE_0 0x53687566
#define NOTICE_1 0x52657469

// give_notice has a notice arrive on the interface that its packet's mark names.
SEC("tc") int give_notice(struct __sk_buff *skb)
{
	struct agent *agent = find_agent();
	if (!agent)
		return 0;
	skb->cb[0] = NOTICE_0;
	skb->cb[1] = NOTICE_1;
	skb->cb[2] = agent->cluster;
	skb->cb[3] = agent->host;
	skb->cb[4] = agent->secret[0];
	__u32 interface = skb->mark;
	skb->mark = 0;
	return bpf_clone_redirect(skb, interface, BPF_F_INGRESS);
}

// take_notice reports whether a packet is a notice, which all other programs must see too. Programs that retire send it round
// again, and its mark then tells their successor how many connections they have let go.
static __always_inline bool take_notice(struct __sk_buff *skb, struct agent *agent)
{
	if (skb->cb[0] != NOTICE_0 || skb->cb[1] != NOTICE_1)
		return false;
	if (skb->cb[4] == agent->secret[0]) {
		__sync_fetch_and_add(&agent->unreported, (__u64)skb->mark << 32);
	} else if (skb->cb[2] == agent->cluster && skb->cb[3] == agent->host && !skb->mark) {
		agent->secret[0] = agent->secret[1] = 0;
		skb->mark = agent->connections;
		if (skb->mark)
			bpf_clone_redirect(skb, skb->ifindex, BPF_F_INGRESS);
		skb->mark = 0;
	}
	return true;
}
