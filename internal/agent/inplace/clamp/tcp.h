// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// The running kernel's view of a TCP socket, and how to find one.

#pragma once

#include "basics.h"

#define AF_INET 2
#define CONGESTION_NAME 16

// The loader finds these fields in the running kernel by name.
struct net {
	__u64 net_cookie;
} __attribute__((preserve_access_index));

struct net_device {
	int ifindex;
} __attribute__((preserve_access_index));

struct dst_entry {
	struct net_device *dev;
	void *xfrm;
} __attribute__((preserve_access_index));

struct sock_common {
	__be32 skc_daddr, skc_rcv_saddr;
	__be16 skc_dport;
	__u16 skc_num, skc_family;
	volatile __u8 skc_state;
	struct {
		struct net *net;
	} skc_net;
	struct in6_addr skc_v6_daddr, skc_v6_rcv_saddr;
	unsigned long skc_flags;
} __attribute__((preserve_access_index));

struct kernfs_node {
	__u64 id;
} __attribute__((preserve_access_index));

struct cgroup {
	struct kernfs_node *kn;
} __attribute__((preserve_access_index));

struct sock {
	struct sock_common __sk_common;
	struct dst_entry *sk_dst_cache;
	int sk_rx_dst_ifindex;
	__u16 sk_protocol;
	__u8 sk_shutdown;
	__u32 sk_max_ack_backlog;
	unsigned long sk_pacing_rate;
	struct {
		__u32 val;
	} sk_uid;
	struct {
		struct cgroup *cgroup;
	} sk_cgrp_data;
} __attribute__((preserve_access_index));

struct ipv6_pinfo {
	__u16 recverr : 1; // Linux 6.7 moved this to inet_flags.
} __attribute__((preserve_access_index));

struct inet_sock {
	struct ipv6_pinfo *pinet6;
	unsigned long inet_flags;
	__u8 recverr : 1; // Linux 6.6 moved this to inet_flags.
} __attribute__((preserve_access_index));

struct tcp_congestion_ops {
	char name[CONGESTION_NAME];
} __attribute__((preserve_access_index));

struct inet_connection_sock {
	struct tcp_congestion_ops *icsk_ca_ops;
	void *icsk_ulp_ops;
	__u8 icsk_retransmits, icsk_backoff;
	__u32 icsk_user_timeout;
} __attribute__((preserve_access_index));

struct tcp_options_received {
	__u16 snd_wscale : 4, rcv_wscale : 4;
} __attribute__((preserve_access_index));

struct minmax_sample {
	__u32 v;
} __attribute__((preserve_access_index));

struct minmax {
	struct minmax_sample s[3];
} __attribute__((preserve_access_index));

struct tcp_sock {
	struct minmax rtt_min;
	__u32 snd_una, snd_nxt, snd_wnd, snd_cwnd, write_seq, rcv_nxt, rcv_wnd, copied_seq, mss_cache, tsoffset;
	__u16 advmss;
	__u32 lost_out, retrans_out, max_window;
	__u64 bytes_acked, bytes_received;
	struct tcp_options_received rx_opt;
	__u8 repair : 1, tcp_usec_ts : 1;
	bool is_mptcp;
	void *md5sig_info, *ao_info;
} __attribute__((preserve_access_index));

// IS_SET tests a field that a kernel has only with some option, or in some versions.
#define IS_SET(field) (bpf_core_field_exists(field) && (field))
#define HAS_BIT(s, field) __builtin_preserve_field_info((s)->field, BPF_FIELD_EXISTS)

static __always_inline struct bpf_sock *look_up_socket(struct __sk_buff *skb, struct tuple *t, bool also_partial)
{
	struct bpf_sock_tuple key = {};
	typeof(bpf_sk_lookup_tcp) look_up = also_partial ? bpf_skc_lookup_tcp : bpf_sk_lookup_tcp;
	struct bpf_sock *sk;

	if (!t->local[0] && !t->local[1] && t->local[2] == bpf_htonl(0xffff)) {
		key.ipv4.saddr = t->peer[3];
		key.ipv4.daddr = t->local[3];
		key.ipv4.sport = t->peer_port;
		key.ipv4.dport = t->local_port;
		sk = look_up(skb, &key, sizeof key.ipv4, BPF_F_CURRENT_NETNS, 0);
	} else {
		__builtin_memcpy(key.ipv6.saddr, t->peer, 16);
		__builtin_memcpy(key.ipv6.daddr, t->local, 16);
		key.ipv6.sport = t->peer_port;
		key.ipv6.dport = t->local_port;
		sk = look_up(skb, &key, sizeof key.ipv6, BPF_F_CURRENT_NETNS, 0);
	}
	return sk;
}

// find_socket returns a socket with just those addresses, which the caller must release.
static __always_inline struct bpf_sock *find_socket(struct __sk_buff *skb, struct tuple *t, bool connecting)
{
	struct bpf_sock *sk = look_up_socket(skb, t, false);
	if (sk && (sk->state == BPF_TCP_LISTEN || (sk->state == BPF_TCP_SYN_SENT) != connecting)) {
		bpf_sk_release(sk);
		return NULL;
	}
	return sk;
}

static __always_inline struct tuple tuple_of(struct sock *sk)
{
	struct sock_common *common = &sk->__sk_common;
	struct tuple t = {.local_port = bpf_htons(common->skc_num), .peer_port = common->skc_dport};
	if (common->skc_family == AF_INET) {
		t.local[2] = t.peer[2] = bpf_htonl(0xffff);
		t.local[3] = common->skc_rcv_saddr;
		t.peer[3] = common->skc_daddr;
	} else if (bpf_core_field_exists(common->skc_v6_daddr)) {
		bpf_core_read(t.local, sizeof t.local, &common->skc_v6_rcv_saddr);
		bpf_core_read(t.peer, sizeof t.peer, &common->skc_v6_daddr);
	}
	return t;
}

static __always_inline __u64 namespace_of(struct tcp_sock *tp) { return ((struct sock *)tp)->__sk_common.skc_net.net->net_cookie; }

static __always_inline __u64 cgroup_of(struct sock *sk)
{
	return bpf_core_field_exists(sk->sk_cgrp_data.cgroup) ? sk->sk_cgrp_data.cgroup->kn->id : 0;
}

static __always_inline bool has_keys(struct tcp_sock *tp) { return IS_SET(tp->md5sig_info) || IS_SET(tp->ao_info); }
