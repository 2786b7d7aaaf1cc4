package cli

import (
	"bytes"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A producer is a process that writes to a pipe. The pipe ends alike whether it has finished or died.
type producer struct {
	name         string
	parent       int
	stat         *os.File // This tells how it has ended, until it is reaped.
	pidfd        int      // This tells it afterwards, from Linux 6.15.
	upstream     int      // So many commands stand between it and this one.
	hasOneReader bool
	isRemote     bool // It is upstream, and no sibling of its reader.
}

// watchProducers finds those of an input that is a pipe. The function that it returns is to be called once, at the input's
// end, and says whether one has failed. A producer answers for its children, as it does under a shell's pipefail.
func watchProducers(in io.Reader) (failure func() error) {
	producers := map[int]producer{}
	if ownProcess() == strconv.Itoa(os.Getpid()) {
		addProducers(producers, nameOfPipe(in), 0, 0)
	}
	ownParent := os.Getppid()
	return func() (err error) {
		deadline := time.Now().Add(exitPatience)
		for pid, p := range producers {
			parent, isChild := producers[p.parent]
			if err == nil && (!isChild || parent.upstream > p.upstream || p.parent == ownParent) {
				if pid != os.Getpid() {
					p.awaitExit(deadline, pid == ownParent || p.isRemote)
				}
				err = p.failure()
			}
			_ = p.stat.Close()
			_ = unix.Close(p.pidfd)
		}
		return err
	}
}

// addProducers adds the writers of a pipe, and of the pipes before it in their pipeline. Those are one shell's children, or in this command's process group.
func addProducers(producers map[int]producer, pipe string, upstream, shell int) {
	execDeadline := time.Now().Add(execPatience)
	for pid, isOutput := range writersOf(pipe) {
		if _, known := producers[pid]; known {
			continue
		}
		p, err := openProducer(pid)
		if err != nil {
			continue
		}
		p.upstream, p.hasOneReader = upstream, hasOneReader(pid, pipe)
		group, _ := unix.Getpgid(pid)
		p.isRemote = upstream > 0 && p.parent != shell
		if p.isRemote && group != unix.Getpgrp() || !isOutput && pid != os.Getppid() && p.dropsAtExec(pid, pipe, execDeadline) {
			p.close()
			continue
		}
		producers[pid] = p
		if input := inputOf(pid); strings.HasPrefix(input, "pipe:") {
			addProducers(producers, input, upstream+1, p.parent)
		}
	}
}

func inputOf(pid int) string {
	name, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/0", pid))
	return name
}

func openProducer(pid int) (p producer, err error) {
	p.stat, err = os.Open(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return p, err
	}
	p.pidfd, err = unix.PidfdOpen(pid, 0)
	if err != nil {
		p.pidfd = -1
	}
	state, _ := readProcessState(p.stat)
	p.name, p.parent = state.name, state.parent
	return p, nil
}

func (p producer) close() {
	_ = p.stat.Close()
	_ = unix.Close(p.pidfd)
}

// execPatience is how long a process that has just been forked may take to start its own program.
const execPatience = 250 * time.Millisecond

// dropsAtExec reports whether a process had the pipe only because its parent has, as each child does until it starts its program.
func (p producer) dropsAtExec(pid int, pipe string, deadline time.Time) bool {
	for {
		state, err := readProcessState(p.stat)
		if err != nil || state.exiting || time.Now().After(deadline) {
			return false
		} else if !state.onlyForked && !writesTo(pipe, pid, "*") {
			return true
		} else if !state.onlyForked && state.asleep {
			return false
		}
		time.Sleep(time.Millisecond)
	}
}

// writersOf looks at every process's standard output, and at all descriptors of this one's parent and process group. It says of
// each writer whether the pipe is its standard output.
func writersOf(pipe string) iter.Seq2[int, bool] {
	return func(yield func(int, bool) bool) {
		if pipe == "" {
			return
		}
		processes, _ := os.ReadDir("/proc")
		for _, process := range processes {
			pid, err := strconv.Atoi(process.Name())
			if err != nil {
				continue
			}
			group, _ := unix.Getpgid(pid)
			isOutput, isNear := writesTo(pipe, pid, "1"), group == unix.Getpgrp() || pid == os.Getppid()
			if (isOutput || isNear && writesTo(pipe, pid, "*")) && !yield(pid, isOutput) {
				return
			}
		}
	}
}

func writesTo(pipe string, pid int, descriptors string) bool {
	return slices.ContainsFunc(descriptorsOf(pid, descriptors), func(link string) bool { return writtenThrough(link) == pipe })
}

// hasOneReader reports whether a process writes to no second pipe, but for its standard error and what this one has inherited too.
func hasOneReader(pid int, pipe string) bool {
	return !slices.ContainsFunc(descriptorsOf(pid, "*"), func(link string) bool {
		target := writtenThrough(link)
		return strings.HasPrefix(target, "pipe:") && target != pipe && filepath.Base(link) != "2" && !writesTo(target, os.Getpid(), "*")
	})
}

func descriptorsOf(pid int, pattern string) []string {
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/%s", pid, pattern))
	return links
}

// writtenThrough is empty for a descriptor that only reads.
func writtenThrough(link string) (target string) {
	if info, err := os.Lstat(link); err == nil && info.Mode()&unix.S_IWUSR != 0 {
		target, _ = os.Readlink(link)
	}
	return target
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

// awaitExit also returns once this command's parent, or a remote producer, is asleep. One that is on its way out runs,
// as does an interpreter that closes its files before it exits.
func (p producer) awaitExit(deadline time.Time, mayLiveOn bool) {
	for p.pidfd >= 0 && time.Now().Before(deadline) {
		if ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(p.pidfd), Events: unix.POLLIN}}, 100); ready > 0 {
			return
		}
		if state, _ := readProcessState(p.stat); mayLiveOn && state.asleep {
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
	case p.upstream > 0 && p.hasOneReader && (state.exit.Signal() == unix.SIGPIPE || state.exit.ExitStatus() == 128+int(unix.SIGPIPE)): // Its reader, such as head, has had enough.
	case state.exit.Signaled():
		return fmt.Errorf("the input is cut short: %q, which wrote it, has died of %s", p.name, unix.SignalName(state.exit.Signal()))
	case state.exit != 0:
		return fmt.Errorf("the input may be cut short: %q, which wrote it, has exited with %d; if that is no failure, run it as (COMMAND || true)", p.name, state.exit.ExitStatus())
	}
	return nil
}

type processState struct {
	name                        string
	asleep, exiting, onlyForked bool
	parent                      int
	exit                        unix.WaitStatus // The kernel sets this before it closes the process's files.
}

// readProcessState reads the fields that proc_pid_stat(5) numbers 2, 3, 4, 9 and 52.
func readProcessState(stat *os.File) (state processState, _ error) {
	text, err := io.ReadAll(io.NewSectionReader(stat, 0, 4096))
	from, to := bytes.IndexByte(text, '('), bytes.LastIndexByte(text, ')')
	fields := strings.Fields(string(text[to+1:]))
	const first, parent, flags, exitCode, exiting, onlyForked = 3, 4, 9, 52, 4, 0x40
	if len(fields) <= exitCode-first {
		return state, fmt.Errorf("the process has gone: %w", err)
	}
	field := func(number int) int {
		n, _ := strconv.Atoi(fields[number-first])
		return n
	}
	state.name, state.parent = string(text[from+1:to]), field(parent)
	state.asleep = fields[0] == "S"
	state.exiting, state.onlyForked = field(flags)&exiting != 0, field(flags)&onlyForked != 0
	if state.exiting {
		state.exit = unix.WaitStatus(field(exitCode))
	}
	return state, nil
}
