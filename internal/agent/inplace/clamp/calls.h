// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// The programs that the agent runs, each on a packet of its own making.

#pragma once

#include "bbr.h"
#include "intercept.h"
#include "minimum.h"
#include "winding.h"

// describe is not inlined, so that the object says how a socket_info is laid out.
static __noinline void describe(struct socket_info *info, struct tcp_sock *tp)
{
	info->found = 1;
	info->rcv_nxt = tp->rcv_nxt;
	info->snd_una = tp->snd_una;
	info->bbr_misled = is_bbr_misled(tp);
	info->accepted = ((struct sock *)tp)->sk_max_ack_backlog; // It keeps that of its listener.
	struct inet_connection_sock *icsk = (void *)tp;
	if (icsk->icsk_retransmits && !wants_errors((void *)tp))
		info->backoff = icsk->icsk_backoff;
}

// inspect is run on a packet that holds a socket_info. It fills that in, and brings the socket's slot up to
// date. A slot that the agent has just taken is seen by no other program yet.
SEC("tc") int inspect(struct __sk_buff *skb)
{
	struct socket_info info;
	__u32 number = skb->mark;
	struct slot *slot = bpf_map_lookup_elem(&slots, &number);
	if (!slot || bpf_skb_load_bytes(skb, ETH_HLEN, &info, sizeof info))
		return 0;
	struct bpf_sock *sk = find_socket(skb, &info.tuple, false);
	if (!sk) {
		if (!slot->mss) // Its handshake has never ended.
			__sync_fetch_and_or(&slot->events, GONE | ABANDONED);
		info.handshaking = is_handshaking(skb, &info.tuple);
		bpf_skb_store_bytes(skb, ETH_HLEN, &info, sizeof info, 0);
		return 0;
	}
	struct tcp_sock *tp = bpf_skc_to_tcp_sock(sk);
	bool is_new = !slot->mss && slot->mode == WATCHED;
	if (tp) {
		__u32 state = sk->state;
		if (is_new) {
			begin_watching(slot, tp, sk);
		} else {
			__u32 ack = tp->snd_una;
			record_unlocked(slot, tp, sk);
			record_ack(slot, ack, ack + tp->snd_wnd);
			if (slot->mss)
				measure(slot, tp);
			record_ready(slot);
			review_obstacle(slot, tp);
		}
		if (state == BPF_TCP_FIN_WAIT2 || (is_new && is_shut_for_writing(state) && after(slot->sent, slot->written)))
			__sync_fetch_and_or(&slot->events, FIN_SENT);
		if (!is_new || tag_socket(sk, slot, number))
			describe(&info, tp);
		else // The kernel is taking the socket just now.
			info.handshaking = true;
	}
	bpf_sk_release(sk);
	bpf_skb_store_bytes(skb, ETH_HLEN, &info, sizeof info, 0);
	return 0;
}

// inject has a packet arrive on the interface that its mark names. It then takes the same way
// as the peer's packets, through ingress and the firewall. The kernel takes off the Ethernet header where there is none.
SEC("tc") int inject(struct __sk_buff *skb)
{
	__u32 interface = skb->mark;
	struct agent *agent = find_agent();
	if (!agent)
		return 0;
	skb->mark = 0;
	set_purpose(skb, agent, 0, AS_IT_IS);
	return bpf_clone_redirect(skb, interface, BPF_F_INGRESS);
}

// These go with the slot's number.
enum prompt_option {
	PROMPT_NARROW = 1 << 16, PROMPT_PING = 1 << 17, PROMPT_ACK = 1 << 18, PROMPT_SILENT = 1 << 19, PROMPT_RETRY = 1 << 20,
	PROMPT_OWN_ACK = 1 << 21, PROMPT_PEERS_ACK = 1 << 22, // With these, prompt only repeats that end's last ACK.
};

// prompt does what the connection's next packet would, and brings TCP's window up to date. TCP does its sending during the call.
SEC("tc") int prompt(struct __sk_buff *skb)
{
	__u32 options = skb->mark, number = options % MAX_CONNS;
	struct slot *slot = slot_at(number);
	skb->mark = 0;
	if (!slot || !slot->mss || slot->events & GONE)
		return 0;
	if (options & PROMPT_OWN_ACK && slot->addressed)
		send_copy(skb, ETH_HLEN, number, OWN_WINDOW, 0);
	// Behind a window that the peer has shut, TCP's time-out runs from the last ACK.
	if (options & PROMPT_PEERS_ACK && repeated_window(slot, number, FRESH(slot->ack_and_edge)))
		send_copy(skb, ETH_HLEN, number, WINDOW_UPDATE, 0);
	if (options & (PROMPT_OWN_ACK | PROMPT_PEERS_ACK))
		return 0;
	if (slot->held & HELD_UNSEEN)
		__sync_fetch_and_and(&slot->held, ~HELD_UNSEEN);
	struct tuple tuple = slot->tuple;
	struct bpf_sock *sk = find_socket(skb, &tuple, false);
	if (!sk)
		return 0;
	struct tcp_sock *tp = bpf_skc_to_tcp_sock(sk);
	__u32 known_edge = 0, backoff = 0;
	bool retries = tp && options & PROMPT_RETRY && (tp->snd_nxt != slot->sent || tp->lost_out > tp->retrans_out);
	if (tp) {
		record_unlocked(slot, tp, sk);
		measure(slot, tp);
		known_edge = FRESH(tp->snd_una);
		known_edge += FRESH(tp->snd_wnd);
		backoff = backoff_of(tp);
	}
	bpf_sk_release(sk);
	if (enlist(number))
		wind(skb);
	if (!(options & PROMPT_SILENT))
		pump(skb, ETH_HLEN, number, (options & PROMPT_PING ? PING : 0) | (options & PROMPT_ACK ? ACK_NOW : 0), true);
	__u64 newest = FRESH(slot->ack_and_edge);
	__u32 edge = newest + (repeated_window(slot, number, newest) << slot->scale[EGRESS]);
	bool narrower = options & PROMPT_NARROW && after(known_edge, edge);
	if (is_limited(slot) && has_one_unit(slot, newest)) {
		if (known_edge == edge && !backoff) // Each ACK starts the persist timer anew.
			return 0;
		if (backoff) // A wide window ends that. TCP tries a segment, which is held.
			send_copy(skb, ETH_HLEN, number, WHOLE_WINDOW, 0);
		narrower = true;
	} else if (backoff) {
		keep_probing(skb, ETH_HLEN, number);
	}
	if (narrower || after(edge, known_edge) || slot->held & HELD_BYTES || (retries && edge != (__u32)newest))
		show_window(skb, ETH_HLEN, slot, number, narrower);
	return 0;
}

// write_signal puts a connection's signal into the packet, for the agent to relay.
SEC("tc") int write_signal(struct __sk_buff *skb)
{
	struct slot *slot = slot_at(skb->mark);
	struct signal s;
	if (!slot)
		return 0;
	compose(&slot->lanes, &s, 0);
	return bpf_skb_store_bytes(skb, ETH_HLEN, &s, sizeof s, 0);
}

// read_signal takes a signal that the agents have relayed, and sets the packet's first byte if that was news.
SEC("tc") int read_signal(struct __sk_buff *skb)
{
	bool news = hear(skb, ETH_HLEN, skb->mark) & NEWS;
	return bpf_skb_store_bytes(skb, 0, &news, sizeof news, 0);
}
