// SPDX-License-Identifier: BSD-3-Clause OR GPL-2.0

#pragma once

#define PF_EXITING 4

struct task_struct {
	unsigned int flags;
	int exit_code;
} __attribute__((preserve_access_index));

// is_dying reports whether the running process is ending by a signal, or with an error. Its kernel then closes its sockets in good order.
static __always_inline bool is_dying(void)
{
	struct task_struct *task = bpf_get_current_task_btf();
	return task->flags & PF_EXITING && task->exit_code;
}
