package priority

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

var attributes = [...]unix.SchedAttr{
	ordinary: {Policy: unix.SCHED_NORMAL},
	favoured: {Policy: unix.SCHED_NORMAL, Nice: -10},
	realTime: {Policy: unix.SCHED_RR, Priority: 1},
}

// setClass moves every thread. A new one takes the class of its parent, which may be yet to move, so this goes on until
// it finds no more.
func setClass(c class) error {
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
			if err := unix.SchedSetAttr(id, new(attributes[c]), 0); err != nil && err != unix.ESRCH {
				return err
			}
		}
	}
	return nil
}
