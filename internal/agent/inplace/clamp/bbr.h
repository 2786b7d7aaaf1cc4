// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// BBR can take a cut, or a long wait for grants, for the path's rate. It then spaces its segments a second apart, whatever
// is granted. Starting it afresh makes it forget that rate. See journal/bugs/in-place/bbr-took-a-cut-for-a-rate.md.

#pragma once

#include "stale.h"

#define SOL_TCP 6
#define TCP_CONGESTION 13
#define FEWEST_SEGMENTS_A_SECOND 4

struct bpf_iter__tcp {
	struct sock_common *sk_common;
} __attribute__((preserve_access_index));

// is_bbr_misled reports whether a socket's BBR crawls, or may do so after the first ACK that ends a cut.
static __always_inline bool is_bbr_misled(struct tcp_sock *tp)
{
	struct inet_connection_sock *icsk = (void *)tp;
	if (icsk->icsk_retransmits < CUT_TIMEOUTS && ((struct sock *)tp)->sk_pacing_rate >= FEWEST_SEGMENTS_A_SECOND * tp->mss_cache)
		return false;
	struct tcp_congestion_ops *ops = icsk->icsk_ca_ops;
	return ops->name[0] == 'b' && ops->name[1] == 'b' && ops->name[2] == 'r';
}

// restart_bbr visits every socket of a namespace, since no other kind of program may set the option of one that is idle.
SEC("iter/tcp") int restart_bbr(struct bpf_iter__tcp *visit)
{
	struct sock_common *common = visit->sk_common;
	struct tcp_sock *tp = common ? bpf_skc_to_tcp_sock(common) : NULL;
	if (!tp || !is_bbr_misled(tp))
		return 0;
	struct tuple tuple = tuple_of((void *)tp);
	char own[CONGESTION_NAME] = {}, other[] = {'r', 'e', 'n', 'o', 0};
	if (!bpf_map_lookup_elem(&slot_numbers, &tuple) || bpf_core_read(own, sizeof own, &((struct inet_connection_sock *)tp)->icsk_ca_ops->name))
		return 0;
	if (!bpf_setsockopt(tp, SOL_TCP, TCP_CONGESTION, other, sizeof other)) // Choosing the present one would change nothing.
		bpf_setsockopt(tp, SOL_TCP, TCP_CONGESTION, own, sizeof own);
	return 0;
}
