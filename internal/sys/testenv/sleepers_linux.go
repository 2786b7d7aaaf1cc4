package testenv

import (
	"bytes"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A process of its own measures the time in which the machine did not run, with a sleeper on each core. Those go before every
// agent and program, so only the hypervisor and the kernel can delay them. See journal/bugs/tests/tests-on-stolen-cores.md.

const (
	sleepersArgument = "sleepers"
	sleepersNap      = 2 * time.Millisecond
	sleepersPriority = 2 // An agent's is 1 at most.
)

// RunSleepers prints the cores' stalls until its input ends, if this process was started for that. Stalls needs TestMain to call it.
func RunSleepers() {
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
	_, _ = io.Copy(io.Discard, os.Stdin)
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
		_ = unix.Nanosleep(&nap, nil)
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

// Stalls yields the beginning and the length of each stall of any core since its first call, in no order.
func Stalls() iter.Seq2[time.Time, time.Duration] {
	log := must(io.ReadAll(io.NewSectionReader(sleepersLog(), 0, math.MaxInt64)))
	return func(yield func(time.Time, time.Duration) bool) {
		for line := range bytes.Lines(log) {
			var from, late int64
			if _, err := fmt.Sscan(string(line), &from, &late); err == nil && !yield(time.Unix(0, from), time.Duration(late)) {
				return
			}
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
