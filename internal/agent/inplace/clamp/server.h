// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Which host a server is on. A pod's address does not tell, nor does a host's second one, so the server's kernel says it in an
// option of the SYN-ACK. That holds for just one connection, and so cannot go out of date when an address moves.

#pragma once

#include "holdable.h"
#include "signal.h"

#define CHECK_BITS 12 // These are the low bits of a host option's value, and the host's number is the rest.
#define CHECK_MASK ((1 << CHECK_BITS) - 1)

struct host_option {
	__u8 kind, length;
	__be16 experiment;
	__be32 value;
};

static __always_inline bool has_port(__u64 *set, __be16 port)
{
	__u16 number = bpf_ntohs(port);
	return set[number / 64] >> number % 64 & 1;
}

static __always_inline bool is_in_cluster(__u32 *address, __be16 port)
{
	struct endpoint e = {.port = port};
	__builtin_memcpy(e.address, address, sizeof e.address);
	return bpf_map_lookup_elem(&cluster, &e);
}

struct request_sock {
	__u8 num_retrans;
} __attribute__((preserve_access_index));

// check_of is the same at both ends, unless they see different addresses or belong to different clusters.
static __always_inline __u32 check_of(struct agent *agent, struct tuple *t)
{
	__u32 sum = agent->cluster + t->local_port + t->peer_port;
	for (int word = 0; word < 4; word++)
		sum += bpf_ntohl(t->local[word]) + bpf_ntohl(t->peer[word]);
	return sum * 2654435761u >> (32 - CHECK_BITS);
}

// name_host adds the option to a SYN-ACK.
static __always_inline void name_host(struct __sk_buff *skb, __u32 link_header, struct agent *agent, struct segment *s)
{
	struct host_option option = {OPTION_EXPERIMENT, sizeof option, bpf_htons(EXPERIMENT)};
	__u32 header = 4 * (s->tcp.words >> 4), end = s->tcp_offset + header;
	if (bpf_skb_change_tail(skb, end + sizeof option, 0))
		return;
	option.value = bpf_htonl(agent->host << CHECK_BITS | check_of(agent, &s->tuple));
	bpf_skb_store_bytes(skb, end, &option, sizeof option, 0);

	__u32 checksum = s->tcp_offset + offsetof(struct tcp_header, check);
	__u8 words = s->tcp.words + (sizeof option / 4 << 4);
	bpf_skb_store_bytes(skb, s->tcp_offset + offsetof(struct tcp_header, words), &words, sizeof words, 0);
	bpf_l4_csum_replace(skb, checksum, bpf_htons(s->tcp.words << 8), bpf_htons(words << 8), 2);
	bpf_l4_csum_replace(skb, checksum, 0, sum_words(&option, sizeof option), 0);
	bpf_l4_csum_replace(skb, checksum, bpf_htons(header), bpf_htons(header + sizeof option), BPF_F_PSEUDO_HDR | 2);

	bool is_ipv4 = skb->protocol == bpf_htons(ETH_P_IP);
	__u32 length = end - link_header - (is_ipv4 ? 0 : sizeof(struct ipv6hdr));
	__be16 was = bpf_htons(length), now = bpf_htons(length + sizeof option);
	bpf_skb_store_bytes(skb, link_header + (is_ipv4 ? offsetof(struct iphdr, tot_len) : offsetof(struct ipv6hdr, payload_len)), &now, sizeof now, 0);
	if (is_ipv4)
		bpf_l3_csum_replace(skb, link_header + offsetof(struct iphdr, check), was, now, sizeof now);
}

// needs_name reports whether a SYN-ACK that leaves must name its host. A client's path may drop the option. So after two
// tries, or under SYN cookies, which count none, a host without pods leaves it plain, and sends a named copy ahead.
static __always_inline bool needs_name(struct __sk_buff *skb, struct agent *agent, struct segment *s)
{
	__u32 header = 4 * (s->tcp.words >> 4);
	if (!has_port(agent->named_ports, s->tuple.local_port) || s->tcp_offset + header != skb->len ||
	    header + sizeof(struct host_option) > sizeof s->tcp + MAX_OPTIONS || obstacle_in_segment(skb, s) == SIGNED)
		return false;
	if (agent->has_pods || is_in_cluster(s->tuple.local, OWN_ADDRESS))
		return agent->has_pods;
	struct bpf_sock *sk = skb->sk;
	struct request_sock *request = sk ? (void *)bpf_skc_to_tcp_request_sock(sk) : NULL;
	if (request && !request->num_retrans)
		return true;
	redirect_copy(skb, agent, 0, NAMED_SYN_ACK, skb->ifindex, 0);
	return false;
}

// note_server keeps with a socket what the SYN-ACK for it says. The option comes last.
static __always_inline void note_server(struct __sk_buff *skb, struct agent *agent, struct segment *s, struct bpf_sock *sk)
{
	struct host_option option;
	__u32 header = 4 * (s->tcp.words >> 4);
	if (header < sizeof s->tcp + sizeof option || bpf_skb_load_bytes(skb, s->tcp_offset + header - sizeof option, &option, sizeof option))
		return;
	if (option.kind != OPTION_EXPERIMENT || option.length != sizeof option || option.experiment != bpf_htons(EXPERIMENT))
		return;
	__u32 value = bpf_ntohl(option.value);
	if (!agent->has_pods && (value & CHECK_MASK) != check_of(agent, &s->tuple)) // Only a pod's addresses may be translated.
		return;
	struct server *server = bpf_sk_storage_get(&servers, sk, NULL, BPF_SK_STORAGE_GET_F_CREATE);
	if (server)
		*server = (struct server){.host = value >> CHECK_BITS, .check = value & CHECK_MASK};
}

static __always_inline struct server *server_of(void *sk) { return bpf_sk_storage_get(&servers, sk, NULL, 0); }

// name_server is not inlined, so that the object says how a server_info is laid out.
static __noinline void name_server(struct server_info *info, struct agent *agent, struct server *server)
{
	info->host = server->host;
	info->naming = server->check == check_of(agent, &info->outer) ? NAMED : MISNAMED;
}

// find_server is run on a packet that holds a server_info, and fills that in.
SEC("tc") int find_server(struct __sk_buff *skb)
{
	struct server_info info;
	struct agent *agent = find_agent();
	if (!agent || bpf_skb_load_bytes(skb, ETH_HLEN, &info, sizeof info))
		return 0;
	struct bpf_sock *sk = find_socket(skb, &info.tuple, false);
	if (sk) {
		struct tcp_sock *tp = bpf_skc_to_tcp_sock(sk);
		struct server *server = tp ? server_of(tp) : NULL;
		if (server)
			name_server(&info, agent, server);
		bpf_sk_release(sk);
	}
	return bpf_skb_store_bytes(skb, ETH_HLEN, &info, sizeof info, 0);
}
