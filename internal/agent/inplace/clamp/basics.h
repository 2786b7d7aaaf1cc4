// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Addresses and sequence numbers. Package external includes this file, caps.h, segment.h, tally.h, tcp.h and trickle.h, so generate it too after a change.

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

#define MILLISECOND 1000000ull
#define SECOND (1000 * MILLISECOND)

// FRESH reads or writes what another core may be using.
#define FRESH(x) (*(volatile typeof(x) *)&(x))

enum side { EGRESS, INGRESS, SIDES };

struct tuple {
	__u32 local[4], peer[4];
	__be16 local_port, peer_port;
};

struct endpoint {
	__u32 address[4];
	__be16 port;
	__u16 unused;
};

// In the map of the cluster, an address with port 0 is a host of the cluster. One with a port is where an agent or a coordinator listens.
// One with OWN_ADDRESS for its port is an address by which the others know this host. One with ALIAS is any host's further address.
enum special_port { ALIAS = 0xfffe, OWN_ADDRESS = 0xffff };

static __always_inline bool after(__u32 a, __u32 b) { return (__s32)(a - b) > 0; }

static __always_inline __u32 later(__u32 a, __u32 b) { return after(a, b) ? a : b; }

static __always_inline __u32 earlier(__u32 a, __u32 b) { return after(a, b) ? b : a; }

static __always_inline __s64 least(__s64 a, __s64 b) { return a < b ? a : b; }

static __always_inline __s64 most(__s64 a, __s64 b) { return a > b ? a : b; }

// since is how far a lies beyond b. It is negative if a comes first.
static __always_inline __s64 since(__u32 a, __u32 b) { return (__s32)(a - b); }

// advance moves a sequence number forwards only, although several cores may hold packets of one connection. It returns by how much.
static __always_inline __u32 advance(__u32 *seq, __u32 to)
{
	for (int try = 0; try < 3; try++) {
		__u32 was = FRESH(*seq);
		if (!after(to, was))
			break;
		if (__sync_val_compare_and_swap(seq, was, to) == was)
			return to - was;
	}
	return 0;
}
