// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// Signals carry asks and credit between the two kernels. Each is a segment of the connection itself, so it passes the same
// firewalls. It has no payload, and one experimental option (RFC 6994). Neither TCP sees it, and no other segment changes.

#pragma once

#include "packet.h"

#define OPTION_EXPERIMENT 253
#define EXPERIMENT 0x5f1a
#define SEGMENT_UNIT 4
#define LONGEST_LEAP (1 << 29) // No offset in a signal lies further ahead.
#define LATE_EPOCHS 8          // A signal is never overtaken by more returns of credit.

enum signal_flag {
	PING = 1, PONG = 2, ACK_NOW = 4, STARVED = 8,
	INTRODUCES = 16, SHARES_KEY = 32, // With either, the key is the author's own. See introduction.h.
	HOLD = 64, UNHOLD = 128,          // These pass the off switch on.
};

// can_signal reports whether the peer's key is known, or else may be done without.
static __always_inline bool can_signal(struct slot *slot)
{
	struct lanes *l = &slot->lanes;
	return l->their_key || (l->label && after(l->ready, slot->sent) && slot->mode != WATCHED && !(slot->events & (INTERCEPTED | RESERVED)));
}

static __always_inline __u16 epoch_of(__u64 word) { return word >> 32; }

// owner_of must be called after ready has been read. The agent clears the owner before it looks where a claim ends.
static __always_inline __u32 owner_of(struct lanes *l, __u32 ready)
{
	__u64 owner = FRESH(l->owner), label = FRESH(l->their_label);
	if (label >> 32 & LABEL_IS_NEW && after(ready, label))
		return 0;
	return owner >> 32 & OWNER_ENDS && after(ready, owner) ? 0 : owner >> 32 & ~OWNER_ENDS;
}

static __always_inline void compose(struct lanes *l, struct signal *s, __u32 flags)
{
	struct agent *agent = l->peers_mode ? find_agent() : NULL;
	if (agent && bpf_ktime_get_ns() <= agent->expires) // An absent agent's word on the mode may be out of date.
		flags |= l->peers_mode;
	// Whoever begins an epoch lowers the limit first, so the two are read in the other order.
	__u16 want_epoch = epoch_of(FRESH(l->credit)), credit_epoch = epoch_of(FRESH(l->their_want));
	__u64 gossip = FRESH(l->gossip);
	__u32 ready = __sync_fetch_and_add(&l->ready, 0);
	flags |= FRESH(l->label) << 8; // A new label precedes its epoch and its bytes, so it is read after those.
	__u32 their_key = FRESH(l->their_key);
	flags |= !their_key ? INTRODUCES : their_key == l->key ? SHARES_KEY : 0;
	*s = (struct signal){
		.kind = OPTION_EXPERIMENT, .length = sizeof *s, .experiment = bpf_htons(EXPERIMENT), .key = bpf_htonl(their_key ?: l->key),
		.ready = bpf_htonl(ready), .want = bpf_htonl(FRESH(l->limit[ASK])), .credit = bpf_htonl(FRESH(l->limit[CREDIT])),
		.want_epoch = bpf_htons(want_epoch), .credit_epoch = bpf_htons(credit_epoch),
		.segment = bpf_htons((l->segment + SEGMENT_UNIT - 1) / SEGMENT_UNIT), .flags = bpf_htons(flags),
		.gossip = {bpf_htonl(gossip >> 32), bpf_htonl(gossip)}, .owner = bpf_htonl(owner_of(l, ready)),
	};
}

// become_signal makes an ACK that is one byte out of date. So a TCP ignores it, if a firewall has removed the option.
__noinline int become_signal(struct __sk_buff *skb, __u32 link_header, __u32 number, __u32 flags)
{
	struct slot *slot = slot_at(number);
	if (!slot)
		return false;
	struct bare_segment s = {
		.tcp = {.seq = bpf_htonl(slot->sent), .ack = bpf_htonl(slot->last_ack[INGRESS] - 1), .window = bpf_htons(slot->last_window)},
	};
	s.tcp.words = sizeof s / 4 << 4;
	compose(&slot->lanes, &s.signal, flags);
	return rebuild(skb, link_header, slot, false, &s.tcp, sizeof s);
}

