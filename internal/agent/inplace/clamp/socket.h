// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Reading a socket of the running kernel.

#pragma once

#include "state.h"
#include "tcp.h"

#define SOCK_DONE (1ul << 1) // TCP has taken the peer's FIN.
#define LEAST_REACH 16384
#define REACH_MICROSECONDS 2048
#define MOST_REACH (32 << 20)

// is_handshaking reports whether a listener has answered the connection's SYN, and has yet to make its socket.
static __always_inline bool is_handshaking(struct __sk_buff *skb, struct tuple *t)
{
	struct bpf_sock *sk = look_up_socket(skb, t, true);
	if (!sk)
		return false;
	__u32 state = sk->state;
	bpf_sk_release(sk);
	return state == BPF_TCP_NEW_SYN_RECV;
}

static __always_inline bool is_shut_for_writing(__u32 state)
{
	return 1 << state & (1 << BPF_TCP_FIN_WAIT1 | 1 << BPF_TCP_FIN_WAIT2 | 1 << BPF_TCP_CLOSING | 1 << BPF_TCP_LAST_ACK);
}

// wants_errors reports whether the socket has IP_RECVERR or IPV6_RECVERR.
static __always_inline bool wants_errors(struct inet_sock *inet)
{
	const int recverr = 9, recverr6 = 26; // INET_FLAGS_RECVERR and INET_FLAGS_RECVERR6
	if (bpf_core_field_exists(inet->inet_flags) && inet->inet_flags & (1ul << recverr | 1ul << recverr6))
		return true;
	if (HAS_BIT(inet, recverr) && BPF_CORE_READ_BITFIELD_PROBED(inet, recverr))
		return true;
	struct ipv6_pinfo *ipv6 = bpf_core_field_exists(inet->pinet6) ? inet->pinet6 : NULL;
	return HAS_BIT(ipv6, recverr) && ipv6 && BPF_CORE_READ_BITFIELD_PROBED(ipv6, recverr);
}

static __always_inline __u32 backoff_of(struct tcp_sock *tp) { return ((struct inet_connection_sock *)tp)->icsk_backoff; }

// counts_microseconds reports whether the socket's timestamps do.
static __always_inline bool counts_microseconds(struct tcp_sock *tp)
{
	return HAS_BIT(tp, tcp_usec_ts) && BPF_CORE_READ_BITFIELD_PROBED(tp, tcp_usec_ts);
}

// record_progress notes what TCP has sent and received. The packets have normally told all of that already. But the fate
// of a connection's bytes must be known even if its packets go around the programs.
static __always_inline void record_progress(struct slot *slot, struct tcp_sock *tp)
{
	__u32 sent = tp->snd_nxt, ack = tp->snd_una;
	bool has_fin = ((struct sock *)tp)->__sk_common.skc_flags & SOCK_DONE;
	barrier(); // The slot is read after the socket, and the numbers after the event that they go with.
	__u32 allowed = later(slot->sent, slot->lanes.limit[SEND]);
	if (slot->mode != WATCHED && after(sent, allowed))
		slot->bypassed += sent - allowed;
	advance(&slot->sent, sent);
	if (after(ack, slot->ack_and_edge))
		record_ack(slot, ack, ack + tp->snd_wnd);
	advance(&slot->peer_seq, tp->rcv_nxt);
	__u32 events = (has_fin ? FIN_SEEN | FIN_TAKEN : 0) | (((struct inet_connection_sock *)tp)->icsk_ulp_ops ? READS_HIDDEN : 0);
	if (events & ~slot->events)
		__sync_fetch_and_or(&slot->events, events);
}

// record_program notes how far the socket's program has written and read. A FIN is not a byte of its own.
static __always_inline void record_program(struct slot *slot, struct tcp_sock *tp, __u32 write_seq, __u32 state)
{
	advance(&slot->written, write_seq - is_shut_for_writing(state));
	advance(&slot->read, tp->copied_seq);
	slot->acked_total = tp->bytes_acked;
	slot->received_total = tp->bytes_received;
	record_progress(slot, tp);
}

// measure notes the sizes in which TCP sends. They change with the path, and with the widest window that it has seen.
static __always_inline void measure(struct slot *slot, struct tcp_sock *tp)
{
	if (!slot->mss) {
		slot->scale[EGRESS] = BPF_CORE_READ_BITFIELD(tp, rx_opt.snd_wscale);
		slot->scale[INGRESS] = BPF_CORE_READ_BITFIELD(tp, rx_opt.rcv_wscale);
	}
	__u32 mss = tp->mss_cache ?: 1, unit = 1 << slot->scale[EGRESS];
	slot->lanes.segment = (mss + unit - 1) & -unit;
	__u64 rate = ((struct sock *)tp)->sk_pacing_rate >> 10, round_trip = tp->rtt_min.s[0].v;
	__u64 span = REACH_MICROSECONDS + (round_trip < 1000000 ? round_trip : 0); // It is all ones until TCP has a sample.
	struct agent *agent = find_agent();
	slot->reach = least((agent ? (__u64)agent->reach : 0) + LEAST_REACH + 2 * mss + (least(rate, MOST_REACH) * span >> 10), MOST_REACH);
	struct inet_connection_sock *icsk = (void *)tp;
	slot->impatient = icsk->icsk_user_timeout || (icsk->icsk_backoff && tp->snd_una != tp->snd_nxt);
	slot->mss = mss;
}

// record_ready notes how far TCP would soon send if it had the grants. Any more would lie unused, and keep the ports idle.
static __always_inline void record_ready(struct slot *slot)
{
	advance(&slot->lanes.ready, earlier(earlier(slot->written, slot->ack_and_edge >> 32), slot->sent + slot->reach));
}

// record_unlocked is record_program for a socket that another core may be changing.
static __always_inline void record_unlocked(struct slot *slot, struct tcp_sock *tp, struct bpf_sock *sk)
{
	// A shutdown changes the state first and write_seq second, so they are read in the other order.
	__u32 write_seq = *(volatile __u32 *)&tp->write_seq;
	__u32 state = *(volatile __u32 *)&sk->state;
	if (state != BPF_TCP_CLOSE)
		record_program(slot, tp, write_seq, state);
}
