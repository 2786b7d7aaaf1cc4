// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Keeping a cut out of TCP's estimate of the round trip. The first ACKs after one can tell of segments that arrived before it.
// TCP would time those, and then wait for as long as the cut took before it repeats another segment.
// See a-cut-was-taken-for-a-round-trip.md and a-lost-syn-ack-slowed-every-repeat.md in journal/bugs/in-place.

#pragma once

#include "path.h"

#define CUT_TIMEOUTS 2    // So many time-outs in a row are taken for a cut.
#define STALE_ECHO_MS 300
#define MOST_BLOCKS 4
#define REPEATED_SYN_ACK_MS 900 // A server repeats it after a second.
#define LONGEST_HANDSHAKE_MS 130000
#define LONGEST_ROUND_TRIP_MS 50

// Linux aligns both options with two NOPs, and puts the timestamps first.
#define TIMESTAMPS_OPTION 0x0101080a
#define SACK_OPTION 0x010105
#define MSS_OPTION 0x0204 // In a SYN-ACK this comes before the timestamps, and first unless that is signed.

// follow_cut notes which of the unacknowledged bytes were sent before a cut.
static __always_inline void follow_cut(struct slot *slot, struct tcp_sock *tp)
{
	struct lanes *l = &slot->lanes;
	if (((struct inet_connection_sock *)tp)->icsk_retransmits >= CUT_TIMEOUTS)
		l->sent_before_cut = tp->snd_nxt ?: 1;
	else if (l->sent_before_cut && !after(l->sent_before_cut, tp->snd_una))
		l->sent_before_cut = 0;
}

static __always_inline __u32 load_word(struct __sk_buff *skb, __u32 offset)
{
	__be32 word = 0;
	bpf_skb_load_bytes(skb, offset, &word, sizeof word);
	return bpf_ntohl(word);
}

// hide_cut takes from an ACK what TCP could time across a cut: an old timestamp's echo, and selective ACKs of older bytes.
// TCP may then repeat bytes that have arrived. It never times a cumulative ACK that covers a repeated segment.
__noinline int hide_cut(struct __sk_buff *skb, __u32 tcp_offset, __u32 header_size, __u32 sent_before_cut, __u32 clock_offset)
{
	__u32 at = tcp_offset + sizeof(struct tcp_header), end = tcp_offset + header_size;
	__u32 ack = load_word(skb, tcp_offset + offsetof(struct tcp_header, ack));
	if (at + 12 <= end && load_word(skb, at) == TIMESTAMPS_OPTION) {
		__u32 echo = load_word(skb, at + 8), now = bpf_ktime_get_ns() / MILLISECOND + clock_offset;
		if (now - echo > STALE_ECHO_MS)
			replace_word(skb, tcp_offset, at + 8, echo, 0);
		at += 12;
	}
	if (load_word(skb, at) >> 8 != SACK_OPTION)
		return 0;
	at += 4;
	for (int block = 0; block < MOST_BLOCKS && at + 8 <= end; block++, at += 8) {
		__u32 from = load_word(skb, at), to = load_word(skb, at + 4);
		if (after(from, ack)) // TCP ignores a block that is left empty.
			replace_word(skb, tcp_offset, at, from, earlier(later(from, sent_before_cut), to));
	}
	return 0;
}

// hide_lost_syn_ack reports whether TCP may have a SYN-ACK. A repeated one echoes the first SYN's timestamp, which would
// make TCP wait three seconds after each early loss. Any connection to a host of the cluster may yet be claimed.
static __always_inline bool hide_lost_syn_ack(struct __sk_buff *skb, struct agent *agent, struct segment *s)
{
	if (!is_cluster_host(&s->tuple) && !(agent->has_pods && has_port(agent->named_ports, s->tuple.peer_port)))
		return true;
	__u32 at = s->tcp_offset + sizeof s->tcp;
	if (4 * (s->tcp.words >> 4) < sizeof s->tcp + 16 || load_word(skb, at) >> 16 != MSS_OPTION ||
	    (__u16)load_word(skb, at + 4) != (__u16)TIMESTAMPS_OPTION)
		return true;
	struct bpf_sock *sk = find_socket(skb, &s->tuple, true);
	if (!sk)
		return true;
	struct tcp_sock *tp = bpf_skc_to_tcp_sock(sk);
	__u32 echo = load_word(skb, at + 12), now = echo;
	bool has_repeated = tp && ((struct inet_connection_sock *)tp)->icsk_retransmits;
	if (tp && !counts_microseconds(tp))
		now = bpf_ktime_get_ns() / MILLISECOND + tp->tsoffset;
	bpf_sk_release(sk);
	if (now - echo < REPEATED_SYN_ACK_MS || now - echo > LONGEST_HANDSHAKE_MS)
		return true;
	replace_word(skb, s->tcp_offset, at + 12, echo, now - LONGEST_ROUND_TRIP_MS);
	return has_repeated; // Otherwise TCP would time its only SYN. It is about to repeat that, and gets another answer.
}
