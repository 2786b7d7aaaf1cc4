package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A producer is a process that writes to a pipe. The pipe ends alike whether it has finished or died.
type producer struct {
	name   string
	parent int
	stat   *os.File // This tells how it has ended, until it is reaped.
	pidfd  int      // This tells it afterwards, from Linux 6.15.
}

// watchProducers finds those of an input that is a pipe. The function that it returns is to be called once, at the input's
// end, and says whether one has failed. A producer answers for its children, as it does under a shell's pipefail.
func watchProducers(in io.Reader) (failure func() error) {
	producers := map[int]producer{}
	for _, pid := range writersOf(in) {
		if stat, err := os.Open(fmt.Sprintf("/proc/%d/stat", pid)); err == nil {
			p := producer{stat: stat}
			p.pidfd, err = unix.PidfdOpen(pid, 0)
			if err != nil {
				p.pidfd = -1
			}
			state, _ := readProcessState(stat)
			p.name, p.parent = state.name, state.parent
			producers[pid] = p
		}
	}
	ownParent := os.Getppid()
	return func() (err error) {
		deadline := time.Now().Add(exitPatience)
		for pid, p := range producers {
			if _, isChild := producers[p.parent]; err == nil && (!isChild || p.parent == ownParent) {
				if pid != os.Getpid() {
					p.awaitExit(deadline, pid == ownParent)
				}
				err = p.failure()
			}
			_ = p.stat.Close()
			_ = unix.Close(p.pidfd)
		}
		return err
	}
}

// writersOf looks at every process's standard output, and at all descriptors of this one's parent and process group.
func writersOf(in io.Reader) (pids []int) {
	pipe := nameOfPipe(in)
	if pipe == "" || ownProcess() != strconv.Itoa(os.Getpid()) {
		return nil
	}
	processes, _ := os.ReadDir("/proc")
	for _, process := range processes {
		pid, err := strconv.Atoi(process.Name())
		if err != nil {
			continue
		}
		links := []string{fmt.Sprintf("/proc/%d/fd/1", pid)}
		if group, _ := unix.Getpgid(pid); group == unix.Getpgrp() || pid == os.Getppid() {
			links, _ = filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		}
		for _, link := range links {
			if target, _ := os.Readlink(link); target != pipe {
				continue
			}
			if info, err := os.Lstat(link); err == nil && info.Mode()&unix.S_IWUSR != 0 {
				pids = append(pids, pid)
				break
			}
		}
	}
	return pids
}

// nameOfPipe is what /proc calls an input, or empty if that is no pipe.
func nameOfPipe(in io.Reader) (name string) {
	if file, isFile := in.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().Type() == os.ModeNamedPipe {
			name, _ = os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))
		}
	}
	return name
}

// exitPatience is how long a producer may take to exit once it has closed its output, which tar does first.
const exitPatience = 5 * time.Second

// awaitExit also returns once this command's parent is asleep, since that waits for it. One that is on its way out runs,
// as does an interpreter that closes its files before it exits.
func (p producer) awaitExit(deadline time.Time, isParent bool) {
	for p.pidfd >= 0 && time.Now().Before(deadline) {
		if ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(p.pidfd), Events: unix.POLLIN}}, 100); ready > 0 {
			return
		}
		if state, _ := readProcessState(p.stat); isParent && state.asleep {
			return
		}
	}
}

// failure is nil for a producer that lives on, since it has then closed the pipe on purpose.
func (p producer) failure() error {
	state, err := readProcessState(p.stat)
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	if err != nil && unix.IoctlPidfdInfo(p.pidfd, &info) == nil {
		state.exit = unix.WaitStatus(info.Exit_code)
	}
	switch {
	case state.exit.Signaled():
		return fmt.Errorf("the input is cut short: %q, which wrote it, has died of %s", p.name, unix.SignalName(state.exit.Signal()))
	case state.exit != 0:
		return fmt.Errorf("the input may be cut short: %q, which wrote it, has exited with %d; if that is no failure, run it as (COMMAND || true)", p.name, state.exit.ExitStatus())
	}
	return nil
}

type processState struct {
	name   string
	asleep bool
	parent int
	exit   unix.WaitStatus // The kernel sets this before it closes the process's files.
}

// readProcessState reads the fields that proc_pid_stat(5) numbers 2, 3, 4, 9 and 52.
func readProcessState(stat *os.File) (state processState, _ error) {
	text, err := io.ReadAll(io.NewSectionReader(stat, 0, 4096))
	from, to := bytes.IndexByte(text, '('), bytes.LastIndexByte(text, ')')
	fields := strings.Fields(string(text[to+1:]))
	const first, parent, flags, exitCode, exiting = 3, 4, 9, 52, 4
	if len(fields) <= exitCode-first {
		return state, fmt.Errorf("the process has gone: %w", err)
	}
	field := func(number int) int {
		n, _ := strconv.Atoi(fields[number-first])
		return n
	}
	state.name, state.parent = string(text[from+1:to]), field(parent)
	state.asleep = fields[0] == "S"
	if field(flags)&exiting != 0 {
		state.exit = unix.WaitStatus(field(exitCode))
	}
	return state, nil
}
