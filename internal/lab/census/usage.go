package census

import "github.com/prometheus/procfs"

// ticksInASecond is USER_HZ, which is the same on every Linux.
const ticksInASecond = 100

// usage is one reading of /proc. What cannot be read is 0.
type usage struct {
	machine   procfs.CPUStat
	processes map[int]process
}

type process struct {
	role                   string
	user, system, switches uint64
}

func readUsage(cores []uint64, roles map[string][]int) usage {
	u := usage{processes: map[int]process{}}
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	for _, core := range cores {
		c := stat.CPU[int64(core)]
		u.machine.User += c.User + c.Nice
		u.machine.System += c.System
		u.machine.SoftIRQ += c.SoftIRQ + c.IRQ
		u.machine.Steal += c.Steal
		u.machine.Idle += c.Idle + c.Iowait
	}
	for role, pids := range roles {
		for _, pid := range pids {
			if p, err := proc.Proc(pid); err == nil {
				u.processes[pid] = readProcess(p, role)
			}
		}
	}
	return u
}

func readProcess(p procfs.Proc, role string) process {
	stat, _ := p.Stat()
	used := process{role: role, user: uint64(stat.UTime), system: uint64(stat.STime)}
	threads, _ := procfs.AllThreads(p.PID)
	for _, thread := range threads {
		status, _ := thread.NewStatus()
		used.switches += status.TotalCtxtSwitches()
	}
	return used
}

func (u usage) since(before usage) *Census {
	now, then := u.machine, before.machine
	c := &Census{Packets: map[string]uint64{}, Switches: map[string]uint64{}, CoreSeconds: map[string]float64{
		"machine.user": now.User - then.User, "machine.system": now.System - then.System, "machine.softirq": now.SoftIRQ - then.SoftIRQ,
		"machine.stolen": now.Steal - then.Steal, "machine.idle": now.Idle - then.Idle,
	}}
	for pid, p := range u.processes {
		was := before.processes[pid]
		c.CoreSeconds[p.role+".user"] += float64(p.user-min(was.user, p.user)) / ticksInASecond
		c.CoreSeconds[p.role+".system"] += float64(p.system-min(was.system, p.system)) / ticksInASecond
		c.Switches[p.role] += p.switches - min(was.switches, p.switches) // A thread that has ended takes its own with it.
	}
	return c
}
