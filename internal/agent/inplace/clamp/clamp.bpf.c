//go:build ignore

// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// These programs lower the TCP window in the ACKs of chosen connections, and hold back the segments that pass a limit all
// the same. They queue and copy nothing.

#include "holdable.h"
#include "path.h"

#define STRIDE 12289 // It is odd, and scatters the slots that are taken one after another.
#define NEXT_PROGRAM -1 // TCX_NEXT, which leaves the packet to whatever else is attached.
#define REFUSE 2 // TCX_DROP. TCP learns of that at once, and keeps the segment as unsent.

#define MILLISECOND 1000000ull
#define SECOND (1000 * MILLISECOND)
#define FLOOR_STEP (10 * MILLISECOND)
#define FLOOR_DEPTH (200 * MILLISECOND)
#define ANSWER_PERIOD (100 * MILLISECOND) // This is shorter than the time between two of TCP's probes.
#define LEAST_STANDING 4096 // This lets a small request out whole.
#define HOP_LIMIT 64
#define TRICKLE 16384 // This many bytes a second may pass a limit on receiving.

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

// intercept gives a slot to a connection that this host is opening to a listed port, before it can move a byte. Its windows
// stay shut until the agent has seen it, or a program could do its work in connections that are too short to be seen.
// check_connected reports those that it leaves alone.
static __always_inline void intercept(struct __sk_buff *skb, struct segment *s)
{
	struct heartbeat *agent = find_heartbeat();
	if (!agent || classify_server(agent, &s->tuple) != LISTED_SERVER || obstacle_in_segment(skb, s))
		return;
	struct bpf_sock *sk = find_socket(skb, &s->tuple, true);
	if (!sk)
		return;
	struct tcp_sock *tp = bpf_skc_to_tcp_sock(sk);
	__u32 ack = bpf_ntohl(s->tcp.ack);
	__u32 interface = skb->ifindex;
	bool answers = tp && after(ack, tp->snd_una) && !after(ack, tp->write_seq) && !obstacle_now(tp, &interface);
	__u32 user = tp ? ((struct sock *)tp)->sk_uid.val : 0;
	__u32 number;
	struct slot *earlier = answers ? find_slot(&s->tuple, &number) : NULL;
	if (earlier) // TCP did not take the SYN-ACK before this one.
		wake_agent(earlier, number, GONE | ABANDONED);
	struct slot *slot = answers ? take_slot(agent, &number) : NULL;
	bool tagged = slot && tag_socket(sk, slot, number);
	if (answers && !tagged)
		report_early(agent, sk, &s->tuple, NO_SLOT);
	bpf_sk_release(sk);
	if (!slot)
		return;
	if (!tagged) {
		slot->taken = 0;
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
	slot->receive_window = slot->obstacle = slot->bypassed = 0;
	slot->interface = interface;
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
	if (tp) {
		record_unlocked(slot, tp, sk);
		notice_signature(skb, &s, slot, tp);
	}
	if (tp && is_ack && is_plausible(&s, slot, tp) && is_intact(skb, &s)) {
		if (slot->receive_window == WINDOW_REOPENED && after(s.end_seq, slot->peer_seq))
			slot->receive_window = WINDOW_OPEN;
		advance(&slot->peer_seq, s.end_seq);
		record_ack(slot, ack, ack + (bpf_ntohs(s.tcp.window) << slot->out.scale));
		events = s.tcp.flags & FIN ? FIN_SEEN : 0;
	}
	bpf_sk_release(sk);

	if (is_ack && is_limited(slot)) {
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
	if (!parse(skb, link_header, false, &s))
		return NEXT_PROGRAM;
	if ((s.tcp.flags & (SYN | RST | ACK)) == SYN) {
		check_syn(skb, &s.tuple);
		return NEXT_PROGRAM;
	}
	struct slot *slot = find_slot(&s.tuple, &number);
	struct heartbeat *agent = slot ? find_heartbeat() : NULL;
	if (!slot || !agent || s.tcp.flags & (SYN | RST))
		return NEXT_PROGRAM;

	struct bpf_sock *sk = skb->sk;
	struct tcp_sock *tp = sk ? bpf_skc_to_tcp_sock(sk) : NULL;
	if (!sk || !tp || sk->state == BPF_TCP_LISTEN) // A listener answers for a socket that has just ended.
		return NEXT_PROGRAM;
	record_unlocked(slot, tp, sk);
	notice_signature(skb, &s, slot, tp);
	slot->interface = skb->ifindex;
	if (slot->bypassed <= BYPASS_TOLERANCE || slot->obstacle) // Otherwise the agent has yet to hear of it.
		slot->bypassed = 0;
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
	if (is_limited(slot) && is_held(&s, slot)) {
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
	if (is_limited(slot) && (slot->mode == BOTH_WAYS || now > agent->expires)) {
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

SEC("tp_btf/inet_sock_set_state") int on_state(__u64 *arguments)
{
	struct sock *sk = (void *)arguments[0];
	__u32 from = arguments[1], to = arguments[2], number;
	if (from == BPF_TCP_SYN_SENT && to == BPF_TCP_ESTABLISHED) {
		check_connected(sk);
		return 0;
	}
	struct slot *slot = from == BPF_TCP_CLOSE || to == BPF_TCP_CLOSE ? slot_of(sk, &number) : NULL;
	struct tcp_sock *tp = slot ? bpf_skc_to_tcp_sock(sk) : NULL;
	if (!slot || !tp)
		return 0;
	if (from == BPF_TCP_CLOSE) { // The program may use its socket for another connection.
		wake_agent(slot, number, to == BPF_TCP_CLOSE ? GONE : GONE | ABANDONED);
		return 0;
	}
	record_program(slot, tp, tp->write_seq, from);
	review_obstacle(slot, tp);
	wake_agent(slot, number, is_shut_for_writing(from) && tp->snd_nxt == tp->write_seq ? GONE | FIN_SENT : GONE);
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
	if (icsk->icsk_retransmits && !wants_errors((void *)tp))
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
		if (is_new)
			slot->obstacle = obstacle_to_adoption(tp, &slot->interface);
		else
			review_obstacle(slot, tp);
		if (state == BPF_TCP_FIN_WAIT2 || (is_new && is_shut_for_writing(state) && after(slot->sent, slot->written)))
			__sync_fetch_and_or(&slot->events, FIN_SENT);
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
