// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Catching the connections that this host opens to listed ports.

#pragma once

#include "heirs.h"
#include "lane.h"
#include "path.h"
#include "window.h"

// With no agent, TCP is shown so much room at first. That grants nothing, but has TCP try its request at once, and the floor then pays.
#define FIRST_REQUEST 4096
#define TWINS_WITHIN (100 * MILLISECOND)

// take_slot goes round the table as the agent does, so that a slot rests for as long as possible after it is freed.
static __always_inline struct slot *take_slot(struct agent *agent, __u32 *number)
{
	for (int try = 0; try < 256; try++) {
		*number = __sync_fetch_and_add(&agent->next_slot, 1) * STRIDE % MAX_CONNS;
		struct slot *slot = bpf_map_lookup_elem(&slots, number);
		if (slot && !__sync_val_compare_and_swap(&slot->taken, FREE_SLOT, TAKEN_SLOT))
			return slot;
	}
	return NULL;
}

// tag_socket decides between the kernel and the agent, who may both be taking a slot for one socket. The first to come keeps it.
static __always_inline bool tag_socket(struct bpf_sock *sk, struct slot *slot, __u32 number)
{
	__u64 *tag = bpf_sk_storage_get(&tags, sk, NULL, BPF_SK_STORAGE_GET_F_CREATE);
	if (!tag)
		return false;
	__u64 was = FRESH(*tag), generation = ++slot->generation;
	struct slot *rival = slot_at(was);
	if (rival && rival->generation == was >> 32 && (rival->events | slot->events) & (GUARDED | INTRODUCED) && !(rival->events & GONE) && was)
		return false;
	return __sync_bool_compare_and_swap(tag, was, generation << 32 | number);
}

// begin_watching takes up a socket at any point of its life. No other program sees the slot yet.
static __always_inline void begin_watching(struct slot *slot, struct tcp_sock *tp, struct bpf_sock *sk)
{
	__u32 ack = tp->snd_una;
	slot->ack_and_edge = (__u64)ack << 32 | ack;
	slot->written = slot->sent = ack - 1;
	slot->peer_seq = slot->read = tp->copied_seq;
	slot->expected = tp->rcv_nxt; // Old bytes must lie before this, or TCP would take them for new.
	record_unlocked(slot, tp, sk);
	record_ack(slot, ack, ack + tp->snd_wnd);
	begin_lanes(slot, slot->sent, slot->peer_seq);
	slot->user = ((struct sock *)tp)->sk_uid.val;
	measure(slot, tp);
	record_ready(slot);
	slot->obstacle = obstacle_to_adoption(tp, &slot->interface);
}

// is_twin reports whether a SYN-ACK is the plain one behind a named copy, which TCP may be taking on another core just now.
static __always_inline bool is_twin(struct slot *slot, struct segment *s)
{
	return slot->read == bpf_ntohl(s->tcp.seq) + 1 && bpf_ktime_get_ns() < slot->lanes.floor_paid_at[ASK] + TWINS_WITHIN;
}

// intercept gives a slot to a connection that this host is opening to a listed port or from a reserved one, before it can move a byte. Its windows
// stay shut until the agent has seen it, or a program could do its work in connections that are too short to be seen.
// check_connected reports those that it leaves alone.
static __always_inline void intercept(struct __sk_buff *skb, struct segment *s)
{
	struct agent *agent = find_agent();
	bool is_reserved = bpf_map_lookup_elem(&reserved, &s->tuple);
	if (!agent)
		return;
	// Any port that a pod dials may be a Service's, and lead to a listed one.
	if (!(is_reserved || agent->has_pods || has_port(agent->ports, s->tuple.peer_port) || has_port(agent->named_ports, s->tuple.peer_port)))
		return;
	struct bpf_sock *sk = find_socket(skb, &s->tuple, true);
	if (!sk)
		return;
	struct tcp_sock *tp = bpf_skc_to_tcp_sock(sk);
	__u32 ack = bpf_ntohl(s->tcp.ack);
	__u32 interface = skb->ifindex;
	bool answers = tp && after(ack, tp->snd_una) && !after(ack, tp->write_seq);
	if (answers)
		note_server(skb, agent, s, sk);
	answers = answers && (is_reserved || classify_server(agent, &s->tuple, server_of(sk)) == LISTED_SERVER);
	answers = answers && !obstacle_in_segment(skb, s) && !obstacle_now(tp, &interface);
	__u32 first_sent = tp ? tp->snd_una + 1 : 0; // A SYN may have bytes, which this SYN-ACK acknowledges too.
	__u64 namespace = tp ? namespace_of(tp) : 0;
	__u32 user = tp ? ((struct sock *)tp)->sk_uid.val : 0;
	__u64 cgroup = tp ? cgroup_of((struct sock *)tp) : 0;
	__u64 now = bpf_ktime_get_ns();
	__u32 number, room = now > agent->expires && !is_reserved ? FIRST_REQUEST : 0;
	struct slot *former = answers ? find_slot(&s->tuple, &number) : NULL;
	if (former && is_twin(former, s)) {
		bpf_sk_release(sk);
		if (is_limited(former))
			lower_window(skb, s, most(since(former->lanes.limit[SEND], ack), room));
		return;
	}
	if (former) // TCP did not take the SYN-ACK before this one.
		wake_agent(number, GONE | ABANDONED);
	struct slot *slot = answers ? take_slot(agent, &number) : NULL;
	bool tagged = slot && tag_socket(sk, slot, number);
	if (answers && !tagged)
		report_early(agent, sk, &s->tuple, NO_SLOT);
	bpf_sk_release(sk);
	if (!slot)
		return;
	if (!tagged) {
		slot->taken = FREE_SLOT;
		return;
	}

	__u32 peer_seq = bpf_ntohl(s->tcp.seq) + 1;
	slot->first[EGRESS] = first_sent;
	slot->first[INGRESS] = peer_seq;
	begin_lanes(slot, ack, peer_seq);
	slot->lanes.tenant = tenant_of(namespace, s->tuple.local, cgroup, user);
	slot->trickled_until = now + SECOND + FLOOR_DEPTH;
	slot->ack_and_edge = (__u64)(ack + bpf_ntohs(s->tcp.window)) << 32 | ack;
	slot->written = slot->sent = ack;
	slot->peer_seq = slot->read = peer_seq;
	slot->mss = 0;
	slot->events = is_reserved ? RESERVED : 0;
	__builtin_memset(slot->milestones, 0, sizeof slot->milestones);
	slot->receive_window = slot->obstacle = slot->bypassed = 0;
	slot->namespace = namespace;
	slot->interface = interface;
	slot->acked_total = slot->received_total = 0;
	slot->mode = BOTH_WAYS;
	slot->user = user;
	slot->cgroup = cgroup;
	slot->tuple = s->tuple;
	__sync_fetch_and_add(&agent->connections, 1);
	bpf_map_update_elem(&slot_numbers, &s->tuple, &number, BPF_ANY);
	if (room)
		__sync_lock_test_and_set(&slot->taken, UNSEEN_SLOT);
	if (is_limited(slot))
		lower_window(skb, s, room);
}
