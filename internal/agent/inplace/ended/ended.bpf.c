//go:build ignore

// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0

#include <linux/bpf.h>
#include <bpf/bpf_helpers.h>

// The loader finds these fields in the running kernel by name.
struct kernfs_node {
	__u64 id;
} __attribute__((preserve_access_index));

struct cgroup_root {
	int hierarchy_id;
} __attribute__((preserve_access_index));

struct cgroup {
	struct kernfs_node *kn;
	struct cgroup_root *root;
} __attribute__((preserve_access_index));

struct cgroup_path {
	__u8 text[256];
};

struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 8192);
	__type(key, __u64);
	__type(value, struct cgroup_path);
} ended_cgroups SEC(".maps");

SEC("tp_btf/cgroup_rmdir") int on_rmdir(__u64 *arguments)
{
	struct cgroup *cgroup = (void *)arguments[0];
	struct cgroup_path path = {};
	__u64 number = cgroup->kn->id;
	if (!cgroup->root->hierarchy_id && bpf_probe_read_kernel_str(path.text, sizeof path.text, (void *)arguments[1]) > 0) // Version 1 has the others.
		bpf_map_update_elem(&ended_cgroups, &number, &path, BPF_ANY);
	return 0;
}

char LICENSE[] SEC("license") = "Dual BSD/GPL";
