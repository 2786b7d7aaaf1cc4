package cluster

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// DieWithParent has the kernel kill a child when its parent ends. A paused child cannot notice that its input has ended.
func DieWithParent(attr *syscall.SysProcAttr) { attr.Pdeathsig = syscall.SIGKILL }

func awaitStop(pid int) {
	for unix.Waitid(unix.P_PID, pid, nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
	}
}
