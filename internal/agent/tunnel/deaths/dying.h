// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0

#pragma once

#define PF_EXITING 4
#define PF_KTHREAD 0x200000

struct task_struct {
	unsigned int flags;
	int exit_code;
} __attribute__((preserve_access_index));

// is_dying reports whether the running process is ending by a signal, or with an error. Its kernel then closes its sockets in good order.
// A thread of the kernel does that later for a socket that io_uring still holds, and cannot tell how its process has ended.
static __always_inline bool is_dying(void)
{
	struct task_struct *task = bpf_get_current_task_btf();
	return (task->flags & PF_EXITING && task->exit_code) || task->flags & PF_KTHREAD;
}
