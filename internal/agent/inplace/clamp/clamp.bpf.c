//go:build ignore

// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// These programs lower the TCP window in the ACKs of chosen connections, and hold back the segments that pass a limit all
// the same. They queue and copy nothing.
// layout.go mirrors the structures, and says what each field means.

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
#define STRIDE 12289 // It is odd, and scatters the slots that are taken one after another.
#define NEXT_PROGRAM -1 // TCX_NEXT, which leaves the packet to whatever else is attached.
#define REFUSE 2 // TCX_DROP. TCP learns of that at once, and keeps the segment as unsent.

#define WANTS_ERRORS (1ul << 9 | 1ul << 26) // INET_FLAGS_RECVERR and INET_FLAGS_RECVERR6

#define MILLISECOND 1000000ull
#define SECOND (1000 * MILLISECOND)
#define FLOOR_STEP (10 * MILLISECOND)
#define FLOOR_DEPTH (200 * MILLISECOND)
#define ANSWER_PERIOD (100 * MILLISECOND) // This is shorter than the time between two of TCP's probes.
#define LEAST_STANDING 4096 // This lets a small request out whole.
#define HOP_LIMIT 64
#define CHUNK 256 // A checksum is taken over so many bytes at a time.
#define TRICKLE 16384 // This many bytes a second may pass a limit on receiving.

enum mode { WATCHED, SENDING, BOTH_WAYS };
enum event { FIN_SENT = 1, FIN_SEEN = 2, GONE = 4, ABANDONED = 8, INTERCEPTED = 16 };
enum receive_window { WINDOW_OPEN, WINDOW_SHUT, WINDOW_REOPENED };
enum held { HELD_BYTES = 1, HELD_ACK = 2 };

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
	__u32 generation, receive_window, mss, unused;
	__u64 acked_total, received_total;
	__u64 memo[3];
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
	__u64 expires, floor, missed;
	__u32 connections, next_slot;
	__u64 ports[65536 / 64];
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

// No program reads the notes. They are here so that they last exactly as long as the slots do.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, 4 * MAX_CONNS);
	__type(key, __u32);
	__type(value, char[896]);
} notes SEC(".maps");

// The loader finds these fields in the running kernel by name.
struct sock_common {
	volatile __u8 skc_state;
} __attribute__((preserve_access_index));

struct sock {
	struct sock_common __sk_common;
	struct {
		__u32 val;
	} sk_uid;
} __attribute__((preserve_access_index));

struct inet_sock {
	unsigned long inet_flags;
} __attribute__((preserve_access_index));

struct inet_connection_sock {
	__u8 icsk_retransmits, icsk_backoff;
} __attribute__((preserve_access_index));

struct tcp_options_received {
	__u16 snd_wscale : 4, rcv_wscale : 4;
	__u16 mss_clamp;
} __attribute__((preserve_access_index));

struct tcp_sock {
	__u32 snd_una, snd_nxt, snd_wnd, write_seq, rcv_nxt, rcv_wnd, copied_seq;
	__u64 bytes_acked, bytes_received;
	__u16 advmss;
	struct tcp_options_received rx_opt;
} __attribute__((preserve_access_index));

enum { FIN = 1, SYN = 2, RST = 4, ACK = 16 };

struct tcp_header {
	__be16 source, dest;
	__be32 seq, ack;
	__u8 words, flags;
	__be16 window, check, urgent;
};

struct segment {
	struct tuple tuple;
	struct tcp_header tcp;
	__u32 tcp_offset, tcp_length, end_seq;
};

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

