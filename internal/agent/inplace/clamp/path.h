// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Whether a connection's packets pass the programs. A packet that goes around them cannot tell, so the socket is asked.
// path.go keeps the programs on the path.

#pragma once

#include "server.h"

#define LOOPBACK 1 // This is its index in every namespace.
#define REPORTED MAX_CONNS // A socket whose tag has this number has no slot, and the agent has been told so.
// A packet can be on its way while its connection is adopted, or wait for a neighbour's address. So this much proves nothing.
#define BYPASS_TOLERANCE 65536

static __always_inline __u32 outgoing_interface(struct tcp_sock *tp)
{
	struct dst_entry *route = ((struct sock *)tp)->sk_dst_cache;
	return route ? route->dev->ifindex : 0;
}

static __always_inline bool is_attached(struct tcp_sock *tp, __u32 index)
{
	return bpf_map_lookup_elem(&interfaces, &(struct interface){namespace_of(tp), index});
}

// is_unlisted takes 0 for an interface that is not known. It notes any other.
static __always_inline bool is_unlisted(struct tcp_sock *tp, __u32 index, __u32 *noted)
{
	if (!index)
		return false;
	*noted = index;
	return !is_attached(tp, index);
}

// obstacle_now also notes the interface that the connection uses.
static __always_inline enum obstacle obstacle_now(struct tcp_sock *tp, __u32 *interface)
{
	return is_unlisted(tp, outgoing_interface(tp), interface) ? UNLISTED_INTERFACE : obstacle_in_socket(tp);
}

// obstacle_to_adoption also asks where packets arrive, which the agent's own packets would later hide.
static __always_inline enum obstacle obstacle_to_adoption(struct tcp_sock *tp, __u32 *interface)
{
	struct sock *sk = (void *)tp;
	if (bpf_core_field_exists(sk->sk_rx_dst_ifindex) && is_unlisted(tp, sk->sk_rx_dst_ifindex, interface))
		return UNLISTED_INTERFACE;
	return obstacle_now(tp, interface) ?: obstacle_asked_for(tp);
}

// review_obstacle lets a connection go while it cannot be held, and takes it back afterwards.
static __always_inline void review_obstacle(struct slot *slot, struct tcp_sock *tp)
{
	if (slot->obstacle != SIGNED)
		slot->obstacle = obstacle_now(tp, &slot->interface) ?: slot->bypassed > BYPASS_TOLERANCE ? BYPASSED : NO_OBSTACLE;
}

static __always_inline bool is_cluster_host(struct tuple *t) { return is_in_cluster(t->peer, 0); }

enum listing { UNLISTED_SERVER, LISTED_SERVER, LISTED_PORT_ELSEWHERE };

// classify_server says whether connections to a server must be scheduled. The cluster's own links never are.
static __always_inline enum listing classify_server(struct agent *agent, struct tuple *t, struct server *named)
{
	if (!has_port(agent->ports, t->peer_port))
		return UNLISTED_SERVER;
	if (is_in_cluster(t->peer, t->peer_port))
		return UNLISTED_SERVER;
	if (named)
		return named->host == agent->host ? UNLISTED_SERVER : LISTED_SERVER;
	return is_cluster_host(t) ? LISTED_SERVER : LISTED_PORT_ELSEWHERE;
}

static __always_inline void report(struct agent *agent, struct miss *miss)
{
	if (bpf_map_push_elem(&misses, miss, 0) && miss->obstacle != UNKNOWN_HOST)
		__sync_fetch_and_add(&agent->unreported, 1);
}

// report_early reports a connection before its handshake ends, and only once if it has a socket here.
static __always_inline void report_early(struct agent *agent, struct bpf_sock *sk, struct tuple *t, enum obstacle obstacle)
{
	struct tag *tag = sk ? bpf_sk_storage_get(&tags, sk, NULL, BPF_SK_STORAGE_GET_F_CREATE) : NULL;
	if (tag && tag->number == REPORTED)
		return;
	if (tag)
		tag->number = REPORTED;
	report(agent, &(struct miss){.tuple = *t, .obstacle = obstacle});
}

// check_syn reports a connection that leaves for a listed server with addresses that no socket of this host has.
static __always_inline void check_syn(struct __sk_buff *skb, struct tuple *t)
{
	struct agent *agent = find_agent();
	if (!agent || agent->has_pods || classify_server(agent, t, NULL) != LISTED_SERVER) // With pods, the SYN-ACK tells.
		return;
	struct bpf_sock *sk = find_socket(skb, t, true);
	if (sk) {
		bpf_sk_release(sk);
		return;
	}
	sk = skb->sk;
	sk = sk ? bpf_sk_fullsock(sk) : NULL;
	if (!sk || sk->state == BPF_TCP_SYN_SENT) // Otherwise its program gave up while the SYN was queued.
		report_early(agent, sk, t, TRANSLATED);
}

// check_connected reports a connection to a listed port whose handshake has ended with no slot, whatever the cause.
static __always_inline void check_connected(struct sock *sk)
{
	struct agent *agent = find_agent();
	struct tcp_sock *tp = bpf_skc_to_tcp_sock(sk);
	__u32 number;
	if (!agent || !tp || !is_attached(tp, 0) || slot_of(sk, &number))
		return;
	struct tag *tag = bpf_sk_storage_get(&tags, sk, NULL, 0);
	struct miss miss = {.tuple = tuple_of(sk), .user = sk->sk_uid.val, .obstacle = UNKNOWN_HOST};
	struct server *named = server_of(sk);
	enum listing server = classify_server(agent, &miss.tuple, named);
	if (named && !has_port(agent->ports, miss.tuple.peer_port) && named->check != check_of(agent, &miss.tuple))
		server = LISTED_PORT_ELSEWHERE; // The agent looks up which port that has been translated to.
	if (server == UNLISTED_SERVER || outgoing_interface(tp) == LOOPBACK || (tag && tag->number == REPORTED))
		return;
	if (server == LISTED_SERVER)
		miss.obstacle = obstacle_now(tp, &miss.interface) ?: obstacle_asked_for(tp) ?: BYPASSED;
	report(agent, &miss);
}
