package priority

import (
	"bufio"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var attributes = [...]unix.SchedAttr{
	ordinary: {Policy: unix.SCHED_NORMAL},
	favoured: {Policy: unix.SCHED_NORMAL, Nice: -10},
	realTime: {Policy: unix.SCHED_RR, Priority: 1},
}

// setClass gives all threads one class, Go's monitor thread too. The runtime waits for its other threads by yielding in a loop,
// and a real-time thread yields to no lower class. See journal/bugs/scheduling/a-real-time-thread-waited-for-the-monitor.md.
func setClass(c class) error {
	return forEachThread(func(id int) error { return unix.SchedSetAttr(id, new(attributes[c]), 0) })
}

// IsUnchosen reports whether this process has the class and the nice value that it gets if nobody chooses any.
func IsUnchosen() bool {
	attr, err := unix.SchedGetAttr(0, 0)
	return err == nil && attr.Policy == unix.SCHED_NORMAL && attr.Nice == 0
}

// shortSlice is the least that Linux allows.
const shortSlice = 100 * time.Microsecond

// WakeFirst has each of this process's threads go ahead of other programs when it wakes, as long as it keeps to its fair share.
// That takes no privilege, only short time slices, which Linux ignores before 6.12.
func WakeFirst() error {
	return forEachThread(func(id int) error {
		attr, err := unix.SchedGetAttr(id, 0)
		if err != nil {
			return err
		}
		attr.Runtime = uint64(shortSlice)
		return unix.SchedSetAttr(id, attr, 0)
	})
}

// RelaxTimers lets every thread's sleeps end up to slack late, Go's monitor thread's too. It takes no privilege, and does
// nothing in a program that uses cgo.
func RelaxTimers(slack time.Duration) {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}

// forEachThread changes every thread. A new one takes after its parent, which may be yet to change, so this goes on until
// it finds no more.
func forEachThread(change func(id int) error) error {
	moved := map[int]bool{}
	for before := -1; len(moved) > before; {
		before = len(moved)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name()) // The kernel names them.
			if moved[id] {
				continue
			}
			moved[id] = true
			if err := change(id); err != nil && err != unix.ESRCH {
				return err
			}
		}
	}
	return nil
}

// ReadCoreTimes finds no cores if it cannot tell.
func ReadCoreTimes() (t CoreTimes) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // It is then empty.
	file, err := os.Open("/proc/stat")
	if err != nil {
		return t
	}
	defer file.Close()
	for lines := bufio.NewScanner(file); lines.Scan() && strings.HasPrefix(lines.Text(), "cpu"); { // Longer lines follow.
		const system, idle, disk, irq, softIRQ, tick = 3, 4, 5, 6, 7, 10 * time.Millisecond
		fields := strings.Fields(lines.Text())
		column := func(i int) time.Duration {
			ticks, _ := strconv.ParseInt(fields[i], 10, 64) // The kernel writes them.
			return time.Duration(ticks) * tick
		}
		if core, err := strconv.Atoi(fields[0][len("cpu"):]); err == nil && allowed.IsSet(core) && len(fields) > softIRQ {
			t.Idle += column(idle) + column(disk)
			t.Kernel += column(system) + column(irq) + column(softIRQ)
			t.Cores++
		}
	}
	return t
}
