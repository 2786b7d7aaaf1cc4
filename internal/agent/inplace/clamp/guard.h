// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// A server's kernel guards its own port against the connections that no claim has reached, because one of their agents is absent.
// Each client's kernel pays those its own floor, and only the server's can keep their sum within its port.
//
// A server cannot tell such a connection from one that must run free, such as a stranger's. So the client's kernel calls for the
// guard: while it holds a connection alone, it sends a copy of its ACK with an option ahead of that, ten times a second at most. A call
// is an ACK that TCP could have sent itself, so it harms no server, and its loss stalls nothing.
//
// The server's kernel then takes a slot, and holds the connection both ways. It pays the floor, from its gates' funds if its agent
// lives. A claim ends the guard. Otherwise it lapses once the connection moves with no calls, as after the client's off switch.
// See journal/decisions/a-server-guards-its-port.md.

#pragma once

#include "intercept.h"

#define CALL_PERIOD (100 * MILLISECOND)
#define GUARD_LASTS (5 * CALL_PERIOD)
#define MOST_GUARDS (MAX_CONNS / 4 * 3) // Calls have no key, so they must not take the slots that claims need.
#define NO_OPTIONS 0x01010101
#define TIMESTAMPS 0x0101080a

// The option's value is the connection's tenant, as caps.h names it.
struct guard_call {
	struct tcp_header tcp;
	__be32 timestamps[3]; // A server that has sent a SYN cookie finds the window's scale in these.
	struct host_option option;
};

// called_at is when the last call left a client, or reached a server.
static __always_inline __u64 *called_at(struct slot *slot) { return &slot->lanes.floor_paid_at[SEND]; }

// wants_guard goes by the server's mode if the agent has told that, and else by this host's.
static __always_inline bool wants_guard(struct agent *agent, struct slot *slot, __u64 now)
{
	__u32 mode = now <= agent->expires ? slot->lanes.peers_mode : 0;
	return slot->events & INTERCEPTED && is_limited(slot) && is_alone(agent, slot, now) && (mode ? mode & HOLD : !agent->floor.unheld);
}

// call_guard takes a segment that is about to leave. A server hears a call only once it has the socket, and the first may only make that.
__noinline int call_guard(struct __sk_buff *skb, __u32 link_header, __u32 number)
{
	struct agent *agent = find_agent();
	struct slot *slot = slot_at(number);
	__u64 now = bpf_ktime_get_ns();
	if (!agent || !slot || now < *called_at(slot) + CALL_PERIOD || !wants_guard(agent, slot, now))
		return 0;
	bool is_first = !*called_at(slot);
	*called_at(slot) = may_meet_listener(slot) ? 1 : now;
	if (is_first)
		send_copy(skb, link_header, number, GUARD_CALL, 0);
	return send_copy(skb, link_header, number, GUARD_CALL, 0);
}

// become_call keeps the segment's numbers, window and timestamps.
__noinline int become_call(struct __sk_buff *skb, __u32 link_header, __u32 number)
{
	struct slot *slot = slot_at(number);
	struct guard_call call = {};
	__u32 offset = link_header + ip_header_size(skb);
	if (!slot || bpf_skb_load_bytes(skb, offset, &call.tcp, sizeof call.tcp))
		return false;
	if (4 * (call.tcp.words >> 4) < offsetof(struct guard_call, option) ||
	    bpf_skb_load_bytes(skb, offset + sizeof call.tcp, call.timestamps, sizeof call.timestamps) || call.timestamps[0] != bpf_htonl(TIMESTAMPS))
		call.timestamps[0] = call.timestamps[1] = call.timestamps[2] = NO_OPTIONS;
	call.tcp.words = sizeof call / 4 << 4;
	call.tcp.check = call.tcp.urgent = 0;
	call.option = (struct host_option){OPTION_EXPERIMENT, sizeof call.option, bpf_htons(EXPERIMENT), bpf_htonl(slot->lanes.tenant)};
	return rebuild(skb, link_header, slot, false, &call.tcp, sizeof call);
}

// is_call also finds the call's tenant.
static __always_inline bool is_call(struct __sk_buff *skb, struct segment *s, __u32 *tenant)
{
	struct host_option option;
	if (s->tcp.flags != ACK || s->tcp.words >> 4 != sizeof(struct guard_call) / 4 || s->tcp_length != sizeof(struct guard_call) ||
	    bpf_skb_load_bytes(skb, s->tcp_offset + offsetof(struct guard_call, option), &option, sizeof option))
		return false;
	*tenant = bpf_ntohl(option.value);
	return option.kind == OPTION_EXPERIMENT && option.length == sizeof option && option.experiment == bpf_htons(EXPERIMENT);
}

