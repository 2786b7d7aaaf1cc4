// Package priority gets a daemon a core when it needs one, on a host whose jobs keep all cores busy.
//
// An agent sleeps and wakes thousands of times a second. If all cores are busy, each wake-up in Linux's ordinary class may wait
// out another program's time slice, and the port stands idle meanwhile. A real-time thread never waits. But it does not look
// for an idle core either: it takes the one that it last had, often from the very job that it serves. So does one with a low
// nice value or a short slice.
//
// So an agent runs in real time only while the cores are crowded, and only for as long as it keeps to a budget. Beyond that it
// is an ordinary process, which cannot starve its host.
// See journal/decisions/a-core-for-the-agent.md, journal/decisions/real-time-only-on-crowded-cores.md and
// journal/decisions/the-agent-yields-to-its-jobs.md.
package priority

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A class is how the kernel schedules a thread.
type class int

const (
	ordinary class = iota
	favoured       // This is the ordinary class with a nice value of -10.
	realTime       // This is the lowest real-time priority, below the kernel's own threads.
)

// Favour gives this process the priority that the systemd units do.
func Favour() error { return setClass(favoured) }

// A Status says what has come of RealTime.
type Status struct {
	RealTime  bool   `json:"real_time"`           // The process runs in real time on crowded cores, while it keeps to its budget.
	Refusal   string `json:"refusal,omitempty"`   // It has asked for that, and this is why it does not.
	Demotions uint64 `json:"demotions,omitempty"` // It has overdrawn its budget so many times.
}

var process struct {
	sync.Mutex
	status Status
}

// Current returns this process's status.
func Current() Status { return update(func(*Status) {}) }

func update(change func(*Status)) Status {
	process.Lock()
	defer process.Unlock()
	change(&process.status)
	return process.status
}

// RealTime runs this process in real time at first and whenever the cores are crowded, within a budget, until ctx ends. Where
// that is refused it tries Favour, and returns the refusal. Otherwise it sets GOMAXPROCS to threads, unless that is 0.
// See threads.go for when it has fewer.
func RealTime(ctx context.Context, threads int) error {
	if err := setClass(realTime); err != nil {
		_ = Favour() // This is only better than nothing.
		err = fmt.Errorf("the kernel refuses a real-time class: %w", err)
		update(func(s *Status) { s.Refusal = err.Error() })
		return err
	}
	update(func(s *Status) { s.RealTime = true })
	runtime.GOMAXPROCS(threads)
	cores, c := new(gauge), crew{most: threads}
	go govern(ctx, budgetFor(runtime.NumCPU(), runtime.GOMAXPROCS(0)), func(now time.Time, used time.Duration) bool {
		isCrowded := cores.isCrowded(now, used)
		if threads > 1 {
			runtime.GOMAXPROCS(c.size(now, isCrowded, threadsWanted.Swap(false)))
		}
		return isCrowded
	})
	return nil
}

// period is how often the budget and the cores are checked.
const period = 100 * time.Millisecond

func govern(ctx context.Context, b budget, isCrowded func(now time.Time, used time.Duration) bool) {
	defer setClass(ordinary)
	current := realTime
	for at, used := time.Now(), processorTime(); clock.Pause(ctx, period); {
		now, total := time.Now(), processorTime()
		wanted := b.spend(total-used, now.Sub(at))
		isOverdrawn := wanted == ordinary
		if !isCrowded(now, total-used) {
			wanted = ordinary
		}
		at, used = now, total
		if wanted == current || setClass(wanted) != nil { // The next period tries again.
			continue
		}
		if isOverdrawn {
			update(func(s *Status) { s.Demotions++ })
		}
		current = wanted
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// A budget is a leaky bucket of processor time.
type budget struct {
	cores float64
	debt  time.Duration // It takes so long to pay off what has been overdrawn.
}

// budgetFor leaves the host half of its cores. It also leaves a tenth of each core that a thread is on, for what can run only there.
func budgetFor(cores, threads int) budget {
	return budget{cores: min(0.5*float64(cores), 0.9*float64(threads))}
}

const (
	// freeDebt lets a burst pass, such as the start of a wide coflow.
	freeDebt = period
	// mostDebt bounds how long after a flood a process goes without its priority.
	mostDebt = 5 * period
)

// spend returns the class in which the process belongs after it has used so much within a span.
func (b *budget) spend(used, span time.Duration) class {
	b.debt = min(max(b.debt+time.Duration(float64(used)/b.cores)-span, 0), mostDebt)
	if b.debt > freeDebt {
		return ordinary
	}
	return realTime
}
