package priority

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

var attributes = [...]unix.SchedAttr{
	ordinary: {Policy: unix.SCHED_NORMAL},
	favoured: {Policy: unix.SCHED_NORMAL, Nice: -10},
	realTime: {Policy: unix.SCHED_RR, Priority: 1},
}

// monitorSlack is by how many nanoseconds the sleeps of Go's monitor thread may overrun.
const monitorSlack = "1000000"

// setClass keeps Go's monitor thread out of real time. It would poll every 20 µs there, take a core from a job each time, and hand
// the process to another thread in every longer system call.
func setClass(c class) error {
	monitor := monitorThread()
	return forEachThread(func(id int) error {
		if id == monitor && c == realTime {
			_ = os.WriteFile("/proc/"+strconv.Itoa(id)+"/timerslack_ns", []byte(monitorSlack), 0) // It takes CAP_SYS_NICE, and only helps.
			return amend(id, func(attr *unix.SchedAttr) { attr.Policy = unix.SCHED_BATCH })
		}
		return unix.SchedSetAttr(id, new(attributes[c]), 0)
	})
}

func amend(thread int, change func(*unix.SchedAttr)) error {
	attr, err := unix.SchedGetAttr(thread, 0)
	if err != nil {
		return err
	}
	change(attr)
	return unix.SchedSetAttr(thread, attr, 0)
}

// monitorThread returns the ID of the first thread that Go has started, or else 0.
func monitorThread() int {
	if ids, _ := threadsByAge(); len(ids) > 1 {
		return ids[1]
	}
	return 0
}

func threadsByAge() (ids []int, err error) {
	dir, err := os.Open("/proc/self/task")
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	for _, name := range names {
		id, _ := strconv.Atoi(name) // The kernel names them.
		ids = append(ids, id)
	}
	return ids, err
}

// shortSlice is the least that Linux allows.
const shortSlice = 100 * time.Microsecond

// WakeFirst has each of this process's threads go ahead of other programs when it wakes, as long as it keeps to its fair share.
// That takes no privilege, only short time slices, which Linux ignores before 6.12.
func WakeFirst() error {
	return forEachThread(func(id int) error {
		return amend(id, func(attr *unix.SchedAttr) { attr.Runtime = uint64(shortSlice) })
	})
}

// forEachThread changes every thread. A new one takes after its parent, which may be yet to change, so this goes on until
// it finds no more.
func forEachThread(change func(id int) error) error {
	moved := map[int]bool{}
	for before := -1; len(moved) > before; {
		before = len(moved)
		threads, err := threadsByAge()
		if err != nil {
			return err
		}
		for _, id := range threads {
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