// parse reads a TCP segment's headers, and gives an IPv4 address its mapped IPv6 form.
static __always_inline bool parse(struct __sk_buff *skb, __u32 link_header, bool incoming, struct segment *s)
{
	__u32 *source = incoming ? s->tuple.peer : s->tuple.local;
	__u32 *dest = incoming ? s->tuple.local : s->tuple.peer;
	__u32 end = skb->len; // A packet over 64 KB has no length in its IP header.

	if (skb->protocol == bpf_htons(ETH_P_IP)) {
		struct iphdr ip;
		if (bpf_skb_load_bytes(skb, link_header, &ip, sizeof ip) || ip.protocol != IPPROTO_TCP || ip.frag_off & bpf_htons(0x1fff))
			return false;
		source[2] = dest[2] = bpf_htonl(0xffff);
		source[3] = ip.saddr;
		dest[3] = ip.daddr;
		s->tcp_offset = link_header + 4 * ip.ihl;
		if (ip.tot_len)
			end = link_header + bpf_ntohs(ip.tot_len);
	} else if (skb->protocol == bpf_htons(ETH_P_IPV6)) {
		struct ipv6hdr ip;
		if (bpf_skb_load_bytes(skb, link_header, &ip, sizeof ip))
			return false;
		__builtin_memcpy(source, &ip.saddr, 16);
		__builtin_memcpy(dest, &ip.daddr, 16);
		s->tcp_offset = link_header + sizeof ip;
		if (ip.payload_len)
			end = s->tcp_offset + bpf_ntohs(ip.payload_len);
		struct ipv6_opt_hdr options = {.nexthdr = ip.nexthdr};
		if (ip.nexthdr == IPPROTO_HOPOPTS && !bpf_skb_load_bytes(skb, s->tcp_offset, &options, sizeof options))
			s->tcp_offset += 8 * (options.hdrlen + 1);
		if (options.nexthdr != IPPROTO_TCP)
			return false;
	} else {
		return false;
	}
	if (bpf_skb_load_bytes(skb, s->tcp_offset, &s->tcp, sizeof s->tcp))
		return false;
	s->tuple.local_port = incoming ? s->tcp.dest : s->tcp.source;
	s->tuple.peer_port = incoming ? s->tcp.source : s->tcp.dest;
	s->tcp_length = end - s->tcp_offset;
	s->end_seq = bpf_ntohl(s->tcp.seq) + s->tcp_length - 4 * (s->tcp.words >> 4) + (s->tcp.flags & FIN);
	return true;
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

// find_socket returns a socket with just those addresses, which the caller must release.
static __always_inline struct bpf_sock *find_socket(struct __sk_buff *skb, struct tuple *t, bool connecting)
{
	struct bpf_sock_tuple key = {};
	struct bpf_sock *sk;

	if (!t->local[0] && !t->local[1] && t->local[2] == bpf_htonl(0xffff)) {
		key.ipv4.saddr = t->peer[3];
		key.ipv4.daddr = t->local[3];
		key.ipv4.sport = t->peer_port;
		key.ipv4.dport = t->local_port;
		sk = bpf_sk_lookup_tcp(skb, &key, sizeof key.ipv4, BPF_F_CURRENT_NETNS, 0);
	} else {
		__builtin_memcpy(key.ipv6.saddr, t->peer, 16);
		__builtin_memcpy(key.ipv6.daddr, t->local, 16);
		key.ipv6.sport = t->peer_port;
		key.ipv6.dport = t->local_port;
		sk = bpf_sk_lookup_tcp(skb, &key, sizeof key.ipv6, BPF_F_CURRENT_NETNS, 0);
	}
	if (sk && (sk->state == BPF_TCP_LISTEN || (sk->state == BPF_TCP_SYN_SENT) != connecting)) {
		bpf_sk_release(sk);
		return NULL;
	}
	return sk;
}

static __always_inline bool is_shut_for_writing(__u32 state)
{
	return 1 << state & (1 << BPF_TCP_FIN_WAIT1 | 1 << BPF_TCP_FIN_WAIT2 | 1 << BPF_TCP_CLOSING | 1 << BPF_TCP_LAST_ACK);
}

static __always_inline bool is_shut_for_reading(__u32 state)
{
	return 1 << state & (1 << BPF_TCP_CLOSE_WAIT | 1 << BPF_TCP_CLOSING | 1 << BPF_TCP_LAST_ACK);
}

// record_program notes how far the socket's program has written and read. A FIN is not a byte of its own.
static __always_inline void record_program(struct slot *slot, struct tcp_sock *tp, __u32 write_seq, __u32 state)
{
	advance(&slot->written, write_seq - is_shut_for_writing(state));
	advance(&slot->read, tp->copied_seq);
	slot->acked_total = tp->bytes_acked;
	slot->received_total = tp->bytes_received;
}

// record_unlocked is record_program for a socket that another core may be changing.
static __always_inline void record_unlocked(struct slot *slot, struct tcp_sock *tp, struct bpf_sock *sk)
{
	// A shutdown changes the state first and write_seq second, so they are read in the other order.
	__u32 write_seq = *(volatile __u32 *)&tp->write_seq;
	__u32 state = *(volatile __u32 *)&sk->state;
	if (state != BPF_TCP_CLOSE)
		record_program(slot, tp, write_seq, state);
}

// measure notes what the handshake has settled. It takes the largest segment that both ends allow, because TCP starts
// with smaller ones where the MTU is very large.
static __always_inline void measure(struct slot *slot, struct tcp_sock *tp)
{
	slot->out.scale = BPF_CORE_READ_BITFIELD(tp, rx_opt.snd_wscale);
	slot->in.scale = BPF_CORE_READ_BITFIELD(tp, rx_opt.rcv_wscale);
	slot->mss = tp->advmss < tp->rx_opt.mss_clamp ? tp->advmss : tp->rx_opt.mss_clamp;
	__u32 segment = slot->mss + (1 << (slot->out.scale > slot->in.scale ? slot->out.scale : slot->in.scale));
	slot->standing = segment > LEAST_STANDING ? segment : LEAST_STANDING;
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

// pay_floor raises a limit in the agent's stead. A connection that waits sends only a probe every 200 ms, so it is
// paid for that long at once.
static __always_inline void pay_floor(struct window *w, __u32 ack, struct slot *slot, struct heartbeat *agent, __u64 now)
{
	__u64 since = w->floor_paid_at > agent->expires ? w->floor_paid_at : agent->expires;
	if (now < since + FLOOR_STEP)
		return;
	w->floor_paid_at = now;
	__u64 unpaid = now - since < FLOOR_DEPTH ? now - since : FLOOR_DEPTH;
	__u64 floor = agent->floor / (agent->connections ?: 1);
	__u64 most = slot->standing + floor * FLOOR_DEPTH / SECOND;
	__u64 paid = floor * unpaid / SECOND;
	// Crowded connections would all have saved up for a segment at the same moment. So they draw lots for whole ones.
	if (floor * FLOOR_DEPTH / SECOND < slot->mss)
		paid = bpf_get_prandom_u32() % slot->mss < paid ? slot->mss : 0;
	__u64 room = later(w->limit, ack) - ack + paid;
	w->limit = later(w->limit, ack + (room < most ? room : most));
}

// may_trickle decides whether a receive window that has reached its limit stays open by one unit. TCP then sends that much
// with each probe, whereas behind a closed window it backs off for minutes. A program that writes little at a time
// could use the unit on every round trip, so what passes the limit is held to a rate.
static __always_inline bool may_trickle(struct window *w, __u32 ack, __u64 now)
{
	if (after(ack, w->limit) && after(ack, w->last_ack)) {
		__u64 from = w->paid_until > now ? w->paid_until : now;
		__u64 passed = ack - later(w->limit, w->last_ack);
		__u64 unit = 1 << w->scale;
		w->paid_until = from + (passed < unit ? passed : unit) * SECOND / TRICKLE;
	}
	return w->paid_until <= now + SECOND;
}

static __always_inline void lower_window(struct __sk_buff *skb, struct segment *s, __u32 units)
{
	if (units >= bpf_ntohs(s->tcp.window))
		return;
	__be16 window = bpf_htons(units);
	bpf_l4_csum_replace(skb, s->tcp_offset + offsetof(struct tcp_header, check), s->tcp.window, window, sizeof window);
	bpf_skb_store_bytes(skb, s->tcp_offset + offsetof(struct tcp_header, window), &window, sizeof window, 0);
}

static __always_inline void clamp_receiving(struct __sk_buff *skb, struct segment *s, struct window *w, __u64 now)
{
	__u32 ack = bpf_ntohl(s->tcp.ack);
	__u32 units = (later(*(volatile __u32 *)&w->limit, ack) - ack) >> w->scale;
	if (!units)
		units = may_trickle(w, ack, now);
	w->last_ack = ack;
	lower_window(skb, s, units);
}

// clamp_sending leaves the window open for more than the limit in two cases, and relies on is_held for those.
static __always_inline void clamp_sending(struct __sk_buff *skb, struct segment *s, struct slot *slot)
{
	struct window *w = &slot->out;
	__u32 ack = bpf_ntohl(s->tcp.ack);
	__u32 unit = 1 << w->scale;
	__u32 edge = *(volatile __u32 *)&w->limit;
	// Only a segment shows the program's next write.
	if (!after(slot->written, edge))
		edge = later(edge, slot->written + slot->mss + unit);
	__u32 units = (later(edge, ack) - ack) >> w->scale;
	// Behind a closed window TCP backs off for minutes. But it would try a large unit at once, and each segment that is held
	// shrinks its congestion window. So that stays closed for as long as the connection moves.
	if (!units)
		units = unit < slot->mss || ack == w->last_ack;
	w->last_ack = ack;
	lower_window(skb, s, units);
}

// is_held reports whether a segment has new bytes beyond the limit.
static __always_inline bool is_held(struct segment *s, struct slot *slot)
{
	__u32 end = s->end_seq - (s->tcp.flags & FIN);
	return after(end, slot->sent) && after(end, *(volatile __u32 *)&slot->out.limit);
}

static __always_inline struct heartbeat *find_heartbeat(void)
{
	__u32 only = 0;
	return bpf_map_lookup_elem(&heartbeat, &only);
}

static __always_inline __u16 fold(__u64 sum)
{
	for (int round = 0; round < 4; round++)
		sum = (sum >> 16) + (sum & 0xffff);
	return sum;
}

// is_intact checks a segment's checksum, which TCP has yet to do, unless the card or the kernel vouches for it.
static __always_inline bool is_intact(struct __sk_buff *skb, struct segment *s)
{
	if (skb->gso_size || bpf_csum_level(skb, BPF_CSUM_LEVEL_QUERY) >= 0)
		return true;
	__u64 sum = bpf_htonl(IPPROTO_TCP + s->tcp_length);
	for (int word = 0; word < 4; word++) // The prefix of a mapped address adds nothing to such a sum.
		sum += (__u64)s->tuple.local[word] + s->tuple.peer[word];
	if (s->tcp.check == fold(sum)) // It has crossed no wire, so its checksum was never completed.
		return true;
	for (__u32 done = 0; done < 65536; done += CHUNK) {
		__be32 chunk[CHUNK / 4] = {};
		__s64 length = (__s64)s->tcp_length - done;
		barrier_var(length); // The verifier must see the bounds on the very number that is passed.
		if (length <= 0)
			break;
		if (bpf_skb_load_bytes(skb, s->tcp_offset + done, chunk, length < CHUNK ? length : CHUNK))
			return false;
		sum += (__u32)bpf_csum_diff(NULL, 0, chunk, CHUNK, 0);
	}
	return fold(sum) == 0xffff;
}

// is_plausible applies TCP's own tests, so that a forged segment cannot come back as one that the agent repeats.
static __always_inline bool is_plausible(struct segment *s, struct slot *slot, struct tcp_sock *tp)
{
	__u32 seq = bpf_ntohl(s->tcp.seq);
	__u32 reach = tp->rcv_wnd + 65536;
	return !after(bpf_ntohl(s->tcp.ack), slot->sent) && !after(seq, tp->rcv_nxt + reach) && !after(tp->rcv_nxt - reach, seq);
}

static __always_inline __u64 sum_words(void *words, __u32 size) { return (__u32)bpf_csum_diff(NULL, 0, words, size, 0); }

// answer turns a segment that is held back into the peer's last ACK, and has that arrive. TCP would otherwise take its
// probes for unanswered, and soon end the connection.
static __always_inline void answer(struct __sk_buff *skb, __u32 link_header, struct slot *slot)
{
	struct tuple t = slot->tuple;
	__u64 ack_and_edge = slot->ack_and_edge;
	__u32 ack = ack_and_edge;
	__u32 units = (later(ack_and_edge >> 32, ack) - ack) >> slot->out.scale;
	struct tcp_header tcp = {
		.source = t.peer_port, .dest = t.local_port, .seq = bpf_htonl(slot->peer_seq), .ack = bpf_htonl(ack),
		.words = sizeof tcp / 4 << 4, .flags = ACK, .window = bpf_htons(units < 0xffff ? units : 0xffff),
	};
	tcp.check = ~fold(bpf_htonl(IPPROTO_TCP + sizeof tcp) + sum_words(&t, offsetof(struct tuple, local_port)) + sum_words(&tcp, sizeof tcp));

	__u8 own_address[ETH_ALEN];
	long failed = link_header && (bpf_skb_load_bytes(skb, ETH_ALEN, own_address, ETH_ALEN) || bpf_skb_store_bytes(skb, 0, own_address, ETH_ALEN, 0));
	if (skb->protocol == bpf_htons(ETH_P_IP)) {
		struct iphdr ip = {
			.version = 4, .ihl = sizeof ip / 4, .tot_len = bpf_htons(sizeof ip + sizeof tcp), .ttl = HOP_LIMIT, .protocol = IPPROTO_TCP,
		};
		ip.saddr = t.peer[3];
		ip.daddr = t.local[3];
		ip.check = ~fold(sum_words(&ip, sizeof ip));
		failed |= bpf_skb_store_bytes(skb, link_header, &ip, sizeof ip, 0) | bpf_skb_store_bytes(skb, link_header + sizeof ip, &tcp, sizeof tcp, 0);
	} else {
		struct ipv6hdr ip = {.version = 6, .payload_len = bpf_htons(sizeof tcp), .nexthdr = IPPROTO_TCP, .hop_limit = HOP_LIMIT};
		__builtin_memcpy(&ip.saddr, t.peer, 16);
		__builtin_memcpy(&ip.daddr, t.local, 16);
		failed |= bpf_skb_store_bytes(skb, link_header, &ip, sizeof ip, 0) | bpf_skb_store_bytes(skb, link_header + sizeof ip, &tcp, sizeof tcp, 0);
	}
	if (!failed)
		bpf_clone_redirect(skb, skb->ifindex, BPF_F_INGRESS);
}

// take_slot goes round the table as the agent does, so that a slot rests for as long as possible after it is freed.
static __always_inline struct slot *take_slot(struct heartbeat *agent, __u32 *number)
{
	for (int try = 0; try < 256; try++) {
		*number = __sync_fetch_and_add(&agent->next_slot, 1) * STRIDE % MAX_CONNS;
		struct slot *slot = bpf_map_lookup_elem(&slots, number);
		if (slot && !__sync_val_compare_and_swap(&slot->taken, 0, 1))
			return slot;
	}
	__sync_fetch_and_add(&agent->missed, 1);
	return NULL;
}

static __always_inline bool tag_socket(struct bpf_sock *sk, struct slot *slot, __u32 number)
{
	struct tag *tag = bpf_sk_storage_get(&tags, sk, NULL, BPF_SK_STORAGE_GET_F_CREATE);
	if (!tag)
		return false;
	tag->number = number;
	tag->generation = ++slot->generation;
	return true;
}

// is_listed reports whether connections to a server must be scheduled. The cluster's own links never are.
static __always_inline bool is_listed(struct heartbeat *agent, struct tuple *t)
{
	__u16 port = bpf_ntohs(t->peer_port);
	if (!(agent->ports[port / 64] >> port % 64 & 1))
		return false;
	struct endpoint server = {};
	__builtin_memcpy(server.address, t->peer, sizeof server.address);
	if (!bpf_map_lookup_elem(&cluster, &server))
		return false;
	server.port = t->peer_port;
	return !bpf_map_lookup_elem(&cluster, &server);
}

// intercept gives a slot to a connection that this host is opening to a listed port, before it can move a byte. Its windows
// stay shut until the agent has seen it, or a program could do its work in connections that are too short to be seen.
static __always_inline void intercept(struct __sk_buff *skb, struct segment *s)
{
	struct heartbeat *agent = find_heartbeat();
	if (!agent || !is_listed(agent, &s->tuple))
		return;
	struct bpf_sock *sk = find_socket(skb, &s->tuple, true);
	if (!sk)
		return;
	struct tcp_sock *tp = bpf_skc_to_tcp_sock(sk);
	__u32 ack = bpf_ntohl(s->tcp.ack);
	bool answers = tp && after(ack, tp->snd_una) && !after(ack, tp->write_seq);
	__u32 user = tp ? ((struct sock *)tp)->sk_uid.val : 0;
	__u32 number;
	struct slot *earlier = answers ? find_slot(&s->tuple, &number) : NULL;
	if (earlier) // TCP did not take the SYN-ACK before this one.
		wake_agent(earlier, number, GONE | ABANDONED);
	struct slot *slot = answers ? take_slot(agent, &number) : NULL;
	bool tagged = slot && tag_socket(sk, slot, number);
	bpf_sk_release(sk);
	if (!slot)
		return;
	if (!tagged) {
		slot->taken = 0;
		__sync_fetch_and_add(&agent->missed, 1);
		return;
	}

	__u64 now = bpf_ktime_get_ns();
	__u32 room = now > agent->expires ? LEAST_STANDING : 0;
	__u32 peer_seq = bpf_ntohl(s->tcp.seq) + 1;
	slot->out = slot->in = (struct window){.floor_paid_at = now};
	slot->in.paid_until = now + SECOND + FLOOR_DEPTH;
	slot->out.limit = ack + room;
	slot->in.limit = peer_seq + room;
	slot->ack_and_edge = (__u64)(ack + bpf_ntohs(s->tcp.window)) << 32 | ack;
	slot->written = slot->sent = slot->requested = ack;
	slot->peer_seq = slot->read = peer_seq;
	slot->events = slot->standing = 0;
	slot->receive_window = 0;
	slot->acked_total = slot->received_total = 0;
	slot->mode = BOTH_WAYS;
	slot->armed = 1;
	slot->user = user;
	slot->tuple = s->tuple;
	__sync_fetch_and_add(&agent->connections, 1);
	bpf_map_update_elem(&slot_numbers, &s->tuple, &number, BPF_ANY);
	lower_window(skb, s, room);
}

// ingress holds what this host sends.
static __always_inline int ingress(struct __sk_buff *skb, __u32 link_header)
{
	struct segment s = {};
	__u32 number;
	if (!parse(skb, link_header, true, &s))
		return NEXT_PROGRAM;
	struct slot *slot = find_slot(&s.tuple, &number);
	struct heartbeat *agent = slot ? find_heartbeat() : NULL;
	struct bpf_sock *sk = slot && agent ? find_socket(skb, &s.tuple, false) : NULL;
	if (!slot || !agent || !sk) {
		if ((s.tcp.flags & (SYN | RST | ACK)) == (SYN | ACK))
			intercept(skb, &s);
		return NEXT_PROGRAM;
	}
	struct tcp_sock *tp = bpf_skc_to_tcp_sock(sk);
	bool is_ack = (s.tcp.flags & (SYN | RST | ACK)) == ACK;
	__u32 ack = bpf_ntohl(s.tcp.ack);
	__u32 events = 0;
	if (tp)
		record_unlocked(slot, tp, sk);
	if (tp && is_ack && is_plausible(&s, slot, tp) && is_intact(skb, &s)) {
		if (slot->receive_window == WINDOW_REOPENED && after(s.end_seq, slot->peer_seq))
			slot->receive_window = WINDOW_OPEN;
		advance(&slot->peer_seq, s.end_seq);
		record_ack(slot, ack, ack + (bpf_ntohs(s.tcp.window) << slot->out.scale));
		events = s.tcp.flags & FIN ? FIN_SEEN : 0;
	}
	bpf_sk_release(sk);

	if (is_ack && slot->mode != WATCHED) {
		__u64 now = bpf_ktime_get_ns();
		pay_floor(&slot->out, slot->ack_and_edge, slot, agent, now);
		clamp_sending(skb, &s, slot);
	}
	wake_agent(slot, number, events);
	return NEXT_PROGRAM;
}

// egress sees a program's backlog, holds back what passes the limit on sending, and holds what this host receives while one of the two agents is absent.
static __always_inline int egress(struct __sk_buff *skb, __u32 link_header)
{
	struct segment s = {};
	__u32 number;
	struct slot *slot = parse(skb, link_header, false, &s) ? find_slot(&s.tuple, &number) : NULL;
	struct heartbeat *agent = slot ? find_heartbeat() : NULL;
	if (!slot || !agent || s.tcp.flags & (SYN | RST))
		return NEXT_PROGRAM;

	struct bpf_sock *sk = skb->sk;
	struct tcp_sock *tp = sk ? bpf_skc_to_tcp_sock(sk) : NULL;
	if (!sk || !tp || sk->state == BPF_TCP_LISTEN) // A listener answers for a socket that has just ended.
		return NEXT_PROGRAM;
	record_unlocked(slot, tp, sk);
	__u32 events = 0;
	if (!slot->standing) {
		measure(slot, tp);
		events |= INTERCEPTED;
	}
	if (!s.tcp.window)
		slot->receive_window = WINDOW_SHUT;
	else if (slot->receive_window == WINDOW_SHUT)
		slot->receive_window = WINDOW_REOPENED;

	__u32 ack = bpf_ntohl(s.tcp.ack);
	__u64 now = bpf_ktime_get_ns();
	if (slot->mode != WATCHED && is_held(&s, slot)) {
		pay_floor(&slot->out, slot->sent, slot, agent, now);
		if (is_held(&s, slot)) {
			__sync_fetch_and_or(&slot->out.held, ack == slot->in.last_ack ? HELD_BYTES : HELD_BYTES | HELD_ACK);
			wake_agent(slot, number, events);
			if (now >= slot->out.paid_until) {
				slot->out.paid_until = now + ANSWER_PERIOD;
				answer(skb, link_header, slot);
			}
			return REFUSE;
		}
	}
	advance(&slot->sent, s.end_seq);
	if (s.tcp.flags & FIN)
		events |= FIN_SENT;
	if (slot->out.held & HELD_ACK)
		__sync_fetch_and_and(&slot->out.held, ~HELD_ACK);
	if (slot->mode == BOTH_WAYS || (slot->mode == SENDING && now > agent->expires)) {
		pay_floor(&slot->in, ack, slot, agent, now);
		clamp_receiving(skb, &s, &slot->in, now);
	} else {
		slot->in.last_ack = ack;
		slot->in.limit = ack + slot->standing;
	}
	wake_agent(slot, number, events);
	return NEXT_PROGRAM;
}

SEC("tc") int on_ingress(struct __sk_buff *skb) { return ingress(skb, ETH_HLEN); }
SEC("tc") int on_egress(struct __sk_buff *skb) { return egress(skb, ETH_HLEN); }

// These two are for interfaces whose packets start with the IP header, such as tun, WireGuard and IP-in-IP.
SEC("tc") int on_ingress_ip(struct __sk_buff *skb) { return ingress(skb, 0); }
SEC("tc") int on_egress_ip(struct __sk_buff *skb) { return egress(skb, 0); }

// No packet tells how a connection has ended for its program, and no lookup finds the socket afterwards. So the next
// three programs run on TCP's tracepoints.

static __always_inline struct slot *slot_of(struct sock *sk, __u32 *number)
{
	struct tag *tag = bpf_sk_storage_get(&tags, sk, NULL, 0);
	if (!tag)
		return NULL;
	*number = tag->number;
	struct slot *slot = bpf_map_lookup_elem(&slots, number);
	return slot && slot->generation == tag->generation && !(slot->events & ABANDONED) ? slot : NULL;
}

SEC("tp_btf/inet_sock_set_state") int on_state(__u64 *arguments)
{
	struct sock *sk = (void *)arguments[0];
	__u32 from = arguments[1], to = arguments[2], number;
	struct slot *slot = from == BPF_TCP_CLOSE || to == BPF_TCP_CLOSE ? slot_of(sk, &number) : NULL;
	struct tcp_sock *tp = slot ? bpf_skc_to_tcp_sock(sk) : NULL;
	if (!slot || !tp)
		return 0;
	if (from == BPF_TCP_CLOSE) { // The program may use its socket for another connection.
		wake_agent(slot, number, to == BPF_TCP_CLOSE ? GONE : GONE | ABANDONED);
		return 0;
	}
	record_program(slot, tp, tp->write_seq, from);
	advance(&slot->peer_seq, tp->rcv_nxt);
	wake_agent(slot, number, GONE);
	return 0;
}

// on_read runs after each read of any TCP socket. A program can still read what had arrived when its connection ended.
SEC("tp_btf/tcp_rcv_space_adjust") int on_read(__u64 *arguments)
{
	struct sock *sk = (void *)arguments[0];
	__u32 number;
	struct slot *slot = sk->__sk_common.skc_state == BPF_TCP_CLOSE ? slot_of(sk, &number) : NULL;
	struct tcp_sock *tp = slot ? bpf_skc_to_tcp_sock(sk) : NULL;
	if (!slot || !tp || !tp->bytes_received) // A disconnect clears that, and moves copied_seq past what it discards.
		return 0;
	advance(&slot->read, tp->copied_seq);
	wake_agent(slot, number, GONE);
	return 0;
}

// on_destroy does not look at copied_seq, which TCP also moves past the bytes that it discards.
SEC("tp_btf/tcp_destroy_sock") int on_destroy(__u64 *arguments)
{
	__u32 number;
	struct slot *slot = slot_of((void *)arguments[0], &number);
	if (slot)
		wake_agent(slot, number, GONE | ABANDONED);
	return 0;
}

// describe is not inlined, so that the object says how a socket_info is laid out.
static __noinline void describe(struct socket_info *info, struct tcp_sock *tp)
{
	info->found = 1;
	info->rcv_nxt = tp->rcv_nxt;
	info->snd_una = tp->snd_una;
	struct inet_connection_sock *icsk = (void *)tp;
	if (icsk->icsk_retransmits && !(((struct inet_sock *)tp)->inet_flags & WANTS_ERRORS))
		info->backoff = icsk->icsk_backoff;
}

// inspect is run by the agent, on a packet that holds a socket_info. It fills that in, and brings the socket's slot up to
// date. A slot that the agent has just taken is seen by no other program yet.
SEC("tc") int inspect(struct __sk_buff *skb)
{
	struct socket_info info;
	__u32 number = skb->mark;
	struct slot *slot = bpf_map_lookup_elem(&slots, &number);
	if (!slot || bpf_skb_load_bytes(skb, ETH_HLEN, &info, sizeof info))
		return 0;
	struct bpf_sock *sk = find_socket(skb, &info.tuple, false);
	if (!sk) {
		if (!slot->standing) // Its handshake has never ended.
			__sync_fetch_and_or(&slot->events, GONE | ABANDONED);
		return 0;
	}
	struct tcp_sock *tp = bpf_skc_to_tcp_sock(sk);
	bool is_new = !slot->standing && slot->mode == WATCHED;
	if (tp) {
		__u32 state = sk->state;
		__u32 ack = tp->snd_una;
		if (is_new) {
			measure(slot, tp);
			slot->ack_and_edge = (__u64)ack << 32 | ack;
			slot->written = slot->sent = ack - 1;
			slot->peer_seq = slot->read = tp->copied_seq;
		}
		record_unlocked(slot, tp, sk);
		record_ack(slot, ack, ack + tp->snd_wnd);
		advance(&slot->sent, tp->snd_nxt);
		advance(&slot->peer_seq, tp->rcv_nxt);
		if (is_new && is_shut_for_writing(state) && after(slot->sent, slot->written))
			__sync_fetch_and_or(&slot->events, FIN_SENT);
		if (is_shut_for_reading(state))
			__sync_fetch_and_or(&slot->events, FIN_SEEN);
		if (!is_new || tag_socket(sk, slot, number))
			describe(&info, tp);
	}
	bpf_sk_release(sk);
	bpf_skb_store_bytes(skb, ETH_HLEN, &info, sizeof info, 0);
	return 0;
}

// inject is run by the agent, and has a packet arrive on the interface that its mark names. It then takes the same way
// as the peer's packets, through ingress and the firewall. The kernel takes off the Ethernet header where there is none.
SEC("tc") int inject(struct __sk_buff *skb)
{
	__u32 interface = skb->mark;
	skb->mark = 0;
	return bpf_clone_redirect(skb, interface, BPF_F_INGRESS);
}

char LICENSE[] SEC("license") = "Dual BSD/GPL";
