package cluster

import (
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// A seating divides the machine's cores. Agents sleep and wake thousands of times a second, and left to the kernel each
// wake-up goes to some idle core, which in a virtual machine costs more than the work. Seated together and never
// preempting each other, they take turns instead. The zero seating leaves everything to the kernel, as does any call
// that it refuses.
type seating struct{ agents, others []int }

func newSeating(hosts int) seating {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(os.Getpid(), &allowed) != nil || allowed.Count() < 8 {
		return seating{}
	}
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	split := min(len(cores)*25/32, (hosts+2)/3) // three busy agents leave a core time to spare
	return seating{cores[:split], cores[split:]}
}

func confine(thread int, cores ...int) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	if len(cores) > 0 {
		_ = unix.SchedSetaffinity(thread, &set)
	}
}

// forAgents returns what seats the calling thread for the n-th process of agents.
func (s seating) forAgents(n int) func() {
	return func() {
		if len(s.agents) > 0 {
			confine(0, s.agents[n%len(s.agents)])
			_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH}, 0)
		}
	}
}

func (s seating) forOthers() { confine(0, s.others...) }

func (s seating) confineCaller() { confineProcess(s.others) }

func (s seating) release() { confineProcess(slices.Concat(s.agents, s.others)) }

func confineProcess(cores []int) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			confine(id, cores...)
		}
	}
}
