package agent

import "syscall"

// survivorAttributes keep a signal to the agent's group from the survivor, and wake one that was stopped when its agent dies.
// It would otherwise hold the sockets for ever, and their programs would never learn of that death.
func survivorAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGCONT}
}
