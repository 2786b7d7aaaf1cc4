//go:build ignore

// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// The program that looks at a socket's wait queue. It is attached to nothing: the agent runs it, with a question for a packet.

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>

// The loader finds these fields in the running kernel by name.
struct list_head {
	struct list_head *next;
} __attribute__((preserve_access_index));

struct socket_wq {
	struct wait_queue_head {
		struct list_head head;
	} __attribute__((preserve_access_index)) wait;
} __attribute__((preserve_access_index));

struct sock {
	struct socket_wq *sk_wq;
} __attribute__((preserve_access_index));

// has_none takes a bpf_sock_tuple of either size after an Ethernet header. It returns 1 if that socket exists, and its queue is empty.
SEC("tc") int has_none(struct __sk_buff *question)
{
	struct bpf_sock_tuple tuple;
	__u32 size = question->len == ETH_HLEN + sizeof tuple.ipv4 ? sizeof tuple.ipv4 : sizeof tuple.ipv6;
	if (bpf_skb_load_bytes(question, ETH_HLEN, &tuple, size))
		return 0;
	struct bpf_sock *found = bpf_sk_lookup_tcp(question, &tuple, size, BPF_F_CURRENT_NETNS, 0);
	if (!found)
		return 0;
	struct sock *sk = found->state == BPF_TCP_LISTEN ? NULL : (void *)bpf_skc_to_tcp_sock(found);
	struct socket_wq *queue = sk ? BPF_CORE_READ(sk, sk_wq) : NULL;
	int empty = queue && BPF_CORE_READ(queue, wait.head.next) == &queue->wait.head;
	bpf_sk_release(found);
	return empty;
}

char LICENSE[] SEC("license") = "Dual BSD/GPL";
