package inplace_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A port cannot make up for time in which its machine did not run, since no 100 ms may exceed its capacity. So if a test misses
// a least rate or a longest wait by no more than that time, its run is void. A process of its own measures the time, with a sleeper
// on each core. Those go before every agent and program, so only the hypervisor and the kernel can delay them.
// See journal/bugs/tests/tests-on-stolen-cores.md.

const (
	sleepersArgument = "sleepers"
	sleepersNap      = 2 * time.Millisecond
	sleepersPriority = 2 // An agent's is 1 at most.
)

// runSleepers prints the cores' stalls until its input ends, if this process was started for that.
func runSleepers() {
	if len(os.Args) != 2 || os.Args[1] != sleepersArgument {
		return
	}
	var cores unix.CPUSet
	must(0, unix.SchedGetaffinity(0, &cores))
	runtime.GOMAXPROCS(2*cores.Count() + 1) // None may wait for another.
	for core, left := 0, cores.Count(); left > 0; core++ {
		if cores.IsSet(core) {
			left--
			go sleepOn(core)
		}
	}
	io.Copy(io.Discard, os.Stdin)
	os.Exit(0)
}

func sleepOn(core int) {
	runtime.LockOSThread()
	var only unix.CPUSet
	only.Set(core)
	if unix.SchedSetaffinity(0, &only) != nil || unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: sleepersPriority}, 0) != nil {
		return // An ordinary thread would take the test's own load for a stall.
	}
	for nap := unix.NsecToTimespec(int64(sleepersNap)); ; {
		due := time.Now().Add(sleepersNap)
		unix.Nanosleep(&nap, nil)
		if late := time.Since(due); late > sleepersNap {
			fmt.Println(due.UnixNano(), int64(late))
		}
	}
}

// sleepersLog starts the sleepers, which end with this process.
var sleepersLog = sync.OnceValue(func() *os.File {
	log := os.NewFile(uintptr(must(unix.MemfdCreate(sleepersArgument, unix.MFD_CLOEXEC))), sleepersArgument)
	var pipe [2]int
	must(0, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	input := os.NewFile(uintptr(pipe[0]), "pipe")
	defer input.Close()
	sleepers := exec.Command(must(os.Executable()), sleepersArgument)
	sleepers.Stdin, sleepers.Stdout = input, log
	must(0, sleepers.Start())
	return log
})

// A stretch is one of time.
type stretch struct{ from, to time.Time }

func since(from time.Time) stretch { return stretch{from, time.Now()} }

func (s stretch) length() time.Duration { return s.to.Sub(s.from) }

// stalls are the stretches in which a core ran nothing of ours, by their beginnings.
type stalls []stretch

func stallsSoFar() (all stalls) {
	for line := range bytes.Lines(must(io.ReadAll(io.NewSectionReader(sleepersLog(), 0, math.MaxInt64)))) {
		var from, late int64
		if _, err := fmt.Sscan(string(line), &from, &late); err == nil {
			all = append(all, stretch{time.Unix(0, from), time.Unix(0, from+late)})
		}
	}
	slices.SortFunc(all, func(a, b stretch) int { return a.from.Compare(b.from) })
	return all
}

// within returns for how much of a stretch any core stalled, and the longest for which one did. A byte needs two agents and two
// programs, and any core may have been running one of them.
func (all stalls) within(s stretch) (inAll, atOnce time.Duration) {
	var countedTo time.Duration
	for _, stall := range all {
		from, to := max(stall.from.Sub(s.from), 0), min(stall.to.Sub(s.from), s.length())
		atOnce = max(atOnce, to-from)
		from = max(from, countedTo)
		if to > from {
			inAll, countedTo = inAll+to-from, to
		}
	}
	return inAll, atOnce
}

// had is how much of a stretch the machine had.
func (all stalls) had(s stretch) time.Duration {
	lost, _ := all.within(s)
	return s.length() - lost
}

// judge passes only what keeps its limit by the clock. A void run ends the test.
func (b *testbed) judge(holdsByClock, holdsInMachinesTime bool, summary string) {
	b.Helper()
	switch {
	case holdsByClock:
		b.Log(summary)
	case holdsInMachinesTime:
		b.Skip("void: " + summary)
	default:
		b.Error(summary)
	}
}

// waits are one reader's: the longest so far, and any others that may have broken the promise.
type waits struct {
	mu      sync.Mutex
	longest stretch
	long    []stretch
}

func (w *waits) add(s stretch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s.length() > w.longest.length() {
		w.longest = s
	}
	if s.length() >= time.Second {
		w.long = append(w.long, s)
	}
}

// worst returns the longest wait by the clock, and the longest in the machine's time among those kept.
func (w *waits) worst(all stalls) (byClock, had time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range append(slices.Clip(w.long), w.longest) {
		had = max(had, all.had(s))
	}
	return w.longest.length(), had
}
