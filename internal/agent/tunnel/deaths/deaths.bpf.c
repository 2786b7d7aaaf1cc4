//go:build ignore

// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0
//
// The program that notes which sockets were closed by the end of a process that was killed, or has failed, and which were not.

#include <stdbool.h>
#include <linux/bpf.h>
#include <linux/in6.h>
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "dying.h"

#define AF_INET6 10
#define SIGINT 2
#define SIGTERM 15
#define SIG_IGN 1
#define SIGNAL_OF_STATUS 0x7f
#define MAX_LEVELS 8

// The loader finds these fields in the running kernel by name.
struct net {
	__u64 net_cookie;
} __attribute__((preserve_access_index));

struct sock {
	struct sock_common {
		__be32 skc_daddr;
		__be16 skc_dport;
		__u16 skc_num, skc_family;
		struct {
			struct net *net;
		} skc_net;
		struct in6_addr skc_v6_daddr;
	} __attribute__((preserve_access_index)) __sk_common;
} __attribute__((preserve_access_index));

struct pid_namespace {
	struct {
		unsigned int inum;
	} ns;
} __attribute__((preserve_access_index));

struct upid {
	int nr;
	struct pid_namespace *ns;
};

struct pid {
	unsigned int level;
	struct upid numbers[];
} __attribute__((preserve_access_index));

struct sighand_struct {
	struct k_sigaction {
		struct {
			void *sa_handler;
		} sa;
	} __attribute__((preserve_access_index)) action[64];
} __attribute__((preserve_access_index));

struct signal_struct {
	int nr_threads;
} __attribute__((preserve_access_index));

struct task_struct___process {
	struct signal_struct *signal;
	int pid, tgid;
	struct pid *thread_pid;
	struct sighand_struct *sighand;
} __attribute__((preserve_access_index));

// This is the inode of the loader's namespace of process IDs.
const volatile __u32 own_processes;

struct socket_name {
	__u64 namespace;
	__u8 peer[4]; // These are the last bytes of its address.
	__u16 port, peer_port;
};

struct closing {
	__u64 at;
	__u32 thread; // It is 0 if the loader cannot see it.
	bool runs_straight_out;
};

// A name is in the one that fits its latest socket. They are apart so that the many orderly closes push out no death.
struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 14);
	__type(key, struct socket_name);
	__type(value, struct closing);
} died SEC(".maps"), closed SEC(".maps");

// This has the time at which each thread's process gave up.
struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 13);
	__type(key, __u32);
	__type(value, __u64);
} failed SEC(".maps");

// runs_straight_out reports whether the running thread would run straight to its process's exit after a failure.
// That leaves out runtimes with both threads and handlers, such as Go's and Java's. An interpreter drops its handlers as it ends.
static __always_inline bool runs_straight_out(void)
{
	struct task_struct___process *task = (void *)bpf_get_current_task_btf();
	bool has_handler = (__u64)BPF_CORE_READ(task, sighand, action[SIGTERM - 1].sa.sa_handler) > SIG_IGN;
	return task->pid == task->tgid && !(has_handler && BPF_CORE_READ(task, signal, nr_threads) > 1);
}

// running_thread returns the loader's ID for it, or 0.
static __always_inline __u32 running_thread(void)
{
	struct task_struct___process *task = (void *)bpf_get_current_task_btf();
	struct pid *pid = BPF_CORE_READ(task, thread_pid);
	struct upid *numbers = (void *)pid + bpf_core_field_offset(struct pid, numbers), number;
	__u32 deepest = BPF_CORE_READ(pid, level);
	for (__u32 level = 0; level < MAX_LEVELS && level <= deepest; level++) {
		bpf_probe_read_kernel(&number, sizeof number, numbers + level);
		struct pid_namespace *ns = number.ns;
		if (BPF_CORE_READ(ns, ns.inum) == own_processes)
			return number.nr;
	}
	return 0;
}

static __always_inline void move(struct socket_name *name, void *from, void *to)
{
	struct closing closing;
	__builtin_memset(&closing, 0, sizeof closing);
	closing.at = bpf_ktime_get_ns();
	closing.thread = running_thread();
	closing.runs_straight_out = runs_straight_out();
	if (bpf_map_lookup_elem(from, name))
		bpf_map_delete_elem(from, name);
	bpf_map_update_elem(to, name, &closing, BPF_ANY);
}

// note_failure leaves out a process that is killed, which cannot have closed anything on that account. Python ends itself with SIGINT.
SEC("tp_btf/sched_process_exit") int note_failure(__u64 *arguments)
{
	int status = bpf_get_current_task_btf()->exit_code;
	__u32 thread = status && (status == SIGINT || !(status & SIGNAL_OF_STATUS)) ? running_thread() : 0;
	if (thread)
		bpf_map_update_elem(&failed, &thread, &(__u64){bpf_ktime_get_ns()}, BPF_ANY);
	return 0;
}

SEC("tp_btf/inet_sock_set_state") int note_death(__u64 *arguments)
{
	__u32 to = arguments[2];
	if (to != BPF_TCP_FIN_WAIT1 && to != BPF_TCP_LAST_ACK)
		return 0;
	struct sock_common *sk = &((struct sock *)arguments[0])->__sk_common;
	struct socket_name name = {.namespace = sk->skc_net.net->net_cookie, .port = sk->skc_num, .peer_port = bpf_ntohs(sk->skc_dport)};
	__be32 peer[4] = {0, 0, 0, sk->skc_daddr};
	if (sk->skc_family == AF_INET6 && bpf_core_field_exists(sk->skc_v6_daddr))
		bpf_core_read(peer, sizeof peer, &sk->skc_v6_daddr);
	__builtin_memcpy(name.peer, &peer[3], sizeof name.peer);
	if (is_dying())
		move(&name, &closed, &died);
	else
		move(&name, &died, &closed);
	return 0;
}

char LICENSE[] SEC("license") = "Dual BSD/GPL";
