// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// No packet tells how a connection has ended for its program, and no lookup finds the socket afterwards. So these programs
// run on TCP's tracepoints.

#pragma once

#include "../../tunnel/deaths/dying.h"
#include "guard.h"

#define SHUT_BOTH_WAYS 3

SEC("tp_btf/inet_sock_set_state") int on_state(__u64 *arguments)
{
	struct sock *sk = (void *)arguments[0];
	__u32 from = arguments[1], to = arguments[2], number;
	if (from == BPF_TCP_SYN_SENT && to == BPF_TCP_ESTABLISHED) {
		check_connected(sk);
		return 0;
	}
	bool shuts = is_shut_for_writing(to) && !is_shut_for_writing(from);
	struct slot *slot = from == BPF_TCP_CLOSE || to == BPF_TCP_CLOSE || shuts ? slot_of(sk, &number) : NULL;
	struct tcp_sock *tp = slot ? bpf_skc_to_tcp_sock(sk) : NULL;
	if (!slot || !tp)
		return 0;
	if (from == BPF_TCP_CLOSE) { // The program may use its socket for another connection.
		wake_agent(number, to == BPF_TCP_CLOSE ? GONE : GONE | ABANDONED);
		return 0;
	}
	record_program(slot, tp, tp->write_seq, from);
	if (shuts) { // In a pod that has lost its interface, no packet will show what the program has written.
		__sync_fetch_and_or(&slot->events, is_dying() ? WRITES_SHUT | WRITER_DIED : WRITES_SHUT);
		return 0;
	}
	review_obstacle(slot, tp);
	wake_agent(number, is_shut_for_writing(from) && tp->snd_nxt == tp->write_seq ? GONE | FIN_SENT : GONE);
	return 0;
}

// on_read runs after each read of any TCP socket. A program can still read what had arrived when its connection ended.
SEC("tp_btf/tcp_rcv_space_adjust") int on_read(__u64 *arguments)
{
	struct sock *sk = (void *)arguments[0];
	__u32 number;
	struct slot *slot = slot_of(sk, &number);
	struct tcp_sock *tp = slot ? bpf_skc_to_tcp_sock(sk) : NULL;
	if (!slot || !tp || !tp->bytes_received) // A disconnect clears that, and moves copied_seq past what it discards.
		return 0;
	advance(&slot->read, tp->copied_seq);
	pass_milestone(slot, number, READ, tp->copied_seq);
	if (sk->__sk_common.skc_state == BPF_TCP_CLOSE)
		wake_agent(number, GONE);
	return 0;
}

// end_predecessor takes a SYN or SYN-ACK of this host's own. The kernel can skip the tracepoints' programs, and a slot that has
// outlived its socket must not follow the next one with those addresses.
static __always_inline void end_predecessor(struct __sk_buff *skb, struct tuple *t)
{
	__u32 number;
	struct slot *slot = find_slot(t, &number);
	if (!slot || !slot->mss || slot->interface != skb->ifindex) // From another interface, a bound socket would not be found.
		return;
	struct bpf_sock *sk = find_socket(skb, t, false);
	if (sk)
		bpf_sk_release(sk);
	else
		wake_agent(number, GONE);
}

// end_by_own_reset takes a reset that leaves although its slot is not gone, so that on_state must have been skipped.
static __always_inline void end_by_own_reset(struct __sk_buff *skb, struct slot *slot, __u32 number)
{
	struct bpf_sock *sk = skb->sk;
	struct tcp_sock *tp = sk ? bpf_skc_to_tcp_sock(sk) : NULL;
	if (!sk || !tp || sk->state != BPF_TCP_CLOSE)
		return;
	if (!(slot->events & (WRITES_SHUT | FIN_SENT)))
		advance(&slot->written, tp->write_seq);
	wake_agent(number, ((struct sock *)tp)->sk_shutdown == SHUT_BOTH_WAYS ? GONE | ABANDONED : GONE);
}

// on_destroy does not look at copied_seq, which TCP also moves past the bytes that it discards.
SEC("tp_btf/tcp_destroy_sock") int on_destroy(__u64 *arguments)
{
	__u32 number;
	struct sock *sk = (void *)arguments[0];
	struct slot *slot = slot_of(sk, &number);
	if (!slot || free_unseen(slot, number))
		return 0;
	struct tcp_sock *tp = bpf_skc_to_tcp_sock(sk);
	if (tp && !(slot->events & (GONE | WRITES_SHUT | FIN_SENT))) // on_state was skipped, and no packet may have shown the last write.
		advance(&slot->written, tp->write_seq - (sk->__sk_common.skc_dport ? 0 : tp->max_window + 2)); // A disconnect adds that.
	*destroyed_at(slot) = bpf_ktime_get_ns();
	wake_agent(number, GONE | ABANDONED);
	return 0;
}
