// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// The maps that the programs and the agent share. layout.go mirrors the structures, and says what each field means.

#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#define MAX_CONNS 32768

enum mode { WATCHED, SENDING, BOTH_WAYS };
enum event { FIN_SENT = 1, FIN_SEEN = 2, GONE = 4, ABANDONED = 8, INTERCEPTED = 16, READS_HIDDEN = 32 };
enum receive_window { WINDOW_OPEN, WINDOW_SHUT, WINDOW_REOPENED };
enum held { HELD_BYTES = 1, HELD_ACK = 2 };
enum obstacle { NO_OBSTACLE, MULTIPATH, SIGNED, IPSEC, REPAIR, UNLISTED_INTERFACE, BYPASSED, TRANSLATED, NO_SLOT, UNKNOWN_HOST };

struct tuple {
	__u32 local[4], peer[4];
	__be16 local_port, peer_port;
};

struct window {
	__u64 floor_paid_at, paid_until;
	__u32 limit, scale, last_ack, held;
};

struct slot {
	__u64 ack_and_edge;
	struct window out, in;
	__u32 written, sent, peer_seq, read;
	__u32 events, mode, standing, requested, armed;
	__u32 taken, user;
	struct tuple tuple;
	__u32 generation, receive_window, mss, obstacle;
	__u64 acked_total, received_total;
	__u32 interface, bypassed;
	__u64 padding[2];
};

// A tag ties a socket to its slot. Addresses could not, since another connection may have them once this one is gone.
struct tag {
	__u32 number, generation;
};

struct endpoint {
	__u32 address[4];
	__be16 port;
	__u16 unused;
};

struct heartbeat {
	__u64 expires, floor, unreported, namespace;
	__u32 connections, next_slot;
	__u64 ports[65536 / 64];
};

struct miss {
	struct tuple tuple;
	__u32 user, obstacle, interface;
};

struct socket_info {
	struct tuple tuple;
	__u32 found, rcv_nxt, snd_una, backoff;
};

struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(max_entries, MAX_CONNS);
	__type(key, struct tuple);
	__type(value, __u32);
} slot_numbers SEC(".maps");

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(map_flags, BPF_F_MMAPABLE);
	__uint(max_entries, MAX_CONNS);
	__type(key, __u32);
	__type(value, struct slot);
} slots SEC(".maps");

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(map_flags, BPF_F_MMAPABLE);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, struct heartbeat);
} heartbeat SEC(".maps");

struct {
	__uint(type, BPF_MAP_TYPE_SK_STORAGE);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__type(key, int);
	__type(value, struct tag);
} tags SEC(".maps");

// An address with port 0 is a host of the cluster. One with a port is where an agent or a coordinator listens.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, 1 << 17);
	__type(key, struct endpoint);
	__type(value, __u8);
} cluster SEC(".maps");

// An armed slot puts its number here once, so there is room for all of them.
struct {
	__uint(type, BPF_MAP_TYPE_RINGBUF);
	__uint(max_entries, 32 * MAX_CONNS);
} wakeups SEC(".maps");

// The programs are attached to the interfaces with these indices.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(max_entries, 1024);
	__type(key, __u32);
	__type(value, __u8);
} interfaces SEC(".maps");

struct {
	__uint(type, BPF_MAP_TYPE_QUEUE);
	__uint(max_entries, 16384);
	__type(value, struct miss);
} misses SEC(".maps");

// No program reads the notes. They are here so that they last exactly as long as the slots do.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, 4 * MAX_CONNS);
	__type(key, __u32);
	__type(value, char[896]);
} notes SEC(".maps");

static __always_inline bool after(__u32 a, __u32 b) { return (__s32)(a - b) > 0; }

static __always_inline __u32 later(__u32 a, __u32 b) { return after(a, b) ? a : b; }

// advance moves a sequence number forwards only, although several cores may hold packets of one connection.
static __always_inline void advance(__u32 *seq, __u32 to)
{
	for (int try = 0; try < 4; try++) {
		__u32 was = *(volatile __u32 *)seq;
		if (!after(to, was) || __sync_val_compare_and_swap(seq, was, to) == was)
			return;
	}
}

// find_slot ignores a slot whose socket is gone, since its addresses may now be another connection's.
static __always_inline struct slot *find_slot(struct tuple *t, __u32 *number)
{
	__u32 *found = bpf_map_lookup_elem(&slot_numbers, t);
	if (!found)
		return NULL;
	*number = *found;
	struct slot *slot = bpf_map_lookup_elem(&slots, number);
	return slot && !(slot->events & GONE) ? slot : NULL;
}

// record_ack keeps the newest ACK. The swap is also a barrier: either this ACK meets the agent's new limit, or the
// agent finds this ACK and repeats it.
static __always_inline void record_ack(struct slot *slot, __u32 ack, __u32 edge)
{
	for (int try = 0; try < 4; try++) {
		__u64 was = *(volatile __u64 *)&slot->ack_and_edge;
		__u32 was_ack = was;
		if (after(was_ack, ack))
			return;
		__u64 widest = was_ack == ack ? later(edge, was >> 32) : edge;
		if (__sync_val_compare_and_swap(&slot->ack_and_edge, was, widest << 32 | ack) == was)
			return;
	}
}

static __always_inline void wake_agent(struct slot *slot, __u32 number, __u32 events)
{
	if (events)
		__sync_fetch_and_or(&slot->events, events);
	if ((events || after(slot->written, slot->requested)) && slot->armed && __sync_lock_test_and_set(&slot->armed, 0))
		bpf_ringbuf_output(&wakeups, &number, sizeof number, 0);
}

static __always_inline struct heartbeat *find_heartbeat(void)
{
	__u32 only = 0;
	return bpf_map_lookup_elem(&heartbeat, &only);
}

static __always_inline struct slot *slot_of(void *sk, __u32 *number)
{
	struct tag *tag = bpf_sk_storage_get(&tags, sk, NULL, 0);
	if (!tag)
		return NULL;
	*number = tag->number;
	struct slot *slot = bpf_map_lookup_elem(&slots, number);
	return slot && slot->generation == tag->generation && !(slot->events & ABANDONED) ? slot : NULL;
}
