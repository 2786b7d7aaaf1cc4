package clamp

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/features"
	"golang.org/x/sys/unix"
)

// A kernel that will not run the programs says only "permission denied" or "invalid argument", for a dozen causes. This file
// tells them apart, so that the log and the doctor can name the cause and its remedy.

// A lack is a refusal whose cause is known.
type lack string

func (l lack) Error() string { return string(l) }

// checkClock refuses a time namespace with an offset. The agent and the programs compare their clocks, so the kernel would
// take a dead agent for alive, or a living one for dead.
func checkClock() error {
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // Without it, the kernel has no time namespaces.
	for line := range strings.Lines(string(offsets)) {
		var seconds, nanoseconds int64
		if _, err := fmt.Sscanf(line, "monotonic %d %d", &seconds, &nanoseconds); err == nil && seconds|nanoseconds != 0 {
			return lack(fmt.Sprintf("the agent runs in a time namespace whose monotonic clock is off by %d s: start it outside that", seconds))
		}
	}
	return nil
}

// checkKernel looks for what the programs need, before the verifier refuses them for lack of it.
func checkKernel() error {
	if err := features.HaveProgramType(ebpf.SchedCLS); err != nil {
		return err
	}
	_, noBTF := os.Stat("/sys/kernel/btf/vmlinux")
	switch {
	case errors.Is(features.HaveMapType(ebpf.UserRingbuf), ebpf.ErrNotSupported): // Vendors' kernels have old numbers and new BPF.
		return lack("the agent needs Linux 6.1 or later, and this is " + release())
	case errors.Is(noBTF, os.ErrNotExist):
		return lack("the agent needs a kernel with CONFIG_DEBUG_INFO_BTF, and " + release() + " has no /sys/kernel/btf/vmlinux")
	}
	return nil
}

// explain adds the likely cause to any other refusal.
func explain(err error) error {
	_, isKnown := errors.AsType[lack](err)
	verdict, isVerdict := errors.AsType[*ebpf.VerifierError](err)
	switch {
	case isKnown:
		return err
	case isVerdict && isPrivileged() && isLockedDown(verdict):
		return fmt.Errorf("the agent needs to read the kernel's sockets, which lockdown=confidentiality forbids; boot with lockdown=integrity: %w", err)
	case isVerdict && len(verdict.Log) > 0 && isPrivileged():
		return fmt.Errorf("the verifier of Linux %s refuses a program, which is a bug to report: %w", release(), err)
	case errors.Is(err, unix.EPERM) && isPrivileged() && isInUserNamespace():
		return fmt.Errorf("the agent needs its capabilities on the host, but runs in a user namespace: %w", err)
	case errors.Is(err, unix.EPERM) && isPrivileged():
		return fmt.Errorf("the agent needs the system call bpf, which seccomp or a security module forbids: %w", err)
	case errors.Is(err, unix.EPERM):
		return fmt.Errorf("the agent needs CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN: %w", err)
	case errors.Is(err, unix.EACCES):
		return fmt.Errorf("check that the agent has CAP_PERFMON, and owns the directory of its pins: %w", err)
	case errors.Is(err, ebpf.ErrNotSupported):
		return fmt.Errorf("the agent needs a kernel with CONFIG_BPF_SYSCALL and CONFIG_BPF_EVENTS, and this is %s: %w", release(), err)
	}
	return err
}

// isLockedDown goes by the helper that lockdown takes away, since the file that tells of it is seldom mounted in a container.
func isLockedDown(verdict *ebpf.VerifierError) bool {
	return slices.ContainsFunc(verdict.Log, func(line string) bool {
		return strings.Contains(line, "unknown func bpf_probe_read") || strings.Contains(line, "cannot use helper bpf_probe_read")
	})
}

func release() string {
	var system unix.Utsname
	_ = unix.Uname(&system) // It fails only for a bad pointer.
	return unix.ByteSliceToString(system.Release[:])
}

// isInUserNamespace goes by the map of users, which only the host's own namespace has in full.
func isInUserNamespace() bool {
	users, err := os.ReadFile("/proc/self/uid_map")
	return err == nil && !strings.Contains(string(users), "4294967295")
}
