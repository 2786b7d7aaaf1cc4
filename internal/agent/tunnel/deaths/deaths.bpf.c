//go:build ignore

// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// The program that notes which sockets were closed by the end of a process that was killed, or has failed, and which were not.

#include <stdbool.h>
#include <linux/bpf.h>
#include <linux/in6.h>
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "dying.h"

#define AF_INET6 10

// The loader finds these fields in the running kernel by name.
struct net {
	__u64 net_cookie;
} __attribute__((preserve_access_index));

struct sock {
	struct sock_common {
		__be32 skc_daddr;
		__be16 skc_dport;
		__u16 skc_num, skc_family;
		struct {
			struct net *net;
		} skc_net;
		struct in6_addr skc_v6_daddr;
	} __attribute__((preserve_access_index)) __sk_common;
} __attribute__((preserve_access_index));

struct socket_name {
	__u64 namespace;
	__u8 peer[4]; // These are the last bytes of its address.
	__u16 port, peer_port;
};

// A name is in the one that fits its latest socket. They are apart so that the many orderly closes push out no death.
struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 14);
	__type(key, struct socket_name);
	__type(value, bool);
} died SEC(".maps"), closed SEC(".maps");

static __always_inline void move(struct socket_name *name, void *from, void *to)
{
	if (bpf_map_lookup_elem(from, name))
		bpf_map_delete_elem(from, name);
	bpf_map_update_elem(to, name, &(bool){true}, BPF_ANY);
}

SEC("tp_btf/inet_sock_set_state") int note_death(__u64 *arguments)
{
	__u32 to = arguments[2];
	if (to != BPF_TCP_FIN_WAIT1 && to != BPF_TCP_LAST_ACK)
		return 0;
	struct sock_common *sk = &((struct sock *)arguments[0])->__sk_common;
	struct socket_name name = {.namespace = sk->skc_net.net->net_cookie, .port = sk->skc_num, .peer_port = bpf_ntohs(sk->skc_dport)};
	__be32 peer[4] = {0, 0, 0, sk->skc_daddr};
	if (sk->skc_family == AF_INET6 && bpf_core_field_exists(sk->skc_v6_daddr))
		bpf_core_read(peer, sizeof peer, &sk->skc_v6_daddr);
	__builtin_memcpy(name.peer, &peer[3], sizeof name.peer);
	if (is_dying())
		move(&name, &closed, &died);
	else
		move(&name, &died, &closed);
	return 0;
}

char LICENSE[] SEC("license") = "Dual BSD/GPL";