static __always_inline __u32 take_for_socket(struct __sk_buff *skb, struct agent *agent, struct tcp_sock *tp, struct bpf_sock *sk, __u32 event)
{
	__u32 number;
	struct slot *slot = take_slot(agent, &number);
	if (!slot)
		return NO_LANE;
	slot->taken = CHANGING_SLOT;
	slot->mode = WATCHED;
	slot->events = event;
	slot->mss = slot->receive_window = slot->bypassed = 0;
	slot->cgroup = slot->first[EGRESS] = slot->first[INGRESS] = 0;
	__builtin_memset(slot->milestones, 0, sizeof slot->milestones);
	slot->namespace = namespace_of(tp);
	slot->interface = skb->ifindex;
	begin_watching(slot, tp, sk);
	// No signal tells the client's segment. This socket's own is no guide, since TCP cuts that to half of the client's small first window.
	__u32 unit = 1 << slot->scale[INGRESS];
	slot->lanes.their_segment = (tp->advmss + unit - 1) & -unit;
	if (!slot->obstacle && tag_socket(sk, slot, number))
		return number;
	slot->taken = FREE_SLOT;
	return NO_LANE;
}

// take_unasked returns the number of a new slot for the socket that a client's segment is for, or NO_LANE.
__noinline __u32 take_unasked(struct __sk_buff *skb, struct segment *s, __u32 event)
{
	struct agent *agent = find_agent();
	if (!agent || !s || agent->connections >= MOST_GUARDS)
		return NO_LANE;
	struct bpf_sock *sk = find_socket(skb, &s->tuple, false);
	if (!sk)
		return NO_LANE;
	struct tcp_sock *tp = bpf_skc_to_tcp_sock(sk);
	__u32 number = NO_LANE;
	if (tp && ((struct sock *)tp)->sk_max_ack_backlog && is_plausible(s, tp->snd_nxt, tp)) // Only an accepted socket has a backlog.
		number = take_for_socket(skb, agent, tp, sk, event);
	bpf_sk_release(sk);
	return number;
}

// publish_slot follows take_unasked.
static __always_inline int publish_slot(struct agent *agent, struct slot *slot, __u32 number, struct tuple *tuple)
{
	slot->tuple = *tuple;
	__sync_fetch_and_add(&agent->connections, 1);
	bpf_map_update_elem(&slot_numbers, &slot->tuple, &number, BPF_ANY);
	FRESH(slot->taken) = UNSEEN_SLOT;
	return wake_agent(number, 0);
}

// begin_guard takes a call for a connection that has no slot.
__noinline int begin_guard(struct __sk_buff *skb, struct segment *s, __u32 tenant)
{
	struct agent *agent = find_agent();
	if (!agent || !s || agent->floor.unheld || !has_port(agent->ports, s->tuple.local_port))
		return 0;
	__u32 number = take_unasked(skb, s, GUARDED);
	struct slot *slot = slot_at(number);
	if (!slot)
		return 0;
	slot->lanes.tenant = tenant;
	*called_at(slot) = bpf_ktime_get_ns();
	slot->mode = BOTH_WAYS;
	return publish_slot(agent, slot, number, &s->tuple);
}

// follow_guard takes a plausible segment of a guarded connection, before that is recorded. The client's kernel repeats ACKs with no
// call, so only a segment with news can show that the calls have ended.
__noinline int follow_guard(struct __sk_buff *skb, struct segment *s, __u32 number)
{
	struct slot *slot = slot_at(number);
	if (!slot || !s)
		return 0;
	__u64 now = bpf_ktime_get_ns();
	__u32 tenant;
	if (is_call(skb, s, &tenant)) {
		slot->lanes.tenant = tenant;
		*called_at(slot) = now;
		if (slot->events & GUARD_LAPSED)
			__sync_fetch_and_and(&slot->events, ~GUARD_LAPSED);
		return 0;
	}
	bool has_news = after(s->end_seq, slot->peer_seq) || after(bpf_ntohl(s->tcp.ack), slot->ack_and_edge);
	if (has_news && now > *called_at(slot) + GUARD_LASTS && !(slot->events & GUARD_LAPSED))
		wake_agent(number, GUARD_LAPSED);
	return 0;
}

// free_unseen takes the slot of a socket that is being destroyed. A guard counts nothing, so no agent needs to hear of its end.
static __always_inline bool free_unseen(struct slot *slot, __u32 number)
{
	struct agent *agent = find_agent();
	if (!agent || !(slot->events & GUARDED) || !__sync_bool_compare_and_swap(&slot->taken, UNSEEN_SLOT, CHANGING_SLOT))
		return false;
	free_slot(agent, slot, number);
	return true;
}
