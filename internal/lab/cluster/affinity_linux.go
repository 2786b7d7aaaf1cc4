package cluster

import (
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// An affinity divides the machine's cores between the agents and the other processes. Agents sleep and wake thousands
// of times a second. Left to itself, the kernel sends each wake-up to some idle core, which in a virtual machine costs
// more than the work. Pinned to the same cores, and never preempting each other, the agents take turns instead.
// The zero affinity leaves placement to the kernel. So does any system call here that the kernel refuses.
type affinity struct {
	agents, others []int
	width          int // Each process of agents may use so many cores.
}

func allowedCores() (cores []int) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getpid(), &allowed)
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// Confine divides this process's cores into so many parts, and keeps another process to one of them. With fewer cores than
// parts it does nothing.
func Confine(pid, part, parts int) {
	if cores := allowedCores(); len(cores) >= parts {
		pinProcess(pid, cores[part*len(cores)/parts:(part+1)*len(cores)/parts])
	}
}

// newAffinity gives agents pairs of cores if they have emulated links, whose packets the kernel switches in their time. See
// journal/measurements/the-tail-on-one-machine.md.
func newAffinity(hosts int, hasLinks bool) affinity {
	cores := allowedCores()
	if len(cores) < 8 {
		return affinity{}
	}
	if hasLinks {
		split := len(cores) * 11 / 32 * 2
		return affinity{cores[:split], cores[split:], 2}
	}
	split := min(len(cores)*25/32, (hosts+2)/3) // three busy agents leave a core time to spare
	return affinity{cores[:split], cores[split:], 1}
}

func pinThread(thread int, cores ...int) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	if len(cores) > 0 {
		_ = unix.SchedSetaffinity(thread, &set)
	}
}

// forAgents returns a function that pins the calling thread for the n-th process of agents.
func (s affinity) forAgents(n int) func() {
	return func() {
		if len(s.agents) > 0 {
			pinThread(0, s.agents[n*s.width%len(s.agents):][:s.width]...)
			_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH}, 0)
		}
	}
}

func (s affinity) forOthers() { pinThread(0, s.others...) }

func (s affinity) pinCaller() { pinProcess(os.Getpid(), s.others) }

func (s affinity) release() { pinProcess(os.Getpid(), slices.Concat(s.agents, s.others)) }

func pinProcess(pid int, cores []int) {
	threads, _ := os.ReadDir("/proc/" + strconv.Itoa(pid) + "/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			pinThread(id, cores...)
		}
	}
}