static __always_inline bool is_signal(struct __sk_buff *skb, struct segment *s)
{
	__be32 start = 0;
	if (s->tcp.words >> 4 != sizeof(struct bare_segment) / 4 || s->tcp_length != sizeof(struct bare_segment))
		return false;
	bpf_skb_load_bytes(skb, s->tcp_offset + sizeof s->tcp, &start, sizeof start);
	return start == bpf_htonl(OPTION_EXPERIMENT * 0x1000000u | sizeof(struct signal) << 16 | EXPERIMENT);
}

// advance_in_epoch is advance for a word with an epoch. It reports whether it has changed the word.
static __always_inline bool advance_in_epoch(__u64 *word, __u16 epoch, __u32 to)
{
	for (int try = 0; try < 3; try++) {
		__u64 was = FRESH(*word);
		if (epoch_of(was) != epoch || !after(to, was))
			break;
		if (__sync_val_compare_and_swap(word, was, (__u64)epoch << 32 | to) == was)
			return true;
	}
	return false;
}

// hear_want takes back any credit beyond the want if its epoch is new.
static __always_inline bool hear_want(struct lanes *l, __u16 epoch, __u32 want)
{
	if (l->knows_epoch && (__u16)(epoch_of(l->their_want) - epoch) < LATE_EPOCHS)
		return advance_in_epoch(&l->their_want, epoch, want);
	__u32 limit = FRESH(l->limit[CREDIT]);
	if (after(limit, want) && __sync_val_compare_and_swap(&l->limit[CREDIT], limit, want) == limit)
		__sync_fetch_and_add(&l->returned, limit - want);
	FRESH(l->their_want) = (__u64)epoch << 32 | want;
	l->knows_epoch = true;
	return true;
}

// hear_label holds what the program writes from now on, if the peer has a claim of which this host's agent may not know.
static __always_inline void hear_label(struct slot *slot, __u8 label)
{
	__u64 was = FRESH(slot->lanes.their_label), word = (__u64)(LABEL_IS_NEW | label) << 32 | FRESH(slot->written);
	if ((__s8)(label - (was >> 32)) <= 0 || !__sync_bool_compare_and_swap(&slot->lanes.their_label, was, word))
		return;
	if (FRESH(slot->mode) == WATCHED) {
		FRESH(slot->lanes.limit[SEND]) = slot->sent;
		FRESH(slot->mode) = SENDING;
	}
}

enum heard { FORGED = 16, NEWS = 32 }; // These go with the signal's flags.

// hear takes the signal at an offset in the packet.
__noinline int hear(struct __sk_buff *skb, __u32 offset, __u32 number)
{
	struct slot *slot = slot_at(number);
	struct signal s;
	if (!slot || bpf_skb_load_bytes(skb, offset, &s, sizeof s))
		return FORGED;
	struct lanes *l = &slot->lanes;
	__u32 ready = bpf_ntohl(s.ready), want = bpf_ntohl(s.want), credit = bpf_ntohl(s.credit);
	if (bpf_ntohl(s.key) != l->key || since(later(ready, want), slot->peer_seq) > LONGEST_LEAP || since(credit, slot->sent) > LONGEST_LEAP)
		return FORGED;
	if (bpf_ntohs(s.flags) & SHARES_KEY && can_signal(slot))
		__sync_val_compare_and_swap(&l->their_key, 0, l->key);
	hear_label(slot, bpf_ntohs(s.flags) >> 8);
	struct agent *agent = bpf_ntohs(s.flags) & (HOLD | UNHOLD) && !(slot->events & INTRODUCED) ? find_agent() : NULL;
	if (agent && bpf_ktime_get_ns() > agent->expires)
		agent->floor.unheld = (bpf_ntohs(s.flags) & UNHOLD) != 0;
	l->their_segment = SEGMENT_UNIT * bpf_ntohs(s.segment);
	l->their_gossip = (__u64)bpf_ntohl(s.gossip[0]) << 32 | bpf_ntohl(s.gossip[1]);
	advance(&l->their_ready, ready);
	__u64 owner = bpf_ntohl(s.owner), known = FRESH(l->their_owner);
	if (owner && (owner != known >> 32 || after(ready, known)))
		FRESH(l->their_owner) = owner << 32 | ready;
	bool news = hear_want(l, bpf_ntohs(s.want_epoch), want);
	news |= advance_in_epoch(&l->credit, bpf_ntohs(s.credit_epoch), credit);
	return (bpf_ntohs(s.flags) & (PING | PONG | ACK_NOW | STARVED)) | (news ? NEWS : 0);
}
